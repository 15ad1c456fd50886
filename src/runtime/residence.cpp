#include "runtime/residence.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <charconv>
#include <limits>

#include "base/clock.h"

namespace baton::runtime::residence {
namespace {

constexpr Duration kLookInterval = std::chrono::milliseconds(1);
constexpr std::int64_t kUnlimited = std::numeric_limits<std::int64_t>::max() / 2;

std::atomic<std::int64_t> ordinary = kUnlimited;
std::atomic<std::int64_t> adjustment = 0;
std::atomic<Deadline> next_look;
std::atomic<bool> was_above = false;

}  // namespace

// The file begins with the pages that are mapped, and those that are resident.
std::int64_t bytes() {
  static const int file = open("/proc/self/statm", O_RDONLY | O_CLOEXEC);
  std::array<char, 64> text{};
  const char* const begin = text.data();
  const char* const end = begin + std::max<ssize_t>(pread(file, text.data(), text.size(), 0), 0);
  std::int64_t pages = 0;
  if (const char* space = std::find(begin, end, ' '); space != end) {
    std::from_chars(space + 1, end, pages);
  }
  return pages * getpagesize();
}

void set_ordinary(std::int64_t bytes) {
  residence::bytes();  // Opens the file before clients can have taken every descriptor.
  ordinary = bytes;
}

void adjust_ordinary(std::int64_t bytes) { adjustment.fetch_add(bytes, std::memory_order_relaxed); }

bool is_above_ordinary() {
  const Deadline now = Clock::now();
  if (Deadline due = next_look.load(std::memory_order_relaxed);
      now >= due && ordinary != kUnlimited &&
      next_look.compare_exchange_strong(due, now + kLookInterval)) {
    was_above = bytes() > ordinary + adjustment;
  }
  return was_above.load(std::memory_order_relaxed);
}

}  // namespace baton::runtime::residence

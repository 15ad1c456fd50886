#include "runtime/descriptor_budget.h"

#include <sys/resource.h>
#include <sys/stat.h>

#include <algorithm>
#include <atomic>
#include <filesystem>
#include <iterator>

#include "base/clock.h"
#include "base/ids.h"

namespace baton::runtime {
namespace {

constexpr std::int64_t kShares = 32;
constexpr std::int64_t kLargestShare = 1024;
constexpr Duration kMeasureInterval = std::chrono::milliseconds(500);
constexpr const char* kOpenDescriptors = "/proc/self/fd";

std::int64_t read_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return std::min<rlim_t>(limit.rlim_cur, INT32_MAX);
}

// From Linux 6.2 the folder's size is the count.
std::int64_t count_open() {
  if (struct stat folder{}; stat(kOpenDescriptors, &folder) == 0 && folder.st_size > 0) {
    return folder.st_size;
  }
  std::error_code ignored;
  return std::distance(std::filesystem::directory_iterator(kOpenDescriptors, ignored), {});
}

struct Budget {
  std::atomic<std::int64_t> limit = read_limit();
  std::atomic<std::int64_t> clients = 0;
  std::atomic<std::int64_t> own = 0;
  std::atomic<Deadline> next_measure{};

  std::int64_t share() const { return std::min(limit / kShares, kLargestShare); }
};

Budget& budget() {
  static Budget only;
  return only;
}

}  // namespace

bool has_descriptors_for(DescriptorUse use, std::size_t reclaimable) {
  const Budget& now = budget();
  const std::int64_t free = now.limit - now.own - now.clients;
  return free + static_cast<std::int64_t>(reclaimable) >= raw(use) * now.share();
}

std::size_t most_unknown_callers() { return 2 * budget().share(); }

// Clients that hold under one share are let be, so a few can log in however little is free.
void measure_descriptors() {
  Budget& now = budget();
  const std::int64_t clients = now.clients;
  if (clients < now.share()) {
    now.own = 0;
    now.next_measure = Deadline{};
  } else if (Clock::now() >= now.next_measure.load()) {
    const std::int64_t open = count_open();
    now.own = std::max<std::int64_t>(open - std::max(clients, now.clients.load()), 0);
    now.next_measure = after(kMeasureInterval);
  }
  now.limit = read_limit();
}

ClientDescriptor::ClientDescriptor() { ++budget().clients; }

ClientDescriptor::~ClientDescriptor() { budget().clients -= counts_ ? 1 : 0; }

}  // namespace baton::runtime

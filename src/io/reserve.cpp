#include "io/reserve.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/error.h"
#include "io/waiting_disk.h"

namespace baton::io {
namespace {

constexpr const char* kReserveFile = "reserve";
constexpr std::uint64_t kHalfBytes = 1 << 20;
constexpr std::uint64_t kDrawBytes = 16 << 10;

bool resize_reserve(const std::filesystem::path& dir, std::uint64_t bytes) {
  try {
    system_disk().open(dir / kReserveFile, Disk::Create::kIfMissing)->resize(bytes);
    return true;
  } catch (const SqlError& error) {
    if (error.state != sqlstate::kDiskFull) {
      throw;
    }
    return false;
  }
}

}  // namespace

void keep_or_spend_reserve(const std::filesystem::path& dir) {
  if (free_bytes_at(dir) < 2 * kHalfBytes || !resize_reserve(dir, kHalfBytes)) {
    resize_reserve(dir, 0);
  }
}

void regain_reserve(const std::filesystem::path& dir) {
  try {
    if (std::error_code missing; std::filesystem::file_size(dir / kReserveFile, missing) == 0) {
      resize_reserve(dir, std::min(round_down_to_block(free_bytes_at(dir)), 2 * kHalfBytes));
    }
  } catch (const SqlError& error) {
    spdlog::warn("no room is kept for the next start: {}", error.message);
  }
}

void fill_reserve(const std::filesystem::path& dir) { resize_reserve(dir, 2 * kHalfBytes); }

bool draw_on_reserve(const std::filesystem::path& dir, std::uint64_t lacking) {
  std::error_code missing;
  const std::uint64_t bytes = std::filesystem::file_size(dir / kReserveFile, missing);
  return !missing && bytes >= kHalfBytes + std::max(lacking, kDrawBytes) &&
         resize_reserve(dir, bytes - kDrawBytes);
}

}  // namespace baton::io

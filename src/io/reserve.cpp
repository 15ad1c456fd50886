#include "io/reserve.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/error.h"
#include "io/waiting_disk.h"

namespace baton::io {
namespace {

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

std::uint64_t reserved_on(const std::filesystem::path& device) {
  std::error_code missing;
  const std::uint64_t bytes = std::filesystem::file_size(device / kReserveFile, missing);
  return missing ? 0 : bytes;
}

}  // namespace

void keep_or_spend_reserve(const std::filesystem::path& dir) {
  for (const auto& device : devices_of(dir)) {
    if (free_bytes_at(device) < 2 * kHalfBytes || !resize_reserve(device, kHalfBytes)) {
      resize_reserve(device, 0);
    }
  }
}

void regain_reserve(const std::filesystem::path& dir) {
  try {
    for (const auto& device : devices_of(dir)) {
      if (reserved_on(device) == 0) {
        resize_reserve(device,
                       std::min(round_down_to_block(free_bytes_at(device)), 2 * kHalfBytes));
      }
    }
  } catch (const SqlError& error) {
    spdlog::warn("no room is kept for the next start: {}", error.message);
  }
}

void fill_reserve(const std::filesystem::path& dir) {
  for (const auto& device : devices_of(dir)) {
    if (reserved_on(device) < 2 * kHalfBytes) {
      resize_reserve(device, 2 * kHalfBytes);
    }
  }
}

std::uint64_t reserve_for_journals(const std::filesystem::path& dir) {
  constexpr std::uint64_t kForOthers = 2 * kHalfBytes - kHalfBytes / 4;
  return std::max(reserved_on(dir), kForOthers) - kForOthers;
}

bool draw_on_reserve(const std::filesystem::path& device, std::uint64_t lacking) {
  const std::uint64_t bytes = reserved_on(device);
  return bytes >= kHalfBytes + std::max(lacking, kDrawBytes) &&
         resize_reserve(device, bytes - kDrawBytes);
}

}  // namespace baton::io

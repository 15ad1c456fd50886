#include "io/reserve.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <mutex>

#include "base/error.h"
#include "io/waiting_disk.h"

namespace baton::io {
namespace {

constexpr std::uint64_t kHalfBytes = 1 << 20;
constexpr std::uint64_t kWholeBytes = 2 * kHalfBytes;
constexpr std::uint64_t kDrawBytes = 16 << 10;
constexpr std::uint64_t kReplayStepBytes = 16 << 20;

std::mutex replays_room_mutex;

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
    if (free_bytes_at(device) < kWholeBytes || !resize_reserve(device, kHalfBytes)) {
      resize_reserve(device, 0);
    }
  }
}

void regain_reserve(const std::filesystem::path& dir) {
  try {
    for (const auto& device : devices_of(dir)) {
      if (reserved_on(device) == 0) {
        resize_reserve(device, std::min(round_down_to_block(free_bytes_at(device)), kWholeBytes));
      }
    }
  } catch (const SqlError& error) {
    spdlog::warn("no room is kept for the next start: {}", error.message);
  }
}

void fill_reserve(const std::filesystem::path& dir) {
  for (const auto& device : devices_of(dir)) {
    if (reserved_on(device) < kWholeBytes) {
      resize_reserve(device, kWholeBytes);
    }
  }
}

std::uint64_t reserve_for_journals(const std::filesystem::path& dir) {
  constexpr std::uint64_t kForOthers = kWholeBytes - kHalfBytes / 4;
  return std::max(reserved_on(dir), kForOthers) - kForOthers;
}

bool draw_on_reserve(const std::filesystem::path& device, std::uint64_t lacking) {
  const std::uint64_t bytes = reserved_on(device);
  return bytes >= kHalfBytes + std::max(lacking, kDrawBytes) &&
         resize_reserve(device, bytes - kDrawBytes);
}

// By its blocks, since some file systems reserve none.
std::uint64_t replays_room(const std::filesystem::path& device) {
  struct stat file{};
  if (stat((device / kReserveFile).c_str(), &file) != 0) {
    return 0;
  }
  return std::max<std::uint64_t>(std::min(file.st_size, file.st_blocks * S_BLKSIZE), kWholeBytes) -
         kWholeBytes;
}

void keep_replays_room(const std::filesystem::path& dir, std::uint64_t least, std::uint64_t most) {
  const std::scoped_lock lock(replays_room_mutex);
  const std::uint64_t bytes = reserved_on(dir);
  if (bytes < kWholeBytes) {
    return;
  }
  const auto steps_in = [](std::uint64_t size) {
    return (size + kReplayStepBytes - 1) / kReplayStepBytes;
  };
  const std::uint64_t spare = std::max(free_bytes_at(dir), kMarginBytes) - kMarginBytes;
  const std::uint64_t steps = std::min(steps_in(std::clamp(bytes - kWholeBytes, least, most)),
                                       spare / 2 / kReplayStepBytes);
  if (const std::uint64_t wanted = kWholeBytes + steps * kReplayStepBytes;
      wanted != bytes && !resize_reserve(dir, wanted)) {
    resize_reserve(dir, bytes);  // It may have got the last of a quota.
  }
}

bool release_replays_room(const std::filesystem::path& device) {
  if (reserved_on(device) <= kWholeBytes) {  // So the log never waits here for the other device.
    return false;
  }
  const std::scoped_lock lock(replays_room_mutex);
  return resize_reserve(device, kWholeBytes);
}

}  // namespace baton::io

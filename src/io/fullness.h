// The one policy for a disk's room: how full it is, and what may still be done at each level.
// pages/room.h adds what the node owes its disk, and what its peers have room for.
#pragma once

#include <cstdint>

namespace baton::io {

// Kept for rollbacks, cleanup and checkpoints.
inline constexpr std::uint64_t kMarginBytes = 64 << 20;

enum class Fullness : std::uint8_t {
  kAmple,
  kTight,
  kFull,
  kOutOfRoom,  // A write is waiting for room, or has just given up on it.
};

struct DiskFacts {
  std::uint64_t free = 0;
  std::uint64_t promised = 0;
  bool has_failed_write = false;
};

// It takes twice the margin to end kFull, so that recycling one file does not let writes in and
// out.
constexpr Fullness fullness_of(const DiskFacts& disk, Fullness before) {
  const auto lacks = [&](int margins) {
    return disk.free < disk.promised + margins * kMarginBytes;
  };
  return disk.has_failed_write                      ? Fullness::kOutOfRoom
         : lacks(before >= Fullness::kFull ? 2 : 1) ? Fullness::kFull
         : lacks(5)                                 ? Fullness::kTight
                                                    : Fullness::kAmple;
}

enum class DiskUse {
  kSpares,   // What only saves time: spare segments, and log for members that are away.
  kSlack,    // Files that grow ahead of need or keep gaps, log for stalled readers, a new mirror.
  kNewData,  // Writes to tables, and so leading the cluster.
  kWaiting,  // For a checkpoint or an eviction. Without it, changes stay in memory.
};

constexpr Fullness refused_from(DiskUse use) {
  switch (use) {
    case DiskUse::kSpares:
      return Fullness::kTight;
    case DiskUse::kSlack:
    case DiskUse::kNewData:
      return Fullness::kFull;
    case DiskUse::kWaiting:
      break;
  }
  return Fullness::kOutOfRoom;
}

}  // namespace baton::io

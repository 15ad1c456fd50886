// What a node tells its primary about its disk.
#pragma once

#include <cstdint>

#include "base/ids.h"
#include "pages/shards.h"

namespace baton::pages {

struct DeviceRoom {
  std::uint64_t capacity = 0;
  std::uint64_t available = 0;
};

struct RoomReport {
  std::uint64_t capacity = 0;   // Zero if it does not know.
  std::uint64_t available = 0;  // Free, and not promised.
  bool full = false;
  Lsn log_limit{};  // It has room for the log up to here, and for the pages that this makes.
  // Zero unless its log has a device of its own. `available` is then the fuller one's.
  DeviceRoom data_device;
  DeviceRoom log_device;
};

struct PeerRoom {
  RoomReport disk;
  ShardSet shards = ShardSet::kAll;  // Those that a commit needs this node, or another copy, for.
  Lsn replayed{UINT64_MAX};          // Its disk shows nothing of later log.
};

}  // namespace baton::pages

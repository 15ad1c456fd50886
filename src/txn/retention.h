// How much a node keeps for old snapshots, and for each slot. Thread-safe.
//
// Each may grow until one of the disks that must hold it is down to a reserve, or to its configured
// limit if that comes first. But a full disk ends nothing that keeps less than the reserve, which
// cannot be the cause.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "txn/slot_table.h"

namespace baton::txn {

struct Core;
class SnapshotCosts;
class Store;

// The most that log which now keeps `kept` bytes may keep.
std::uint64_t disk_limit(const std::filesystem::space_info& disk, std::uint64_t kept);
// The same for pages, with a margin on top of the reserve. They count before compression, so they
// can come to more than the disk's size.
std::uint64_t disk_limit_for_pages(const std::filesystem::space_info& disk, std::uint64_t kept,
                                   std::uint64_t margin);

// For what a snapshot keeps (snapshot_costs.h), where the disks would get `held` bytes back without
// any. Only disks that store pages count.
std::uint64_t version_limit(const Core& core, std::uint64_t held);
// What that can fall to as the disks fill.
std::uint64_t least_version_limit(const Core& core);
// The other nodes among those disks show the effect of the log up to here.
Lsn replayed_by_peers(const Core& core);
// For log that is kept for no slot.
std::uint64_t log_limit(const Core& core, std::uint64_t kept);
// Negative once the slot has passed its limit.
std::int64_t room_left(const Core& core, const Slot& slot);

// What work that nobody has asked for may take: the least that any of those disks, or any other
// replica's, has beyond its reserve and 256 MB more. Zero while much log or many versions are kept,
// which it would add to.
std::uint64_t room_for_chores(Core& core);
// A replica reports the first, and the primary notes the least of those reports.
std::uint64_t own_room_for_chores(const Store& store);
void note_replicas_room(const Store& store, std::uint64_t least);

// One for each thing that has used over half of its limit.
std::vector<std::string> retention_warnings(Core& core, const SnapshotCosts& costs);

}  // namespace baton::txn

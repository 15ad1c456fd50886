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

// The most that something which now keeps `kept` bytes may keep.
std::uint64_t disk_limit(const std::filesystem::space_info& disk, std::uint64_t kept);

std::uint64_t version_limit(const Core& core);
// For log that is kept for no slot.
std::uint64_t log_limit(const Core& core, std::uint64_t kept);
// Negative once the slot has passed its limit.
std::int64_t room_left(const Core& core, const Slot& slot);

// What work that nobody has asked for may take: the least that any of those disks has beyond its
// reserve and 256 MB more. Zero while much log or many versions are kept, which it would add to.
std::uint64_t room_for_chores(Core& core);

// One for each thing that has used over half of its limit.
std::vector<std::string> retention_warnings(Core& core);

}  // namespace baton::txn

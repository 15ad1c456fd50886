#include "txn/retention.h"

#include <absl/functional/function_ref.h>

#include <algorithm>

#include "io/devices.h"
#include "txn/core.h"
#include "txn/write_room.h"

namespace baton::txn {
namespace {

constexpr std::uint64_t kReservesInDisk = 20;
constexpr std::uint64_t kLeastReserve = 256 << 20;
constexpr std::uint64_t kMostReserve = 16ULL << 30;

// Every node keeps all of the log, and the pages of its own shards.
enum class Kept : bool { kLog, kPages };

std::uint64_t reserve_of(std::uint64_t capacity) {
  return std::clamp<std::uint64_t>(capacity / kReservesInDisk, kLeastReserve, kMostReserve);
}

// Visits each disk that must hold it, with how many shards' worth.
void for_each_disk(
    const Core& core, Kept what,
    absl::FunctionRef<void(std::uint64_t capacity, std::uint64_t available, unsigned shards)> fit) {
  const pages::Room& room = core.forest.pool.room();
  bool has_any = false;
  for (const auto& [disk, shards] : room.peers_to_fit()) {
    if (const unsigned share = what == Kept::kLog ? pages::kShards : count(shards); share > 0) {
      const auto [capacity, available] = what == Kept::kLog ? disk.log_device : disk.data_device;
      capacity != 0 ? fit(capacity, available, share) : fit(disk.capacity, disk.available, share);
      has_any = true;
    }
  }
  // Without word from any page server, this disk stands in for theirs.
  if (what == Kept::kLog || core.options.storage.keeping != pages::Keeping::kNothing || !has_any) {
    const auto devices = io::devices_of(core.options.storage.dir);
    const auto& device = what == Kept::kLog ? devices.back() : devices.front();
    if (const auto own = io::space_at(device)) {
      fit(own->capacity, own->available - std::min(own->available, room.promised()),
          pages::kShards);
    }
  }
}

std::uint64_t limit(const Core& core, std::uint64_t configured, Kept what, std::uint64_t kept) {
  std::uint64_t least = configured;
  for_each_disk(core, what, [&](std::uint64_t capacity, std::uint64_t available, unsigned shards) {
    const std::uint64_t most =
        disk_limit({capacity, available, available}, kept / pages::kShards * shards);
    least = std::min(least, most / shards * pages::kShards);
  });
  return least;
}

std::uint64_t versions_kept(const Core& core) {
  const tree::VersionStore& versions = core.forest.versions;
  return versions.bytes_kept_from(versions.begin());
}

std::uint64_t log_kept(const Core& core, const Slot& slot) {
  return raw(std::max(core.log.saved(), slot.restart)) - raw(slot.restart);
}

}  // namespace

std::uint64_t disk_limit(const std::filesystem::space_info& disk, std::uint64_t kept) {
  const std::uint64_t reserve = reserve_of(disk.capacity);
  // What is kept elsewhere takes nothing from this disk.
  const std::uint64_t room = std::min<std::uint64_t>(kept + disk.available, disk.capacity);
  return std::max(room, 2 * reserve) - reserve;
}

std::uint64_t version_limit(const Core& core) {
  return limit(core, core.options.retention_bytes, Kept::kPages, versions_kept(core));
}

std::uint64_t log_limit(const Core& core, std::uint64_t kept) {
  return limit(core, UINT64_MAX, Kept::kLog, kept);
}

std::int64_t room_left(const Core& core, const Slot& slot) {
  const std::uint64_t kept = log_kept(core, slot);
  return static_cast<std::int64_t>(limit(core, core.options.slot_log_bytes, Kept::kLog, kept) -
                                   kept);
}

std::uint64_t room_for_chores(Core& core) {
  constexpr std::uint64_t kMostKeptLog = 8ULL << 30;  // Half of what has writes refused.
  std::uint64_t least = UINT64_MAX;
  for (const Kept what : {Kept::kLog, Kept::kPages}) {
    for_each_disk(core, what, [&](std::uint64_t capacity, std::uint64_t available, unsigned) {
      least =
          std::min(least, available - std::min(available, reserve_of(capacity) + kLeastReserve));
    });
  }
  const bool keeps_much = raw(core.log.appended()) > raw(core.log.oldest()) + kMostKeptLog ||
                          !retention_warnings(core).empty();
  return keeps_much || refuses_writes(core) ? 0 : least;
}

std::vector<std::string> retention_warnings(Core& core) {
  std::vector<std::string> warnings;
  const auto check = [&](const std::string& what, std::uint64_t kept, std::uint64_t most,
                         std::string_view outcome) {
    if (kept > most / 2) {
      warnings.push_back(
          fmt::format("{} {} MB, and at {} MB {}", what, kept >> 20, most >> 20, outcome));
    }
  };
  check("old row versions take", versions_kept(core), version_limit(core),
        "the oldest snapshot will be ended");
  for (const Slot& slot : core.slots.table().list()) {
    if (const std::uint64_t kept = log_kept(core, slot); !slot.lost) {
      check(fmt::format("the log of slot {} takes", slot.name), kept, kept + room_left(core, slot),
            "the slot will be invalidated");
    }
  }
  return warnings;
}

}  // namespace baton::txn

#include "txn/retention.h"

#include <algorithm>
#include <optional>

#include "io/devices.h"
#include "txn/core.h"
#include "txn/snapshot_costs.h"
#include "txn/write_room.h"

namespace baton::txn {
namespace {

constexpr std::uint64_t kReservesInDisk = 20;
constexpr std::uint64_t kLeastReserve = 256 << 20;
constexpr std::uint64_t kMostReserve = 16ULL << 30;

// A peer's report is old by the time that it is acted on, so it is taken to have that much less.
constexpr std::uint64_t kLateSharesInReserve = 4;

// Every node keeps all of the log, and the pages of its own shards.
enum class Kept : bool { kLog, kPages };

std::uint64_t less(std::uint64_t bytes, std::uint64_t taken) {
  return bytes - std::min(bytes, taken);
}

std::uint64_t reserve_of(std::uint64_t capacity) {
  return std::clamp<std::uint64_t>(capacity / kReservesInDisk, kLeastReserve, kMostReserve);
}

struct Disk {
  std::uint64_t capacity;
  std::uint64_t available;
  unsigned shards = pages::kShards;  // How many shards' worth it must hold.
  bool is_peers = false;
};

std::optional<Disk> own_disk(const Core& core, Kept what) {
  if (what == Kept::kPages && core.options.storage.keeping == pages::Keeping::kNothing) {
    return std::nullopt;
  }
  const auto devices = io::devices_of(core.options.storage.dir);
  const auto own = io::space_at(what == Kept::kLog ? devices.back() : devices.front());
  if (!own) {
    return std::nullopt;
  }
  return Disk{own->capacity, less(own->available, core.forest.pool.room().promised())};
}

// Those that must hold it, and whose room is known. No other disk stands in for the rest.
std::vector<Disk> disks_for(const Core& core, Kept what) {
  std::vector<Disk> disks;
  for (const auto& [disk, shards, replayed] : core.forest.pool.room().peers_to_fit()) {
    if (const unsigned share = what == Kept::kLog ? pages::kShards : count(shards); share > 0) {
      const auto [capacity, available] = what == Kept::kLog ? disk.log_device : disk.data_device;
      disks.push_back(capacity != 0 ? Disk{capacity, available, share, true}
                                    : Disk{disk.capacity, disk.available, share, true});
    }
  }
  if (const std::optional<Disk> own = own_disk(core, what)) {
    disks.push_back(*own);
  }
  return disks;
}

std::uint64_t limit(const Core& core, std::uint64_t configured, Kept what, std::uint64_t kept) {
  std::uint64_t least = configured;
  for (const auto& [capacity, available, shards, is_peers] : disks_for(core, what)) {
    const std::uint64_t share = kept / pages::kShards * shards;
    const std::filesystem::space_info space{capacity, available, available};
    const std::uint64_t late = is_peers ? reserve_of(capacity) / kLateSharesInReserve : 0;
    const std::uint64_t most =
        what == Kept::kLog ? disk_limit(space, share) : disk_limit_for_pages(space, share, late);
    least = std::min(least, most / shards * pages::kShards);
  }
  return least;
}

std::uint64_t spare_for_chores(const Disk& disk) {
  return less(disk.available, reserve_of(disk.capacity) + kLeastReserve);
}

std::uint64_t log_kept(const Core& core, const Slot& slot) {
  return raw(std::max(core.log.saved(), slot.restart)) - raw(slot.restart);
}

}  // namespace

std::uint64_t disk_limit(const std::filesystem::space_info& disk, std::uint64_t kept) {
  // What is kept elsewhere takes nothing from this disk.
  return disk_limit_for_pages(disk, std::min(kept, less(disk.capacity, disk.available)), 0);
}

std::uint64_t disk_limit_for_pages(const std::filesystem::space_info& disk, std::uint64_t kept,
                                   std::uint64_t margin) {
  const std::uint64_t reserve = reserve_of(disk.capacity);
  return std::max(less(kept + disk.available, reserve + margin), reserve);
}

std::uint64_t version_limit(const Core& core, std::uint64_t held) {
  return limit(core, core.options.retention_bytes, Kept::kPages, held);
}

std::uint64_t least_version_limit(const Core& core) {
  std::vector<Disk> disks = disks_for(core, Kept::kPages);
  if (disks.empty()) {  // The page servers have yet to report. Too low a guess ends no snapshot.
    disks = disks_for(core, Kept::kLog);
  }
  std::uint64_t least = core.options.retention_bytes;
  for (const Disk& disk : disks) {
    least = std::min(least, reserve_of(disk.capacity) / disk.shards * pages::kShards);
  }
  return least;
}

Lsn replayed_by_peers(const Core& core) {
  Lsn least{UINT64_MAX};
  for (const pages::PeerRoom& peer : core.forest.pool.room().peers_to_fit()) {
    least = peer.shards == pages::ShardSet::kNone ? least : std::min(least, peer.replayed);
  }
  return least;
}

std::uint64_t log_limit(const Core& core, std::uint64_t kept) {
  return limit(core, UINT64_MAX, Kept::kLog, kept);
}

std::int64_t room_left(const Core& core, const Slot& slot) {
  const std::uint64_t kept = log_kept(core, slot);
  return static_cast<std::int64_t>(limit(core, core.options.slot_log_bytes, Kept::kLog, kept) -
                                   kept);
}

std::uint64_t own_room_for_chores(const Store& store) {
  const pages::RoomReport room = store.core().forest.pool.room().report();
  const auto spare_on = [](pages::DeviceRoom device) {
    return device.capacity == 0 ? UINT64_MAX
                                : spare_for_chores({device.capacity, device.available});
  };
  if (room.log_device.capacity == 0) {
    return spare_on({room.capacity, room.available});
  }
  const bool keeps_pages = store.options().storage.keeping != pages::Keeping::kNothing;
  return std::min(spare_on(room.log_device), keeps_pages ? spare_on(room.data_device) : UINT64_MAX);
}

void note_replicas_room(const Store& store, std::uint64_t least) {
  store.core().replicas_room_for_chores = least;
}

std::uint64_t room_for_chores(Core& core) {
  constexpr std::uint64_t kMostKeptLog = 8ULL << 30;  // Half of what has writes refused.
  std::uint64_t least = core.replicas_room_for_chores;
  for (const Kept what : {Kept::kLog, Kept::kPages}) {
    const std::vector<Disk> disks = disks_for(core, what);
    if (disks.empty() && core.options.storage.keeping == pages::Keeping::kNothing) {
      return 0;  // No page server has reported.
    }
    for (const Disk& disk : disks) {
      least = std::min(least, spare_for_chores(disk));
    }
  }
  const bool keeps_much =
      raw(core.log.appended()) > raw(core.log.oldest()) + kMostKeptLog ||
      !retention_warnings(core, SnapshotCosts(core, Store::Count::kFromPages)).empty();
  return keeps_much || refuses_writes(core) ? 0 : least;
}

std::vector<std::string> retention_warnings(Core& core, const SnapshotCosts& costs) {
  std::vector<std::string> warnings;
  const auto check = [&](const std::string& what, std::uint64_t kept, std::uint64_t most,
                         std::string_view outcome) {
    if (kept > most / 2) {
      warnings.push_back(
          fmt::format("{} {} MB, and at {} MB {}", what, kept >> 20, most >> 20, outcome));
    }
  };
  const SnapshotCosts::Cost oldest = costs.of_oldest();
  check("old row versions take", oldest.counted(),
        version_limit(core, less(costs.total(), oldest.largest_drop)),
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

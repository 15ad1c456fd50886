#include "txn/retention.h"

#include <algorithm>

#include "txn/core.h"

namespace baton::txn {
namespace {

constexpr std::uint64_t kReservesInDisk = 20;
constexpr std::uint64_t kLeastReserve = 256 << 20;
constexpr std::uint64_t kMostReserve = 16ULL << 30;

std::uint64_t limit(const Core& core, std::uint64_t configured, std::uint64_t kept) {
  std::error_code error;
  const std::filesystem::space_info disk = std::filesystem::space(core.options.storage.dir, error);
  return error ? configured : std::min(configured, disk_limit(disk, kept));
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
  const std::uint64_t reserve =
      std::clamp<std::uint64_t>(disk.capacity / kReservesInDisk, kLeastReserve, kMostReserve);
  // What is kept on page servers takes nothing from this disk, which then stands in for theirs.
  const std::uint64_t room = std::min<std::uint64_t>(kept + disk.available, disk.capacity);
  return std::max(room, 2 * reserve) - reserve;
}

std::uint64_t version_limit(const Core& core) {
  return limit(core, core.options.retention_bytes, versions_kept(core));
}

std::int64_t room_left(const Core& core, const Slot& slot) {
  const std::uint64_t kept = log_kept(core, slot);
  return static_cast<std::int64_t>(limit(core, core.options.slot_log_bytes, kept) - kept);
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

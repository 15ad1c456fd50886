#include "server/backup/backup_dues.h"

#include <absl/time/clock.h>

#include "log/frame.h"
#include "server/backup/restore_holds.h"

namespace baton::server {
namespace {

constexpr unsigned kUsualBackupsKept = 7;
constexpr std::size_t kMostLayers = 7;
// A restore that keeps more from being pruned has probably been stopped and forgotten.
constexpr std::size_t kMostBackupsHeld = 2;
constexpr Duration kLeeway = std::chrono::minutes(1);

// A restore then reads at most about three times the data, and a damaged file costs a week at most.
bool is_worth_building_on(const BackupManifest& base) {
  std::uint64_t bytes = 0;
  for (const PageLayer& layer : base.layers) {
    bytes += layer.bytes;
  }
  return !base.layers.empty() && base.layers.size() < kMostLayers &&
         bytes < 2 * base.layers.back().bytes;
}

// Says what is missing or damaged, or nothing.
std::string damage_in(absl::FunctionRef<void()> read) try {
  read();
  return {};
} catch (const SqlError& error) {
  if (!is_damage(error)) {
    throw;
  }
  return error.message;
}

void require_log(const Vault& vault, Lsn from, Lsn to) {
  for (const PieceName piece : vault.pieces(from, Depot::EmptyFiles::kLeftOut)) {
    from = piece.from <= from ? std::max(from, piece.to) : from;
  }
  if (from < to) {
    throw SqlError(sqlstate::kUndefinedFile, "the archive lacks log from {} on",
                   log::format_position(from));
  }
}

// An operator's own backup, and so all that follows it, is never removed unasked. One whose
// manifest cannot be read may be such.
void plan_prune(const Config& config, const Vault& vault, std::span<const Lsn> all,
                BackupDues& dues) {
  std::span<const Lsn> kept = all;
  if (config.backups_kept.value_or(0) != 0) {
    kept = all.last(std::min<std::size_t>(all.size(), *config.backups_kept));
  } else if (!config.backups_kept && backup_interval_of(config)) {
    dues.obstacle = damage_in([&] {
      while (kept.size() > kUsualBackupsKept && vault.read_manifest(kept.front()).is_scheduled) {
        kept = kept.subspan(1);
      }
    });
    if (!dues.obstacle.empty()) {
      dues.obstacle += ". That may be a backup by hand, so use baton backup prune";
    }
  }
  if (kept.size() == all.size()) {
    return;
  }
  if (vault.kept_from() < kept.front() || first_held_or(vault, kept.front()) > all.front()) {
    dues.to_prune_to.assign(kept.begin(), kept.end());
  } else if (all.size() - kept.size() > kMostBackupsHeld) {
    dues.obstacle = "a restore is still reading the oldest backups";
  }
}

}  // namespace

BackupDues find_dues(const Config& config, Schedule schedule, const Vault& vault,
                     const ArchiveHead& head, Patrol& patrol) {
  const std::vector<Lsn> backups = vault.backups();
  BackupDues dues{.has_backups = !backups.empty()};
  BackupManifest& newest = dues.newest;
  if (head.gap_end > (backups.empty() ? Lsn{} : backups.back())) {
    dues.flaw = "the archive has a gap";
  } else if (!backups.empty()) {
    dues.flaw = damage_in([&] {
      newest = vault.read_manifest(backups.back());
      vault.require_parts(newest);
      require_log(vault, backups.back(), head.end);
      patrol.require_no_find(newest);
    });
  }
  if (!dues.flaw.empty()) {
    dues.until_backup = Duration::zero();
  }
  const auto interval = backup_interval_of(config);
  // One that a wrong clock has dated far ahead must not put the next off.
  const std::chrono::microseconds age(std::abs(absl::ToUnixMicros(absl::Now()) - newest.began));
  if (interval && dues.has_backups && dues.flaw.empty()) {
    dues.until_overdue = 2 * *interval + kLeeway - age;
  }
  if (!dues.flaw.empty() || schedule == Schedule::kNotYet) {
    return dues;
  }
  dues.may_be_incremental = is_worth_building_on(newest);
  if (interval) {
    dues.until_backup = *interval - age;
  }
  if (!newest.layers.empty()) {  // It is read back first, so it must be in today's form.
    plan_prune(config, vault, backups, dues);
  }
  return dues;
}

}  // namespace baton::server

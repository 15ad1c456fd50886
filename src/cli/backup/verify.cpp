#include "cli/backup/verify.h"

#include <fmt/core.h>

#include <algorithm>

#include "cli/backup/archive.h"
#include "cli/backup/files.h"
#include "log/frame.h"

namespace baton::cli {
namespace {

using log::format_position;
using server::BackupManifest;
using server::Vault;

// The oldest backup, if a prune has made that one which ends after `position`.
std::optional<Lsn> pruned_past(const Vault& vault, Lsn position) {
  const std::vector<Lsn> backups = vault.backups();
  const auto oldest = std::ranges::lower_bound(backups, vault.kept_from());
  return oldest != backups.end() && *oldest > position ? std::optional(*oldest) : std::nullopt;
}

// Nothing if it has been pruned.
std::optional<replication::BackupFacts> verify_backup(const Vault& vault, const Archive& archive,
                                                      server::BackupChecker& checker, Lsn backup) {
  for (BackupManifest manifest;;) {
    try {
      manifest = vault.read_manifest(backup);
      vault.require_owner(manifest.facts.cluster);
      check_backup(vault, checker, manifest, archive.piece_before(backup));
      fmt::print("the backup at {}, as of {}, is sound\n", format_position(backup),
                 format_commit_time(manifest.facts.time));
      return manifest.facts;
    } catch (const SqlError& error) {
      if (!server::is_damage(error)) {
        throw;
      }
      const bool was_replaced = vault.was_replaced(backup, manifest);
      if (pruned_past(vault, backup)) {
        return std::nullopt;
      }
      if (!was_replaced) {
        throw;
      }
    }
  }
}

// Returns the time of the last commit, or zero.
std::int64_t verify_log(const Vault& vault, const Archive& archive, std::uint64_t cluster,
                        Lsn from) {
  std::int64_t last_commit = 0;
  while (true) {
    try {
      archive.read(cluster, from, archive.end(), [&](const Archive::Stretch& stretch) {
        for (const log::Record& record : stretch.records) {
          const std::int64_t time = commit_time_of(record);
          last_commit = time != 0 ? time : last_commit;
        }
        from = stretch.number + stretch.bytes.size();
        return true;
      });
      return last_commit;
    } catch (const SqlError& error) {
      const std::optional<Lsn> oldest = pruned_past(vault, from);
      if (!server::is_damage(error) || !oldest) {
        throw;
      }
      from = *oldest;
      last_commit = 0;
    }
  }
}

}  // namespace

void verify_from(const Vault& vault, Lsn oldest) {
  std::vector<Lsn> backups = vault.backups();
  std::erase_if(backups, [&](Lsn backup) { return backup < oldest; });
  if (backups.empty()) {
    throw SqlError(sqlstate::kUndefinedFile, "{} holds no backup", vault.name());
  }
  const Archive archive(vault);
  server::BackupChecker checker(vault, backup_jobs());
  std::optional<replication::BackupFacts> newest;
  for (const Lsn backup : backups) {
    newest = verify_backup(vault, archive, checker, backup);
  }
  if (!newest) {
    return verify_from(vault, oldest);  // Only later ones are left.
  }
  archive.require_for(*newest);
  if (archive.end() == Lsn{}) {
    return fmt::print("no log is archived, so only the backups themselves can be restored\n");
  }
  const std::int64_t last_commit = verify_log(vault, archive, newest->cluster, backups.front());
  fmt::print("the log is sound up to {}, and the newest commit is of {}\n",
             format_position(archive.end()),
             format_commit_time(last_commit != 0 ? last_commit : newest->time));
}

}  // namespace baton::cli

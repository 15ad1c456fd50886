#include "cli/backup/backup.h"

#include <fmt/core.h>

#include <algorithm>
#include <span>

#include "base/error.h"
#include "cli/backup/archive.h"
#include "cli/backup/files.h"
#include "log/frame.h"
#include "server/backup/taking.h"

namespace baton::cli {
namespace {

using log::format_position;
using server::BackupManifest;
using server::Vault;

// The other may be a node's own, which nobody could have known of.
Vault::Lock await_turn(const Vault& vault) {
  if (Vault::Lock lock = vault.begin_change(server::Depot::Waits::kNo)) {
    return lock;
  }
  fmt::print(stderr, "waiting for another backup or prune in {}\n", vault.name());
  return vault.begin_change(server::Depot::Waits::kYes);
}

void verify(const Vault& vault, std::span<const Lsn> backups) {
  if (backups.empty()) {
    throw SqlError(sqlstate::kUndefinedFile, "{} holds no backup", vault.name());
  }
  const Archive archive(vault);
  server::BackupChecker checker(vault, backup_jobs());
  std::uint64_t cluster = 0;
  std::int64_t last_commit = 0;
  for (const Lsn backup : backups) {
    const BackupManifest manifest = vault.read_manifest(backup);
    vault.require_owner(cluster = manifest.facts.cluster);
    archive.require_for(manifest.facts);
    check_backup(vault, checker, manifest);
    last_commit = manifest.facts.time;
    fmt::print("the backup at {}, as of {}, is sound\n", format_position(backup),
               format_commit_time(manifest.facts.time));
  }
  if (archive.end() == Lsn{}) {
    return fmt::print("no log is archived, so only the backups themselves can be restored\n");
  }
  archive.read(cluster, backups.front(), archive.end(), [&](const Archive::Stretch& stretch) {
    for (const log::Record& record : stretch.records) {
      const std::int64_t time = commit_time_of(record);
      last_commit = time != 0 ? time : last_commit;
    }
    return true;
  });
  fmt::print("the log is sound up to {}, and the newest commit is of {}\n",
             format_position(archive.end()), format_commit_time(last_commit));
}

}  // namespace

void take_backup(const server::Config& any_node, const std::string& node,
                 const server::Place& place, bool is_incremental) {
  const Vault vault(place);
  const auto [source, backup] =
      server::take_backup(any_node, vault, *await_turn(vault),
                          {.node = node, .jobs = backup_jobs(), .is_incremental = is_incremental});
  if (is_incremental && backup.layers.size() == 1) {
    fmt::print(stderr, "there was no backup to build on, so this is a full one\n");
  }
  fmt::print("backed up {} at {}, as of {}\n", source, format_position(backup.facts.end),
             format_commit_time(backup.facts.time));
}

void verify_backups(const server::Place& place) {
  const Vault vault(place);
  verify(vault, vault.backups());
}

void prune_backups(const server::Place& place, std::size_t keep) {
  const Vault vault(place);
  const Vault::Lock lock = await_turn(vault);
  const std::vector<Lsn> backups = vault.backups();
  const std::size_t surplus = backups.size() - std::min(keep, backups.size());
  verify(vault, std::span(backups).subspan(surplus));
  vault.remove_before(backups[surplus], *lock);
  fmt::print("removed {} of {} backups, and the log before {}\n", surplus, backups.size(),
             format_position(backups[surplus]));
}

}  // namespace baton::cli

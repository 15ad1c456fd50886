#include "cli/backup/backup.h"

#include <fmt/core.h>

#include <algorithm>
#include <thread>

#include "base/error.h"
#include "cli/backup/archive.h"
#include "cli/backup/files.h"
#include "cli/backup/verify.h"
#include "log/frame.h"
#include "server/backup/taking.h"

namespace baton::cli {
namespace {

using log::format_position;
using server::Vault;

// The other may be a node's own, which nobody could have known of.
Vault::Lock await_turn(const Vault& vault) {
  if (Vault::Lock lock = vault.begin_change(server::Depot::Waits::kNo)) {
    return lock;
  }
  fmt::print(stderr, "waiting for another backup or prune in {}\n", vault.name());
  return vault.begin_change(server::Depot::Waits::kYes);
}

// A backup that ends before a new archive begins joins no log. But the nodes may not run with these
// settings yet.
void await_archive(const Vault& vault) {
  constexpr Duration kLongestStart = std::chrono::seconds(8);
  if (vault.sound_head()) {
    return;
  }
  fmt::print(stderr, "waiting for the archive in {} to begin\n", vault.name());
  for (const Deadline limit = after(kLongestStart); !vault.sound_head() && Clock::now() < limit;) {
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
  }
}

}  // namespace

void take_backup(const server::Config& any_node, const std::string& node,
                 const server::Place& place, bool is_incremental) {
  const Vault vault(place);
  server::require_archive_in_place(any_node, vault, node);  // The lock would make the folder.
  if (any_node.archive.is_at(vault.name())) {
    await_archive(vault);
  }
  const Vault::Lock lock = await_turn(vault);
  server::BackupOrder order{.node = node, .jobs = backup_jobs()};
  if (is_incremental) {
    server::BackupChecker checker(vault, order.jobs);
    order.base = find_sound_base(vault, checker);
  }
  const auto [source, backup] = server::take_backup(any_node, vault, *lock, order);
  if (is_incremental && backup.layers.size() == 1) {
    fmt::print(stderr, "there was no backup to build on, so this is a full one\n");
  }
  fmt::print("backed up {} at {}, as of {}\n", source, format_position(backup.facts.end),
             format_commit_time(backup.facts.time));
}

void verify_backups(const server::Place& place) { verify_from(Vault(place), Lsn{}); }

void prune_backups(const server::Place& place, std::size_t keep) {
  const Vault vault(place);
  const Vault::Lock lock = await_turn(vault);
  const std::vector<Lsn> backups = vault.backups();
  const std::size_t surplus = backups.size() - std::min(keep, backups.size());
  verify_from(vault, backups.empty() ? Lsn{} : backups[surplus]);
  const Lsn oldest = vault.remove_before(backups[surplus], *lock);
  if (oldest < backups[surplus]) {
    fmt::print(stderr, "a restore is running, so what it may read is left for the next prune\n");
  }
  fmt::print("removed {} of {} backups, and the log before {}\n",
             std::ranges::lower_bound(backups, oldest) - backups.begin(), backups.size(),
             format_position(oldest));
}

}  // namespace baton::cli

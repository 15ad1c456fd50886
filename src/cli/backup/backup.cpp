#include "cli/backup/backup.h"

#include <fmt/core.h>

#include <algorithm>
#include <span>
#include <thread>

#include "base/error.h"
#include "cli/backup/archive.h"
#include "cli/backup/files.h"
#include "log/frame.h"
#include "server/admin.h"

namespace baton::cli {
namespace {

using cluster::NodeStatus;
using log::format_position;
using server::BackupManifest;
using server::Vault;

// How long a node that commits depend on less is given to draw level.
constexpr Duration kCatchUpLimit = std::chrono::seconds(3);
constexpr Duration kPollInterval = std::chrono::milliseconds(100);

// The primary's saved position. A node that is named may be the only one left.
std::optional<Lsn> position_to_reach(const std::vector<NodeStatus>& nodes,
                                     const std::string& named) {
  std::optional<Lsn> saved;
  for (const NodeStatus& node : nodes) {
    if (node.role == "primary" && node.serving) {
      saved = std::max(saved.value_or(Lsn{}), node.saved);
    }
  }
  if (!saved && named.empty()) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   "no primary is serving, so no node is known to have every commit")
        .with_hint("See baton status. To copy a node as it is, name it with --node.");
  }
  if (!saved) {
    fmt::print(stderr, "no primary is serving, so {} may lack commits\n", named);
  }
  return saved;
}

// One that has every commit from before this call.
std::string choose_source(const server::Config& any_node, const std::string& named) {
  std::vector<NodeStatus> nodes = server::query_cluster(any_node);
  const std::optional<Lsn> wanted = position_to_reach(nodes, named);
  for (const std::string_view role : {"replica", "sync", "primary"}) {
    const auto may_do = [&](const NodeStatus& node) {
      return node.role == role && node.serving && (named.empty() || node.name == named) &&
             (!wanted || role == "primary" || !node.upstream.empty());
    };
    for (const Deadline end = after(kCatchUpLimit);
         std::ranges::any_of(nodes, may_do) && Clock::now() < end;
         nodes = server::query_cluster(any_node)) {
      for (const NodeStatus& node : nodes) {
        if (may_do(node) && node.saved >= wanted.value_or(Lsn{})) {
          return node.name;
        }
      }
      std::this_thread::sleep_for(kPollInterval);
    }
  }
  throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                 "no node{} is serving and has every commit; see baton status",
                 named.empty() ? "" : " called " + named);
}

void verify(const Vault& vault, std::span<const Lsn> backups) {
  if (backups.empty()) {
    throw SqlError(sqlstate::kUndefinedFile, "{} holds no backup", vault.dir().string());
  }
  const Archive archive(vault);
  std::uint64_t cluster = 0;
  std::int64_t last_commit = 0;
  for (const Lsn backup : backups) {
    const BackupManifest manifest = vault.read_manifest(backup);
    vault.require_owner(cluster = manifest.facts.cluster);
    archive.require_for(manifest.facts);
    check_backup_files(vault.data_of(backup), manifest.files);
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
                 const std::filesystem::path& vault_dir) {
  if (any_node.cluster && any_node.cluster->page_copies != 0) {
    throw unsupported("a backup of a cluster with page servers").with_hint("Use baton dump.");
  }
  const Vault vault(vault_dir);
  const auto lock = vault.begin_change();
  const Lsn newest = Archive(vault).newest_position();
  const std::string source = choose_source(any_node, node);
  BackupManifest manifest;
  try {
    manifest.facts = server::fetch_backup(any_node, source, vault.draft_data());
    vault.require_owner(manifest.facts.cluster);
  } catch (const runtime::NetworkError& error) {
    throw SqlError(sqlstate::kConnectionFailure, "the backup from {} was cut short: {}", source,
                   error.what())
        .with_hint("The earlier backups are unchanged. Run this again.");
  }
  if (manifest.facts.end < newest) {  // Backups are ordered by position.
    vault.throw_other_history();
  }
  manifest.files = list_backup_files(vault.draft_data());
  vault.finish_backup(manifest);
  fmt::print("backed up {} at {}, as of {}\n", source, format_position(manifest.facts.end),
             format_commit_time(manifest.facts.time));
}

void verify_backups(const std::filesystem::path& vault_dir) {
  const Vault vault(vault_dir);
  verify(vault, vault.backups());
}

void prune_backups(const std::filesystem::path& vault_dir, std::size_t keep) {
  const Vault vault(vault_dir);
  const auto lock = vault.begin_change();
  const std::vector<Lsn> backups = vault.backups();
  const std::size_t surplus = backups.size() - std::min(keep, backups.size());
  verify(vault, std::span(backups).subspan(surplus));
  for (const Lsn backup : std::span(backups).first(surplus)) {
    vault.remove_backup(backup);
  }
  vault.remove_log_before(backups[surplus]);
  fmt::print("removed {} of {} backups, and the log before {}\n", surplus, backups.size(),
             format_position(backups[surplus]));
}

}  // namespace baton::cli

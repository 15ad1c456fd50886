#include "cli/backup/backup.h"

#include <fmt/core.h>

#include <algorithm>
#include <span>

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

std::string choose_source(const server::Config& any_node, const std::string& named) {
  const std::vector<NodeStatus> nodes = server::query_cluster(any_node);
  for (const std::string_view role : {"replica", "sync", "primary"}) {
    for (const NodeStatus& node : nodes) {
      if (node.role == role && node.serving && (named.empty() || node.name == named)) {
        return node.name;
      }
    }
  }
  throw SqlError(sqlstate::kObjectNotInPrerequisiteState, "no node{} is serving; see baton status",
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
      last_commit = std::max(last_commit, commit_time_of(record));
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

#include "server/backup/taking.h"

#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "server/admin.h"
#include "server/backup/backup_parts.h"

namespace baton::server {
namespace {

// How long a node that commits depend on less is given to draw level.
constexpr Duration kCatchUpLimit = std::chrono::seconds(3);
constexpr Duration kLevelPollInterval = std::chrono::milliseconds(100);

// The primary's saved position. A node that is named may be the only one left.
std::optional<Lsn> position_to_reach(const std::vector<cluster::NodeStatus>& nodes,
                                     const std::string& named) {
  std::optional<Lsn> saved;
  for (const cluster::NodeStatus& node : nodes) {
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
std::string choose_source(const Config& any_node, const std::string& named) {
  std::vector<cluster::NodeStatus> nodes = query_cluster(any_node, named);
  const std::optional<Lsn> wanted = position_to_reach(nodes, named);
  for (const std::string_view role : {"replica", "sync", "primary"}) {
    const auto may_do = [&](const cluster::NodeStatus& node) {
      return node.role == role && node.serving && (named.empty() || node.name == named) &&
             (!wanted || role == "primary" || !node.upstream.empty());
    };
    for (const Deadline end = after(kCatchUpLimit);
         std::ranges::any_of(nodes, may_do) && Clock::now() < end;
         nodes = query_cluster(any_node, named)) {
      for (const cluster::NodeStatus& node : nodes) {
        if (may_do(node) && node.saved >= wanted.value_or(Lsn{})) {
          return node.name;
        }
      }
      std::this_thread::sleep_for(kLevelPollInterval);
    }
  }
  throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                 "no node{} is serving and has every commit; see baton status",
                 named.empty() ? "" : " called " + named);
}

Lsn newest_position(const Vault& vault) {
  const std::vector<Lsn> backups = vault.backups();
  return std::max(vault.head_by_pieces(0).value_or(ArchiveHead()).end,
                  backups.empty() ? Lsn{} : backups.back());
}

BackupManifest copy_node(const Config& any_node, const std::string& source, const Vault& vault,
                         const BackupOrder& order) try {
  BackupManifest manifest{.began = absl::ToUnixMicros(absl::Now())};
  BackupPartsWriter parts(vault, order.jobs);
  manifest.facts = fetch_backup(any_node, source, [&](std::string_view chunk) {
    order.throw_if_stopped();
    parts.add(chunk);
  });
  parts.finish(manifest);
  return manifest;
} catch (const runtime::NetworkError& error) {
  throw SqlError(sqlstate::kConnectionFailure, "the backup from {} was cut short: {}", source,
                 error.what())
      .with_hint("The earlier backups are unchanged. Run this again.");
}

}  // namespace

TakenBackup take_backup(const Config& any_node, const Vault& vault, Depot::Lock& lock,
                        const BackupOrder& order) {
  const Lsn newest = newest_position(vault);
  const std::string source = choose_source(any_node, order.node);
  BackupManifest manifest;
  try {
    manifest = copy_node(any_node, source, vault, order);
    vault.require_owner(manifest.facts.cluster);
    if (manifest.facts.end < newest) {  // Backups are ordered by position.
      vault.throw_other_history();
    }
  } catch (const SqlError&) {
    try {
      vault.remove_strays(lock);  // They may have filled the disk that the archive needs.
    } catch (const SqlError& error) {
      spdlog::debug("the next backup must remove this one's parts: {}", error.message);
    }
    throw;
  }
  vault.finish_backup(manifest, lock);
  return {source, manifest.facts};
}

}  // namespace baton::server

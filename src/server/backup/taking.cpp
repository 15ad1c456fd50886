#include "server/backup/taking.h"

#include <absl/cleanup/cleanup.h>
#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "server/admin.h"
#include "server/backup/backup_parts.h"
#include "server/backup/lineage.h"
#include "server/backup/page_gatherer.h"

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
  // A node that cannot reach etcd may not have heard of a switch.
  const bool is_standby = std::ranges::any_of(nodes, &cluster::NodeStatus::is_standby) &&
                          std::ranges::count(nodes, "primary", &cluster::NodeStatus::role) == 0;
  const std::optional<Lsn> wanted =
      position_to_reach(is_standby ? query_partner(any_node) : nodes, named);
  if (const auto node = std::ranges::find(nodes, named, &cluster::NodeStatus::name);
      node != nodes.end() && node->borrows) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   "{} is a borrowing replica, and has nothing to back up; name another node",
                   named);
  }
  // One that answers no queries may have the last copy, of the cluster's history or of its own.
  if (std::ranges::any_of(nodes, [&](const cluster::NodeStatus& node) {
        return node.name == named && node.role != "pages" && node.saved > log::kLogStart &&
               (!wanted || node.stranded);
      })) {
    return named;
  }
  for (const std::string_view role : {"replica", "sync", "primary"}) {
    const auto may_do = [&](const cluster::NodeStatus& node) {
      return node.role == role && node.serving && !node.borrows &&
             (named.empty() || node.name == named) &&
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

Lsn newest_position(const Vault& vault, const ArchiveTail& tail) {
  const std::vector<Lsn> backups = vault.backups();
  return std::max(tail.head.value_or(ArchiveHead()).end, backups.empty() ? Lsn{} : backups.back());
}

BackupManifest newest_manifest(const Vault& vault) {
  const std::vector<Lsn> backups = vault.backups();
  return backups.empty() ? BackupManifest() : unless_damaged([&] {
                                                return vault.read_manifest(backups.back());
                                              }).value_or(BackupManifest());
}

BackupManifest copy_node(const Config& any_node, const std::string& source, const Vault& vault,
                         const BackupOrder& order, Seam& seam) try {
  BackupManifest manifest{.began = absl::ToUnixMicros(absl::Now()),
                          .is_scheduled = order.is_scheduled};
  BackupManifest base = order.base;
  PageGatherer pages(any_node, vault, order, source);
  const std::string copy = vault.begin_copy();
  replication::Channel channel = call_for_backup(any_node, source);
  replication::BackupLogReceiver log(channel, base.proof, any_node.backup_rate);
  manifest.redo = log.redo();
  if (!log.continues_base() && !base.layers.empty()) {
    spdlog::info("{} cannot prove that it has the newest backup's history, so this one is full",
                 source);
  }
  if (!log.continues_base()) {
    base = {};
  }

  std::future<PageLayer> layer =
      std::async(std::launch::async, &PageGatherer::gather, &pages, copy, base.redo, log.redo());
  const absl::Cleanup give_up = [&] { pages.give_up(); };
  BackupPartsWriter parts(vault, copy, 0, 1, order.part_bytes());
  const auto take_chunk = [&](std::string_view chunk) {
    order.throw_if_stopped();
    seam.see(chunk);
    parts.add(chunk);
  };
  log.catch_up({}, [&](std::string_view chunk) {
    order.on_headway();
    take_chunk(chunk);
  });
  while (layer.wait_for(std::chrono::seconds(1)) != std::future_status::ready) {
    order.throw_if_stopped();
    log.catch_up(pages.take_proofs(), take_chunk);
  }
  manifest.layers = std::move(base.layers);
  manifest.layers.insert(manifest.layers.begin(), layer.get());
  std::tie(manifest.facts, manifest.proof) = log.finish(pages.take_proofs(), take_chunk);
  manifest.log_parts = parts.finish();
  return manifest;
} catch (const runtime::NetworkError& error) {
  throw SqlError(sqlstate::kConnectionFailure, "the backup from {} was cut short: {}", source,
                 error.what())
      .with_hint("The earlier backups are unchanged. Run this again.");
}

}  // namespace

BackupManifest find_sound_base(const Vault& vault, BackupChecker& checker) try {
  BackupManifest base = newest_manifest(vault);
  if (!base.layers.empty()) {
    checker.check(base);
  }
  return base;
} catch (const SqlError& error) {
  if (!is_damage(error)) {
    throw;
  }
  spdlog::warn("the newest backup cannot be built on: {}", error.message);
  return {};
}

// A replica may not yet know that the slot has been dropped.
void require_archive_in_place(const Config& any_node, const Vault& vault,
                              const std::string& named) {
  if (!any_node.archive.is_at(vault.name())) {
    return;
  }
  const std::vector<cluster::NodeStatus> nodes = query_cluster(any_node, named);
  const auto best = std::ranges::max_element(nodes, {}, [](const cluster::NodeStatus& node) {
    return std::tuple(node.serving, node.role == "primary", node.published);
  });
  const Lsn archived = best == nodes.end() ? Lsn{} : best->archived;
  if (const auto head = vault.sound_head(); !head || head->end < archived) {
    vault.require_reach(vault.tail(0, head).head, archived);
  }
}

TakenBackup take_backup(const Config& any_node, const Vault& vault, Depot::Lock& lock,
                        const BackupOrder& order) {
  require_archive_in_place(any_node, vault, order.node);
  const ArchiveTail tail = vault.tail(0, vault.sound_head());
  const Lsn newest = newest_position(vault, tail);
  const BackupManifest last = newest_manifest(vault);
  Seam seam(vault, tail.pieces.empty() ? std::nullopt : std::optional(tail.pieces.back()));
  const std::string source = choose_source(any_node, order.node);
  BackupManifest manifest;
  try {
    manifest = copy_node(any_node, source, vault, order, seam);
    vault.require_owner(manifest.facts.cluster);
    // Backups are ordered by position. Those of two histories may share a folder that has no log.
    if (manifest.facts.end < newest || seam.is_torn(manifest) ||
        (tail.head && has_parted_from(manifest, last))) {
      vault.throw_other_history();
    }
    manifest.facts.has_archive &= tail.head || any_node.archive.is_at(vault.name());
  } catch (const SqlError&) {
    try {
      vault.remove_strays(lock);  // They may have filled the disk that the archive needs.
    } catch (const SqlError& error) {
      spdlog::debug("the next backup must remove this one's parts: {}", error.message);
    }
    throw;
  }
  if (last.facts.end == manifest.facts.end) {
    manifest.is_scheduled &= last.is_scheduled;  // It takes that one's place.
  }
  vault.finish_backup(manifest, lock);
  return {source, manifest};
}

}  // namespace baton::server

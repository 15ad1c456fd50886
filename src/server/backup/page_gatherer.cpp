#include "server/backup/page_gatherer.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "base/parallel.h"
#include "server/admin.h"
#include "server/backup/backup_parts.h"

namespace baton::server {
namespace {

using pages::ShardSet;

constexpr int kMostFailuresInASlice = 16;
constexpr Duration kShardSearchLimit = std::chrono::seconds(20);
constexpr Duration kShardSearchPause = std::chrono::milliseconds(500);

bool has_page_servers(const Config& any_node) {
  return any_node.cluster && any_node.cluster->page_copies != 0;
}

PageGatherer::Holders page_holders(const Config& any_node) {
  PageGatherer::Holders holders;
  for (const cluster::NodeStatus& node : query_cluster(any_node)) {
    for (const unsigned shard : node.shards) {
      holders[node.name] = holders[node.name] | pages::only(shard);
    }
  }
  return holders;
}

// Each shard goes to the holder that has got fewest. The same holders get the same shards each
// time, and so know which of their pages are settled. Nothing if a shard has no holder.
std::optional<PageGatherer::Holders> deal_out(ShardSet shards,
                                              const PageGatherer::Holders& holders) {
  PageGatherer::Holders dealt;
  for (; shards != ShardSet::kNone; shards = shards - pages::only(first_shard(shards))) {
    ShardSet* least = nullptr;
    for (const auto& [node, held] : holders) {
      if (has_shard(held, first_shard(shards)) &&
          (least == nullptr || count(dealt[node]) < count(*least))) {
        least = &dealt[node];
      }
    }
    if (least == nullptr) {
      return std::nullopt;
    }
    *least = *least | pages::only(first_shard(shards));
  }
  std::erase_if(dealt, [](const auto& each) { return each.second == ShardSet::kNone; });
  return dealt;
}

}  // namespace

// Several servers' pages are stored by eighths of the shards, so that a server that is restored
// need not read the others'.
PageGatherer::PageGatherer(const Config& any_node, const Vault& vault, const BackupOrder& order,
                           const std::string& source)
    : any_node_(any_node),
      vault_(vault),
      order_(order),
      holders_(has_page_servers(any_node) ? page_holders(any_node)
                                          : Holders{{source, ShardSet::kAll}}) {
  const std::optional<Holders> dealt = deal_out(ShardSet::kAll, holders_);
  if (!dealt) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   "some shards are on no working page server; see baton status");
  }
  const unsigned width = dealt->size() == 1 ? pages::kShards : 8;
  for (unsigned first = 0; first < pages::kShards; first += width) {
    const ShardSet group{raw(ShardSet::kAll) >> (pages::kShards - width) << first};
    for (const auto& [node, shards] : *dealt) {
      if ((shards & group) != ShardSet::kNone) {
        shares_.emplace_back(node, shards & group);
      }
    }
  }
}

PageLayer PageGatherer::gather(const std::string& copy, Lsn since, Lsn redo) {
  PageLayer layer{.copy = copy, .runs = std::vector<PartRun>(shares_.size())};
  std::atomic<std::uint64_t> bytes = 0;
  const std::size_t at_once = std::min(holders_.size(), order_.jobs);
  std::atomic<std::size_t> taken = 0;
  run_workers(at_once, [&](std::size_t /*worker*/, const std::stop_token& stop) {
    for (std::size_t i = taken++; i < shares_.size(); i = taken++) {
      const auto& [node, shards] = shares_[i];
      PartRun& run = layer.runs[i] = {.first = (i + 1) << 32, .shards = shards};
      BackupPartsWriter parts(vault_, copy, run.first, order_.jobs / at_once, order_.part_bytes());
      fetch(node, {shards, {}, since, redo}, {}, [&](std::string_view batch) {
        if (is_given_up_ || stop.stop_requested()) {
          throw SqlError(sqlstate::kQueryCanceled, "the backup has been given up");
        }
        order_.on_headway();
        bytes += batch.size();
        parts.add(batch);
      });
      run.count = parts.finish();
    }
  });
  layer.bytes = bytes;
  return layer;
}

std::vector<replication::LogProof> PageGatherer::take_proofs() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(proofs_, {});
}

PageGatherer::Holders PageGatherer::current_holders() const try {
  return page_holders(any_node_);
} catch (const std::exception& error) {
  spdlog::debug("the backup goes by where the shards were: {}", error.what());
  return holders_;
}

// A server that has failed may only have let one shard go, or have restarted. So it is asked again
// if the others will not do.
std::optional<PageGatherer::Holders> PageGatherer::deal_again(ShardSet shards,
                                                              const Failures& failures,
                                                              bool may_pass) {
  if (!has_page_servers(any_node_)) {
    return std::nullopt;
  }
  Holders others = current_holders();
  std::erase_if(others, [&](const auto& each) { return failures.nodes.contains(each.first); });
  std::optional<Holders> dealt = deal_out(shards, others);
  const Deadline limit = after(kShardSearchLimit);
  while (!dealt && may_pass && failures.count <= kMostFailuresInASlice && !is_given_up_ &&
         Clock::now() < limit) {
    std::this_thread::sleep_for(kShardSearchPause);
    dealt = deal_out(shards, current_holders());
  }
  return dealt;
}

void PageGatherer::fetch(const std::string& node, pages::PageSelection selection, Failures failures,
                         TakeBatch take) {
  replication::LogProof proof;
  const absl::Cleanup keep_proof = [&] {
    if (const std::scoped_lock lock(mutex_); !proof.empty()) {
      proofs_.push_back(proof);
    }
  };
  bool is_storing = false;
  try {
    replication::Channel channel = call_for_backup(any_node_, node);
    replication::receive_backup_pages(
        channel, selection, any_node_.backup_rate, proof, [&](std::string_view batch) {
          is_storing = true;
          take(batch);
          is_storing = false;
          if (ByteReader in(batch);
              in.fixed<pages::PageBatch::Kind>() == pages::PageBatch::Kind::kSlice) {
            selection.from = pages::slice_end(in.varint<PageId>());
            failures = {};
          }
        });
  } catch (const std::exception& error) {
    if (is_storing) {
      throw;
    }
    failures.nodes.insert(node);
    ++failures.count;
    const auto* known = dynamic_cast<const SqlError*>(&error);
    const std::optional<Holders> dealt =
        deal_again(selection.shards, failures, known == nullptr || !is_damage(*known));
    if (!dealt) {
      throw;
    }
    spdlog::warn("the backup goes on without {}: {}", node, error.what());
    for (const auto& [other, shards] : *dealt) {
      selection.shards = shards;
      fetch(other, selection, failures, take);
    }
  }
}

}  // namespace baton::server

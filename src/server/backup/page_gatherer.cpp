#include "server/backup/page_gatherer.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/parallel.h"
#include "server/admin.h"
#include "server/backup/backup_parts.h"

namespace baton::server {
namespace {

using pages::ShardSet;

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
                           Holders holders)
    : any_node_(any_node), vault_(vault), order_(order), holders_(std::move(holders)) {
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
      fetch(node, {shards, {}, since, redo}, holders_, [&](std::string_view batch) {
        if (is_given_up_ || stop.stop_requested()) {
          throw SqlError(sqlstate::kQueryCanceled, "the backup has been given up");
        }
        bytes += batch.size();
        parts.add(batch);
      });
      run.count = parts.finish();
    }
  });
  layer.bytes = bytes;
  return layer;
}

void PageGatherer::fetch(const std::string& node, pages::PageSelection selection, Holders others,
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
          }
        });
  } catch (const std::exception& error) {
    others.erase(node);
    const std::optional<Holders> dealt = deal_out(selection.shards, others);
    if (is_storing || !dealt) {
      throw;
    }
    spdlog::warn("the backup goes on without {}: {}", node, error.what());
    for (const auto& [other, shards] : *dealt) {
      selection.shards = shards;
      fetch(other, selection, others, take);
    }
  }
}

}  // namespace baton::server

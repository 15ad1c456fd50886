#include "txn/snapshot_costs.h"

#include <algorithm>
#include <ranges>

#include "txn/core.h"
#include "txn/graveyard.h"
#include "txn/retention.h"

namespace baton::txn {

SnapshotCosts::SnapshotCosts(Core& core, Store::Count count) : core_(core), count_(count) {
  if (count == Store::Count::kFromPages) {
    for_each_drop(core.forest, [this](TxnId writer, std::uint64_t bytes) {
      if (drops_.empty() || drops_.back().writer != writer) {
        drops_.push_back({writer});
      }
      drops_.back().from_here.bytes += bytes;
    });
  }
  Cost later;
  for (Drop& drop : drops_ | std::views::reverse) {
    const std::uint64_t own = drop.from_here.bytes;
    later = drop.from_here = {later.bytes + own, std::max(later.largest_drop, own)};
  }
  total_ = of(TxnId{}, core.forest.versions.begin()).bytes;
}

const SnapshotCosts::Drop* SnapshotCosts::drop_from(TxnId xmin) const {
  const auto found = std::ranges::lower_bound(drops_, xmin, {}, &Drop::writer);
  return found == drops_.end() ? nullptr : &*found;
}

TxnId SnapshotCosts::next_drop(TxnId xmin) const {
  const Drop* drop = drop_from(xmin);
  return drop == nullptr ? TxnId{} : drop->writer;
}

SnapshotCosts::Cost SnapshotCosts::of(TxnId xmin, std::uint64_t first_page) const {
  const Drop* drop = drop_from(xmin);
  Cost cost = drop == nullptr ? Cost{} : drop->from_here;
  cost.bytes += core_.forest.versions.bytes_kept_from(first_page);
  return cost;
}

SnapshotCosts::Cost SnapshotCosts::of(TxnId xmin) const {
  using Source = tree::VersionStore::Source;
  const tree::VersionStore& versions = core_.forest.versions;
  if (const auto known = core_.oldest_need.first_page_for(xmin)) {
    return of(xmin, std::max(*known, versions.begin()));
  }
  const Source source = count_ == Store::Count::kRough ? Source::kMemory : Source::kAnywhere;
  return of(xmin, versions.first_page_since(xmin, source));
}

SnapshotCosts::Cost SnapshotCosts::of_oldest() const { return of(core_.pins.floor()); }

std::vector<std::string> SnapshotCosts::warnings() const {
  return retention_warnings(core_, *this);
}

std::vector<HorizonHolder> SnapshotCosts::holders() const {
  std::vector<PinRegistry::Holder> holders = core_.pins.holders();
  core_.participants.list_holders(holders);
  std::ranges::sort(holders, {}, [](const auto& of) { return std::pair(of.xmin, of.since); });
  std::vector<HorizonHolder> listed;
  const Deadline now = Clock::now();
  for (PinRegistry::Holder& holder : holders) {
    const bool as_before = !listed.empty() && listed.back().xmin == holder.xmin;
    const std::uint64_t bytes = as_before ? listed.back().retained_bytes : of(holder.xmin).bytes;
    listed.push_back({std::move(holder.owner), holder.xmin, now - holder.since, bytes});
  }
  return listed;
}

}  // namespace baton::txn

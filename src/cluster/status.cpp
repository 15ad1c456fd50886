#include "cluster/status.h"

#include <algorithm>

#include "txn/commit_order.h"
#include "txn/snapshot_costs.h"
#include "txn/store.h"
#include "txn/write_room.h"

namespace baton::cluster {

void describe_store(txn::Store& store, NodeStatus& status) {
  status.last_commit_time = store.last_commit_time();
  status.published = store.published();
  status.saved = store.log().saved();
  status.durable = store.log().durable();
  status.appended = store.log().appended();
  status.refuses_writes = store.is_primary() && store.refuses_writes();
  status.warming = store.storage().warmer().is_reloading();
  status.mention(status.warming, "it is filling its cache");
  const TxnId next = store.order().published()->xmax;
  status.transactions = raw(next) - 1;
  for (const auto& [first, last, after_loss] : store.order().skipped()) {
    status.transactions -= last < next ? raw(last) - raw(first) + 1 : 0;
  }
  for (const auto& [name, count] : store.counters()) {
    status.counters.emplace(name, count);
  }
}

void describe_horizon(txn::Store& store, NodeStatus& status, txn::Store::Count count) {
  const txn::SnapshotCosts costs(store, count);
  status.retained_bytes = std::min(costs.total(), costs.of_oldest().bytes);
  status.cleanup_bytes = costs.total() - status.retained_bytes;
  for (const std::string& warning : costs.warnings()) {
    status.detail += fmt::format("{}WARNING: {}", status.detail.empty() ? "" : "; ", warning);
  }
  const TxnId newest = store.order().published()->horizon();
  for (txn::HorizonHolder& holder : costs.holders()) {
    if (holder.xmin >= newest && holder.owner.starts_with("replica ")) {
      continue;  // Every replica has a lease. This one keeps no more than a new snapshot would.
    }
    status.holders.push_back(
        {.owner = std::move(holder.owner),
         .xmin = holder.xmin,
         .age_ms = std::chrono::duration_cast<std::chrono::milliseconds>(holder.age).count(),
         .retained_bytes = holder.retained_bytes});
  }
}

}  // namespace baton::cluster

#pragma once

#include <atomic>
#include <functional>

#include "pages/storage.h"
#include "runtime/sync.h"
#include "tree/forest.h"
#include "txn/bulk_locks.h"
#include "txn/change_log.h"
#include "txn/cleanup_brake.h"
#include "txn/commit_order.h"
#include "txn/kept_snapshots.h"
#include "txn/oldest_need.h"
#include "txn/outcomes.h"
#include "txn/participants.h"
#include "txn/pins.h"
#include "txn/read_lease.h"
#include "txn/recent_past.h"
#include "txn/slots.h"
#include "txn/store.h"

namespace baton::txn {

class Orphans;

// Whether it is a table's or an index's, and shared between sessions.
inline bool holds_rows(TreeId tree) { return raw(tree) > tree::kFixedTrees && !is_private(tree); }

// The parts of a Store that its transactions, replay and cleanup share.
struct Core {
  Core(StoreOptions store_options, pages::Storage& storage, const ReplayState& start)
      : options(std::move(store_options)),
        log(storage.log()),
        forest{storage.pool(),
               log,
               {storage.pool(), start.versions_begin, start.versions_end, start.deletions}},
        order(log, start.snapshot, options.storage.memory_bytes,
              [this](TxnId id) { mark_as_aborted(*this, id); }),
        pins(order, start.floor),
        slots(*this, start.slots),
        kept(*this, start.kept) {}

  // On a primary, what is read is often written next, which needs its leaf.
  bool reads_excerpts() const { return forest.pool.bypass().borrows() && !order.leading(); }

  const StoreOptions options;
  log::Log& log;
  tree::Forest forest;
  CommitOrder order;
  PinRegistry pins;
  LockTable locks;
  LockBudget lock_budget{options.storage.memory_bytes};
  BulkLocks bulk_locks{locks, lock_budget, options.storage.dir};
  Participants participants{locks};
  ReadLease read_lease;
  Orphans* orphans = nullptr;                                // Set before the first write.
  std::atomic<TxnId> marks_vouched_from{TxnId{UINT64_MAX}};  // At the latest. See outcomes.h.
  std::atomic<bool> chores_paused = false;
  std::atomic<int> holds_on_writers = 0;  // See write_room.h.
  OldestNeed oldest_need;
  CleanupBrake cleanup_brake{options.storage.memory_bytes / 8};
  std::atomic<std::uint64_t> replicas_room_for_chores = UINT64_MAX;  // See retention.h.
  LoggedShapes logged_shapes{log};
  Slots slots;
  KeptSnapshots kept;
  std::optional<RecentPast> past;  // Made as it becomes the primary, from cluster version 6 on.

  runtime::Mutex confirmer_mutex;
  std::function<bool(TxnId)> confirm_pin GUARDED_BY_LOCK(confirmer_mutex);
};

}  // namespace baton::txn

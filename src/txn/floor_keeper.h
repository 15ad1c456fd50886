// Raises the primary's floor: as far as the snapshots allow, and past the oldest of them when they
// keep more than the retention limit (retention.h). Thread-safe.
//
// Invariant: only the limit ends a snapshot, oldest first, and no further than until the rest fit.
// What only waits for cleanup counts as free, and the check never waits for cleanup.
#pragma once

#include <atomic>
#include <deque>
#include <map>

#include "txn/core.h"
#include "txn/snapshot_costs.h"

namespace baton::txn {

class FloorKeeper {
 public:
  explicit FloorKeeper(Core& core);

  // Ends no snapshot. Returns the floor, which is in the log.
  TxnId raise();
  // Applies the limit, and warns of it. Returns how long to rest before the next call.
  Duration step();

  // As the last step found it.
  std::uint64_t limit() const { return limit_; }
  // A damaged page must last as long as any snapshot could ask for it, to give that one its error.
  // So it is said to have the newest writer of the time when it was found.
  tree::VersionPageSummary summary_of(tree::VersionPageNumber page);

 private:
  struct Peak {
    std::uint64_t bytes;
    Lsn gone_at{};  // Zero while it is the total.
    Deadline until = kNever;
  };

  bool skip_unneeded(tree::VersionPageNumber& page, tree::VersionPageNumber end, TxnId floor);
  tree::VersionPageNumber first_needed_page(TxnId floor);
  std::uint64_t recent_peak(std::uint64_t total);
  TxnId floor_that_fits(const SnapshotCosts& costs, TxnId floor, tree::VersionPageNumber page);
  void end_snapshots_before(TxnId needed);
  void warn_of_limits(const SnapshotCosts& costs);

  Core& core_;
  std::atomic<std::uint64_t> limit_;
  runtime::Mutex floor_mutex_;  // So that floors reach the log in order.

  runtime::Mutex damage_mutex_;
  std::map<tree::VersionPageNumber, TxnId> damaged_ GUARDED_BY_LOCK(damage_mutex_);

  runtime::Mutex step_mutex_;           // Guards the rest.
  tree::VersionPageNumber needed_ = 0;  // No snapshot needs an earlier page.
  int looks_left_ = 0;                  // At pages, in this step.
  std::deque<Peak> peaks_;              // Of the account's total. Their bytes fall.
  Deadline next_warning_{};
  Deadline grace_ends_;
};

}  // namespace baton::txn

#include "io/disk_budget.h"

#include <algorithm>
#include <mutex>

namespace baton::io {

DiskBudget& DiskBudget::of_this_node() {
  static constinit DiskBudget budget;
  return budget;
}

void DiskBudget::note_sync(Duration took, Deadline now) {
  const std::scoped_lock guard(lock_);
  if (holds_until_.exchange(now + kLifetime) < now) {
    depth_ = kMostDepth;
  }
  // It creeps up only at the least depth, where a slow sync is the disk's own doing.
  const bool is_own_pace = depth_ == kLeastPatientDepth && took > quickest_;
  quickest_ = is_own_pace ? quickest_ + (took - quickest_) / 1024 : std::min(quickest_, took);
  slow_syncs_ += took > std::max(kHarmless, kSlowFactor * quickest_) ? 1 : 0;
  if (++syncs_ < kSyncsInRound) {
    return;
  }
  if (slow_syncs_ == 0) {
    depth_ = std::min(depth_ + 1, kMostDepth);
  } else if (slow_syncs_ > 1) {
    depth_ = std::max(depth_ * 2 / 3, kLeastPatientDepth);
  }
  syncs_ = slow_syncs_ = 0;
}

unsigned DiskBudget::depth(Rank rank, Deadline now) const {
  const unsigned depth = now > holds_until_.load(std::memory_order_relaxed)
                             ? kMostDepth
                             : depth_.load(std::memory_order_relaxed);
  return rank == Rank::kPressing ? std::max(depth, kLeastPressingDepth) : depth;
}

void DiskBudget::note_replay(Lsn next, Lsn saved, Deadline now) {
  const std::scoped_lock guard(lock_);
  if (next > awaited_ || saved < awaited_) {
    awaited_ = saved;
    awaited_since_ = now;
  }
  const Duration unjudged = now - lag_judged_.load();
  if (unjudged >= kLagRound) {
    const unsigned before = unjudged > kLifetime ? kMostDepth : depth_by_lag_.load();
    depth_by_lag_ = std::clamp(now - awaited_since_ > kHarmlessLag ? before / 2 : before + 1,
                               kLeastPatientDepth, kMostDepth);
    lag_judged_ = now;
  }
}

unsigned DiskBudget::depth_for_sessions(Rank rank, Deadline now) const {
  const unsigned by_lag = now > lag_judged_.load(std::memory_order_relaxed) + kLifetime
                              ? kMostDepth
                              : depth_by_lag_.load(std::memory_order_relaxed);
  return std::min(depth(rank, now),
                  rank == Rank::kPressing ? std::max(by_lag, kLeastPressingDepth) : by_lag);
}

}  // namespace baton::io

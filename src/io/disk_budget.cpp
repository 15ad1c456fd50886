#include "io/disk_budget.h"

#include <algorithm>
#include <cmath>
#include <mutex>
#include <utility>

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
  slow_syncs_ += is_slow(took, quickest_) ? 1 : 0;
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

// One sync counts for an eighth at most, since a single stall says nothing of the load.
void DiskBudget::note_any_sync(Duration took, Deadline now) {
  const std::scoped_lock guard(lock_);
  quickest_of_any_ = std::min(quickest_of_any_, took);
  const std::chrono::duration<double> since = now - std::exchange(last_sync_, now);
  const double weight = std::clamp(since / kSyncsRemembered, 0.0, 1.0 / kSyncsInRound);
  slow_share_ = std::lerp(slow_share_, is_slow(took, quickest_of_any_) ? 1.0 : 0.0, weight);
  if (slow_share_ > 0.5) {
    crowded_until_ = now + kPaceRegainedIn;
  }
}

double DiskBudget::spare_pace(Deadline now) const {
  const std::chrono::duration<double> left = crowded_until_.load() - now;
  return std::clamp(1 - left / kPaceRegainedIn, 0.0, 1.0);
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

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

unsigned DiskBudget::depth(Rank rank, Deadline now) const {
  const unsigned depth = by_commits_.depth(now);
  return rank == Rank::kPressing ? std::max(depth, kLeastPressingDepth) : depth;
}

// One sync counts for an eighth at most, since a single stall says nothing of the load.
void DiskBudget::note_any_sync(Duration took, Deadline now) {
  by_any_syncs_.note(took, now);
  const std::scoped_lock guard(lock_);
  quickest_of_any_ = std::min(quickest_of_any_, took);
  const std::chrono::duration<double> since = now - std::exchange(last_sync_, now);
  const double weight = std::clamp(since / kSyncsRemembered, 0.0, 1.0 / DepthLimit::kFewestInRound);
  const bool is_slow = DepthLimit::is_slow(took, kHarmlessSync, quickest_of_any_);
  slow_share_ = std::lerp(slow_share_, is_slow ? 1.0 : 0.0, weight);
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
    const unsigned before = unjudged > DepthLimit::kLifetime ? kMostDepth : depth_by_lag_.load();
    depth_by_lag_ = std::clamp(now - awaited_since_ > kHarmlessLag ? before / 2 : before + 1,
                               kLeastPatientDepth, kMostDepth);
    lag_judged_ = now;
  }
}

unsigned DiskBudget::depth_by_lag(Deadline now) const {
  return now > lag_judged_.load(std::memory_order_relaxed) + DepthLimit::kLifetime
             ? kMostDepth
             : depth_by_lag_.load(std::memory_order_relaxed);
}

unsigned DiskBudget::depth_for_sessions(Rank rank, Deadline now) const {
  const unsigned depth = std::min(by_commits_.depth(now), depth_by_lag(now));
  return rank == Rank::kPressing
             ? std::max(depth, kLeastPressingDepth)
             : std::max(std::min(depth, by_reads_.depth(now)), kLeastPatientDepth);
}

bool DiskBudget::allows_long_reads(Deadline now) const {
  return std::min(by_commits_.depth(now), depth_by_lag(now)) > kMostDepth / 2;
}

unsigned DiskBudget::depth_for_loans(Deadline now) const {
  return std::min(by_reads_.depth(now), by_any_syncs_.depth(now));
}

}  // namespace baton::io

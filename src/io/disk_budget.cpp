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

}  // namespace baton::io

#include "io/depth_limit.h"

#include <mutex>

namespace baton::io {

void DepthLimit::note(Duration took, Deadline now) {
  const std::scoped_lock guard(lock_);
  if (holds_until_.exchange(now + kLifetime) < now) {
    depth_ = kMost;
  }
  // It creeps up only at the least depth, where a slow wait is the disk's own doing.
  const bool is_own_pace = depth_ == least_ && took > quickest_;
  quickest_ = is_own_pace ? quickest_ + (took - quickest_) / 1024 : std::min(quickest_, took);
  slow_waits_ += is_slow(took, harmless_, quickest_) ? 1 : 0;
  if (++waits_ < kFewestInRound || (shortest_round_ > Duration::zero() && now < round_ends_)) {
    return;
  }
  if (16 * slow_waits_ <= waits_) {
    depth_ = std::min(depth_ + 1, kMost);
  } else if (4 * slow_waits_ >= waits_) {
    depth_ = std::max(depth_ * 2 / 3, least_);
  }
  waits_ = slow_waits_ = 0;
  round_ends_ = now + shortest_round_;
}

}  // namespace baton::io

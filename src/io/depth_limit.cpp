#include "io/depth_limit.h"

#include <mutex>

namespace baton::io {

// One long wait alone may be a hiccup.
void DepthLimit::watch_tail(Duration took, Deadline now) {
  constexpr Duration kLook = std::chrono::milliseconds(100);
  constexpr Duration kUnnoticed = std::chrono::milliseconds(4);
  if (now >= look_ends_) {
    look_ends_ = now + kLook;
    waits_in_look_ = long_waits_in_look_ = 0;
  }
  ++waits_in_look_;
  const bool is_long = is_slow(took, kUnnoticed, quickest_);
  long_waits_in_look_ += is_long ? 1 : 0;
  if (is_long && long_waits_in_look_ >= 2 && 100 * long_waits_in_look_ > waits_in_look_) {
    strained_until_ = now + kLook;
  }
}

void DepthLimit::note(Duration took, Deadline now) {
  const std::scoped_lock guard(lock_);
  if (holds_until_.exchange(now + kLifetime) < now) {
    depth_ = kMost;
  }
  // It creeps up only at the least depth, where a slow wait is the disk's own doing.
  const bool is_own_pace = depth_ == least_ && took > quickest_;
  quickest_ = is_own_pace ? quickest_ + (took - quickest_) / 1024 : std::min(quickest_, took);
  watch_tail(took, now);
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

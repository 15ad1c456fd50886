// Spreads what may still be spent over the time until more is expected, so that writers slow down
// long before they would have to stop. Thread-safe.
//
// Nobody knows beforehand what a change will cost, so each is charged to those that come after it.
// They wait once, for as long as all that has been spent is ahead of the pace.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <mutex>

#include "base/clock.h"
#include "base/spin_lock.h"

namespace baton::pages {

class Throttle {
 public:
  static constexpr Duration kLongestDelay = std::chrono::milliseconds(80);

  struct Budget {
    std::uint64_t spent;  // In all. It never falls.
    std::uint64_t left;
    Duration must_last;
  };

  // How long to wait before the next change. What is spent while nobody asks is not charged.
  Duration delay(const Budget& budget, Deadline now) {
    const std::scoped_lock lock(lock_);
    const bool was_asked = now < asked_at_ + 2 * kLongestDelay;
    const std::uint64_t more = was_asked ? budget.spent - std::min(budget.spent, spent_) : 0;
    const double share = static_cast<double>(more) / static_cast<double>(budget.left + 1);
    const auto cost = std::chrono::duration_cast<Duration>(std::min(share, 1.0) * budget.must_last);
    paid_until_ = std::min(std::max(paid_until_, now - kBurst) + cost, now + kLongestDelay);
    spent_ = std::max(spent_, budget.spent);
    asked_at_ = now;
    return std::max(paid_until_ - now, Duration::zero());
  }

 private:
  // Time that was not used counts for this long, since spending shows in lumps.
  static constexpr Duration kBurst = std::chrono::milliseconds(10);

  SpinLock lock_;
  std::uint64_t spent_ GUARDED_BY_LOCK(lock_) = 0;
  Deadline asked_at_ GUARDED_BY_LOCK(lock_){};
  Deadline paid_until_ GUARDED_BY_LOCK(lock_){};
};

}  // namespace baton::pages

// Paces further looks at a lock whose holder is at work, and so probably about to finish.
//
// A queued waiter costs its row a wake-up and then a hold with cold caches, together ten times a
// payment's usual hold. So a hot row's queue, once long, takes in more than it serves, and stays.
// One that only looks again costs the row nothing (journal/hot-locks.md).
#pragma once

#include <chrono>

#include "base/clock.h"
#include "base/spin_lock.h"
#include "runtime/task.h"

namespace baton::txn {

class Patience {
 public:
  // It outlasts a holder's wait for a core. Requests this close together have no order.
  static constexpr Duration kLongest = std::chrono::milliseconds(5);

  // Returns false, without a pause, once it is time to queue instead. Hold no latch.
  bool pause() {
    const Deadline now = Clock::now();
    if (ends_at_ == Deadline{}) {
      ends_at_ = now + kLongest;
      spins_until_ = now + kSpin;
    }
    if (now >= ends_at_ && has_yielded_) {
      return false;
    }
    if (now >= spins_until_) {
      runtime::yield();
      has_yielded_ = true;
      spins_until_ = after(kSpin);
    }
    while (Clock::now() < now + kBetweenLooks) {
      relax_cpu();
    }
    return true;
  }

 private:
  static constexpr Duration kBetweenLooks = std::chrono::microseconds(4);
  static constexpr Duration kSpin = std::chrono::microseconds(60);

  Deadline ends_at_{};
  Deadline spins_until_{};
  bool has_yielded_ = false;
};

}  // namespace baton::txn

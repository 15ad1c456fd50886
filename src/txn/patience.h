// Paces further looks at a lock whose holder is at work, and so probably about to finish.
//
// A queued waiter costs its row a wake-up and then a hold with cold caches, together ten times a
// payment's usual hold. So a hot row's queue, once long, takes in more than it serves, and stays.
// One that only looks again costs the row nothing (journal/hot-locks.md).
#pragma once

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/clock.h"
#include "base/spin_lock.h"
#include "runtime/lock_holders.h"
#include "runtime/task.h"

namespace baton::txn {

// For about one short transaction's hold. Both pause() return false once it is time to queue.
class BriefSpin {
 public:
  bool pause() {
    constexpr int kMostLooks = 15;
    if (++looks_ > kMostLooks) {
      return false;
    }
    runtime::let_holders_pass();
    for (const Deadline until = after(std::chrono::microseconds(4)); Clock::now() < until;) {
      relax_cpu();
    }
    return true;
  }

 private:
  int looks_ = 0;
};

// For a newcomer only: one that has had its turn in the queue must not be passed for so long.
class Patience {
 public:
  // It outlasts a holder's wait for a core. Requests this close together have no order.
  static constexpr Duration kLongest = std::chrono::milliseconds(5);

  explicit Patience(Deadline timeout) : timeout_(timeout) {}
  Deadline timeout() const { return timeout_; }

  // Hold no latch.
  bool pause() {
    if (spin_.pause()) {
      return true;
    }
    if (std::exchange(has_yielded_, true) && Clock::now() >= std::min(ends_at_, timeout_)) {
      return false;
    }
    runtime::yield();
    spin_ = {};
    return true;
  }

 private:
  Deadline timeout_;
  Deadline ends_at_ = after(kLongest);
  BriefSpin spin_;
  bool has_yielded_ = false;
};

}  // namespace baton::txn

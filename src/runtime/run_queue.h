// Decides which of a worker's ready fibers runs next. Not thread-safe.
//
// Fibers that others wait for go first. After them, short and long work share the worker's time
// in a fixed ratio while both have some ready, so neither can starve the other.
//
// Long work takes turns. Short work is ordered by the time that each fiber has been served, so a
// request waits in proportion to its own cost, and one from a quiet session runs next. A fiber
// saves nothing up while it is away: it comes back level with the one that ran last.
#pragma once

#include <algorithm>
#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>

#include "base/clock.h"
#include "runtime/fiber.h"

namespace baton::runtime {

class RunQueue {
 public:
  bool empty() const { return next_.empty() && short_.empty() && long_.empty(); }
  bool has_urgent() const { return !next_.empty(); }

  void push(Fiber& fiber) {
    fiber.served = std::max(fiber.served, level_);
    if (fiber.turn == Turn::kNext) {
      next_.push_back(fiber);
    } else if (fiber.is_long()) {
      long_.push_back(fiber);
    } else {
      short_.insert(fiber);
    }
  }

  Fiber& pop() {
    const bool long_is_due = !long_.empty() && (short_.empty() || long_credit_ >= Duration::zero());
    if (has_urgent() || long_is_due) {
      auto& queue = has_urgent() ? next_ : long_;
      Fiber& fiber = queue.front();
      queue.pop_front();
      fiber.turn = Turn::kInOrder;
      return fiber;
    }
    Fiber& fiber = *short_.begin();
    short_.erase(short_.begin());
    level_ = fiber.served;
    return fiber;
  }

  // Counts the time that a fiber, which is in no queue, has just run for.
  void charge(Fiber& fiber, bool was_long, Duration used) {
    fiber.served = std::min(fiber.served + used, level_ + kMostDebt);
    long_credit_ += was_long ? -used * kShortPerLong : used;
    // Neither kind saves up while the other has the worker to itself.
    long_credit_ = std::clamp(long_credit_, -kShortPerLong * kMostDebt, kTimeSlice);
  }

 private:
  static constexpr int kShortPerLong = 3;
  // A longer run mostly means that the system gave the core to another thread meanwhile.
  static constexpr Duration kMostDebt = 2 * kTimeSlice;

  struct LessServed {
    bool operator()(const Fiber& a, const Fiber& b) const { return a.served < b.served; }
  };

  boost::intrusive::list<Fiber> next_;
  boost::intrusive::multiset<Fiber, boost::intrusive::base_hook<ShortWorkHook>,
                             boost::intrusive::compare<LessServed>>
      short_;
  boost::intrusive::list<Fiber> long_;
  Duration level_{};
  Duration long_credit_{};
};

}  // namespace baton::runtime

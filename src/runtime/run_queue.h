// Decides which of a worker's ready fibers runs next. Not thread-safe.
//
// Fibers that others wait for go first. After them, short and long work share the worker's time
// in a fixed ratio while both have some ready, so neither can starve the other. Within each kind,
// fibers take turns.
#pragma once

#include <algorithm>
#include <boost/intrusive/list.hpp>

#include "base/clock.h"
#include "runtime/fiber.h"

namespace baton::runtime {

class RunQueue {
 public:
  bool empty() const { return next_.empty() && short_.empty() && long_.empty(); }
  bool has_urgent() const { return !next_.empty(); }

  void push(Fiber& fiber) {
    (fiber.turn == Turn::kNext ? next_ : fiber.is_long() ? long_ : short_).push_back(fiber);
  }

  Fiber& pop() {
    const bool long_is_due = !long_.empty() && (short_.empty() || long_credit_ >= Duration::zero());
    auto& queue = has_urgent() ? next_ : long_is_due ? long_ : short_;
    Fiber& fiber = queue.front();
    queue.pop_front();
    fiber.turn = Turn::kInOrder;
    return fiber;
  }

  // Counts the time that a fiber has just run for.
  void charge(bool was_long, Duration used) {
    long_credit_ += was_long ? -used * kShortPerLong : used;
    // Neither kind saves up while the other has the worker to itself.
    long_credit_ = std::clamp(long_credit_, -2 * kShortPerLong * kTimeSlice, kTimeSlice);
  }

 private:
  static constexpr int kShortPerLong = 3;

  boost::intrusive::list<Fiber> next_;
  boost::intrusive::list<Fiber> short_;
  boost::intrusive::list<Fiber> long_;
  Duration long_credit_{};
};

}  // namespace baton::runtime

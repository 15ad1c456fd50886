// Decides which of a worker's ready fibers runs next. Not thread-safe.
//
// Fibers that others wait for go first. The rest are sorted by the work that their request has
// done so far, so a cheap request waits only for other cheap ones. Each kind has a fixed share of
// the worker's time while it has any ready, so none can starve another.
//
// Among the cheap ones, those that hold locks go first. One that has only stepped aside for a latch
// would otherwise keep its rows for a whole round of the queue, which is fifty usual holds.
#pragma once

#include <algorithm>
#include <boost/intrusive/list.hpp>

#include "base/clock.h"
#include "runtime/fiber.h"

namespace baton::runtime {

class RunQueue {
 public:
  bool empty() const { return next_.empty() && bulk_.empty() && !has_queries(); }
  bool has_urgent() const { return !next_.empty(); }
  bool has_holders() const { return has_urgent() || !holding_.empty(); }
  // Those that a new request of this kind would queue behind.
  std::size_t count(Work kind) const { return (kind == Work::kFresh ? fresh_ : middle_).size(); }

  const Fiber* likely_next() const { return fresh_.empty() ? nullptr : &fresh_.front(); }

  void push(Fiber& fiber) {
    if (fiber.turn == Turn::kNext) {
      next_.push_back(fiber);
    } else if (fiber.holds_locks && fiber.kind() == Work::kFresh) {
      holding_.push_back(fiber);
    } else if (fiber.kind() == Work::kBulk) {
      bulk_.push_back(fiber);
    } else if (fiber.kind() != Work::kMiddle) {
      (fiber.kind() == Work::kFresh ? fresh_ : long_).push_back(fiber);
    } else if (fiber.worked < fiber.keeps_place_until) {
      middle_.push_front(fiber);
    } else {
      fiber.keeps_place_until = fiber.worked + kMiddleTurn;
      middle_.push_back(fiber);
    }
  }

  Fiber& pop() {
    Queue& queue = has_urgent() ? next_ : due_queue();
    ran_holder_ = &queue == &holding_;
    Fiber& fiber = queue.front();
    queue.pop_front();
    fiber.turn = Turn::kInOrder;
    return fiber;
  }

  // Counts the time that a fiber of this kind has just run for.
  void charge(Work kind, Duration used) {
    bulk_share_.charge(kind == Work::kBulk, used);
    if (kind < Work::kBulk) {
      long_share_.charge(kind == Work::kLong, used);
    }
    if (kind < Work::kLong) {
      middle_share_.charge(kind == Work::kMiddle, used);
    }
    if (kind == Work::kFresh) {
      unlocked_share_.charge(!ran_holder_, used);
    }
  }

 private:
  using Queue = boost::intrusive::list<Fiber>;

  // On a saturated worker most sessions wait here, so few requests should have to queue twice.
  static constexpr Duration kMiddleTurn = std::chrono::milliseconds(2);

  // One part in so many of some time. Neither side saves up while the other has it all.
  template <int kParts>
  class Share {
   public:
    bool is_due() const { return credit_ >= Duration::zero(); }
    void charge(bool own, Duration used) {
      credit_ =
          std::clamp(credit_ + (own ? (1 - kParts) * used : used), -6 * kTimeSlice, kTimeSlice);
    }

   private:
    Duration credit_{};
  };

  bool has_cheap() const { return !holding_.empty() || !fresh_.empty(); }
  bool has_queries() const { return has_cheap() || !middle_.empty() || !long_.empty(); }

  Queue& due_queue() {
    if (!bulk_.empty() && (bulk_share_.is_due() || !has_queries())) {
      return bulk_;
    }
    if (!long_.empty() && (long_share_.is_due() || (!has_cheap() && middle_.empty()))) {
      return long_;
    }
    if (!middle_.empty() && (middle_share_.is_due() || !has_cheap())) {
      return middle_;
    }
    return !fresh_.empty() && (unlocked_share_.is_due() || holding_.empty()) ? fresh_ : holding_;
  }

  Queue next_;
  Queue holding_;
  Queue fresh_;
  Queue middle_;
  Queue long_;
  Queue bulk_;
  Share<3> bulk_share_;
  Share<4> long_share_;  // Each of these is of what those above leave.
  Share<4> middle_share_;
  Share<4> unlocked_share_;
  bool ran_holder_ = false;
};

}  // namespace baton::runtime

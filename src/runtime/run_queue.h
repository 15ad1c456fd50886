// Decides which of a worker's ready fibers runs next. Not thread-safe.
//
// Fibers that others wait for go first. The rest are sorted by the work that their request has
// done so far, so a cheap request waits only for other cheap ones. Each kind has a fixed share of
// the worker's time while it has any ready, so none can starve another.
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
  // Those that a new request of this kind would queue behind.
  std::size_t count(Work kind) const { return (kind == Work::kFresh ? fresh_ : middle_).size(); }

  void push(Fiber& fiber) {
    if (fiber.turn == Turn::kNext) {
      next_.push_back(fiber);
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

  bool has_queries() const { return !fresh_.empty() || !middle_.empty() || !long_.empty(); }

  Queue& due_queue() {
    if (!bulk_.empty() && (bulk_share_.is_due() || !has_queries())) {
      return bulk_;
    }
    if (!long_.empty() && (long_share_.is_due() || (fresh_.empty() && middle_.empty()))) {
      return long_;
    }
    return !middle_.empty() && (middle_share_.is_due() || fresh_.empty()) ? middle_ : fresh_;
  }

  Queue next_;
  Queue fresh_;
  Queue middle_;
  Queue long_;
  Queue bulk_;
  Share<3> bulk_share_;
  Share<4> long_share_;  // Each of these two is of what those above leave.
  Share<4> middle_share_;
};

}  // namespace baton::runtime

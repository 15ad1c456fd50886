// The requests of one worker that have yet to begin. Not thread-safe, and private to this layer.
//
// They wait only for something that is used up: the worker's time, reads in flight, or the memory
// of requests that are under way. A count of transactions would not do, since a thousand that wait
// for one row would then shut out all the others from an idle node.
//
// Sessions take turns: the one that was let in longest ago goes first. So an operator, or any
// other light user, passes a crowd of busy ones. A turn is a few cheap requests in quick
// succession, since the first has to fetch all of the session's state into the CPU's cache.
//
// A session whose last request read no page does not wait for the others' reads.
//
// Invariant: nobody waits for ever, even if all that is under way waits for a request in here.
#pragma once

#include <array>
#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <cstdint>

#include "base/clock.h"
#include "runtime/fiber.h"
#include "runtime/run_queue.h"

namespace baton::runtime {

class AdmissionQueue {
 public:
  // A longer run queue adds no throughput, and only delays the requests that hold locks.
  static constexpr std::size_t kMostReady = 64;
  static constexpr int kMostReading = 64;
  // With those that were not expected to, as when a cache has just been lost.
  static constexpr int kMostReadingAtAll = 4 * kMostReading;
  static constexpr int kRequestsInTurn = 4;

  explicit AdmissionQueue(const RunQueue& ready) : ready_(ready) {}

  // What the waits of short requests may hold, once the heap is tight.
  static std::int64_t most_held_bytes(std::size_t workers);

  // For the running fiber, as in admission.h.
  bool try_pass(Fiber& fiber, Deadline now);
  void wait(Fiber& fiber, Deadline now);

  // Counts what the running fiber holds and waits for, from when it parks until it runs again.
  class [[nodiscard]] Parked {
   public:
    Parked(AdmissionQueue& room, Fiber& fiber);
    Parked(const Parked&) = delete;
    Parked& operator=(const Parked&) = delete;
    ~Parked() {
      room_.reading_ -= reads_;
      room_.held_bytes_ -= bytes_;
      room_.costly_reading_ -= costly_reads_;
      room_.costly_awaiting_memory_ -= awaits_memory_;
    }

   private:
    AdmissionQueue& room_;
    int reads_ = 0;
    int costly_reads_ = 0;
    int awaits_memory_ = 0;
    std::int64_t bytes_ = 0;
  };

  // For the worker's loop, which calls let_in() between fibers and every few milliseconds.
  bool is_empty() const { return by_arrival_.empty(); }
  void let_in(Deadline now);

 private:
  using QuietHook = boost::intrusive::list_base_hook<boost::intrusive::tag<struct QuietTag>>;
  struct Waiter : boost::intrusive::list_base_hook<>, boost::intrusive::set_base_hook<>, QuietHook {
    Fiber& fiber;
    Work kind;
    Deadline rank;
    Deadline arrived;
    bool is_waiting = true;

    bool operator<(const Waiter& other) const { return rank < other.rank; }
  };
  using Line = boost::intrusive::multiset<Waiter>;
  using QuietOnes = boost::intrusive::list<Waiter, boost::intrusive::base_hook<QuietHook>>;

  Line& line_of(Work kind) { return lines_[kind == Work::kFresh ? 0 : 1]; }
  QuietOnes& quiet_ones_of(Work kind) { return quiet_ones_[kind == Work::kFresh ? 0 : 1]; }
  Waiter& choose(Work kind, Deadline now);
  bool is_out_of_memory() const;
  bool is_used_up() const { return reading_ >= kMostReading || is_out_of_memory(); }
  bool is_short_only_of_reads(Work kind) const;
  bool awaits_readers_memory(Work kind, Deadline now) const;
  void remove(Waiter& waiter);
  void admit(Waiter& waiter, Deadline now);
  void try_one(Deadline now);

  const RunQueue& ready_;
  std::array<Line, 2> lines_;  // A cheap request does not wait behind a costly session's.
  boost::intrusive::list<Waiter> by_arrival_;
  std::array<QuietOnes, 2> quiet_ones_;  // Each line's new and quiet sessions, by arrival.
  std::uint64_t late_turns_ = 0;
  int reading_ = 0;
  int costly_reading_ = 0;
  int costly_awaiting_memory_ = 0;
  std::int64_t held_bytes_ = 0;
  std::uint64_t steps_ = 0;
  std::uint64_t shortage_ = 1;  // Numbers the times for which reads or memory are used up.
  int trials_ = 0;              // In this one.
  Deadline last_admitted_;
  Deadline last_costly_admitted_;
};

}  // namespace baton::runtime

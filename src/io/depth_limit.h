// A depth for the disk's queue that follows one kind of wait. It falls quickly while those are
// slow, climbs while they are not, and ends soon after the last. Thread-safe.
#pragma once

#include <algorithm>
#include <atomic>
#include <chrono>

#include "base/clock.h"
#include "base/spin_lock.h"

namespace baton::io {

class DepthLimit {
 public:
  static constexpr unsigned kMost = 32;
  static constexpr unsigned kFewestInRound = 8;
  static constexpr Duration kLifetime = std::chrono::seconds(1);

  // Whether a wait was more than harmless, and also some times what an idle disk needs.
  static bool is_slow(Duration took, Duration harmless, Duration quickest) {
    constexpr int kSlowFactor = 3;
    return took > std::max(harmless, kSlowFactor * quickest);
  }

  // It changes once in a round. Waits that overlap need one that outlasts them, or they would be
  // judged before the last change could show.
  constexpr DepthLimit(unsigned least, Duration harmless, Duration shortest_round = {})
      : least_(least), harmless_(harmless), shortest_round_(shortest_round) {}

  // For a wait that has just ended.
  void note(Duration took, Deadline now);
  // From the least to kMost.
  unsigned depth(Deadline now) const {
    return now > holds_until_.load(std::memory_order_relaxed)
               ? kMost
               : depth_.load(std::memory_order_relaxed);
  }
  // Whether, just now, more than one wait in a hundred has been long enough for a client to notice.
  bool is_strained(Deadline now) const {
    const Deadline until = strained_until_.load(std::memory_order_relaxed);
    return now < until && until < now + kLifetime;  // Tests note waits that are far ahead.
  }

 private:
  void watch_tail(Duration took, Deadline now) REQUIRES_LOCK(lock_);

  const unsigned least_;
  const Duration harmless_;
  const Duration shortest_round_;
  std::atomic<unsigned> depth_ = kMost;
  std::atomic<Deadline> holds_until_{};
  std::atomic<Deadline> strained_until_{};

  SpinLock lock_;
  Duration quickest_ GUARDED_BY_LOCK(lock_) = Duration::max();
  Deadline round_ends_ GUARDED_BY_LOCK(lock_){};
  unsigned waits_ GUARDED_BY_LOCK(lock_) = 0;
  unsigned slow_waits_ GUARDED_BY_LOCK(lock_) = 0;
  Deadline look_ends_ GUARDED_BY_LOCK(lock_){};
  unsigned waits_in_look_ GUARDED_BY_LOCK(lock_) = 0;
  unsigned long_waits_in_look_ GUARDED_BY_LOCK(lock_) = 0;
};

}  // namespace baton::io

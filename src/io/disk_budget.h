// How many requests each thread of this node may have at the disk. Thread-safe.
//
// A commit waits for a sync, and a sync waits for whatever the disk was given before it. A fixed
// limit either wastes a fast disk or fails commits on a slow one, so this one follows the syncs: it
// falls quickly while they are slow, and climbs while they are not. A node whose syncs nobody waits
// for has no such limit.
//
// Sessions have a second one, which falls while replay is behind. Merging is spared that, since
// replay waits for it.
//
// Fewer requests do not help a disk that is short of bytes a second. So work that can be put off
// has a pace too, which slow syncs stop.
#pragma once

#include <algorithm>
#include <atomic>
#include <chrono>

#include "base/clock.h"
#include "base/ids.h"
#include "base/spin_lock.h"

namespace baton::io {

// Who gives way first. Neither is ever left with nothing.
enum class Rank : bool {
  kPressing,  // Replay, and requests that have done little work so far, as writers have.
  kPatient,   // Reports, dumps, and writing pages.
};

class DiskBudget {
 public:
  static constexpr unsigned kMostDepth = 32;
  static constexpr unsigned kLeastPressingDepth = 8;
  static constexpr unsigned kLeastPatientDepth = 4;  // With less, long reports take seconds.

  static DiskBudget& of_this_node();

  // For a short write and sync of the log that a commit was waiting for.
  void note_sync(Duration took, Deadline now);
  unsigned depth(Rank rank, Deadline now) const;

  // For any short write and sync of the log. Another node's commits may be on the same disk.
  void note_any_sync(Duration took, Deadline now);
  // For work that can be put off: 0 after a run of slow syncs, and 1 again some seconds later.
  double spare_pace(Deadline now) const;

  // Before each batch of replay.
  void note_replay(Lsn next, Lsn saved, Deadline now);
  unsigned depth_for_sessions(Rank rank, Deadline now) const;

 private:
  static constexpr unsigned kSyncsInRound = 8;
  // A sync is slow if it takes this long, and also so many times what an idle disk needs.
  static constexpr Duration kHarmless = std::chrono::microseconds(1500);
  static constexpr int kSlowFactor = 3;
  static constexpr Duration kLifetime = std::chrono::seconds(1);
  static constexpr Duration kHarmlessLag = std::chrono::milliseconds(20);
  static constexpr Duration kLagRound = std::chrono::milliseconds(10);
  static constexpr Duration kSyncsRemembered = std::chrono::milliseconds(100);
  static constexpr Duration kPaceRegainedIn = std::chrono::seconds(10);

  static bool is_slow(Duration took, Duration quickest) {
    return took > std::max(kHarmless, kSlowFactor * quickest);
  }

  std::atomic<Deadline> crowded_until_{};
  std::atomic<unsigned> depth_ = kMostDepth;
  std::atomic<Deadline> holds_until_{};
  std::atomic<unsigned> depth_by_lag_ = kMostDepth;
  std::atomic<Deadline> lag_judged_{};

  SpinLock lock_;
  Duration quickest_ GUARDED_BY_LOCK(lock_) = Duration::max();
  unsigned syncs_ GUARDED_BY_LOCK(lock_) = 0;
  unsigned slow_syncs_ GUARDED_BY_LOCK(lock_) = 0;
  Duration quickest_of_any_ GUARDED_BY_LOCK(lock_) = Duration::max();
  Deadline last_sync_ GUARDED_BY_LOCK(lock_){};
  double slow_share_ GUARDED_BY_LOCK(lock_) = 0;  // Of recent time.
  Lsn awaited_
      GUARDED_BY_LOCK(lock_){};  // It was saved at this time, and replay has yet to reach it.
  Deadline awaited_since_ GUARDED_BY_LOCK(lock_){};
};

}  // namespace baton::io

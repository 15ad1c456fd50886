// How much this node may have at the disk. Thread-safe.
//
// A commit waits for its writer's reads and for a sync, and each of those waits for whatever the
// disk was given before it. A fixed limit either wastes a fast disk or fails commits on a slow one,
// so these follow the waits. Not all of them bind everyone:
//
//   Falls while these are slow   Binds
//   Syncs that commits await     Every thread
//   Replay                       Sessions. Merging is spared, since replay waits for it
//   Writers' reads               Sessions' long work, and loans
//   Any syncs                    Loans, since a voter may have its log on a page server's disk
//
// Fewer requests do not help a disk that is short of bytes a second. So work that can be put off
// has a pace too, which slow syncs stop.
#pragma once

#include <atomic>
#include <chrono>

#include "base/clock.h"
#include "base/ids.h"
#include "base/spin_lock.h"
#include "io/depth_limit.h"

namespace baton::io {

// Who gives way first. Neither is ever left with nothing.
enum class Rank : bool {
  kPressing,  // Replay, and requests that have done little work so far, as writers have.
  kPatient,   // Reports, dumps, and writing pages.
};

class DiskBudget {
 public:
  static constexpr unsigned kMostDepth = DepthLimit::kMost;
  static constexpr unsigned kLeastPressingDepth = 8;
  static constexpr unsigned kLeastPatientDepth = 4;  // With less, long reports take seconds.
  static constexpr unsigned kLeastDepthOfLoans = 4;

  // The process has one.
  static DiskBudget& of_this_node();

  // For a short write and sync of the log that a commit was waiting for.
  void note_sync(Duration took, Deadline now) { by_commits_.note(took, now); }
  // For any short write and sync of the log. Another node's commits may be on the same disk.
  void note_any_sync(Duration took, Deadline now);
  // For a read that a writer was waiting for, from when the kernel got it.
  void note_urgent_read(Duration took, Deadline now) { by_reads_.note(took, now); }
  // Before each batch of replay.
  void note_replay(Lsn next, Lsn saved, Deadline now);

  // Requests, for each plain thread.
  unsigned depth(Rank rank, Deadline now) const;
  // Requests, for each worker.
  unsigned depth_for_sessions(Rank rank, Deadline now) const;
  // Whether a worker's request may be of more than 64 kB.
  bool allows_long_reads(Deadline now) const;
  // Runs of 16 pages, or as much of the disk's time, for all loans together but writers' own.
  unsigned depth_for_loans(Deadline now) const;
  // For work that can be put off: 0 after a run of slow syncs, and 1 again some seconds later.
  double spare_pace(Deadline now) const;
  // For repair (repair_pace.h): whether this disk is holding commits up.
  bool strains_commits(Deadline now) const {
    return by_commits_.is_strained(now) || by_reads_.is_strained(now);
  }

 private:
  static constexpr Duration kHarmlessSync = std::chrono::microseconds(1500);
  // These two include the thread's wait for a core, which fewer requests would not shorten.
  static constexpr Duration kHarmlessUnawaitedSync = std::chrono::milliseconds(4);
  static constexpr Duration kHarmlessRead = std::chrono::microseconds(2500);
  static constexpr Duration kHarmlessLag = std::chrono::milliseconds(20);
  static constexpr Duration kReadRound = std::chrono::milliseconds(4);
  static constexpr Duration kLagRound = std::chrono::milliseconds(10);
  static constexpr Duration kSyncsRemembered = std::chrono::milliseconds(100);
  static constexpr Duration kPaceRegainedIn = std::chrono::seconds(10);

  unsigned depth_by_lag(Deadline now) const;

  DepthLimit by_commits_{kLeastPatientDepth, kHarmlessSync};
  DepthLimit by_any_syncs_{kLeastDepthOfLoans, kHarmlessUnawaitedSync};
  DepthLimit by_reads_{kLeastDepthOfLoans, kHarmlessRead, kReadRound};
  std::atomic<Deadline> crowded_until_{};
  std::atomic<unsigned> depth_by_lag_ = kMostDepth;
  std::atomic<Deadline> lag_judged_{};

  SpinLock lock_;
  Duration quickest_of_any_ GUARDED_BY_LOCK(lock_) = Duration::max();
  Deadline last_sync_ GUARDED_BY_LOCK(lock_){};
  double slow_share_ GUARDED_BY_LOCK(lock_) = 0;  // Of recent time.
  Lsn awaited_
      GUARDED_BY_LOCK(lock_){};  // It was saved at this time, and replay has yet to reach it.
  Deadline awaited_since_ GUARDED_BY_LOCK(lock_){};
};

}  // namespace baton::io

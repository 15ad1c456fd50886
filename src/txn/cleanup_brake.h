// Slows those who delete to the pace of cleanup, while that is behind. Thread-safe.
//
// Removing a deleted entry can cost more than deleting it did, and cleanup is one thread among many
// writers. So while it is behind, each commit pays for the bytes that it deleted, out of those that
// cleanup has removed since. Waiters share those equally, so a small one never queues behind a
// large one. The size of the backlog slows nobody, only adding to it faster than it goes.
//
// Invariant: nobody waits here with a lock of a transaction, or for a cleanup that stands still.
#pragma once

#include <atomic>
#include <cstdint>
#include <optional>

#include "base/clock.h"
#include "base/spin_lock.h"

namespace baton::txn {

class CleanupBrake {
 public:
  // The backlog may grow by `slack_bytes` before anybody waits.
  explicit CleanupBrake(std::uint64_t slack_bytes) : slack_(static_cast<double>(slack_bytes)) {}

  // ---- For cleanup ----

  // Whether more is ready than it takes up at once.
  void set_behind(bool behind);
  // Call whenever it gets on, also with zero.
  void note_removed(std::uint64_t deleted_bytes);

  // ---- For a writer, once its commit is saved ----

  // An interrupt ends the wait, and is not thrown, since the commit has succeeded.
  void pay_for(std::uint64_t deleted_bytes, std::optional<Duration> limit);
  bool is_behind() const { return is_behind_.load(std::memory_order_relaxed); }
  std::uint64_t delay_microseconds() const { return delay_microseconds_; }

 private:
  bool must_wait(double share) const;

  const double slack_;
  std::atomic<bool> is_behind_ = false;
  std::atomic<std::uint64_t> delay_microseconds_ = 0;
  mutable SpinLock lock_;
  double credit_ GUARDED_BY_LOCK(lock_) = 0;  // Removed while nobody waited.
  double share_ GUARDED_BY_LOCK(lock_) = 0;   // What one who had always waited would have got.
  int waiters_ GUARDED_BY_LOCK(lock_) = 0;
  Deadline stands_still_from_ GUARDED_BY_LOCK(lock_){};
};

}  // namespace baton::txn

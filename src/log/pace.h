// Spaces a primary's batches by a share of the time that one takes to be saved. Thread-safe.
//
// Each batch costs a sync, messages and wake-ups on three nodes, whatever its size. Left to the
// disk's speed, a dozen would be in flight to distant replicas, and gain commits nothing. A lone
// client never waits for this, since its next commit comes after its last was saved.
#pragma once

#include <algorithm>
#include <chrono>
#include <mutex>

#include "base/clock.h"
#include "base/ids.h"
#include "base/spin_lock.h"
#include "runtime/wait_event.h"

namespace baton::log {

class Pace {
 public:
  static constexpr int kBatchesInFlight = 3;
  static constexpr Duration kLongestInterval = std::chrono::microseconds(750);

  // `leisure` is as in runtime/leisure.h.
  Deadline next_start(Duration leisure = {}) {
    const std::scoped_lock guard(lock_);
    return last_start_ + (interval_ > Duration::zero() ? std::max(interval_, leisure) : interval_);
  }

  // One batch at a time is timed.
  void note_started(Lsn end, Deadline now) {
    const std::scoped_lock guard(lock_);
    last_start_ = now;
    if (timed_end_ == Lsn{}) {
      timed_end_ = end;
      timed_start_ = now;
    }
  }

  void note_saved(Lsn saved, Deadline now) {
    const std::scoped_lock guard(lock_);
    if (timed_end_ != Lsn{} && saved >= timed_end_) {
      static constexpr runtime::WaitEvent kSaving{"IPC", "BatchSaved"};
      runtime::note_wait(kSaving, now - timed_start_);
      const Duration wanted = std::min((now - timed_start_) / kBatchesInFlight, kLongestInterval);
      interval_ += (wanted - interval_) / 8;
      timed_end_ = Lsn{};
    }
  }

 private:
  SpinLock lock_;
  Deadline last_start_{};
  Duration interval_{};
  Lsn timed_end_{};
  Deadline timed_start_{};
};

}  // namespace baton::log

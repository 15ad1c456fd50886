#pragma once

#include <atomic>
#include <ctime>

#include "base/clock.h"
#include "runtime/sync.h"
#include "runtime/wait_event.h"

namespace baton::txn {

// The time until which the voters have promised not to elect another primary. A primary that was
// paused and deposed finds it run out, and so does not answer from a stale snapshot. Thread-safe.
class ReadLease {
 public:
  // A lease's times are on this clock. Unlike Clock, it goes on while the machine is suspended.
  static Deadline now() {
    timespec time{};
    clock_gettime(CLOCK_BOOTTIME, &time);
    return Deadline(std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec));
  }

  void set(Deadline until) {
    until_ = until;
    renewals_.advance(renewals_.value() + 1);
  }

  // Call after taking a snapshot. Waits, interruptibly, until the lease is in force.
  void await() {
    while (until_.load() != kNever) {
      const std::uint64_t seen = renewals_.value();
      if (now() < until_.load()) {
        return;
      }
      static constexpr runtime::WaitEvent kWait{"IPC", "ReadLease"};
      const runtime::Waiting waiting(kWait);
      renewals_.wait(seen + 1, kNever, runtime::Interruptible::kYes);
    }
  }

 private:
  std::atomic<Deadline> until_ = kNever;
  runtime::Watermark renewals_;
};

}  // namespace baton::txn

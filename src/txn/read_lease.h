#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <ctime>
#include <optional>

#include "base/clock.h"
#include "base/ids.h"
#include "runtime/sync.h"
#include "runtime/wait_event.h"
#include "txn/worker_lines.h"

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
      const runtime::Waiting waiting(kWait);
      renewals_.wait(seen + 1, kNever, runtime::Interruptible::kYes);
    }
  }

  // ---- Confirmations ----
  //
  // A lease rests on a clock, which a hypervisor can stop. So a reply also waits until a voter has
  // answered a question that was put after its request came. One round serves all who wait.

  enum class Round : std::uint64_t {};
  // The first that will begin after this moment.
  Round next_round() const { return Round{begun_.load() + 1}; }
  bool is_confirmed(Round round) const { return !in_use_ || confirmed_.value() >= raw(round); }
  // Has that round begun, without waiting for it.
  void ask_for(Round round) {
    if (!is_confirmed(round)) {
      lines_.ask_for(raw(round));
    }
  }
  // Asks for it too, and returns whether it came in time. Interruptible.
  bool await_confirmation(Round round, Deadline deadline = kNever) {
    if (is_confirmed(round)) {
      return true;
    }
    ask_for(round);
    const runtime::Waiting waiting(kWait);
    return confirmed_.wait(raw(round), deadline, runtime::Interruptible::kYes);
  }

  // For those who ask the voters. Until the first call, every round counts as confirmed.
  void require_confirmations() { in_use_ = true; }
  // Begins one once somebody asks for a round after `last`, or at the deadline.
  Round begin_round(Round last, Deadline deadline) {
    wanted_.wait(std::max(raw(last), confirmed_.value()) + 1, deadline,
                 runtime::Interruptible::kNo);
    return Round{++begun_};
  }
  // The same for a worker's line, but it begins none if nobody has asked.
  std::optional<Round> begin_round(WorkerLines::Line& line, Deadline deadline) {
    return line.await_question(confirmed_, deadline) ? std::optional(Round{++begun_})
                                                     : std::nullopt;
  }
  WorkerLines& lines() { return lines_; }
  void confirm(Round round) { confirmed_.advance(raw(round)); }
  // Ends every wait in begin_round(), now and later.
  void stop_asking() { wanted_.advance(UINT64_MAX); }

 private:
  static constexpr runtime::WaitEvent kWait{"IPC", "ReadLease"};

  std::atomic<Deadline> until_ = kNever;
  runtime::Watermark renewals_;
  std::atomic<bool> in_use_ = false;
  std::atomic<std::uint64_t> begun_ = 0;
  runtime::Watermark wanted_;
  runtime::Watermark confirmed_;
  WorkerLines lines_{wanted_};
};

}  // namespace baton::txn

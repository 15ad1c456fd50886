// How far apart batches of log may be without slowing the sessions that commit.
//
// Each batch wakes every worker and five more threads. Among many sessions that each commit seldom,
// a longer wait is a small part of any one's cycle, so it saves that CPU and costs no throughput
// (journal/cpu-of-a-payment.md). A few sessions that commit back to back are given none.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/clock.h"

namespace baton::runtime {

// What the workers have found last. From any thread.
Duration leisure_between_batches();

// One worker's count. Not thread-safe.
class Leisure {
 public:
  static constexpr Duration kWindow = std::chrono::milliseconds(50);
  static constexpr Duration kMost = std::chrono::microseconds(1500);

  // `seen_in` is the session's own. `workers` is how many count like this one.
  void note_commit(Deadline now, std::uint32_t& seen_in, std::size_t workers) {
    if (now >= began_ + kWindow) {
      end_window(now, workers);
    }
    ++commits_;
    sessions_ += std::exchange(seen_in, window_) != window_ ? 1 : 0;
  }
  // A session waits for the log with a lock that others are queued for, so their cycles say
  // nothing.
  void note_held_up_lock(Deadline now);

 private:
  void end_window(Deadline now, std::size_t workers);

  Deadline began_{};
  std::uint32_t window_ = 1;
  std::int64_t commits_ = 0;
  std::int64_t sessions_ = 0;
  int held_up_locks_ = 0;
};

}  // namespace baton::runtime

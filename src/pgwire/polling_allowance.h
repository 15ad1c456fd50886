// How long a worker may poll, in place of sleeping, after a client has prepared a statement. Not
// thread-safe.
//
// A pool that warms up prepares its sessions' statements one after another, and its work waits for
// all those round trips. Waking a core is half of each (journal/the-nights-start.md).
//
// Invariant: over time, a worker polls like this for at most a hundredth of it. So clients that
// prepare all day do not keep a node's cores busy.
#pragma once

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/clock.h"

namespace baton::pgwire {

class PollingAllowance {
 public:
  static constexpr Duration kEachTime = std::chrono::milliseconds(2);
  static constexpr Duration kMostSaved = std::chrono::seconds(2);
  static constexpr int kOnePartIn = 100;

  // Gives the time to poll from now on, which may be zero. It replaces what is left of the last.
  Duration take(Deadline now) {
    const Duration passed = now - std::exchange(last_, now);
    saved_ = std::min(saved_ - std::min(passed, given_) + passed / kOnePartIn, kMostSaved);
    return given_ = saved_ >= kEachTime ? kEachTime : Duration::zero();
  }

 private:
  Deadline last_{};
  Duration given_{};
  Duration saved_ = kMostSaved;
};

}  // namespace baton::pgwire

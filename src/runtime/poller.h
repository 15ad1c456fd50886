// Work that a worker's loop does between fibers, such as starting disk reads and finishing them.
#pragma once

#include "base/clock.h"

namespace baton::runtime {

class Poller {
 public:
  // What the worker does next, unless this wakes a fiber. Rounds and naps are in rhythm.h.
  enum class Next { kRestOfRound, kFiber, kNap, kSleep };

  virtual ~Poller() = default;

  // Must not wait. Returns whether it did anything.
  virtual bool poll(Deadline now, Next next) = 0;
};

// Has the calling fiber's worker poll it until that worker ends. A worker takes only one. Returns
// an eventfd that wakes the worker, or -1 on a plain thread, where this does nothing.
int attach_to_worker(Poller& poller);

}  // namespace baton::runtime

// Every reason for which whoever changes pages is held back on purpose, and the only way to do it.
//
// Invariant: a task that is delayed holds no page's latch. Otherwise it would hold up that page's
// readers, and the checkpoint or the replay for which it waits. A breach stops the process.
#pragma once

#include "base/clock.h"
#include "runtime/task.h"
#include "runtime/wait_event.h"

namespace baton::runtime {

enum class Delay {
  kOwnDisk,           // The disk has little room for what a checkpoint must write.
  kPeersDisks,        // The voters' or the page servers' have little room for more log.
  kPageServerReplay,  // The page servers are far behind.
  kVotersReplay,      // The voters are.
  kLogLength,         // Much log has not reached a checkpoint.
  kLogFile,           // A schema change waits for the log's next file.
  kCleanup,           // Rows are deleted faster than cleanup removes them.
  kQueueRoom,         // The changes that wait beside pages have nearly filled their memory.
};

// How many latches the calling task holds. The guards of pages keep the count.
int& own_latch_count();

// Stops the process if the caller holds a latch. Call it wherever a delay may follow, so that a
// breach shows in every test and not only under pressure.
void check_may_be_delayed();

// Put one around a wait for one of those reasons. It names the wait, as Waiting does.
class [[nodiscard]] Delayed {
 public:
  explicit Delayed(Delay reason);

 private:
  const Waiting waiting_;
};

// Sleeps for that reason.
void delay_for(Delay reason, Duration duration, Interruptible interruptible);

}  // namespace baton::runtime

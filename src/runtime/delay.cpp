#include "runtime/delay.h"

#include <array>

#include "base/check.h"
#include "base/ids.h"
#include "runtime/fiber.h"

namespace baton::runtime {
namespace {

constexpr std::array<WaitEvent, raw(Delay::kQueueRoom) + 1> kDelayEvents{{
    {"IPC", "CheckpointDone"},
    {"IPC", "PeerDiskRoom"},
    {"IPC", "PageServerReplay"},
    {"IPC", "ReplicaReplay"},
    {"IPC", "LogLength"},
    {"IO", "WALInitWrite"},
    {"IPC", "Cleanup"},
    {"IPC", "QueueMerge"},
}};

}  // namespace

int& own_latch_count() {
  thread_local int plain_threads = 0;
  return Fiber::running() != nullptr ? Fiber::running()->latches : plain_threads;
}

void check_may_be_delayed() {
  CHECK(own_latch_count() == 0, "a task that holds a latch may not be delayed");
}

Delayed::Delayed(Delay reason) : waiting_(kDelayEvents[raw(reason)]) { check_may_be_delayed(); }

void delay_for(Delay reason, Duration duration, Interruptible interruptible) {
  const Delayed delayed(reason);
  sleep_for(duration, interruptible);
}

}  // namespace baton::runtime

#include <gtest/gtest.h>

#include <atomic>

#include "runtime/scheduler.h"
#include "txn/lock_table.h"

namespace baton::txn {
namespace {

// Every fiber wants the row until all have had it often. So this never ends if one worker's
// waiters can keep passing it among themselves.
TEST(HotLock, HasOneHolderAtATimeAndStarvesNoWorker) {
  constexpr int kFibers = 24;
  constexpr int kTurnsEach = 50;
  LockTable locks;
  std::atomic<int> holders = 0;
  std::atomic<int> overlaps = 0;
  std::atomic<int> satisfied = 0;
  const auto contend = [&] {
    Locker locker;
    for (int turns = 1; satisfied < kFibers; ++turns) {
      Grant grant;
      if (locks.request(locker, {{TreeId{9}, "row"}, LockMode::kUpdate}, grant) ==
          LockTable::Result::kQueued) {
        locks.wait(locker, grant, {});
      }
      overlaps += holders++ != 0 ? 1 : 0;
      runtime::Task::current().park_until(Clock::now());
      --holders;
      satisfied += turns == kTurnsEach ? 1 : 0;
      {
        runtime::WakeBatch wakes;
        locks.release(locker, grant, wakes);
      }
      runtime::Task::current().park_until(Clock::now());
    }
  };
  {
    runtime::Scheduler scheduler(3);
    for (int fiber = 0; fiber < kFibers; ++fiber) {
      scheduler.spawn(contend);
    }
  }
  EXPECT_EQ(overlaps, 0);
}

}  // namespace
}  // namespace baton::txn

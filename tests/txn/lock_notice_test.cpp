#include <gtest/gtest.h>

#include <vector>

#include "runtime/scheduler.h"
#include "runtime/sync.h"
#include "txn/lock_table.h"

namespace baton::txn {
namespace {

// One worker runs them all, so they queue in order.
TEST(LockNotice, ComesShortlyBeforeTheTurnOfThoseFarBackInAQueue) {
  constexpr int kWaiters = 300;
  constexpr int kFarBack = 100;
  LockTable locks;
  runtime::Watermark queued;
  std::vector<runtime::Watermark> notices(kWaiters);
  const Deadline hung = after(std::chrono::minutes(2));
  std::vector<int> turns_of_notice(kWaiters, -1);
  int served = 0;
  {
    runtime::Scheduler scheduler(1);
    for (int place = 0; place < kWaiters; ++place) {
      scheduler.spawn([&, place] {
        Locker locker;
        locker.before_turn = [&] {
          turns_of_notice[place] = place - served;
          notices[place].advance(1);
        };
        Grant grant;
        const auto result = locks.request(locker, {{TreeId{7}, "row"}, LockMode::kUpdate}, grant);
        queued.advance(place + 1);
        if (result == LockTable::Result::kQueued) {
          locks.wait(locker, grant, {});
        }
        queued.wait(kWaiters, kNever, runtime::Interruptible::kNo);
        // Holders run first, so one who was given notice may act on it only while a holder waits.
        if (place + 1 >= kFarBack && place + 1 < kWaiters) {
          notices[place + 1].wait(1, hung, runtime::Interruptible::kNo);
        }
        ++served;
        runtime::WakeBatch wakes;
        locks.release(locker, grant, wakes);
      });
    }
  }
  EXPECT_EQ(turns_of_notice[10], -1);
  for (int place = kFarBack; place < kWaiters; ++place) {
    EXPECT_TRUE(turns_of_notice[place] > 0 && turns_of_notice[place] <= 40) << place;
  }
}

TEST(LockNotice, ItsReadsObeyTheLockTimeout) {
  LockTable locks;
  Locker holder;
  Locker waiter;
  bool has_read = false;
  waiter.before_turn = [&] {
    runtime::sleep_for(std::chrono::seconds(30), runtime::Interruptible::kYes);
    has_read = true;
  };
  const LockTable::Request request{{TreeId{7}, "row"}, LockMode::kUpdate};
  Grant held;
  Grant awaited;
  ASSERT_EQ(locks.request(holder, request, held), LockTable::Result::kGranted);
  ASSERT_EQ(locks.request(waiter, request, awaited), LockTable::Result::kQueued);
  waiter.turn_is_near = true;
  runtime::Task::current().unpark();
  EXPECT_THROW(locks.wait(waiter, awaited, {after(std::chrono::milliseconds(50))}), SqlError);
  EXPECT_FALSE(has_read);
  runtime::WakeBatch wakes;
  locks.release(holder, held, wakes);
}

}  // namespace
}  // namespace baton::txn

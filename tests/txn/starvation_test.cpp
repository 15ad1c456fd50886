// Newcomers may pass a waiter while it wakes, but not again and again.
#include <thread>

#include "txn/harness.h"

namespace baton::txn {
namespace {

using StarvationTest = StoreTest;

// The waiter is held back from waking, which is the worst that a scheduler can do to it.
TEST_F(StarvationTest, AWaiterThatWasPassedWhileItWokeIsNotPassedAgain) {
  start();
  fill(0, 1);
  const std::string row = key_of(0);
  Client newcomer(primary(), tree_);
  Client waiter(primary(), tree_);
  ASSERT_EQ(newcomer.lock_row(row, LockMode::kUpdate), Outcome::kDone);
  Gate queued("row.before_wait");
  auto served = in_background([&] { return waiter.lock_row(row, LockMode::kUpdate); });
  queued.wait_until_reached();
  newcomer.commit();
  EXPECT_EQ(newcomer.lock_row(row, LockMode::kUpdate), Outcome::kDone);
  queued.resume();
  while (!waiter.is_waiting()) {
    std::this_thread::yield();
  }
  newcomer.commit();
  EXPECT_EQ(newcomer.lock_row(row, LockMode::kUpdate, WaitPolicy::kNoWait), Outcome::kBusy);
  newcomer.commit();
  EXPECT_EQ(served.get(), Outcome::kDone);
}

TEST_F(StarvationTest, SharersThatAlwaysOverlapDoNotKeepAWriterOut) {
  start();
  fill(0, 1);
  const std::string row = key_of(0);
  Client first(primary(), tree_);
  Client second(primary(), tree_);
  Client writer(primary(), tree_);
  ASSERT_EQ(first.lock_row(row, LockMode::kShare), Outcome::kDone);
  auto served = in_background([&] { return writer.set(row, "written"); });
  Client* holder = &first;
  for (Client* next = &second;; std::swap(holder, next)) {
    const bool was_queued = writer.is_waiting();
    const bool has_passed =
        next->lock_row(row, LockMode::kShare, WaitPolicy::kNoWait) == Outcome::kDone;
    holder->commit();
    if (was_queued || !has_passed) {
      EXPECT_FALSE(has_passed);
      next->commit();
      break;
    }
  }
  EXPECT_EQ(served.get(), Outcome::kDone);
}

}  // namespace
}  // namespace baton::txn

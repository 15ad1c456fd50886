// Row locks past the budget's share, which has entries for 4,096 here.
#include "txn/core.h"
#include "txn/harness.h"

namespace baton::txn {
namespace {

class BulkLockTest : public StoreTest {
 protected:
  static void lock_rows(Client& client, std::uint64_t first, std::uint64_t end,
                        std::uint64_t step = 1) {
    for (std::uint64_t number = first; number < end; number += step) {
      ASSERT_EQ(client.lock_row(key_of(number), LockMode::kShare), Outcome::kDone);
    }
  }
  std::uint64_t count_locked(std::uint64_t first, std::uint64_t end, std::uint64_t step = 1) {
    std::uint64_t count = 0;
    Client asker(primary(), tree_);
    for (std::uint64_t number = first; number < end; number += step) {
      const Outcome outcome =
          asker.lock_row(key_of(number), LockMode::kUpdate, WaitPolicy::kNoWait);
      count += outcome == Outcome::kBusy ? 1 : 0;
      asker.rollback();
    }
    return count;
  }
};

TEST_F(BulkLockTest, OnlyTheRowsThatWereLockedCountWhenMemoryIsShort) {
  constexpr std::uint64_t kRows = 100'000;
  fill(0, kRows);
  LockBudget& budget = primary().core().lock_budget;
  budget.take(budget.limit());
  Client loader(primary(), tree_);
  lock_rows(loader, 0, kRows, 2);
  EXPECT_EQ(count_locked(0, kRows, 2), kRows / 2);
  EXPECT_EQ(count_locked(1, kRows, 2), 0);
  loader.rollback();
  EXPECT_EQ(budget.used(), budget.limit());
}

TEST_F(BulkLockTest, ARollbackToASavepointFreesJustTheLaterRows) {
  fill(0, 12'000);
  Client loader(primary(), tree_);
  lock_rows(loader, 0, 6'000);
  const Savepoint outer = loader.savepoint();
  lock_rows(loader, 5'000, 8'000);
  const Savepoint inner = loader.savepoint();
  lock_rows(loader, 7'000, 10'000);
  loader.rollback_to(inner, Rollback::kUser);
  EXPECT_EQ(count_locked(0, 8'000), 8'000);
  EXPECT_EQ(count_locked(8'000, 12'000), 0);

  lock_rows(loader, 9'000, 11'000);
  EXPECT_EQ(count_locked(8'000, 12'000), 2'000);
  loader.rollback_to(outer, Rollback::kUser);
  EXPECT_EQ(count_locked(0, 6'000), 6'000);
  EXPECT_EQ(count_locked(6'000, 12'000), 0);
}

TEST_F(BulkLockTest, AKeyWithNoRowIsNotLocked) {
  fill(0, 5'000);
  Client loader(primary(), tree_);
  lock_rows(loader, 0, 5'000);
  ASSERT_EQ(loader.lock_row(key_of(5'000), LockMode::kShare), Outcome::kGone);
  fill(5'000, 5'001);
  EXPECT_EQ(count_locked(5'000, 5'001), 0);
}

TEST_F(BulkLockTest, ALargeLockerGetsPastNoWriter) {
  fill(0, 5'000);
  Client loader(primary(), tree_);
  lock_rows(loader, 0, 5'000);
  loader.lock_row("new", LockMode::kShare);
  Client writer(primary(), tree_);
  writer.put_new("new", "never committed");
  Client third(primary(), tree_);
  third.set_lock_timeout(std::chrono::milliseconds(1));
  ASSERT_EQ(state_of([&] { third.lock_row("new", LockMode::kUpdate); }), "55P03");
  EXPECT_EQ(loader.lock_row("new", LockMode::kShare, WaitPolicy::kNoWait), Outcome::kBusy);
}

TEST_F(BulkLockTest, ManyBatchesOnTheSameRowsDoNotRunOutOfLocks) {
  fill(0, 300);
  std::list<Client> batches;
  for (int count = 0; count < 200; ++count) {
    EXPECT_EQ(state_of([&] { lock_rows(batches.emplace_back(primary(), tree_), 0, 300); }), "none");
  }
  EXPECT_EQ(count_locked(0, 300), 300);
}

}  // namespace
}  // namespace baton::txn

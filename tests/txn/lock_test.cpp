#include <set>

#include "txn/core.h"
#include "txn/harness.h"

namespace baton::txn {
namespace {

using namespace std::chrono_literals;

class LockTest : public StoreTest {
 protected:
  void SetUp() override {
    start();
    fill(0, 4);
  }

  // Starts `action`, and returns once it has queued for a row.
  template <typename Action>
  auto blocked(Action action) {
    Gate queued("row.before_wait");
    auto result = in_background(std::move(action));
    queued.wait_until_reached();
    return result;
  }

  const std::string a_ = key_of(0);
  const std::string b_ = key_of(1);
};

TEST_F(LockTest, ModesConflictAsInPostgresql) {
  const std::vector modes{LockMode::kKeyShare, LockMode::kShare, LockMode::kNoKeyUpdate,
                          LockMode::kUpdate};
  std::string table;
  for (const LockMode held : modes) {
    for (const LockMode wanted : modes) {
      Client first(primary(), tree_);
      Client second(primary(), tree_);
      first.lock_row(a_, held);
      table += second.lock_row(a_, wanted, WaitPolicy::kNoWait) == Outcome::kBusy ? 'X' : '.';
    }
    table += ' ';
  }
  EXPECT_EQ(table, "...X ..XX .XXX XXXX ");
}

TEST_F(LockTest, TableModesConflictAsInPostgresql) {
  std::string table;
  for (int held = 0; held < 8; ++held) {
    for (int wanted = 0; wanted < 8; ++wanted) {
      Client first(primary(), tree_);
      Client second(primary(), tree_);
      first.lock_table(7, static_cast<TableLock>(held));
      table +=
          second.lock_table(7, static_cast<TableLock>(wanted), WaitPolicy::kNoWait) ? '.' : 'X';
    }
    table += ' ';
  }
  EXPECT_EQ(table, ".......X ......XX ....XXXX ...XXXXX ..XX.XXX ..XXXXXX .XXXXXXX XXXXXXXX ");
}

TEST_F(LockTest, AKeyShareLockPassesAnUpdateAndReadsTheCommittedRow) {
  Client updater(primary(), tree_);
  updater.set(a_, "uncommitted");
  updater.remove(b_);
  Client checker(primary(), tree_);
  std::string row;
  EXPECT_EQ(checker.lock(checker.newest_view(), tree_, a_, LockMode::kKeyShare, WaitPolicy::kNoWait,
                         Basis::kView, row),
            Outcome::kDone);
  EXPECT_EQ(row, "0");
  EXPECT_EQ(checker.lock_row(b_, LockMode::kKeyShare, WaitPolicy::kNoWait), Outcome::kBusy);
}

TEST_F(LockTest, WaitersAreServedInOrder) {
  Client holder(primary(), tree_);
  holder.set(a_, "");
  std::vector<std::future<void>> waiters;
  for (const char* name : {"1", "2", "3", "4"}) {
    waiters.push_back(blocked([&, name] {
      Client client(primary(), tree_);
      client.lock_row(a_, LockMode::kUpdate);
      client.set(a_, *client.get(a_) + name);
      client.commit();
    }));
  }
  holder.commit();
  waiters.clear();
  EXPECT_EQ(holder.get(a_), "1234");
}

TEST_F(LockTest, ANewcomerMayUseALockThatIsOnOffer) {
  Client holder(primary(), tree_);
  holder.set(a_, "first");
  Gate waking("row.before_wait");
  auto waiter = in_background([&] {
    Client client(primary(), tree_);
    client.lock_row(a_, LockMode::kUpdate);
    return client.get(a_);
  });
  waking.wait_until_reached();
  holder.commit();
  EXPECT_EQ(holder.set(a_, "newcomer"), Outcome::kDone);
  waking.resume();
  holder.commit();
  EXPECT_EQ(waiter.get(), "newcomer");
}

TEST_F(LockTest, AnOfferOfAStrongerLockDoesNotOpenAWritersRow) {
  Client writer(primary(), tree_);
  writer.set(a_, "uncommitted");  // First, so that only its stamp locks the row.
  Client checker(primary(), tree_);
  checker.lock_row(a_, LockMode::kKeyShare);
  Gate waking("row.before_wait");
  auto deleting = in_background([&] { return writer.remove(a_); });
  waking.wait_until_reached();
  checker.commit();
  EXPECT_EQ(Client(primary(), tree_).lock_row(a_, LockMode::kNoKeyUpdate, WaitPolicy::kNoWait),
            Outcome::kBusy);
  waking.resume();
  EXPECT_EQ(deleting.get(), Outcome::kDone);
}

TEST_F(LockTest, RepeatableReadFailsAfterACommitAndGoesOnAfterARollback) {
  for (const bool commits : {false, true}) {
    Client holder(primary(), tree_);
    holder.set(a_, "first");
    auto waiter = blocked([&] {
      return state_of([&] { Client(primary(), tree_, Isolation::kRepeatableRead).set(a_, "2"); });
    });
    commits ? void(holder.commit()) : holder.rollback();
    EXPECT_EQ(waiter.get(), commits ? "40001" : "none");
  }
}

TEST_F(LockTest, ARowInsertedUnderADeletedRowsKeyIsAnotherRow) {
  Client holder(primary(), tree_);
  holder.remove(a_);
  holder.put_new(a_, "another");
  auto waiter = blocked([&] { return Client(primary(), tree_).set(a_, "lost"); });
  holder.commit();
  EXPECT_EQ(waiter.get(), Outcome::kGone);
}

TEST_F(LockTest, AWaiterLearnsWhereARowMoved) {
  Client holder(primary(), tree_);
  std::string newest;
  holder.erase(holder.begin_statement(Intent::kWrite), tree_, a_, Basis::kView, newest, "new key");
  auto waiter = blocked([&] {
    Client client(primary(), tree_);
    return client.update(client.begin_statement(Intent::kWrite), tree_, a_, "", Basis::kView,
                         newest);
  });
  holder.commit();
  EXPECT_EQ(waiter.get(), Outcome::kMoved);
  EXPECT_EQ(newest, "new key");
}

TEST_F(LockTest, AnInsertWaitsForTheOutcomeOfAnother) {
  for (const bool commits : {false, true}) {
    Client holder(primary(), tree_);
    holder.put_new("new", "first");
    auto waiter = blocked([&] { return Client(primary(), tree_).put_new("new", "second"); });
    commits ? void(holder.commit()) : holder.rollback();
    EXPECT_EQ(waiter.get(), !commits);
  }
}

TEST_F(LockTest, RollingBackToASavepointFreesOnlyLaterRows) {
  Client holder(primary(), tree_);
  holder.set(a_, "kept");
  const Savepoint savepoint = holder.savepoint();
  holder.set(b_, "undone");
  auto on_a = blocked([&] { return Client(primary(), tree_).set(a_, "x"); });
  auto on_b = blocked([&] { return Client(primary(), tree_).set(b_, "x"); });
  {
    Gate queued_again("row.before_wait");
    holder.rollback_to(savepoint, Rollback::kUser);
    queued_again.wait_until_reached();
  }
  EXPECT_EQ(on_b.get(), Outcome::kDone);
  EXPECT_EQ(holder.remove(a_), Outcome::kDone);
  holder.commit();
  EXPECT_EQ(on_a.get(), Outcome::kGone);
}

TEST_F(LockTest, ADeadlockFailsExactlyOneSide) {
  Client first(primary(), tree_);
  Client second(primary(), tree_);
  first.set(a_, "1");
  second.set(b_, "2");
  const auto finish = [](Client& client, const std::string& key) {
    std::string state = state_of([&] { client.set(key, "x"); });
    client.rollback();
    return state;
  };
  auto other = blocked([&] { return finish(first, b_); });
  const std::string mine = finish(second, a_);
  EXPECT_EQ(std::set({mine, other.get()}), std::set<std::string>({"40P01", "none"}));
}

TEST_F(LockTest, ADeadlockThroughATableLockIsFound) {
  Client first(primary(), tree_);
  Client second(primary(), tree_);
  first.lock_table(7, TableLock::kWrite);
  second.set(a_, "2");
  auto other = blocked([&] {
    std::string state = state_of([&] { first.set(a_, "1"); });
    first.rollback();
    return state;
  });
  const std::string mine = state_of([&] { second.lock_table(7, TableLock::kExclusive); });
  second.rollback();
  EXPECT_EQ(std::set({mine, other.get()}), std::set<std::string>({"40P01", "none"}));
}

TEST_F(LockTest, AWaitEndsAtTheLockTimeoutAndLeavesTheQueue) {
  Client holder(primary(), tree_);
  holder.set(a_, "held");
  Client impatient(primary(), tree_);
  impatient.set_lock_timeout(1ms);
  EXPECT_EQ(state_of([&] { impatient.set(a_, "x"); }), "55P03");
  holder.commit();
  EXPECT_EQ(holder.lock_row(a_, LockMode::kUpdate, WaitPolicy::kNoWait), Outcome::kDone);
}

TEST_F(LockTest, NewWritersPassDdlThatWaitsForASlowOne) {
  Client slow(primary(), tree_);
  slow.lock_table(7, TableLock::kWrite);
  Client ddl(primary(), tree_);
  EXPECT_FALSE(ddl.lock_table(7, TableLock::kExclusive, WaitPolicy::kNoWait));
  Gate queued("table.before_wait");
  auto waiting = in_background([&] { ddl.lock_table(7, TableLock::kExclusive); });
  queued.wait_until_reached();
  EXPECT_FALSE(Client(primary(), tree_).lock_table(7, TableLock::kWrite, WaitPolicy::kNoWait));
  queued.resume();
  EXPECT_TRUE(Client(primary(), tree_).lock_table(7, TableLock::kWrite));
  slow.commit();
  waiting.get();
  EXPECT_FALSE(slow.lock_table(7, TableLock::kWrite, WaitPolicy::kNoWait));
}

// The budget has entries for 32,768.
TEST_F(LockTest, ATransactionCanLockAnyNumberOfRows) {
  constexpr std::uint64_t kRows = 120'000;
  fill(4, kRows);
  Client loader(primary(), tree_);
  const Savepoint start = loader.savepoint();
  for (std::uint64_t number = 0; number < kRows; number += 2) {
    ASSERT_EQ(loader.lock_row(key_of(number), LockMode::kKeyShare), Outcome::kDone);
  }
  int busy_for_nothing = 0;
  for (std::uint64_t number = 0; number < kRows; number += 7) {
    const bool busy =
        Client(primary(), tree_).lock_row(key_of(number), LockMode::kUpdate, WaitPolicy::kNoWait) ==
        Outcome::kBusy;
    ASSERT_TRUE(busy || number % 2 == 1) << number;
    busy_for_nothing += busy && number % 2 == 1 ? 1 : 0;
  }
  EXPECT_LT(busy_for_nothing, 3);

  const std::string last = key_of(kRows - 2);
  EXPECT_EQ(Client(primary(), tree_).set(last, "its key stays"), Outcome::kDone);
  auto removed = blocked([&] { return Client(primary(), tree_).remove(last); });
  loader.rollback_to(start, Rollback::kUser);
  EXPECT_EQ(removed.get(), Outcome::kDone);
  EXPECT_EQ(primary().core().lock_budget.used(), 0);
}

TEST_F(LockTest, ADeadlockThroughALockHeldInBulkIsFound) {
  constexpr std::uint64_t kRows = 5000;
  fill(4, kRows);
  Client loader(primary(), tree_);
  for (std::uint64_t number = 1; number < kRows; ++number) {
    loader.lock_row(key_of(number), LockMode::kShare);
  }
  const auto update_or_give_up = [](Client& client, const std::string& key) {
    const std::string state = state_of([&] { client.set(key, ""); });
    client.rollback();
    return state;
  };
  Client other(primary(), tree_);
  other.set(a_, "");
  auto first = blocked([&] { return update_or_give_up(other, key_of(kRows - 1)); });
  const std::string second = update_or_give_up(loader, a_);
  EXPECT_EQ((std::set{first.get(), second}), (std::set<std::string>{"40P01", "none"}));
}

TEST_F(LockTest, AdvisoryLocksHaveALimit) {
  Transaction greedy(primary());
  EXPECT_EQ(state_of([&] {
              for (std::uint64_t number = 0; number < 1'000'000; ++number) {
                greedy.lock_advisory({number}, AdvisoryScope::kSession, WaitPolicy::kWait);
              }
            }),
            "53200");
  greedy.advisory_locks().unlock_all();
  EXPECT_EQ(primary().core().lock_budget.used(), 0);
}

}  // namespace
}  // namespace baton::txn

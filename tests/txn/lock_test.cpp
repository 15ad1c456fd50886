#include <set>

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
    holder.rollback_to(savepoint);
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

}  // namespace
}  // namespace baton::txn

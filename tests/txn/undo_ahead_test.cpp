// Whoever needs a row of a transaction that is rolling back undoes it, and does not wait.
#include "txn/harness.h"

namespace baton::txn {
namespace {

class UndoAheadTest : public StoreTest {
 protected:
  static constexpr std::uint64_t kRows = 3000;
  // A rollback comes to these last, and the gate below holds it at its first.
  const std::string updated_ = key_of(kRows - 1);
  const std::string deleted_ = key_of(kRows - 2);
  const std::string inserted_ = key_of(kRows);

  void SetUp() override {
    StoreTest::SetUp();
    fill(0, kRows);
    expected_ = Client(primary(), tree_).rows();
  }

  void scribble(Client& client) {
    client.set(updated_, "first");
    client.set(updated_, "second");
    client.remove(deleted_);
    client.put_new(inserted_, "scribbled");
    for (std::uint64_t number = 0; number < kRows / 2; ++number) {
      client.set(key_of(number), "scribbled");
    }
  }

  static void scribble_much(Client& client) {
    for (std::uint64_t number = 0; number < kRows / 2; ++number) {
      client.set(key_of(number), std::string(1000, 'a'));
      client.set(key_of(number), std::string(1000, 'b'));
    }
  }

  void take_the_rows(Store& store) {
    Client client(store, tree_);
    EXPECT_EQ(client.set(updated_, expected_[updated_] = "taken"), Outcome::kDone);
    EXPECT_FALSE(client.put_new(deleted_, "a duplicate"));
    EXPECT_TRUE(client.put_new(inserted_, expected_[inserted_] = "taken"));
    client.commit();
  }

  static void await_rollbacks(Store& store) {
    while (!store.open_writers().empty()) {
      runtime::sleep_for(std::chrono::milliseconds(1));
    }
  }

  Rows expected_;
};

TEST_F(UndoAheadTest, ANewcomerTakesRowsAndTheRollbackLeavesThemAlone) {
  Client cancelled(primary(), tree_);
  scribble(cancelled);
  Gate undoing("undo.after_change");
  auto rollback = in_background([&] { cancelled.rollback(); });
  undoing.wait_until_reached();
  take_the_rows(primary());
  undoing.resume();
  rollback.get();
  EXPECT_TRUE(Client(primary(), tree_).rows() == expected_);
}

TEST_F(UndoAheadTest, OnlyACommitUnderItsStampsIsMissed) {
  for (const bool has_commit : {false, true}) {
    Client builder(primary(), tree_, Isolation::kRepeatableRead);
    const View view = builder.begin_statement(Transaction::Intent::kRead);
    if (has_commit) {
      Client earlier(primary(), tree_);
      earlier.set(updated_, "committed");
      earlier.commit();
    }
    Client cancelled(primary(), tree_);
    scribble(cancelled);
    Gate undoing("undo.after_change");
    auto rollback = in_background([&] { cancelled.rollback(); });
    undoing.wait_until_reached();
    for (Scan scan(view.of(tree_), {}, Direction::kForward); !scan.next(100).empty();) {
    }
    EXPECT_EQ(builder.misses_a_commit(view, tree_), has_commit);
    undoing.resume();
    rollback.get();
  }
}

TEST_F(UndoAheadTest, OneWhoWaitsIsWokenWhenTheRollbackBegins) {
  Client cancelled(primary(), tree_);
  scribble(cancelled);
  Gate waiting("row.before_wait");
  Gate woken("undo.ahead");
  auto waiter = in_background([&] { take_the_rows(primary()); });
  waiting.wait_until_reached();
  waiting.resume();
  Gate undoing("undo.after_change");
  auto rollback = in_background([&] { cancelled.rollback(); });
  undoing.wait_until_reached();
  woken.resume();
  waiter.get();
  undoing.resume();
  rollback.get();
  EXPECT_TRUE(Client(primary(), tree_).rows() == expected_);
}

TEST_F(UndoAheadTest, ARollbackToASavepointFreesOnlyWhatCameAfterIt) {
  Client cancelled(primary(), tree_);
  const std::string kept = key_of(kRows - 3);
  cancelled.set(kept, expected_[kept] = "kept");
  const Savepoint savepoint = cancelled.savepoint();
  cancelled.set(kept, "scribbled");
  scribble(cancelled);
  Gate undoing("undo.after_change");
  auto rollback = in_background([&] { cancelled.rollback_to(savepoint, Rollback::kUser); });
  undoing.wait_until_reached();
  take_the_rows(primary());
  EXPECT_EQ(Client(primary(), tree_).lock_row(kept, LockMode::kUpdate, WaitPolicy::kNoWait),
            Outcome::kBusy);
  undoing.resume();
  rollback.get();
  cancelled.commit();
  EXPECT_TRUE(Client(primary(), tree_).rows() == expected_);
}

TEST_F(UndoAheadTest, OneWhoIsLateLeavesAKeyThatWasInsertedAgain) {
  Client cancelled(primary(), tree_);
  const Savepoint savepoint = cancelled.savepoint();
  scribble(cancelled);
  Gate undoing("undo.after_change");
  auto rollback = in_background([&] { cancelled.rollback_to(savepoint, Rollback::kUser); });
  undoing.wait_until_reached();
  Gate late("undo.ahead");
  auto helper = in_background([&] {
    return Client(primary(), tree_).lock_row(inserted_, LockMode::kUpdate, WaitPolicy::kNoWait);
  });
  late.wait_until_reached();
  undoing.resume();
  rollback.get();
  cancelled.put_new(inserted_, expected_[inserted_] = "again");
  late.resume();
  EXPECT_NE(helper.get(), Outcome::kDone);
  cancelled.commit();
  EXPECT_TRUE(Client(primary(), tree_).rows() == expected_);
}

TEST_F(UndoAheadTest, ALargeRollbackToASavepointFreesItsLocksFirst) {
  const std::string kept = key_of(kRows - 3);
  const std::string locked = key_of(kRows - 4);
  Client cancelled(primary(), tree_);
  cancelled.lock_row(kept, LockMode::kUpdate);
  const Savepoint savepoint = cancelled.savepoint();
  cancelled.lock_row(locked, LockMode::kUpdate);
  scribble(cancelled);
  scribble_much(cancelled);
  Gate undoing("undo.after_change");
  auto rollback = in_background([&] { cancelled.rollback_to(savepoint, Rollback::kUser); });
  undoing.wait_until_reached();
  Client other(primary(), tree_);
  EXPECT_EQ(other.lock_row(locked, LockMode::kUpdate, WaitPolicy::kNoWait), Outcome::kDone);
  EXPECT_EQ(other.lock_row(kept, LockMode::kUpdate, WaitPolicy::kNoWait), Outcome::kBusy);
  take_the_rows(primary());
  undoing.resume();
  rollback.get();
  cancelled.commit();
  EXPECT_TRUE(Client(primary(), tree_).rows() == expected_);
}

// Its session undoes it, as one does when the background is busy with others.
TEST_F(UndoAheadTest, ALargeRollbackOfASchemaChangeFreesItsLocksFirst) {
  constexpr std::uint64_t kTable = 77;
  const std::string locked = key_of(kRows - 4);
  Client cancelled(primary(), tree_);
  cancelled.lock_table(kTable, TableLock::kExclusive, WaitPolicy::kWait);
  cancelled.insert(cancelled.newest_view(), kCatalogTree, "shape", "undone");
  cancelled.lock_row(locked, LockMode::kUpdate);
  scribble(cancelled);
  scribble_much(cancelled);
  Gate undoing("undo.after_change");
  auto rollback = in_background([&] { cancelled.rollback(); });
  undoing.wait_until_reached();
  Client other(primary(), tree_);
  EXPECT_TRUE(other.lock_table(kTable, TableLock::kExclusive, WaitPolicy::kNoWait));
  EXPECT_EQ(other.lock_row(locked, LockMode::kUpdate, WaitPolicy::kNoWait), Outcome::kDone);
  other.commit();
  take_the_rows(primary());
  undoing.resume();
  rollback.get();
  EXPECT_TRUE(Client(primary(), tree_).rows() == expected_);
  EXPECT_EQ(Client(primary(), kCatalogTree).get("shape"), std::nullopt);
}

TEST_F(UndoAheadTest, ALargeRollbackGoesOnInTheBackgroundAndAfterACrash) {
  Client cancelled(primary(), tree_);
  scribble(cancelled);
  scribble_much(cancelled);
  Gate undoing("undo.after_change");
  cancelled.rollback();
  undoing.wait_until_reached();
  take_the_rows(primary());
  save();
  catch_up();
  undoing.resume();
  log::Log& log = replica().log();
  log.wait_saved(log.lead(successor(log.last_epoch()), log::Log::Replicas::kNone), kNever,
                 runtime::Interruptible::kNo);
  replica().promote();
  for (Store* store : {&primary(), &replica()}) {
    await_rollbacks(*store);
    EXPECT_TRUE(Client(*store, tree_).rows() == expected_);
  }
}

}  // namespace
}  // namespace baton::txn

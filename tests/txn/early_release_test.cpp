// Locks pass on when a commit is appended. These tests keep it unsaved and look at what leaks.
#include "txn/harness.h"

namespace baton::txn {
namespace {

class EarlyReleaseTest : public StoreTest {
 protected:
  void SetUp() override {
    start();
    fill(0, 4);
    restart_primary(Saving::kByHand);
  }
  void TearDown() override { save(); }

  // Runs `work` in a transaction whose commit is appended, and stays unsaved.
  void commit_unsaved(const std::function<void(Client&)>& work) {
    Gate appended("commit.appended");
    commits_.push_back(in_background([&] {
      Client client(primary(), tree_);
      work(client);
      client.commit();
    }));
    appended.wait_until_reached();
  }

  // Whether `wait` would hold the reply back. A pending cancel ends only a real wait.
  static bool waits(const std::function<void()>& wait) {
    runtime::Task& task = runtime::Task::current();
    task.interrupt(SqlError(sqlstate::kQueryCanceled, "cancelled"));
    const bool waited = state_of(wait) != "none";
    task.discard_interrupt();
    return waited;
  }
  static bool holds_back(Client& client, Reveals reveals) {
    return waits([&] { client.await_saved(reveals); });
  }

  const std::string a_ = key_of(0);
  const std::string b_ = key_of(1);
  std::vector<std::future<void>> commits_;
};

TEST_F(EarlyReleaseTest, ReadersSeeACommitOnlyOnceItIsSaved) {
  commit_unsaved([&](Client& client) { client.set(a_, "unsaved"); });
  EXPECT_EQ(Client(primary(), tree_).get(a_), "0");
  EXPECT_EQ(Client(primary(), tree_, Isolation::kRepeatableRead).get(a_), "0");
  EXPECT_EQ(commits_[0].wait_for(Duration{}), std::future_status::timeout);
  save();
  EXPECT_EQ(Client(primary(), tree_).get(a_), "unsaved");
}

TEST_F(EarlyReleaseTest, TheNextHolderRunsAtOnceAndOnlyItsRowCountMayGoEarly) {
  commit_unsaved([&](Client& client) { client.set(a_, "unsaved"); });
  Client next(primary(), tree_);
  EXPECT_EQ(next.set(b_, "unrelated"), Outcome::kDone);
  EXPECT_FALSE(holds_back(next, Reveals::kContents));
  EXPECT_EQ(next.set(a_, "next"), Outcome::kDone);
  EXPECT_FALSE(holds_back(next, Reveals::kExistence));
  EXPECT_TRUE(holds_back(next, Reveals::kContents));
  next.rollback();
  EXPECT_TRUE(holds_back(next, Reveals::kExistence)) << "a transaction's end waits too";
}

TEST_F(EarlyReleaseTest, ACountThatRestsOnAnUnsavedInsertOrDeleteWaits) {
  commit_unsaved([&](Client& client) {
    client.put_new("new", "");
    client.set("new", "updated");
    client.remove(a_);
  });
  const std::vector<std::function<bool(Client&)>> statements{
      [&](Client& client) { return client.set("new", "x") == Outcome::kDone; },
      [&](Client& client) { return !client.put_new("new", "x"); },
      [&](Client& client) { return client.set(a_, "x") == Outcome::kGone; },
      [&](Client& client) { return client.put_new(a_, "x"); }};
  for (const auto& statement : statements) {
    Client client(primary(), tree_);
    EXPECT_TRUE(statement(client));
    EXPECT_TRUE(holds_back(client, Reveals::kExistence));
  }
}

TEST_F(EarlyReleaseTest, StatementsAfterALockSeeCommitsWhoseLocksAreGone) {
  commit_unsaved([&](Client& client) {
    client.lock_row(a_, LockMode::kUpdate);
    client.put_new("child", "of a");
  });
  Client next(primary(), tree_);
  EXPECT_EQ(next.lock_row(a_, LockMode::kUpdate, WaitPolicy::kNoWait), Outcome::kDone);
  EXPECT_EQ(next.get("child"), "of a");
  EXPECT_TRUE(waits([&] { next.commit(); })) << "even a transaction that wrote nothing";
}

TEST_F(EarlyReleaseTest, ConstraintChecksAndDdlSeeUnsavedCommitsAtEitherLevel) {
  Client ddl(primary(), tree_, Isolation::kRepeatableRead);
  ddl.get(a_);
  commit_unsaved([&](Client& client) {
    client.lock_table(7, TableLock::kWrite);
    client.put_new("late", "");
    client.insert(client.newest_view(), kCatalogTree, "shape", "");
  });
  EXPECT_TRUE(ddl.lock_table(7, TableLock::kExclusive, WaitPolicy::kNoWait));
  EXPECT_TRUE(scan_rows(ddl.newest_view(), tree_).contains("late"));
  EXPECT_GT(ddl.newest_schema_version(), ddl.begin_statement(Intent::kRead).schema_version());
  EXPECT_FALSE(ddl.get("late")) << "REPEATABLE READ never advances";
}

TEST_F(EarlyReleaseTest, ARecheckAdvancesOnlyThatRow) {
  Client client(primary(), tree_);
  const View view = client.begin_statement(Intent::kWrite);
  commit_unsaved([&](Client& other) {
    other.set(a_, "new a");
    other.set(b_, "new b");
  });
  std::string value;
  EXPECT_EQ(client.update(view, tree_, a_, "x", Basis::kView, value), Outcome::kChanged);
  EXPECT_EQ(value, "new a");
  EXPECT_TRUE(view.of(tree_).read(b_, value));
  EXPECT_EQ(value, "1");
  EXPECT_TRUE(holds_back(client, Reveals::kContents));
}

TEST_F(EarlyReleaseTest, ASerializationFailureOverAnUnsavedCommitWaits) {
  commit_unsaved([&](Client& client) { client.set(a_, "unsaved"); });
  Client client(primary(), tree_, Isolation::kRepeatableRead);
  EXPECT_EQ(state_of([&] { client.set(a_, "x"); }), "40001");
  EXPECT_TRUE(holds_back(client, Reveals::kContents));
}

TEST_F(EarlyReleaseTest, ACancelledCommitIsNeitherSuccessNorFailure) {
  Client client(primary(), tree_);
  client.set(a_, "unknown");
  runtime::Task::current().interrupt(SqlError(sqlstate::kQueryCanceled, "cancelled"));
  EXPECT_EQ(state_of([&] { client.commit(); }), "08007");
  EXPECT_EQ(Client(primary(), tree_).get(a_), "0");
}

TEST_F(EarlyReleaseTest, ACheckpointThatWaitsForUnsavedLogEndsAtShutdown) {
  commit_unsaved([&](Client& client) { client.set(a_, "unsaved"); });
  auto checkpoint = in_background([&] { return primary().storage().checkpoint_now(kNever); });
  primary().storage().begin_shutdown();
  EXPECT_FALSE(checkpoint.get());
}

TEST_F(EarlyReleaseTest, APrimaryWhoseLeaseHasRunOutTakesNoSnapshot) {
  primary().set_read_lease(Clock::now());
  EXPECT_TRUE(waits([&] { Client(primary(), tree_).get(a_); }));
  primary().set_read_lease(kNever);
  EXPECT_EQ(Client(primary(), tree_).get(a_), "0");
}

// Each way to hold a lock, against each way to be granted it next.
TEST_F(EarlyReleaseTest, AGrantCountsAsReadingTheLastHoldersCommit) {
  using Take = std::function<void(Client&)>;
  const auto row = [&](LockMode mode) { return [=, this](Client& by) { by.lock_row(a_, mode); }; };
  const auto table = [](TableLock mode) { return [=](Client& by) { by.lock_table(7, mode); }; };
  const auto advisory = [](bool shared) {
    return [=](Client& by) {
      by.lock_advisory({7, false, shared}, AdvisoryScope::kTransaction, WaitPolicy::kWait);
    };
  };
  const Take update = [&](Client& by) { by.set(a_, "x"); };
  const std::vector<std::pair<Take, Take>> handoffs{
      {table(TableLock::kWrite), table(TableLock::kExclusive)},
      {table(TableLock::kExclusive), table(TableLock::kWrite)},
      {table(TableLock::kExclusive), table(TableLock::kExclusive)},
      {row(LockMode::kUpdate), row(LockMode::kUpdate)},
      {row(LockMode::kUpdate), row(LockMode::kKeyShare)},
      {row(LockMode::kKeyShare), row(LockMode::kUpdate)},
      {advisory(false), advisory(true)},
      {advisory(true), advisory(false)},
      {row(LockMode::kShare), update},
      {update, row(LockMode::kShare)}};
  for (std::size_t number = 0; number < handoffs.size(); ++number) {
    SCOPED_TRACE(number);
    const std::string key = "by " + std::to_string(number);
    commit_unsaved([&](Client& holder) {
      handoffs[number].first(holder);
      holder.put_new(key, "");
    });
    Client next(primary(), tree_);
    handoffs[number].second(next);
    EXPECT_TRUE(holds_back(next, Reveals::kContents));
    next.rollback();
    for (const Isolation isolation : {Isolation::kReadCommitted, Isolation::kRepeatableRead}) {
      next.begin(isolation);
      EXPECT_TRUE(waits([&] { next.get(key); })) << "its next snapshot would lack the commit";
      next.rollback();
    }
    save();
    EXPECT_TRUE(next.get(key));
  }
}

TEST_F(EarlyReleaseTest, AHolderThatWroteNothingPassesOnWhatItSaw) {
  commit_unsaved([&](Client& client) { client.set(a_, "unsaved"); });
  Client middle(primary(), tree_);
  middle.lock_row(b_, LockMode::kUpdate);
  EXPECT_EQ(middle.get(a_), "unsaved");
  middle.rollback();
  Client next(primary(), tree_);
  next.lock_row(b_, LockMode::kUpdate);
  EXPECT_TRUE(holds_back(next, Reveals::kContents));
}

TEST_F(EarlyReleaseTest, LocksThatDoNotConflictPassNothingOn) {
  commit_unsaved([&](Client& client) {
    client.lock_table(7, TableLock::kWrite);
    client.lock_row(a_, LockMode::kKeyShare);
    client.put_new("child", "of a");
  });
  Client next(primary(), tree_);
  next.lock_table(7, TableLock::kWrite);
  next.lock_row(a_, LockMode::kKeyShare);
  next.set(a_, "paid");
  EXPECT_FALSE(holds_back(next, Reveals::kContents));
}

TEST_F(EarlyReleaseTest, ALockThatWasHeldInBulkHandsOnItsCommit) {
  constexpr std::uint64_t kRows = 5000;
  commit_unsaved([&](Client& client) {
    for (std::uint64_t number = 4; number < kRows; ++number) {
      client.put_new(key_of(number), "");
    }
  });
  save();
  commit_unsaved([&](Client& client) {
    for (std::uint64_t number = 0; number < kRows; ++number) {
      client.lock_row(key_of(number), LockMode::kKeyShare);
    }
    client.put_new("child", "");
  });
  for (std::uint64_t number = kRows - 100; number < kRows; ++number) {
    Client next(primary(), tree_);
    next.lock_row(key_of(number), LockMode::kUpdate);
    EXPECT_TRUE(holds_back(next, Reveals::kContents));
  }
}

}  // namespace
}  // namespace baton::txn

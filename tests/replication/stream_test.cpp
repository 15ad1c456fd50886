// Real stores, joined by Feed and Follower over loopback.
#include <gtest/gtest.h>

#include <future>
#include <thread>

#include "base/schedule_point.h"
#include "replication/test_node.h"

namespace baton::replication {
namespace {

class Replication : public testing::Test {
 protected:
  void SetUp() override {
    primary.lead(Epoch{1}, {"voter"});
    voter.follow(primary);
    primary.promote();
    primary.put("key", "first");
    replica.follow(primary);
  }

  // Appends and syncs a change, without waiting for it to be saved.
  Lsn write_unsaved() {
    Transaction transaction(*primary.store);
    transaction.begin(Isolation::kReadCommitted);
    TestNode::write(transaction, "key", "never saved");
    return primary.log().flush();
  }
  // Until that follower holds back nothing that has been committed so far.
  static void await_reports(const TestNode& leader, const std::string& follower) {
    Transaction probe(*leader.store);
    probe.begin(Isolation::kReadCommitted);
    TestNode::write(probe, "clock", "tick");
    const TxnId newest = probe.id();
    probe.commit();
    ASSERT_TRUE(eventually([&] {
      return std::ranges::none_of(leader.store->horizon_holders(), [&](const auto& holder) {
        return holder.owner.find(follower) != std::string::npos && holder.xmin <= newest;
      });
    }));
  }

  TestNode primary{"primary"};
  TestNode voter{"voter"};
  TestNode replica{"replica"};
};

TEST_F(Replication, ACommitIsOnTheVotersDiskWhenItReturnsAndReachesEveryReplica) {
  for (int i = 0; i < 50; ++i) {
    const Lsn commit = primary.put("key", std::to_string(i));
    EXPECT_GE(voter.log().durable(), commit);
    EXPECT_EQ(voter.get_at(commit, "key"), std::to_string(i));
    EXPECT_EQ(replica.get_at(commit, "key"), std::to_string(i));
  }
}

TEST_F(Replication, ABorrowingReplicaIsGivenAStateOnlyOnceItIsSaved) {
  voter.disconnect();
  const Lsn unsaved = write_unsaved();
  std::future<Lsn> saved_when_given = std::async(std::launch::async, [&] {
    const pages::FolderSource source(
        primary.store->storage(), [] { return "an offer"; },
        [&] { return primary.store->capture_state(); });
    EXPECT_GE(source.redo(), unsaved);
    return primary.log().saved();
  });
  saved_when_given.wait_for(50ms);
  voter.follow(primary);
  EXPECT_GE(saved_when_given.get(), unsaved);
}

TEST_F(Replication, AVoterThatIsFarBehindGetsUnsavedLogCompressedAndSavesIt) {
  std::atomic<int> packed = 0;
  const ScheduleHook packing("streams.packs_for_voter", [&] { ++packed; });
  primary.put("key", "small");
  EXPECT_EQ(packed, 0);
  voter.disconnect();
  Transaction load(*primary.store);
  load.begin(Isolation::kReadCommitted);
  for (int row = 0; row < 800; ++row) {
    TestNode::write(load, std::to_string(row), fmt::format("{:4000}", row));
  }
  const Lsn end = primary.log().flush();
  ASSERT_TRUE(primary.log().wait_durable(end, soon()));
  ASSERT_LT(primary.log().saved() + 4 * kMaxBatchBytes, end);
  voter.follow(primary);
  const Lsn commit = load.commit();
  EXPECT_GT(packed, 0);
  EXPECT_GE(voter.log().durable(), commit);
  for (const int row : {0, 400, 799}) {
    EXPECT_EQ(voter.get_at(commit, std::to_string(row)), fmt::format("{:4000}", row));
  }
}

TEST_F(Replication, WritersWaitWhileTheLogIsLongerThanItsAllowance) {
  std::atomic<int> waits = 0;
  const ScheduleHook waiting("log.over_allowance", [&] { ++waits; });
  const Lsn end = primary.log().appended();
  primary.log().set_allowance(Lsn{raw(end) - 2});
  const std::jthread writer([&] { primary.put("key", "late"); });
  EXPECT_TRUE(eventually([&] { return waits == 1; }));
  primary.log().set_allowance(Lsn{raw(end) - 1});
  EXPECT_TRUE(eventually([&] { return waits == 2; }));
  EXPECT_EQ(primary.log().appended(), end);
  primary.log().set_allowance(end);
}

TEST_F(Replication, AVoterThatIsNoLongerFedKeepsUpAndSavesOnceItIsAgain) {
  primary.feed->set_voters({"voter", "replica"}, {"replica"}, {"voter", "replica"});
  const Lsn first = primary.put("key", "without");
  EXPECT_EQ(voter.get_at(first, "key"), "without");
  replica.disconnect();
  const Lsn end = write_unsaved();
  primary.feed->set_voters({"voter", "replica"}, {"voter", "replica"}, {"voter", "replica"});
  EXPECT_TRUE(primary.log().wait_saved(end, soon(), Interruptible::kNo));
}

TEST_F(Replication, AFollowerThatIsNotCountedSavesNothingUntilItIs) {
  primary.feed->set_voters({}, {"voter"});
  const Lsn saved = primary.log().saved();
  const Lsn end = write_unsaved();
  ASSERT_TRUE(eventually([&] { return primary.feed->followers()["voter"] >= end; }));
  EXPECT_EQ(primary.log().saved(), saved);
  EXPECT_LE(voter.log().saved(), saved);
  EXPECT_LE(replica.log().appended(), saved);
  primary.feed->set_voters({"voter"}, {"voter"});
  EXPECT_GE(primary.log().saved(), end);
}

TEST_F(Replication, ADamagedFollowerKeepsItsDataWhileNoneMayBeReplaced) {
  for (const bool replacing : {false, true}) {
    primary.feed->set_replacing_damaged(replacing);
    runtime::Listener listener({});
    Channel ours(runtime::Socket::connect({.port = listener.port()}, soon()));
    Channel theirs(*listener.accept(soon()));
    primary.feed->set_voters({"voter"}, {"voter"}, {"voter", "damaged"});
    const std::jthread serving([&] { primary.feed->serve({.name = "damaged"}, theirs); });
    send(ours, Request{.damaged = true, .saved = log::kLogStart});
    EXPECT_EQ(Answer::read(ours.receive(soon())).copy, replacing);
    theirs.shutdown();
  }
}

TEST_F(Replication, AFollowerThatStopsReadingHoldsUpNoCommit) {
  runtime::Listener listener({});
  Channel ours(runtime::Socket::connect({.port = listener.port()}, soon()));
  Channel theirs(*listener.accept(soon()));
  const std::jthread serving([&] { primary.feed->serve({.name = "stalled"}, theirs); });
  primary.feed->set_voters({"voter", "stalled"}, {"voter", "stalled"});
  send(ours, Request{.saved = log::kLogStart});
  Lsn end{};
  for (int i = 0; i < 50; ++i) {  // More than any socket buffers.
    end = primary.put_batch(i);
  }
  EXPECT_EQ(replica.get_at(end, "49.99").size(), 4000);
  theirs.shutdown();
}

TEST_F(Replication, ADeposedPrimaryCutsItsUnsavedTail) {
  voter.disconnect();
  const Lsn old_end = write_unsaved();
  primary.reopen();
  ASSERT_GE(primary.log().appended(), old_end);
  voter.lead(Epoch{2}, {"primary"});
  EXPECT_FALSE(primary.follow(voter));
  voter.promote();
  EXPECT_FALSE(replica.follow(voter));
  const Lsn commit = voter.put("other", "new");
  for (const TestNode* node : {&primary, &voter, &replica}) {
    EXPECT_EQ(node->get_at(commit, "key"), "first");
    EXPECT_EQ(node->get_at(commit, "other"), "new");
  }
}

TEST_F(Replication, AReplicaThatReplayedWhatARecoveryLostCopiesPages) {
  TestNode old("old");
  old.follow(primary);
  old.disconnect();
  EXPECT_EQ(replica.get_at(primary.put("key", "lost"), "key"), "lost");
  TestNode empty("empty");
  old.lead(Epoch{2}, {"empty"});
  empty.follow(old);
  old.promote();
  EXPECT_TRUE(replica.follow(old));
  EXPECT_EQ(replica.get_at(old.put("other", "new"), "key"), "first");
}

TEST_F(Replication, AnEmptyReplicaCopiesPagesUnderLoadOnceTheFirstLogIsGone) {
  std::atomic<int> written = 0;
  std::jthread writer([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); ++written) {
      primary.put_batch(written);
      std::this_thread::sleep_for(5ms);
    }
  });
  ASSERT_TRUE(eventually([&] {
    std::this_thread::sleep_for(100ms);
    return primary.store->storage().checkpoint_now(soon()) &&
           primary.log().oldest() > log::kLogStart &&
           replica.store->storage().checkpoint_now(soon()) &&
           primary.feed->replicas().front().standing.oldest > log::kLogStart;
  }));
  TestNode joiner("joiner");
  EXPECT_TRUE(joiner.follow(primary));
  EXPECT_EQ(joiner.parent, "replica");
  writer = {};
  const Lsn end = primary.log().saved();
  for (int i = 0; i < written; ++i) {
    ASSERT_EQ(joiner.get_at(end, fmt::format("{}.{}", i, i % 100)), fmt::format("{:4000}", i));
  }
}

TEST_F(Replication, LogIsKeptForMembersWithoutALeaseUntilTheyAreForgotten) {
  primary.feed->set_members({"voter", "replica", "opening"});
  replica.disconnect();
  ASSERT_TRUE(eventually([&] { return !primary.feed->followers().contains("replica"); }));
  primary.feed->expire_leases(after(kLeaseLength));
  const auto write_two_segments = [&] {
    for (const Lsn end = primary.log().saved() + (32 << 20); primary.put_batch(0) < end;) {
      primary.log().append(log::RecordType::kChangeShape, std::string(log::kMaxPayloadBytes, 'x'));
    }
    primary.feed->expire_leases(Clock::now());
    ASSERT_TRUE(primary.store->storage().checkpoint_now(soon()));
    await_reports(primary, "voter");
  };
  write_two_segments();
  write_two_segments();
  EXPECT_FALSE(replica.follow(primary));
  replica.get_at(primary.put("key", "newest"), "key");
  await_reports(primary, "replica");
  write_two_segments();
  EXPECT_EQ(primary.log().oldest(), log::kLogStart);

  primary.feed->set_members({"voter", "replica"});
  EXPECT_TRUE(eventually([&] { return primary.log().oldest() > log::kLogStart; }));
}

TEST_F(Replication, AReplicasSnapshotIsKeptThroughADisconnectionUntilItsLeaseRunsOut) {
  replica.get_at(primary.log().saved(), "key");
  Transaction report(*replica.store);
  replica.begin_report(report);
  ASSERT_EQ(TestNode::read(report, "key"), "first");
  const auto churn_while_disconnected = [&](Duration absence) {
    replica.disconnect();
    ASSERT_TRUE(eventually([&] { return !primary.feed->followers().contains("replica"); }));
    primary.put("key", "newer");
    await_reports(primary, "voter");
    primary.feed->expire_leases(after(absence));  // Counted from after its last report.
    primary.store->clean_up();
    replica.follow(primary);
    replica.get_at(primary.put("clock", "tick"), "key");
  };

  churn_while_disconnected(kLeaseLength / 2);
  EXPECT_EQ(TestNode::read(report, "key"), "first");
  churn_while_disconnected(kLeaseLength);
  EXPECT_THROW(TestNode::read(report, "key"), SqlError);
}

TEST_F(Replication, ANewPrimaryKeepsVersionsForAReplicaThatHasYetToReport) {
  replica.get_at(primary.log().saved(), "key");
  Transaction report(*replica.store);
  replica.begin_report(report);
  ASSERT_EQ(TestNode::read(report, "key"), "first");
  primary.reopen();
  voter.lead(Epoch{2}, {"primary"}, {"primary", "replica"});
  primary.follow(voter);
  voter.promote();
  voter.put("key", "second");
  await_reports(voter, "primary");
  voter.store->clean_up();
  replica.follow(voter);
  EXPECT_EQ(replica.get_at(voter.put("clock", "tick"), "key"), "second");
  EXPECT_EQ(TestNode::read(report, "key"), "first");
}

TEST_F(Replication, AnImportOnAReplicaOutlivesItsExporterOnThePrimary) {
  Transaction exporter(*primary.store);
  exporter.begin(Isolation::kRepeatableRead);
  const std::string token =
      exporter.export_snapshot(exporter.begin_statement(Transaction::Intent::kRead));
  replica.get_at(primary.put("key", "second"), "key");
  await_reports(primary, "replica");
  await_reports(primary, "voter");

  Transaction importer(*replica.store);
  importer.begin(Isolation::kRepeatableRead);
  importer.import_snapshot(token);
  exporter.commit();
  primary.store->clean_up();
  EXPECT_EQ(replica.get_at(primary.put("clock", "tick"), "key"), "second");
  EXPECT_EQ(TestNode::read(importer, "key"), "first");
}

}  // namespace
}  // namespace baton::replication

// When a replica may take its first client, and what it says that it has replayed.
#include <gtest/gtest.h>

#include "base/schedule_point.h"
#include "replication/test_node.h"
#include "txn/core.h"

namespace baton::replication {
namespace {

// Holds up whoever passes, until it is opened.
class Gate {
 public:
  void open() { open_ = true; }
  void pass() {
    eventually([this] { return open_.load(); });
  }

 private:
  std::atomic<bool> open_ = false;
};

class Opening : public testing::Test {
 protected:
  void SetUp() override {
    primary.lead(Epoch{1}, {"voter"});
    voter.follow(primary);
    primary.promote();
    primary.put("key", "first");
  }

  // Commits until cleanup has raised the floor past an earlier commit, and returns that one.
  TxnId raise_floor() {
    const TxnId passed = primary.tick();
    EXPECT_TRUE(eventually([&] {
      primary.store->clean_up();
      return primary.store->floor() > passed;
    }));
    return passed;
  }

  Gate replay;  // Outlives the threads that wait at it.
  TestNode primary{"primary"};
  TestNode voter{"voter"};
  TestNode replica{"replica"};
};

TEST_F(Opening, ANewReplicaWaitsForASnapshotThatThePrimaryKeeps) {
  const TxnId passed = raise_floor();
  ASSERT_TRUE(voter.store->wait_published(primary.log().saved(), soon()));
  {
    const ScheduleHook hook("replay.before_record", [&] { replay.pass(); });
    replica.follow(primary);
    EXPECT_TRUE(eventually([&] { return primary.feed->has_lease("replica"); }));
    EXPECT_FALSE(replica.may_take_clients());
    replay.open();
    ASSERT_TRUE(eventually([&] { return replica.may_take_clients(); }));
  }
  EXPECT_GT(replica.store->oldest_xmin(), passed);
}

TEST_F(Opening, AReplicaThatASuccessorWouldNotKnowOfTakesNoClients) {
  primary.feed->withhold_confirmations({"replica"});
  replica.follow(primary);
  ASSERT_TRUE(eventually([&] { return primary.feed->has_lease("replica"); }));
  for (const char* value : {"second", "third"}) {  // A confirmation would come with these.
    ASSERT_EQ(replica.get_at(primary.put("key", value), "key"), value);
  }
  EXPECT_FALSE(replica.may_take_clients());
  primary.feed->withhold_confirmations({});
  EXPECT_TRUE(eventually([&] { return replica.may_take_clients(); }));
}

TEST_F(Opening, AFolderHasNotRecoveredBeforeReplayHasPassedItsPages) {
  replica.follow(primary);
  const Lsn commit = primary.put("key", "second");
  ASSERT_EQ(replica.get_at(commit, "key"), "second");
  replica.log().remember_saved();
  ASSERT_TRUE(voter.store->wait_published(commit, soon()));
  const ScheduleHook hook("replay.before_record", [&] { replay.pass(); });
  replica.reopen();
  replica.follow(primary);
  EXPECT_FALSE(replica.store->has_recovered());
  EXPECT_FALSE(replica.may_take_clients());
  replay.open();
  ASSERT_TRUE(eventually([&] { return replica.may_take_clients(); }));
  EXPECT_GE(replica.store->published(), commit);
}

TEST_F(Opening, ThePositionIsNeverBehindWhatASnapshotShows) {
  const Lsn commit = primary.put("key", "second");
  raise_floor();  // Replay shows its snapshot at a floor, in the middle of a batch.
  const Lsn end = primary.put("key", "third");
  ASSERT_TRUE(voter.store->wait_published(end, soon()));
  replica.follow(primary);
  ASSERT_TRUE(replica.store->wait_published(end, soon()));
  replica.log().remember_saved();

  int shown = 0;
  const ScheduleHook hook("replay.before_record", [&] {
    replay.pass();
    const Lsn seen = replica.store->core().order.published()->position;
    shown += seen >= commit ? 1 : 0;
    EXPECT_GE(replica.store->published(), seen);
  });
  replica.reopen();
  replay.open();
  ASSERT_TRUE(replica.store->wait_published(end, soon()));
  EXPECT_GT(shown, 0);
}

}  // namespace
}  // namespace baton::replication

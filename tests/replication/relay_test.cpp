// Log, horizons and confirmations through real relays.
#include <gtest/gtest.h>

#include <future>

#include "replication/parcels.h"
#include "replication/test_node.h"
#include "support/other_history.h"

namespace baton::replication {
namespace {

// primary ─┬─ voter
//          ├─ left ── middle ── leaf
//          └─ right
class Relaying : public testing::Test {
 protected:
  void SetUp() override {
    primary.lead(Epoch{1}, {"voter"});
    voter.follow(primary);
    primary.promote();
    primary.put("key", "first");
    left.follow(primary);
    right.follow(primary);
    middle.follow_through(primary, left);
    leaf.follow_through(primary, middle);
    leaf.get_at(primary.log().saved(), "key");
  }

  // Changes the key, and cleans up once every replica but `except` has let go of the old value.
  void churn(const std::string& except) {
    primary.put("key", "newer");
    const TxnId newest = primary.tick();
    ASSERT_TRUE(eventually([&] {
      return std::ranges::none_of(primary.store->horizon_holders(), [&](const auto& holder) {
        return holder.owner != "replica " + except && holder.owner.starts_with("replica") &&
               holder.xmin <= newest;
      });
    }));
    primary.store->clean_up();
  }
  std::string export_from(Transaction& exporter) {
    exporter.begin(Isolation::kRepeatableRead);
    return exporter.export_snapshot(exporter.begin_statement(Transaction::Intent::kRead));
  }
  void await_leaf_beyond_the_export() {
    primary.put("key", "second");
    const TxnId newest = primary.tick();
    ASSERT_TRUE(eventually([&] {
      return std::ranges::any_of(primary.feed->replicas(), [&](const auto& entry) {
        return entry.peer.name == "leaf" && entry.standing.xmin > newest;
      });
    }));
  }

  TestNode primary{"primary"};
  TestNode voter{"voter"};
  TestNode left{"left"};
  TestNode right{"right"};
  TestNode middle{"middle"};
  TestNode leaf{"leaf"};
};

TEST_F(Relaying, CommitsReachTheLeavesThoughThePrimaryFeedsOnlyTheRoots) {
  for (int i = 0; i < 10; ++i) {
    const Lsn commit = primary.put_batch(i);
    EXPECT_EQ(leaf.get_at(commit, fmt::format("{}.99", i)), fmt::format("{:4000}", i));
  }
  EXPECT_EQ(primary.feed->followers().size(), 3);
}

TEST_F(Relaying, AReplicaMayMoveToARelayThatIsBehindIt) {
  ASSERT_TRUE(eventually([&] { return right.ready(); }));
  right.disconnect();
  leaf.get_at(primary.put("key", "second"), "key");
  leaf.follow_through(primary, right);
  right.follow(primary);
  EXPECT_EQ(leaf.get_at(primary.put("key", "third"), "key"), "third");
  EXPECT_EQ(leaf.parent, "right");
}

TEST_F(Relaying, ARelayWithAnotherHistoryPassesNoneOfItOn) {
  ASSERT_TRUE(eventually([&] { return right.ready(); }));
  right.disconnect();
  const Lsn commit = primary.put("key", "other history");
  leaf.get_at(commit, "key");
  leaf.follow_through(primary, right);
  primary.put("key", "later commit");
  test::take_other_history(primary.log(), right.log(), "other history", "first history");
  EXPECT_TRUE(eventually([&] { return !leaf.following(); }));
  EXPECT_EQ(leaf.log().appended(), commit);
  EXPECT_THROW(right.follow(primary), OtherHistory);
}

TEST_F(Relaying, ASnapshotIsKeptWhileItsRelayRestartsAndItsReplicaHasNoParent) {
  Transaction report(*leaf.store);
  leaf.begin_report(report);
  ASSERT_EQ(TestNode::read(report, "key"), "first");
  middle.reopen();
  middle.follow(primary);
  churn("leaf");
  leaf.follow_through(primary, right);
  churn("leaf");
  EXPECT_EQ(leaf.get_at(primary.put("clock", "tick"), "key"), "newer");
  EXPECT_EQ(TestNode::read(report, "key"), "first");
}

TEST_F(Relaying, AnImportIsConfirmedThroughTwoRelaysAndOutlivesItsExporter) {
  Transaction exporter(*primary.store);
  const std::string token = export_from(exporter);
  await_leaf_beyond_the_export();
  Transaction importer(*leaf.store);
  importer.begin(Isolation::kRepeatableRead);
  importer.import_snapshot(token);
  exporter.commit();
  churn("leaf");
  EXPECT_EQ(leaf.get_at(primary.put("clock", "tick"), "key"), "newer");
  EXPECT_EQ(TestNode::read(importer, "key"), "first");
}

TEST_F(Relaying, AnImportThatItsRelayCannotPassOnIsConfirmedThroughTheNextParent) {
  Transaction exporter(*primary.store);
  const std::string token = export_from(exporter);
  await_leaf_beyond_the_export();
  middle.disconnect();
  auto imported = std::async(std::launch::async, [&] {
    Transaction importer(*leaf.store);
    importer.begin(Isolation::kRepeatableRead);
    importer.import_snapshot(token);
    return TestNode::read(importer, "key");
  });
  ASSERT_TRUE(eventually([&] { return !leaf.store->horizon_holders().empty(); }));
  EXPECT_EQ(imported.wait_for(0s), std::future_status::timeout);
  leaf.follow_through(primary, right);
  EXPECT_EQ(imported.get(), "first");
}

TEST_F(Relaying, AStandingThatComesLateThroughTheOldParentReleasesNothing) {
  Leases leases(*primary.store);
  const TxnId imported = primary.tick();
  const TxnId later = primary.tick();
  const auto held = [&] {
    const auto holders = primary.store->horizon_holders();
    return std::ranges::find(holders, "replica mover", &txn::HorizonHolder::owner)->xmin;
  };
  EXPECT_EQ(leases.renew({.name = "mover", .stamp = {2, 1}, .xmin = imported}, soon()), imported);
  EXPECT_FALSE(leases.renew({.name = "mover", .stamp = {1, 7}, .xmin = later}, soon()));
  EXPECT_EQ(held(), imported);
  EXPECT_TRUE(leases.renew({.name = "mover", .stamp = {2, 2}, .xmin = later}, soon()));
  EXPECT_EQ(held(), later);
}

TEST_F(Relaying, AStalledReplicaHoldsNoVersionsWhileADiskIsFull) {
  Leases leases(*primary.store);
  const TxnId xmin = primary.tick();
  Standing stalled{.name = "stalled", .xmin = xmin, .appended = Lsn{200}, .replayed = Lsn{100}};
  Deadline now = Clock::now();
  const auto holds_after = [&](Duration time) {
    ++stalled.stamp.sequence;
    leases.renew(stalled, now += time);
    const auto holders = primary.store->horizon_holders();
    return std::ranges::count(holders, "replica stalled", &txn::HorizonHolder::owner) == 1;
  };
  EXPECT_TRUE(holds_after({}));
  stalled.out_of_room = true;
  EXPECT_TRUE(holds_after(2 * kLongestStall));
  EXPECT_FALSE(holds_after(kLeaseLength));
  stalled.out_of_room = false;
  EXPECT_TRUE(holds_after({}));
  primary.store->storage().room().set_peers(
      pages::Room::Peers::kVoters, {{{.capacity = 1, .full = true, .log_limit = Lsn{UINT64_MAX}}}});
  EXPECT_FALSE(holds_after({}));
  stalled.replayed = Lsn{150};
  EXPECT_TRUE(holds_after({}));
  EXPECT_TRUE(holds_after(kLongestStall / 2));
  EXPECT_FALSE(holds_after(kLongestStall));
}

TEST_F(Relaying, ARelayThatIsCutOffSendsItsChildrenAway) {
  left.disconnect();
  EXPECT_TRUE(eventually([&] { return !middle.following() && !leaf.following(); }));
}

TEST_F(Relaying, ARelayThatBecomesAVoterSendsItsChildrenAway) {
  primary.feed->set_voters({"voter"}, {"voter", "left"});
  EXPECT_TRUE(eventually([&] { return !middle.following(); }));
}

TEST_F(Relaying, SendersShareParcelsAndOneThatIsBehindFindsItsWayBackToThem) {
  const Lsn start = primary.log().saved();
  const auto hold = primary.log().hold(start);
  Parcels parcels(primary.log());
  Lsn ahead = start;
  for (int i = 0; i < 300; ++i) {  // More than are kept.
    primary.put("key", std::string(1000, 'x'));
    const auto parcel = parcels.starting_at(ahead).parcel;
    ASSERT_EQ(parcels.starting_at(ahead).parcel, parcel);
    ahead = parcel->end;
  }
  std::string received;
  std::shared_ptr<const Parcel> last;
  for (Lsn behind = start; behind < ahead; behind = last->end) {
    last = parcels.starting_at(behind).parcel;
    std::string piece;
    unpack(last->packed, last->end - last->from, piece);
    received += piece;
  }
  EXPECT_EQ(parcels.starting_at(last->from).parcel, last);
  std::string log;
  primary.log().read_bytes(start, ahead, kMaxBatchBytes, log);
  EXPECT_EQ(received, log);
  EXPECT_THROW(unpack(last->packed.substr(1), last->end - last->from, log), SqlError);
}

TEST_F(Relaying, SendersThatAreAllFarBehindShareParcelsToo) {
  const Lsn start = primary.log().saved();
  const auto hold = primary.log().hold(start);
  for (int i = 0; primary.log().saved() < start + 3 * kMaxBatchBytes; ++i) {
    primary.put(std::to_string(i), std::string(1900, 'x'));
  }
  Parcels parcels(primary.log());
  const auto send_all = [&] {
    std::vector<std::shared_ptr<const Parcel>> sent;
    for (Lsn from = start; sent.size() < 3; from = sent.back()->end) {
      sent.push_back(parcels.starting_at(from).parcel);
    }
    return sent;
  };
  auto others = std::async(std::launch::async, send_all);
  const auto mine = send_all();
  EXPECT_EQ(mine, others.get());
  EXPECT_TRUE(parcels.starting_at(start).more);
}

}  // namespace
}  // namespace baton::replication

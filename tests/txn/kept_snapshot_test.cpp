// Keeping a snapshot under a name, against the floor, restarts and a replica that lags.
#include "txn/core.h"
#include "txn/harness.h"
#include "txn/kept_snapshots.h"

namespace baton::txn {
namespace {

using namespace std::chrono_literals;

class KeptSnapshotTest : public StoreTest {
 protected:
  void SetUp() override {
    options_.retention_bytes = 1 << 20;
    start();
    fill(0, 100);
    replica().kept().set_forwarder(
        [this](const std::string& request) { return primary().kept().answer(request); });
  }

  void keep_now(Store& node, std::string_view name) {
    Client keeper(node, tree_, Isolation::kRepeatableRead);
    node.kept().keep(name, keeper.export_token(), 1, 1h);
  }

  void drop(Store& node, std::string_view name) {
    node.kept().drop(name, [](std::uint32_t) {});
  }

  Rows rows_named(Store& node, std::string_view name) {
    Client importer(node, tree_, Isolation::kRepeatableRead);
    importer.import_snapshot(node.kept().token_named(name));
    return importer.rows();
  }

  void change_all(int times, std::size_t bytes = 10) {
    Client writer(primary(), tree_);
    for (int time = 0; time < times; ++time) {
      const std::string value(bytes, static_cast<char>('a' + ++changes_ % 26));
      for (int number = 0; number < 100; ++number) {
        writer.set(key_of(number), value);
      }
      writer.commit();
    }
    primary().clean_up();
  }

  int changes_ = 0;
};

TEST_F(KeptSnapshotTest, LastsThroughRestartsFromTheLogAndFromACheckpoint) {
  const Rows before = Client(primary(), tree_).rows();
  catch_up();
  keep_now(replica(), "a");
  for (const bool checkpoints : {false, true}) {
    change_all(2);
    ASSERT_TRUE(!checkpoints || primary().storage().checkpoint_now(kNever));
    restart_primary();
    change_all(2);
    catch_up();
    EXPECT_EQ(rows_named(primary(), "a"), before);
    EXPECT_EQ(rows_named(replica(), "a"), before);
  }
  const TxnId floor = primary().floor();
  drop(replica(), "a");
  primary().clean_up();
  EXPECT_GT(primary().floor(), floor);
}

TEST_F(KeptSnapshotTest, OneThatTheFloorHasPassedIsRefusedThoughAReplicaStillReadsIt) {
  catch_up();
  Client keeper(replica(), tree_, Isolation::kRepeatableRead);
  const std::string token = keeper.export_token();
  change_all(1);
  EXPECT_EQ(state_of([&] { replica().kept().keep("a", token, 1, 1h); }), "40001");
  EXPECT_TRUE(primary().kept().table().list().empty());
}

TEST_F(KeptSnapshotTest, OneThatTheRetentionLimitEndsBeforeItsRecordIsRefused) {
  Client keeper(primary(), tree_, Isolation::kRepeatableRead);
  const std::string token = keeper.export_token();
  change_all(1);
  Gate gate("kept.before_record");
  auto state =
      in_background([&] { return state_of([&] { primary().kept().keep("a", token, 1, 1h); }); });
  gate.wait_until_reached();
  primary().core().pins.force_floor(primary().order().published()->horizon(),
                                    Revocation::kRetentionLimit);
  gate.resume();
  EXPECT_EQ(state.get(), "40001");
  EXPECT_TRUE(primary().kept().table().list().empty());
}

TEST_F(KeptSnapshotTest, AReplicaThatLagsNeverTakesAReusedNameForTheOldSnapshot) {
  keep_now(primary(), "a");
  catch_up();
  const std::string old = replica().kept().token_named("a");
  drop(primary(), "a");
  EXPECT_EQ(state_of([&] { replica().kept().token_named("a"); }), "42704");
  change_all(1);
  keep_now(primary(), "a");
  EXPECT_EQ(replica().kept().table().find("a")->token, old);
  EXPECT_EQ(replica().kept().token_named("a"), primary().kept().token_named("a"));
  EXPECT_NE(replica().kept().token_named("a"), old);
}

TEST(SharedQuestions, ThoseWhoComeDuringOneShareTheNext) {
  SharedQuestions questions;
  std::latch first_is_put(1);
  std::latch others_wait(3);
  const ScheduleHook counts("questions.before_wait", [&] { others_wait.count_down(); });
  std::atomic<int> rounds = 0;
  const auto ask = [&] {
    return questions.ask("?", [&] {
      if (++rounds == 1) {
        first_is_put.count_down();
        others_wait.wait();
      }
      return std::to_string(rounds);
    });
  };
  auto first = in_background(ask);
  first_is_put.wait();
  for (auto& other : std::array{in_background(ask), in_background(ask), in_background(ask)}) {
    EXPECT_EQ(other.get(), "2");
  }
  EXPECT_EQ(first.get(), "1");
  EXPECT_EQ(ask(), "3");
}

TEST_F(KeptSnapshotTest, APrimaryThatIsNotConfirmedResolvesNoName) {
  keep_now(primary(), "a");
  primary().read_lease().require_confirmations();
  int asked = 0;
  replica().kept().set_forwarder([&](const std::string& request) {
    if (++asked == 2) {
      throw SqlError(sqlstate::kQueryCanceled, "it was asked again");
    }
    return primary().kept().answer(request);
  });
  catch_up();
  EXPECT_EQ(state_of([&] { replica().kept().token_named("a"); }), "57014");
}

TEST_F(KeptSnapshotTest, AKeepThatIsNotSavedIsNeitherAcknowledgedNorRefused) {
  restart_primary(Saving::kByHand);
  save();
  catch_up();
  EXPECT_EQ(state_of([&] { keep_now(replica(), "a"); }), "08007");
}

TEST_F(KeptSnapshotTest, TheRetentionLimitEndsOnlyThoseThatReachIt) {
  keep_now(primary(), "old");
  change_all(8, 1000);
  const Rows before = Client(primary(), tree_).rows();
  keep_now(primary(), "new");
  change_all(4, 1000);
  restart_primary();
  catch_up();
  EXPECT_EQ(state_of([&] { rows_named(replica(), "old"); }), "55000");
  EXPECT_EQ(rows_named(replica(), "new"), before);
  EXPECT_EQ(list_kept(replica(), Store::Count::kRough).back().state, KeptSnapshots::State::kLost);
}

TEST_F(KeptSnapshotTest, EachOfEightReadsAtMostTwoVersionsOfARow) {
  options_.old_snapshot_transactions = 0;
  options_.retention_bytes = 1 << 30;
  restart_primary();
  change_all(1);
  std::map<std::string, Rows> kept;
  for (int number = 0; number < 8; ++number) {
    keep_now(primary(), std::to_string(number));
    kept[std::to_string(number)] = Client(primary(), tree_).rows();
    change_all(number == 3 ? 200 : 5);
  }
  for (const auto& [name, rows] : kept) {
    int reads = 0;
    const ScheduleHook counts("view.before_version", [&] { ++reads; });
    EXPECT_EQ(rows_named(primary(), name), rows);
    EXPECT_EQ(reads, (name == "7" ? 1 : 2) * rows.size()) << name;
  }
}

}  // namespace
}  // namespace baton::txn

// Replay to concurrent scans. Keys are padded so that a few hundred rows make three levels.
#include "txn/harness.h"

namespace baton::txn {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kScannedPadding = 1500;
constexpr std::uint64_t kKeys = 240;

class ReplayScanTest : public StoreTest, public testing::WithParamInterface<Direction> {
 protected:
  void SetUp() override {
    start();
    change_others(true);
    Client client(primary(), tree_);
    for (std::uint64_t number = 0; number < kKeys; number += 8) {
      client.put_new(key_of(number, kScannedPadding), "stays");
    }
    client.commit();
  }

  // Seven rows of every eight come and go.
  void change_others(bool insert) {
    Client client(primary(), tree_);
    for (std::uint64_t number = 0; number < kKeys; ++number) {
      const std::string key = key_of(number, kScannedPadding);
      if (number % 8 != 0) {
        insert ? void(client.put_new(key, "passes")) : void(client.remove(key));
      }
    }
    client.commit();
  }

  // Takes a snapshot on the replica that lets cleanup remove the other rows. Then makes a log that
  // merges and unlinks their leaves, reuses the freed pages for another tree, and splits again.
  Rows prepare(Client& reader) {
    change_others(false);
    catch_up();
    Rows expected = reader.rows();
    EXPECT_EQ(expected.size(), kKeys / 8);
    primary().hold_floor("replica", replica().oldest_xmin());
    const std::uint64_t pages_before = allocated_pages();
    primary().clean_up();
    EXPECT_LT(allocated_pages(), pages_before / 2);

    Transaction other(primary());
    const TreeId reuser = other.create_tree();
    for (std::uint64_t number = 0; number < kKeys / 4; ++number) {
      other.insert(other.newest_view(), reuser, key_of(number, kScannedPadding), "another tree");
    }
    other.drop_tree(reuser);
    other.commit();
    change_others(true);
    return expected;
  }
};

TEST_P(ReplayScanTest, AScanParkedAtAnyStepSurvivesMergesReuseAndSplits) {
  for (const char* point :
       {"scan.before_leaf", "descent.before_child", "descent.before_leaf_copy"}) {
    int parked_scans = 0;
    for (bool reached = true; reached; parked_scans += reached ? 1 : 0) {
      Client reader(replica(), tree_, Isolation::kRepeatableRead);
      const Rows expected = prepare(reader);
      Gate parked(point, parked_scans);
      auto rows = in_background([&] { return reader.rows(GetParam()); });
      while (!parked.reached() && rows.wait_for(100us) == std::future_status::timeout) {
      }
      reached = parked.reached();
      catch_up();
      parked.resume();
      ASSERT_TRUE(rows.get() == expected) << point << " step " << parked_scans;
    }
    EXPECT_GT(parked_scans, 20) << point;
  }
}

TEST_P(ReplayScanTest, AScanBetweenAnyTwoRecordsIsExact) {
  Client reader(replica(), tree_, Isolation::kRepeatableRead);
  const Rows expected = prepare(reader);
  const std::uint64_t changes_before = replica().counters().at("structure_changes");
  std::atomic<int> wrong = 0;
  const ScheduleHook hook("replay.before_record",
                          [&] { wrong += reader.rows(GetParam()) == expected ? 0 : 1; });
  catch_up();
  EXPECT_EQ(wrong, 0);
  EXPECT_GT(replica().counters().at("structure_changes") - changes_before, 50U);
}

// Such a scan either finishes without the record's pages or waits for all of them.
TEST_P(ReplayScanTest, AScanStartedBetweenTwoPagesOfOneRecordIsExact) {
  Client reader(replica(), tree_, Isolation::kRepeatableRead);
  const Rows expected = prepare(reader);
  const std::string token = reader.export_token();
  std::vector<std::future<bool>> scans;
  const ScheduleHook hook("replay.after_page_edit", [&] {
    scans.push_back(in_background([&] {
      Client importer(replica(), tree_, Isolation::kRepeatableRead);
      importer.import_snapshot(token);
      return importer.rows(GetParam()) == expected;
    }));
    scans.back().wait_for(2ms);
  });
  catch_up();
  EXPECT_GT(scans.size(), 200U);
  for (std::future<bool>& exact : scans) {
    EXPECT_TRUE(exact.get());
  }
}

INSTANTIATE_TEST_SUITE_P(BothWays, ReplayScanTest,
                         testing::Values(Direction::kForward, Direction::kBackward),
                         [](const auto& direction) {
                           return direction.param == Direction::kForward ? "forward" : "backward";
                         });

}  // namespace
}  // namespace baton::txn

#include "txn/retention.h"

#include <gtest/gtest.h>

#include <list>

#include "txn/core.h"
#include "txn/harness.h"
#include "txn/snapshot_costs.h"

namespace baton::txn {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kMb = 1ULL << 20;
constexpr std::uint64_t kGb = 1ULL << 30;

std::uint64_t limit_in_gb(std::uint64_t capacity, std::uint64_t free, std::uint64_t kept) {
  return disk_limit({capacity * kGb, free * kGb, free * kGb}, kept * kGb) / kGb;
}

TEST(Retention, TheLimitStaysPutWhileWhatIsKeptFillsTheDisk) {
  EXPECT_EQ(limit_in_gb(4000, 1000, 0), 984);
  EXPECT_EQ(limit_in_gb(4000, 100, 900), 984);
  EXPECT_EQ(limit_in_gb(100, 50, 0), 45);
}

TEST(Retention, OtherGrowthLowersItButNotBelowTheReserve) {
  EXPECT_EQ(limit_in_gb(4000, 10, 500), 494);
  EXPECT_EQ(limit_in_gb(4000, 0, 1), 16);
}

TEST(Retention, WhatIsKeptElsewhereIsBoundedByThisDisksSize) {
  EXPECT_EQ(limit_in_gb(100, 90, 500), 95);
}

class RetentionTest : public StoreTest {
 protected:
  void SetUp() override {
    options_.retention_bytes = UINT64_MAX;
    start();
    fill(0, 10);
  }

  void rewrite(std::uint64_t bytes) {
    for (std::uint64_t done = 0; done < bytes; done += 100'000) {
      Client writer(primary(), tree_);
      for (int time = 0; time < 100; ++time) {
        writer.set(key_of(1), std::string(1000, static_cast<char>('a' + time % 26)));
      }
      writer.commit();
    }
  }
  TreeId make_tree(std::uint64_t bytes) {
    Client builder(primary(), tree_);
    const std::string value(1000, 'v');
    std::string key;
    std::uint64_t count = 0;
    const TreeId tree = builder.build_tree([&]() -> std::optional<Entry> {
      key = key_of(count);
      return ++count * value.size() > bytes ? std::nullopt : std::optional(Entry{key, value});
    });
    builder.commit();
    return tree;
  }
  void drop(TreeId tree) {
    Client dropper(primary(), tree_);
    dropper.drop_tree(tree);
    dropper.commit();
  }
  Client& hold_snapshot() {
    Client& reader = readers_.emplace_back(primary(), tree_, Isolation::kRepeatableRead);
    reader.rows();
    return reader;
  }
  static bool lasts(Client& reader) {
    return state_of([&] { reader.rows(); }) != "40001";
  }
  void report_peer(std::uint64_t available, Lsn replayed = Lsn{UINT64_MAX}) {
    primary().storage().room().set_peers(
        pages::Room::Peers::kVoters,
        {{{.capacity = 900 * kMb, .available = available, .log_limit = Lsn{UINT64_MAX / 2}},
          pages::ShardSet::kAll,
          replayed}});
  }

  std::list<Client> readers_;
};

TEST_F(RetentionTest, DropsDoNotEndAYoungSnapshotWithTheOldest) {
  options_.retention_bytes = 8 * kMb;
  restart_primary();
  const std::array trees{make_tree(kMb), make_tree(kMb)};
  Client& old = hold_snapshot();
  rewrite(6 * kMb);
  Client& young = hold_snapshot();
  drop(trees[0]);
  drop(trees[1]);
  primary().clean_up();
  ASSERT_TRUE(lasts(old));
  for (int round = 0; round < 30 && lasts(old); ++round) {
    rewrite(1);
    primary().clean_up();
  }
  EXPECT_FALSE(lasts(old));
  EXPECT_TRUE(lasts(young));
}

TEST_F(RetentionTest, DropsTakeNoRoomAndSoEndNoSnapshot) {
  std::array<TreeId, 5> trees{};
  std::ranges::generate(trees, [this] { return make_tree(80 * kMb); });
  Client& reader = hold_snapshot();
  report_peer(400 * kMb);
  for (const TreeId tree : trees) {
    drop(tree);
    primary().clean_up();
  }
  EXPECT_TRUE(lasts(reader));
  EXPECT_EQ(SnapshotCosts(primary(), Store::Count::kFromPages).warnings().size(), 1U);

  // The reserve is 256 MB, but a peer's report comes late.
  report_peer(300 * kMb);
  primary().clean_up();
  EXPECT_FALSE(lasts(reader));
}

TEST_F(RetentionTest, ALimitThatFallsSparesAYoungSnapshotWithAQuietWriter) {
  options_.storage.memory_bytes = 256 * kMb;  // An evicted page would be closed anyway.
  restart_primary();
  report_peer(800 * kMb);
  Client& old = hold_snapshot();
  primary().clean_up();
  const auto write_quietly = [&] {
    Client writer(primary(), tree_);
    writer.set(key_of(2), "quiet");
    writer.commit();
  };
  write_quietly();
  in_background([&] { rewrite(25 * kMb); }).get();
  Client& young = hold_snapshot();
  const TxnId young_xmin = primary().horizon_holders().back().xmin;
  write_quietly();
  old.commit();
  primary().clean_up();
  // The limit can fall to 256 MB, so no page may keep it over a sixteenth of that.
  EXPECT_LT(SnapshotCosts(primary(), Store::Count::kFromPages).of(young_xmin).bytes, 16 * kMb);
  EXPECT_TRUE(lasts(young));
}

TEST_F(RetentionTest, RoomThatALatePeerHasYetToGetBackCountsAsFree) {
  std::array<TreeId, 4> trees{};
  std::ranges::generate(trees, [this] { return make_tree(135 * kMb); });
  Client& old = hold_snapshot();
  drop(trees[0]);
  Client& young = hold_snapshot();
  std::ranges::for_each(std::span(trees).subspan(1), [this](TreeId tree) { drop(tree); });
  report_peer(300 * kMb, primary().log().saved());
  primary().clean_up();
  ASSERT_FALSE(lasts(old));
  std::this_thread::sleep_for(11s);  // Longer than it allows once the peer has replayed.
  primary().clean_up();
  EXPECT_TRUE(lasts(young));
}

TEST_F(RetentionTest, PagesThatCompressMayComeToMoreThanTheDisk) {
  report_peer(500 * kMb);
  EXPECT_EQ(version_limit(primary().core(), 2000 * kMb) / kMb, 2000 + 500 - 256 - 64);
}

TEST_F(RetentionTest, ADiskThatStoresNoPagesSetsNoLimit) {
  const test::TempDir folder;
  StoreOptions options = options_;
  options.storage.dir = folder.path();
  options.storage.keeping = pages::Keeping::kNothing;
  const Store store(options);
  EXPECT_EQ(version_limit(store.core(), 0), UINT64_MAX);
  EXPECT_EQ(room_for_chores(store.core()), 0U);
  EXPECT_NE(own_room_for_chores(store), UINT64_MAX);  // Its log takes room.
}

TEST_F(RetentionTest, TheLimitHoldsWhileCleanupIsBehindAndItsBacklogIsFree) {
  options_.retention_bytes = 2 * kMb;
  options_.background_cleanup = true;
  restart_primary();
  Gate cleaning("cleanup.before_leaf");
  remove_range(5, 10);
  cleaning.wait_until_reached();
  for (int round = 0; round < 3; ++round) {
    Client& old = hold_snapshot();
    rewrite(3 * kMb);
    Client& young = hold_snapshot();
    for (const Deadline end = after(60s); lasts(old) && Clock::now() < end;) {
      std::this_thread::sleep_for(10ms);
    }
    ASSERT_FALSE(lasts(old));
    EXPECT_TRUE(lasts(young));
    young.commit();
  }
}

TEST_F(RetentionTest, AListingReadsTheDroppedTreesOnce) {
  for (int each = 0; each < 20; ++each) {
    const TreeId tree = make_tree(1000);
    hold_snapshot();
    drop(tree);
  }
  int listings = 0;
  const ScheduleHook hook("graveyard.before_listing", [&] { ++listings; });
  const std::vector<HorizonHolder> holders = primary().horizon_holders();
  EXPECT_EQ(listings, 1);
  ASSERT_EQ(holders.size(), 20U);
  EXPECT_GE(holders.front().retained_bytes, holders.back().retained_bytes + 19 * pages::kPageBytes);
}

TEST_F(RetentionTest, OnlyThoseWhoOutrunCleanupWaitForIt) {
  constexpr std::size_t kPadding = 1000;
  fill(10, 8000, kPadding);
  remove_range(10, 1500, kPadding);  // More than it takes up at once.
  Gate cleaning("cleanup.before_leaf");
  auto cleanup = in_background([&] { primary().clean_up(); });
  cleaning.wait_until_reached();
  // As if cleanup were getting on, but through nothing that was deleted.
  const std::jthread slow_cleanup([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(1ms)) {
      primary().core().cleanup_brake.note_removed(0);
    }
  });

  Gate braked("cleanup.brakes_writer");
  const auto remove_and_pay = [&](std::uint64_t first, std::uint64_t end) {
    Client client(primary(), tree_);
    for (std::uint64_t number = first; number < end; ++number) {
      client.remove(key_of(number, kPadding));
    }
    client.commit();
    client.pay_cleanup();
  };
  remove_and_pay(1500, 1600);
  auto deleter = in_background([&] { remove_and_pay(1600, 8000); });
  braked.wait_until_reached();
  EXPECT_EQ(Client(primary(), tree_).rows().size(), 10U);  // Its commit shows.
  rewrite(kMb);
  fill(7000, 7001, kPadding);  // It holds no lock.
  braked.resume();
  cleaning.resume();
  deleter.get();
  cleanup.get();
  EXPECT_GT(primary().counters().at("cleanup_delay_microseconds"), 0U);
}

}  // namespace
}  // namespace baton::txn

// Inserts into leaves that are not in the pool.
#include <thread>

#include "txn/cold_leaves.h"

namespace baton::txn {
namespace {

class UnreadInsertTest : public ColdLeavesTest<200, 3 << 20> {
 protected:
  void add(Client& client, std::uint64_t number) override {
    const View view = client.begin_statement(Intent::kWrite);
    EXPECT_TRUE(client.insert_unused(view, tree_, {key(number), expected_[key(number)] = "8"}));
  }
  // One key in every other leaf, or so. Returns how many read none.
  std::uint64_t add_all_over(Client& client, std::uint64_t offset) {
    const pages::Tally& tally = primary().storage().tally();
    const std::uint64_t before = tally.unread_changes;
    for (std::uint64_t each = 0; each < kFirstKeys; each += 60) {
      add(client, each * kKeysApart + offset);
    }
    return tally.unread_changes - before;
  }
};

TEST_F(UnreadInsertTest, LeavesFillAndSplitAlikeOnEveryNode) {
  std::uint64_t unread = 0;
  for (std::uint64_t offset = 1; offset <= 45; ++offset) {
    Client client(primary(), tree_);
    const Rows before = offset % 20 == 0 ? expected_ : Rows();
    unread += add_all_over(client, offset);
    if (before.empty()) {
      client.commit();
    } else {
      client.rollback();
      expected_ = before;
    }
  }
  EXPECT_GT(unread, 500U);
  expect_scan(primary());
  catch_up();
  expect_scan(replica());
  restart_primary();
  expect_scan(primary());
}

TEST_F(UnreadInsertTest, ACheckpointKeepsThem) {
  {
    Client client(primary(), tree_);
    EXPECT_GT(add_all_over(client, 1), 20U);
    client.commit();
  }
  ASSERT_TRUE(primary().storage().checkpoint_now(kNever));
  restart_primary();
  expect_scan(primary());
}

TEST_F(UnreadInsertTest, UnsavedOnesAreSeenByTheirWriterButNotByTheStore) {
  restart_primary(Saving::kByHand);
  save();
  ASSERT_TRUE(primary().storage().checkpoint_now(kNever));
  expect_scan(primary());
  pages::Storage& storage = primary().storage();
  Client client(primary(), tree_);
  std::uint64_t number = 1;
  for (; storage.tally().unread_changes == 0; number += 400 * kKeysApart) {
    ASSERT_LT(number, kFirstKeys * kKeysApart);
    add(client, number);
  }
  const std::string last = key(number - 400 * kKeysApart);
  const PageId leaf = tree::guess_leaf(primary().core().forest, tree_, last).value();
  add(client, number - 400 * kKeysApart + 1);
  tree::PageBuffer stored;
  storage.holdings().read(leaf, stored.bytes);
  EXPECT_LE(pages::page_lsn(stored.bytes), primary().log().saved());
  EXPECT_EQ(client.get(last), "8");
  save();
}

TEST_F(UnreadInsertTest, ALeafMayBeWantedMeanwhile) {
  tree::Forest& forest = primary().core().forest;
  PageId leaf{};
  std::vector<std::jthread> readers;
  const ScheduleHook hook("unread_leaf.logged", [&] {
    readers.emplace_back([&forest, leaf] { forest.pool.read(leaf, pages::Form::kAny); });
    forest.pool.fetch({&leaf, 1});
  });
  Client client(primary(), tree_);
  for (std::uint64_t each = 0; each < kFirstKeys; each += 200) {
    leaf = leaf_of(primary(), each * kKeysApart + 1);
    add(client, each * kKeysApart + 1);
    EXPECT_EQ(client.get(key(each * kKeysApart + 1)), "8");
  }
  client.commit();
  EXPECT_GT(readers.size(), 5U);
  expect_scan(primary());
}

// A borrower may have replayed the insert already, and asks for an excerpt that has it.
TEST_F(UnreadInsertTest, NoLeafPassesThePoolByWithoutOneThatIsLogged) {
  pages::BufferPool& pool = primary().storage().pool();
  PageId leaf{};
  int logged = 0;
  std::string inserted;
  const ScheduleHook hook("unread_leaf.logged", [&] {
    ++logged;
    io::Reads reads = pool.bypass().start_reading(
        {&leaf, 1}, [&](std::size_t, std::string_view, std::string_view changes) {
          EXPECT_NE(changes.find(inserted), std::string_view::npos);
        });
    pool.wait(reads);
  });
  Client client(primary(), tree_);
  for (std::uint64_t each = 0; each < kFirstKeys; each += 200) {
    leaf = leaf_of(primary(), each * kKeysApart + 1);
    inserted = key(each * kKeysApart + 1);
    add(client, each * kKeysApart + 1);
  }
  client.commit();
  EXPECT_GT(logged, 5);
}

// Writing a leaf empties its queue. So a copy that was loaded just too early would lose the insert.
TEST_F(UnreadInsertTest, AStalledWriterLosesNothingToAMerge) {
  pages::BufferPool& pool = primary().storage().pool();
  std::vector<PageId> leaves;
  for (std::uint64_t each = 0; each < kFirstKeys; each += 10) {
    leaves.push_back(leaf_of(primary(), each * kKeysApart));
  }
  PageId leaf{};
  int stalls = 0;
  const ScheduleHook loads("unread_leaf.logged", [&] { pool.fetch({&leaf, 1}); });
  const ScheduleHook merges("unread_leaf.held", [&] {
    log::Log& log = primary().log();
    log.wait_saved(log.appended(), kNever, runtime::Interruptible::kNo);
    primary().storage().local().tree_slices().front()->queue_saved(log.saved());
    if (auto loaded = pool.write_if_cached(leaf)) {
      loaded->mark_for_writing();
    }
    for (std::size_t each = 0; pool.is_cached(leaf); each = (each + 1) % leaves.size()) {
      if (leaves[each] != leaf) {
        pool.read(leaves[each], pages::Form::kWhole);
      }
    }
    ++stalls;
  });
  Client client(primary(), tree_);
  for (std::uint64_t each = 0; stalls < 3; each += 200) {
    ASSERT_LT(each, kFirstKeys);
    leaf = leaf_of(primary(), each * kKeysApart + 1);
    add(client, each * kKeysApart + 1);
  }
  client.commit();
  expect_scan(primary());
}

TEST_F(UnreadInsertTest, TheyReplaceTombstonesThatCleanupHasLeft) {
  Client client(primary(), tree_);
  for (std::uint64_t each = 0; each < kFirstKeys; each += 60) {
    client.remove(key(each * kKeysApart));
    expected_.erase(key(each * kKeysApart));
  }
  client.commit();
  expect_scan(primary());
  EXPECT_GT(add_all_over(client, 0), 20U);
  client.commit();
  primary().clean_up();
  expect_scan(primary());
  catch_up();
  expect_scan(replica());
}

}  // namespace
}  // namespace baton::txn

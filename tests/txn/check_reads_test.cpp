// What a check of a tree does to the cache.
#include "tree/check.h"
#include "txn/core.h"
#include "txn/harness.h"

namespace baton::txn {
namespace {

using CheckReadsTest = StoreTest;

TEST_F(CheckReadsTest, TheLeavesThatItReadsDoNotStay) {
  fill(0, 1000, 1000);
  ASSERT_TRUE(primary().storage().checkpoint_now(kNever));
  restart_primary();
  tree::Forest& forest = primary().core().forest;
  std::vector<PageId> read;
  tree::check_leaves(
      forest, tree_, {}, [](const auto& damage) { ADD_FAILURE() << damage; },
      [&](PageId leaf, bool /*is_sound*/) { read.push_back(leaf); },
      [](const tree::PageBuffer&, const tree::Fences&) {});
  const auto is_cached = [&](PageId leaf) { return forest.pool.is_cached(leaf); };
  EXPECT_GT(read.size(), 50U);
  EXPECT_LT(std::ranges::count_if(read, is_cached), std::ssize(read) / 2);
}

TEST_F(CheckReadsTest, LeavesThatPassTheCacheByHaveTheirQueuedChanges) {
  fill(0, 3000, 300);
  ASSERT_TRUE(primary().storage().checkpoint_now(kNever));
  for (int number = 0; number < 3000; number += 37) {
    Client writer(primary(), tree_);
    writer.set(key_of(number, 300), "changed");
    writer.commit();
  }
  const Rows rows = Client(primary(), tree_).rows();
  restart_primary();
  const auto first = rows.find(key_of(100, 300));
  const auto end = rows.find(key_of(2900, 300));
  Client reader(primary(), tree_);
  const View view = reader.begin_statement(Transaction::Intent::kRead);
  Scan scan(view, tree_, {}, Direction::kForward);
  Rows found;
  tree::check_leaves(
      primary().core().forest, tree_, {first->first, end->first},
      [](const auto& damage) { ADD_FAILURE() << damage; }, [](PageId, bool) {},
      [&](const tree::PageBuffer& leaf, const tree::Fences& keys) {
        scan.restart_in(leaf, {keys.lower, keys.upper});
        for (const Entry& entry : scan.next(SIZE_MAX)) {
          found.emplace(entry.key, entry.value);
        }
      });
  EXPECT_GT(primary().storage().tally().pages_passed, 0U);
  EXPECT_TRUE(found == Rows(first, end));
}

}  // namespace
}  // namespace baton::txn

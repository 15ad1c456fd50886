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
      [](const tree::Fences&, std::size_t) {});
  const auto is_cached = [&](PageId leaf) { return forest.pool.is_cached(leaf); };
  EXPECT_GT(read.size(), 50U);
  EXPECT_LT(std::ranges::count_if(read, is_cached), std::ssize(read) / 2);
}

}  // namespace
}  // namespace baton::txn

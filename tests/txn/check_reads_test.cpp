// What a check of a tree does to the cache.
#include "tree/check.h"
#include "txn/core.h"
#include "txn/harness.h"

namespace baton::txn {
namespace {

class CheckReadsTest : public StoreTest {
 protected:
  // What a check shows a new view. `meanwhile` runs after each list is made.
  Rows check(std::size_t list_bytes, const std::function<void()>& meanwhile = [] {}) {
    Client reader(primary(), tree_);
    const View view = reader.begin_statement(Transaction::Intent::kRead);
    Scan scan(view.of(tree_), {}, Direction::kForward);
    Rows found;
    const auto visit = [&](const tree::PageBuffer& leaf, const tree::Fences& keys) {
      scan.restart_in(leaf, {keys.lower, keys.upper});
      for (const Entry& entry : scan.next(SIZE_MAX)) {
        EXPECT_TRUE(found.emplace(entry.key, entry.value).second);
      }
    };
    for (std::optional<std::string> from = ""; from;) {
      const tree::LeafList leaves(primary().core().forest, primary().storage().local(), tree_,
                                  *from, list_bytes);
      meanwhile();
      for (std::size_t piece = 0; piece < leaves.pieces(); ++piece) {
        leaves.check_piece(
            piece, [](const auto& damage) { ADD_FAILURE() << damage; },
            [&](PageId leaf, bool /*is_sound*/) { read_.push_back(leaf); }, visit);
      }
      from = leaves.end();
    }
    return found;
  }

  std::vector<PageId> read_;
};

TEST_F(CheckReadsTest, TheLeavesThatItReadsDoNotStay) {
  fill(0, 1000, 1000);
  ASSERT_TRUE(primary().storage().checkpoint_now(kNever));
  restart_primary();
  check(SIZE_MAX);
  const auto is_cached = [&](PageId leaf) { return primary().core().forest.pool.is_cached(leaf); };
  EXPECT_GT(read_.size(), 50U);
  EXPECT_LT(std::ranges::count_if(read_, is_cached), std::ssize(read_) / 2);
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
  EXPECT_TRUE(check(SIZE_MAX) == rows);
  EXPECT_GT(primary().storage().tally().pages_passed, 0U);
}

TEST_F(CheckReadsTest, EachEntryIsSeenOnceThoughListedLeavesSplitAndMerge) {
  fill(0, 1200, 1000);
  remove_range(200, 500, 1000);
  const Rows rows = Client(primary(), tree_).rows();
  const std::uint64_t before = primary().core().forest.structure_changes;
  int lists = 0;
  const auto change_tree = [&] {
    Client writer(primary(), tree_);
    for (int number = lists++; number < 1200; number += 5) {
      writer.set(key_of(number, 1000), std::string(2000, 'w'));
    }
    writer.commit();
    primary().clean_up();
  };
  EXPECT_TRUE(check(0, change_tree) == rows);
  EXPECT_GT(primary().core().forest.structure_changes, before + 10);
}

}  // namespace
}  // namespace baton::txn

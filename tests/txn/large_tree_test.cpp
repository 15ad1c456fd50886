// What must not cost as much as the whole database, or go wrong as that grows.
#include "tree/check.h"
#include "tree/page_map.h"
#include "txn/cleanup.h"
#include "txn/core.h"
#include "txn/harness.h"

namespace baton::txn {
namespace {

class LargeTreeTest : public StoreTest {
 protected:
  tree::Forest& forest() { return primary().core().forest; }

  PageId allocate() {
    return tree::with_maps(forest(), [&] {
      tree::PageChange change(forest());
      const tree::PageChange::Page page = tree::allocate_page(forest(), change);
      const PageId id = change.id(page);
      change.clear(page);
      change.commit();
      return id;
    });
  }
  void release(PageId page) {
    tree::PageChange change(forest());
    tree::free_page(forest(), change, page);
    change.commit();
  }
};

TEST_F(LargeTreeTest, TheSearchForAFreePageReadsNoMapThatItHasFoundFull) {
  std::vector<PageId> maps{PageId{}};
  for (int group = 0; group < 5; ++group) {
    tree::PageChange change(forest());
    change.set_bytes(change.latch(maps.back()), pages::kPageHeaderBytes + 1,
                     std::string(pages::kPageBytes - pages::kPageHeaderBytes - 1, '\xFF'));
    change.commit();
    maps.push_back(tree::next_map(maps.back()));
  }
  const PageId first = allocate();
  EXPECT_TRUE(tree::in_same_group(first, maps.back()));

  const std::array low{PageId{5000}, PageId{raw(maps[3]) + 9}};
  std::ranges::for_each(low, [this](PageId page) { release(page); });
  // A search that looked at this one would wait for ever.
  const pages::WriteGuard full = forest().pool.write(maps[2]);
  EXPECT_EQ(allocate(), low[0]);
  EXPECT_EQ(allocate(), low[1]);
  EXPECT_EQ(allocate(), successor(first));
}

TEST_F(LargeTreeTest, TheFloorRisesWhileADroppedTreeIsFreed) {
  constexpr std::size_t kPadding = 1500;  // At most ten to a node.
  fill(0, 3 * Cleanup::kPagesFreedInStep * 10, kPadding);
  Client dropper(primary(), tree_);
  const TreeId other = dropper.create_tree();
  dropper.drop_tree(tree_);
  dropper.commit();

  Client writer(primary(), other);
  std::uint64_t steps = 0;
  TxnId floor{};
  const ScheduleHook commits("cleanup.floor_logged", [&] {
    if (tree::is_allocated(forest(), tree::root_of(tree_))) {
      EXPECT_GT(primary().floor(), std::exchange(floor, primary().floor()));
      // Whoever looks for pages of no tree must not take those that are left for such.
      EXPECT_EQ(tree::list_pages(forest(), tree_, [](PageId) {}), steps == 0);
      writer.put_new(key_of(steps++), "value");
      writer.commit();
    }
  });
  primary().clean_up();
  EXPECT_GE(steps, 3U);
  EXPECT_EQ(allocated_pages(), 1U);
}

TEST_F(LargeTreeTest, ARangeIsEstimatedWellAtEverySizeOfTree) {
  constexpr std::size_t kPadding = 1000;
  constexpr std::uint64_t kStep = 170;
  for (std::uint64_t rows = kStep; rows <= 30 * kStep; rows += kStep) {
    fill(rows - kStep, rows, kPadding);
    Client client(primary(), tree_);
    const View view = client.begin_statement(Intent::kRead);
    const auto count = static_cast<double>(rows);
    EXPECT_NEAR(view.of(tree_).estimate_entries(), count, count / 4);
    const std::string lower = key_of(rows / 2, kPadding);
    EXPECT_NEAR(view.of(tree_).estimate_entries({.lower = lower}), count / 2, count / 8);
  }
}

}  // namespace
}  // namespace baton::txn

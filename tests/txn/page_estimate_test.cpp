#include "tree/check.h"
#include "tree/descent.h"
#include "txn/core.h"
#include "txn/harness.h"

namespace baton::txn {
namespace {

using PageEstimateTest = StoreTest;

// The first parent has hundreds of leaves, and the others three or four.
TEST_F(PageEstimateTest, OneWideNodeDoesNotStandForItsNeighbours) {
  Client client(primary(), tree_);
  for (std::uint64_t each = 0; each < 800; ++each) {
    client.put_new("a" + key_of(each), std::string(7000, 'v'));
  }
  for (std::uint64_t each = 0; each < 3000; ++each) {
    client.put_new(std::string(2690, 'k') + key_of(each), "");
  }
  client.commit();
  tree::Forest& forest = primary().core().forest;
  const std::uint64_t leaves = tree::count_leaves(forest, tree_);
  EXPECT_GT(tree::estimate_pages(forest, tree_), leaves / 2);
  EXPECT_LT(tree::estimate_pages(forest, tree_), 2.5 * leaves);
}

}  // namespace
}  // namespace baton::txn

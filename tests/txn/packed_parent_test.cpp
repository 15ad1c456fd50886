// Parents of leaves that would crowd the pool are kept packed, and are searched so.
#include "tree/check.h"
#include "tree/descent.h"
#include "txn/core.h"
#include "txn/harness.h"

namespace baton::txn {
namespace {

class PackedParentTest : public StoreTest {
 protected:
  PackedParentTest() { options_.storage.memory_bytes = 3 << 20; }
};

TEST_F(PackedParentTest, TheyArePackedThoughInUseAndLeadToTheSameLeaves) {
  constexpr std::uint64_t kRows = 3000;
  const auto key = [](std::uint64_t number) { return std::string(300, 'k') + key_of(number); };
  tree::Forest& forest = primary().core().forest;
  Client client(primary(), tree_);
  Rows expected;
  const auto add_every_other = [&](std::uint64_t first) {
    for (std::uint64_t each = 0; each < kRows / 2; ++each) {
      const std::string its_key = key(first + 2 * (each * 7 % (kRows / 2)));
      EXPECT_TRUE(client.put_new(its_key, expected[its_key] = std::string(3000, 'v')));
    }
    client.commit();
  };
  add_every_other(0);
  add_every_other(1);

  std::uint64_t packed = 0;
  for (std::uint64_t each = 0; each < kRows; ++each) {
    const std::string its_key = key(each * 101 % kRows);
    const tree::Target target{its_key, static_cast<tree::Target::Side>(each % 3)};
    const tree::Path path = tree::descend_to_leaf(forest, tree_, target).value();
    packed += path.parent->is_packed() ? 1 : 0;
    const tree::Path whole = tree::descend(forest, tree_, target).value();
    ASSERT_EQ(path.node.id(), whole.node.id());
    ASSERT_EQ(path.slot_in_parent, whole.slot_in_parent);
  }
  EXPECT_GT(packed, kRows / 100);
  EXPECT_TRUE(client.rows() == expected);
  tree::check_tree(forest, tree_, [](const auto& damage) { ADD_FAILURE() << damage; });
  catch_up();
  EXPECT_TRUE(Client(replica(), tree_).rows() == expected);
}

}  // namespace
}  // namespace baton::txn

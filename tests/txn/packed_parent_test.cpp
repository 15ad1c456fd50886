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

  static constexpr std::uint64_t kRows = 3000;
  static std::string key(std::uint64_t number) { return std::string(300, 'k') + key_of(number); }

  void add_every_other(std::uint64_t first) {
    Client client(primary(), tree_);
    for (std::uint64_t each = 0; each < kRows / 2; ++each) {
      const std::string its_key = key(first + 2 * (each * 7 % (kRows / 2)));
      EXPECT_TRUE(client.put_new(its_key, expected_[its_key] = std::string(3000, 'v')));
    }
    client.commit();
  }

  Rows expected_;
};

TEST_F(PackedParentTest, ReplayBringsThemInThoughItNeedsNone) {
  add_every_other(0);
  catch_up();
  ASSERT_TRUE(replica().storage().checkpoint_now(kNever));
  restart_replica();
  Client client(primary(), tree_);
  for (const auto& [its_key, value] : expected_) {
    client.set(its_key, "w" + value.substr(1));
  }
  client.commit();
  catch_up();
  const auto cached = std::ranges::count_if(expected_, [&](const auto& row) {
    const tree::Path path = tree::descend(primary().core().forest, tree_, {row.first}, 1).value();
    return replica().storage().pool().is_cached(path.node.id());
  });
  EXPECT_GT(cached, kRows / 20);
}

TEST_F(PackedParentTest, TheyArePackedThoughInUseAndLeadToTheSameLeaves) {
  add_every_other(0);
  add_every_other(1);
  tree::Forest& forest = primary().core().forest;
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
  EXPECT_TRUE(Client(primary(), tree_).rows() == expected_);
  tree::check_tree(forest, tree_, [](const auto& damage) { ADD_FAILURE() << damage; });
  catch_up();
  EXPECT_TRUE(Client(replica(), tree_).rows() == expected_);
}

}  // namespace
}  // namespace baton::txn

// A view finds its transaction's earlier writes, wherever in a chain they lie.
#include "txn/harness.h"

namespace baton::txn {
namespace {

using OwnVersionsTest = StoreTest;

TEST_F(OwnVersionsTest, AreNotSkippedForVersionsThatTheSnapshotMisses) {
  for (std::uint64_t others = 14; others < 50; ++others) {
    const std::string key = key_of(others);
    Client mine(primary(), tree_, Isolation::kRepeatableRead);
    mine.get(key);
    Client other(primary(), tree_);
    other.put_new(key, "000");
    for (std::uint64_t i = 1; i < others; ++i) {
      other.set(key, fmt::format("{:03}", i));
    }
    other.remove(key);
    other.commit();

    mine.put_new(key, "500");
    const View view = mine.begin_statement(Intent::kRead);
    for (int i = 1; i < 20; ++i) {
      mine.set(key, fmt::format("{}", 500 + i));
      std::string value;
      ASSERT_TRUE(view.of(tree_).read(key, value)) << others << " and " << i;
      ASSERT_EQ(value, "500");
    }
  }
}

}  // namespace
}  // namespace baton::txn

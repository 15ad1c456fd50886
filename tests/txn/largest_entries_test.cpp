// Entries so large that a leaf may have room for only one.
#include <random>

#include "txn/harness.h"

namespace baton::txn {
namespace {

using LargestEntriesTest = StoreTest;

TEST_F(LargestEntriesTest, AreWrittenGrownRolledBackAndReplayed) {
  std::mt19937 random(1);
  Rows expected;
  for (int round = 0; round < 60; ++round) {
    Client writer(primary(), tree_);
    Rows rows = expected;
    for (int change = 0; change < 8; ++change) {
      // Keys that differ only at their ends have the longest fences.
      const std::string end = key_of(random() % 50);
      const std::string key =
          std::string(random() % 4 == 0 ? 0 : kMaxKeyBytes - end.size(), 'k') + end;
      std::string value(random() % 3 == 0 ? random() % kMaxValueBytes : kMaxValueBytes, '\0');
      std::ranges::generate(value, [&] { return static_cast<char>(random()); });
      if (!rows.contains(key)) {
        ASSERT_TRUE(writer.put_new(key, rows[key] = value));
      } else if (random() % 3 == 0) {
        ASSERT_EQ(writer.remove(key), Outcome::kDone);
        rows.erase(key);
      } else {
        ASSERT_EQ(writer.set(key, rows[key] = value), Outcome::kDone);
      }
    }
    if (round % 3 != 2) {
      writer.commit();
      expected = rows;
    }
  }
  catch_up();
  EXPECT_TRUE(Client(replica(), tree_).rows() == expected);
  ASSERT_TRUE(primary().storage().checkpoint_now(kNever));
  restart_primary();
  EXPECT_TRUE(Client(primary(), tree_).rows() == expected);
}

}  // namespace
}  // namespace baton::txn

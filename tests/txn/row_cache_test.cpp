// Rows that are cached apart from their leaves, against every kind of change.
#include "tree/descent.h"
#include "txn/core.h"
#include "txn/harness.h"

namespace baton::txn {
namespace {

class RowCacheTest : public StoreTest {
 protected:
  static constexpr std::size_t kPadding = 100;

  void SetUp() override {
    options_.storage.packing = pages::Packing::kAlways;
    options_.storage.memory_bytes = 2 << 20;
    start();
    fill(0, 3000, kPadding);
    set_row("first");
  }

  void set_row(std::string_view value) {
    Client writer(primary(), tree_);
    ASSERT_EQ(writer.set(key_, value), Outcome::kDone);
    writer.commit();
  }

  std::string look_up(Client& client) const {
    const std::array<std::string_view, 1> keys{key_};
    std::array<std::optional<std::string_view>, 1> values;
    Arena arena;
    client.begin_statement(Intent::kRead).of(tree_).read_many(keys, arena, values);
    return std::string(values[0].value_or("none"));
  }
  std::string look_up(Store& store) const {
    Client client(store, tree_);
    return look_up(client);
  }

  // Returns once the cache has given the row.
  void cache_row(Store& store) const {
    for (const std::uint64_t hits = store.counters().at("row_cache_hits");
         store.counters().at("row_cache_hits") == hits;) {
      look_up(store);
    }
  }

  // Reads blank pages, and keeps the row cached meanwhile.
  void push_leaf_out(Store& store) const {
    const PageId leaf = tree::guess_leaf(store.core().forest, tree_, key_).value();
    for (std::uint64_t other = 0; store.storage().pool().is_cached(leaf); ++other) {
      store.storage().pool().read(PageId{100000 + other});
      look_up(store);
    }
  }

  const std::string key_ = key_of(300, kPadding);
};

TEST_F(RowCacheTest, AChangeShowsAtOnceAndAnOldSnapshotStillMissesIt) {
  Client old(primary(), tree_, Isolation::kRepeatableRead);
  EXPECT_EQ(look_up(old), "first");
  cache_row(primary());
  set_row("second");
  EXPECT_EQ(look_up(primary()), "second");
  cache_row(primary());
  EXPECT_EQ(look_up(old), "first");
}

TEST_F(RowCacheTest, ReplayReachesARowWhoseLeafIsAbsent) {
  catch_up();
  ASSERT_TRUE(replica().storage().checkpoint_now(kNever));
  cache_row(replica());
  push_leaf_out(replica());
  set_row("second");
  catch_up();
  EXPECT_EQ(look_up(replica()), "second");
}

// The transaction counts as finished afterwards, so its version would pass for committed.
TEST_F(RowCacheTest, ARollbackTakesItsVersionAway) {
  Client writer(primary(), tree_);
  ASSERT_EQ(writer.set(key_, "undone"), Outcome::kDone);
  fill(30000, 30001, kPadding);
  catch_up();
  cache_row(primary());
  cache_row(replica());
  writer.rollback();
  fill(30001, 30002, kPadding);
  catch_up();
  EXPECT_EQ(look_up(primary()), "first");
  EXPECT_EQ(look_up(replica()), "first");
}

TEST_F(RowCacheTest, ARowThatChangesBeforeItIsAddedStaysOut) {
  look_up(primary());
  Gate gate("row_cache.before_adding");
  auto reader = in_background([&] {
    while (!gate.reached()) {
      look_up(primary());
    }
  });
  gate.wait_until_reached();
  set_row("second");
  gate.resume();
  reader.get();
  EXPECT_EQ(look_up(primary()), "second");
}

}  // namespace
}  // namespace baton::txn

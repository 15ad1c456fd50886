// Keys that are proved absent, and inserted, while their leaves are not in the pool.
#include <random>
#include <thread>

#include "txn/cold_leaves.h"

namespace baton::txn {
namespace {

class KeyFilterTest : public ColdLeavesTest<300, 4 << 20> {
 protected:
  static constexpr std::uint64_t kMiddle = kFirstKeys / 2 * kKeysApart + 10 * kKeysApart;

  void add(Client& client, std::uint64_t number) override {
    EXPECT_TRUE(client.put_new(key(number), expected_[key(number)] = "first"));
  }
  void add(std::uint64_t number) {
    Client client(primary(), tree_);
    add(client, number);
    client.commit();
  }
  static bool has_filter(Store& store, PageId leaf) {
    for (int each = 0; each < 100; ++each) {
      if (store.storage().pool().filters().lacks(leaf, std::to_string(each))) {
        return true;
      }
    }
    return false;
  }
  // Takes the leaf through the pool, and leaves it outside with a filter. It gets none while the
  // pool has no free block.
  void evict(Store& store, PageId leaf) {
    pages::BufferPool& pool = store.storage().pool();
    do {
      pool.filters().credit(tree_);
      pool.read(leaf, pages::Form::kAny);
      for (pool.release(leaf); pool.is_cached(leaf); pool.release(leaf)) {
        ASSERT_TRUE(store.storage().checkpoint_now(kNever));
      }
    } while (!has_filter(store, leaf));
  }
  // The first such number after `number` that the leaf's filter does not mistake for a key.
  std::uint64_t lacking_after(Store& store, std::uint64_t number) {
    const PageId leaf = leaf_of(store, number + 1);
    evict(store, leaf);
    const std::uint64_t end = number + 100;
    do {
      ++number;
    } while (!store.storage().pool().filters().lacks(leaf, key(number)) && number < end);
    EXPECT_LT(number, end);
    return number;
  }
  bool is_cached(std::uint64_t number) {
    return primary().storage().pool().is_cached(leaf_of(primary(), number));
  }
  void expect_rows(Store& store) {
    Client client(store, tree_);
    for (const auto& [each, value] : expected_) {
      ASSERT_EQ(client.get(each), value);
    }
    expect_scan(store);
  }
};

TEST_F(KeyFilterTest, ATreeEarnsThemByWantingKeysThatItLacks) {
  const pages::Tally& tally = primary().storage().tally();
  const auto look_all_over = [&](std::uint64_t offset) {
    Client client(primary(), tree_);
    const std::uint64_t before = tally.misses;
    for (std::uint64_t each = 0; each < kFirstKeys; each += 20) {
      EXPECT_EQ(client.get(key(each * kKeysApart + offset)).has_value(), offset == 0);
    }
    return tally.misses - before;
  };
  look_all_over(0);
  const std::uint64_t unfiltered = look_all_over(0);
  EXPECT_EQ(primary().storage().pool().filters().bytes(), 0U);
  look_all_over(1);
  look_all_over(2);
  EXPECT_LT(look_all_over(3), unfiltered / 4);
  expect_rows(primary());
}

TEST_F(KeyFilterTest, AWriterFindsAndLocksItsNewRowWithoutARead) {
  const std::uint64_t number = lacking_after(primary(), kMiddle);
  Client client(primary(), tree_);
  EXPECT_EQ(client.get(key(number)), std::nullopt);
  add(client, number);
  EXPECT_EQ(client.get(key(number)), "first");
  EXPECT_EQ(client.lock_row(key(number), LockMode::kKeyShare), Outcome::kDone);
  EXPECT_EQ(Client(primary(), tree_).get(key(number)), std::nullopt);
  EXPECT_FALSE(is_cached(number));
  EXPECT_EQ(Client(primary(), tree_).lock_row(key(number), LockMode::kUpdate, WaitPolicy::kNoWait),
            Outcome::kBusy);
  EXPECT_FALSE(client.put_new(key(number), "second"));
  client.commit();
  expect_rows(primary());
}

TEST_F(KeyFilterTest, ALeafInThePoolHasNone) {
  const PageId leaf = leaf_of(primary(), kMiddle);
  evict(primary(), leaf);
  const pages::WriteGuard latched = primary().storage().pool().write(leaf);
  EXPECT_FALSE(has_filter(primary(), leaf));
}

TEST_F(KeyFilterTest, ARememberedInsertGoesOnceItsEntryChanges) {
  const std::uint64_t number = lacking_after(primary(), kMiddle);
  add(number);
  Client client(primary(), tree_);
  EXPECT_EQ(client.set(key(number), "changed"), Outcome::kDone);
  evict(primary(), leaf_of(primary(), number));
  EXPECT_EQ(client.get(key(number)), "changed");
}

TEST_F(KeyFilterTest, ARolledBackKeyIsGoneAndFreeAgain) {
  const std::uint64_t number = lacking_after(primary(), kMiddle);
  Client client(primary(), tree_);
  add(client, number + 100 * kKeysApart);
  const Savepoint before = client.savepoint();
  EXPECT_TRUE(client.put_new(key(number), "undone"));
  client.rollback_to(before, Rollback::kUser);
  evict(primary(), leaf_of(primary(), number));
  EXPECT_EQ(client.get(key(number)), std::nullopt);
  add(client, number);
  client.commit();
  expect_rows(primary());
}

TEST_F(KeyFilterTest, ADeletedKeyStillCounts) {
  Client old(primary(), tree_, Isolation::kRepeatableRead);
  EXPECT_EQ(old.get(key(0)), "first");
  Client deleter(primary(), tree_);
  EXPECT_EQ(deleter.remove(key(kMiddle)), Outcome::kDone);
  evict(primary(), leaf_of(primary(), kMiddle));
  Gate waits("row.before_wait");
  auto inserted =
      in_background([&] { return Client(primary(), tree_).put_new(key(kMiddle), "second"); });
  waits.wait_until_reached();
  waits.resume();
  deleter.rollback();
  EXPECT_FALSE(inserted.get());

  EXPECT_EQ(deleter.remove(key(kMiddle)), Outcome::kDone);
  deleter.commit();
  evict(primary(), leaf_of(primary(), kMiddle));
  EXPECT_EQ(old.get(key(kMiddle)), "first");
}

// The rival does not touch the parent, and the leaf is out of the pool again afterwards.
TEST_F(KeyFilterTest, ARivalMayInsertTheKeyJustAfterTheFilterWasAsked) {
  const std::uint64_t number = lacking_after(primary(), kMiddle);
  const PageId leaf = leaf_of(primary(), number);
  Gate asked("unread_leaf.filtered");
  auto inserted =
      in_background([&] { return Client(primary(), tree_).put_new(key(number), "second"); });
  asked.wait_until_reached();
  primary().storage().pool().read(leaf, pages::Form::kAny);
  add(number);
  evict(primary(), leaf);
  asked.resume();
  EXPECT_FALSE(inserted.get());
  expect_rows(primary());
}

TEST_F(KeyFilterTest, ASplitMayMoveTheKeyJustBeforeTheFilterIsAsked) {
  const PageId leaf = leaf_of(primary(), kMiddle);
  std::uint64_t last = kMiddle;
  while (leaf_of(primary(), last + kKeysApart) == leaf) {
    last += kKeysApart;
  }
  evict(primary(), leaf);
  Gate asks("absent_leaf.before_filter");
  auto found = in_background([&] { return Client(primary(), tree_).get(key(last)); });
  asks.wait_until_reached();
  for (std::uint64_t number = last - kKeysApart; leaf_of(primary(), last) == leaf;) {
    add(++number);
  }
  evict(primary(), leaf);
  asks.resume();
  EXPECT_EQ(found.get(), "first");
}

TEST_F(KeyFilterTest, ReplayKeepsAReplicasFilterWhole) {
  catch_up();
  const std::uint64_t number = lacking_after(replica(), kMiddle);
  const PageId leaf = leaf_of(replica(), number);
  add(number);
  catch_up();
  EXPECT_EQ(Client(replica(), tree_).get(key(number)), "first");

  evict(replica(), leaf);
  Client client(primary(), tree_);  // A run's later keys come as edits of slots.
  const std::vector<std::string> keys{key(kMiddle + 201), key(kMiddle + 202), key(kMiddle + 203)};
  const std::vector<Entry> run{{keys[0], "run"}, {keys[1], "run"}, {keys[2], "run"}};
  EXPECT_EQ(client.insert_run(client.begin_statement(Intent::kWrite), tree_, run), 3U);
  client.commit();
  catch_up();
  EXPECT_EQ(Client(replica(), tree_).get(keys[2]), "run");
}

TEST_F(KeyFilterTest, OfRacingWritersOneGetsEachKeyThroughSplitsAndACrash) {
  constexpr int kWriters = 4;
  constexpr std::uint64_t kKeys = 3000;
  const auto number_of = [](std::uint64_t each) {
    return each * 7919 % (kFirstKeys / 4) * 4 * kKeysApart + 1 + each / 1000;
  };
  std::vector<std::atomic<int>> wins(kKeys);
  const auto race = [&](std::uint64_t end) {
    std::vector<std::jthread> writers;
    writers.reserve(kWriters);
    for (int writer = 0; writer < kWriters; ++writer) {
      writers.emplace_back([&, writer] {
        for (std::uint64_t each = 0; each < end; ++each) {
          Client client(primary(), tree_);
          const bool is_new = client.put_new(key(number_of(each)), std::string(300, 'v'));
          if (is_new && (writer == 0 || (each + writer) % 3 != 0)) {
            client.commit();
            ++wins[each];
          }
        }
      });
    }
  };
  race(kKeys / 2);
  EXPECT_GT(primary().storage().tally().spared_reads, 20U);
  restart_primary();
  race(kKeys);
  for (std::uint64_t each = 0; each < kKeys; ++each) {
    ASSERT_EQ(wins[each], 1) << each;
    expected_[key(number_of(each))] = std::string(300, 'v');
  }
  expect_rows(primary());
  catch_up();
  expect_rows(replica());
}

}  // namespace
}  // namespace baton::txn

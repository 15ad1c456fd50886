// A primary that keeps no pages, and borrows parts of leaves from a replica that has them all.
#include <random>

#include "txn/core.h"
#include "txn/harness.h"
#include "txn/lender.h"

namespace baton::txn {
namespace {

// The parameter is how the lender holds its leaves.
class LeafParts : protected HasLender,
                  public StoreTest,
                  public testing::WithParamInterface<pages::Packing> {
 protected:
  static constexpr std::uint64_t kLoadedRows = 3000;
  static std::string key(std::uint64_t number) { return key_of(number, 100); }

  // The lender replays no more than a loan needs, so it is often behind the part that it completes.
  void SetUp() override {
    options_.storage.packing = GetParam();
    lender_.lend_from(&replica());
    options_.storage.packing = pages::Packing::kAlways;
    options_.storage.keeping = pages::Keeping::kNothing;
    options_.storage.peers = &lender_;
    start();
    fill(0, kLoadedRows, 100);
    lender_.before_lending = [this](const pages::Loan& loan) {
      if (replica().published() < loan.needed.position) {
        catch_up();
      }
    };
    forget_pages();
  }
  void TearDown() override { lender_.lend_from(nullptr); }

  void forget_pages(Saving saving = Saving::kAtOnce) {
    ASSERT_TRUE(primary().storage().checkpoint_now(kNever));
    lender_.between_loans([this] { catch_up(); });
    restart_primary(saving);
  }

  std::optional<std::string> get(const std::string& key) {
    return Client(primary(), tree_).get(key);
  }
  void set(const std::string& key, const std::string& value) {
    Client client(primary(), tree_);
    ASSERT_EQ(client.set(key, value), Outcome::kDone);
    client.commit();
  }
  std::uint64_t parts() { return primary().storage().tally().parts; }
  std::uint64_t completed() { return primary().storage().tally().parts_completed; }
};

INSTANTIATE_TEST_SUITE_P(, LeafParts,
                         testing::Values(pages::Packing::kNever, pages::Packing::kAlways));

TEST_P(LeafParts, ARowAndAGapAreChangedWithNoMoreOfTheirLeaves) {
  set(key(10), "first");
  Client client(primary(), tree_);
  ASSERT_TRUE(client.put_new(key(500) + "b", "b"));
  EXPECT_EQ(parts(), 2U);

  lender_.lend_from(nullptr);
  EXPECT_TRUE(client.put_new(key(500) + "a", "a"));
  EXPECT_FALSE(client.put_new(key(500) + "b", "again"));
  EXPECT_EQ(client.set(key(10), std::string(200, 'x')), Outcome::kDone);
  client.commit();
  EXPECT_EQ(state_of([&] { get(key(501)); }), "58030");

  lender_.lend_from(&replica());
  lender_.between_loans([this] { catch_up(); });
  const Rows rows = Client(primary(), tree_).rows();
  EXPECT_EQ(rows.size(), kLoadedRows + 2);
  EXPECT_EQ(rows, Client(replica(), tree_).rows());
}

TEST_P(LeafParts, AnEntryThatIsLargerThanAPartCanBeGoesToTheWholeLeaf) {
  const std::string last = key(kLoadedRows);
  const std::string value(kMaxValueBytes, 'v');
  // Each gets a leaf to itself, which is then nearly empty.
  for (const char* end : {"a", "b", "c"}) {
    Client writer(primary(), tree_);
    ASSERT_TRUE(writer.put_new(last + end, value));
    writer.commit();
  }
  set(last + "c", "short");
  forget_pages();

  const std::string longest = last + std::string(kMaxKeyBytes - last.size(), 'd');
  Client client(primary(), tree_);
  ASSERT_TRUE(client.put_new(longest, value));
  EXPECT_EQ(client.get(longest), value);
}

TEST_P(LeafParts, APartWithUnsavedChangesIsCompletedForAnotherKey) {
  forget_pages(Saving::kByHand);
  save();
  Client client(primary(), tree_);
  ASSERT_EQ(client.set(key(10), "unsaved"), Outcome::kDone);
  EXPECT_EQ(client.get(key(11)), "11");
  EXPECT_EQ(completed(), 1U);
  EXPECT_EQ(client.get(key(10)), "unsaved");
  save();
}

TEST_P(LeafParts, APartThatMadeWayForAnotherComesBackWithItsChanges) {
  set(key(10), "changed");
  EXPECT_EQ(get(key(11)), "11");
  EXPECT_EQ(std::pair(parts(), completed()), std::pair(std::uint64_t{2}, std::uint64_t{0}));
  EXPECT_EQ(get(key(10)), "changed");
}

TEST_P(LeafParts, ACopyIsNotUsedIfThePartThatItShouldCompleteHasLeft) {
  options_.storage.memory_bytes = 8 << 20;
  forget_pages();
  ASSERT_EQ(get(key(10)), "10");
  auto scanning = lender_.hold_during([&] { return Client(primary(), tree_).rows(); });
  set(key(10), "changed");
  pages::BufferPool& pool = primary().storage().pool();
  const PageId leaf = tree::guess_leaf(primary().core().forest, tree_, key(10)).value();
  for (std::size_t page = pool.capacity(); pool.write_if_cached(leaf); ++page) {
    pool.try_write_scratch(PageId{raw(pages::kFirstScratchPage) + page});
  }
  lender_.answer();
  EXPECT_EQ(scanning.get().at(key(10)), "10");
  EXPECT_EQ(get(key(10)), "changed");
}

TEST(PartsInAPool, CountAsAShortageBeforeTheyUseUpTheFrames) {
  pages::Frames frames(64);
  for (bool is_small = true; is_small;) {
    pages::Frame& frame = *frames.try_take_free();
    frames.mark_as_part(frame);
    is_small = frames.try_reshape(frame, {}, "part", 0, 0);
  }
  EXPECT_GT(frames.free_count(), 32U);
  EXPECT_EQ(frames.spare_count(), 0U);
  while (frames.try_take_free(pages::Frames::Take::kEvenLast) != nullptr) {
  }
  EXPECT_LE(frames.used(), frames.capacity() * pages::kMostFramesInBlock);
}

TEST_P(LeafParts, ADroppedTreeIsFreedThoughItHasParts) {
  set(key(10), "changed");
  const std::uint64_t before = allocated_pages();
  Transaction dropper(primary());
  dropper.drop_tree(tree_);
  dropper.commit();
  primary().clean_up();
  EXPECT_LT(allocated_pages(), before / 2);
  EXPECT_EQ(completed(), 0U);
}

TEST_P(LeafParts, FuzzedOnesGiveTheRightRowsOrAnError) {
  const auto stop_damage = lender_.damage_answers(test::fuzz_seed(1));
  int refused = 0;
  for (std::uint64_t row = 0; row < kLoadedRows; row += 20) {
    refused += state_of([&] { EXPECT_EQ(get(key(row)), std::to_string(row)); }) == "58030" ? 1 : 0;
  }
  stop_damage();
  EXPECT_GT(refused, 0);
  EXPECT_GT(parts(), 0U);
  EXPECT_EQ(Client(primary(), tree_).rows(), Client(replica(), tree_).rows());
}

TEST_P(LeafParts, WritersAgreeWithAModelAndWithTheReplica) {
  constexpr std::uint64_t kWriters = 3;
  std::array<Rows, kWriters> models;
  for (std::uint64_t number = 0; number < kLoadedRows; ++number) {
    models[number % kWriters][key(number)] = std::to_string(number);
  }
  const auto write_some = [&](std::uint64_t writer, std::uint64_t seed) {
    std::mt19937_64 random(seed);
    Rows& model = models[writer];
    for (int turn = 0; turn < 12; ++turn) {
      const std::string near = key(random() % (kLoadedRows / kWriters) * kWriters + writer);
      Client client(primary(), tree_);
      Rows changed = model;
      for (int step = random() % 4; step >= 0; --step) {
        const std::string chosen = random() % 2 == 0 ? near : near + std::to_string(random() % 9);
        const std::string value(random() % (random() % 8 == 0 ? 3000 : 30), 'a' + turn);
        const auto old = changed.find(chosen);
        if (old == changed.end()) {
          ASSERT_TRUE(client.put_new(chosen, changed[chosen] = value));
          continue;
        }
        ASSERT_EQ(client.get(chosen), old->second);
        const bool removes = random() % 4 == 0;
        ASSERT_EQ(removes ? client.remove(chosen) : client.set(chosen, value), Outcome::kDone);
        removes ? void(changed.erase(old)) : void(old->second = value);
      }
      if (random() % 6 != 0) {
        client.commit();
        model = std::move(changed);
      }
    }
  };
  std::uint64_t all_completed = 0;
  for (std::uint64_t round = 0; round < 8; ++round) {
    std::vector<std::future<void>> writers;
    writers.reserve(kWriters);
    for (std::uint64_t writer = 0; writer < kWriters; ++writer) {
      writers.push_back(
          in_background([&, writer] { write_some(writer, round * kWriters + writer); }));
    }
    std::ranges::for_each(writers, &std::future<void>::get);
    Rows expected;
    for (const Rows& model : models) {
      expected.insert(model.begin(), model.end());
    }
    ASSERT_EQ(Client(primary(), tree_).rows(), expected);
    all_completed += completed();
    forget_pages();
    ASSERT_EQ(Client(replica(), tree_).rows(), expected);
  }
  EXPECT_GT(all_completed, 40U);
}

}  // namespace
}  // namespace baton::txn

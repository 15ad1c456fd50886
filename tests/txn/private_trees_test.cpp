#include "txn/private_trees.h"

#include <random>

#include "txn/harness.h"

namespace baton::txn {
namespace {

// It never has memory to spare.
struct FakeSpace final : PrivateSpace {
  bool hold(std::size_t cached_bytes, std::size_t /*fixed_bytes*/) override {
    cached = cached_bytes;
    return false;
  }
  std::uint64_t new_place(std::size_t /*bytes*/) override {
    places.emplace_back();
    return places.size() - 1;
  }
  void write(std::span<const Block> blocks) override {
    if (is_full) {
      throw SqlError(sqlstate::kDiskFull, "full");
    }
    for (const Block& block : blocks) {
      if (!loses_second_writes || places.at(block.place).empty()) {
        places.at(block.place) = block.bytes;
      }
    }
  }
  void read(std::uint64_t place, char* block, std::size_t bytes) const override {
    places.at(place).copy(block, bytes);
  }
  void free_all_places() override { places.clear(); }

  std::vector<std::string> places;
  std::size_t cached = 0;
  bool is_full = false;
  bool loses_second_writes = false;
};

class PrivateTreesTest : public StoreTest {
 protected:
  void SetUp() override {
    start();
    session_.emplace(primary());
    auto space = std::make_unique<FakeSpace>();
    space_ = space.get();
    session_->open_private_trees(std::move(space));
    private_ = session_->create_tree(TreeKind::kPrivate);
    session_->commit();
  }
  void TearDown() override { session_.reset(); }

  void put(const View& view, const std::string& key, const std::string& value) {
    if (std::string unused; !session_->insert(view, private_, key, value)) {
      ASSERT_EQ(session_->update(view, private_, key, value, Basis::kNewest, unused),
                Outcome::kDone);
    }
  }
  void fill_with(char letter) {
    const View view = session_->newest_view();
    for (int i = 0; i < 500; ++i) {
      put(view, key_of(i), std::string(2000, letter));
    }
  }
  Rows all() { return scan_rows(session_->newest_view(), private_); }

  std::optional<Transaction> session_;
  FakeSpace* space_ = nullptr;
  TreeId private_{};
};

TEST_F(PrivateTreesTest, FollowAMapThroughStatementsSavepointsAndTransactions) {
  std::mt19937 random(7);
  const auto any_key = [&] {
    const std::uint64_t number = random() % 3000;
    return key_of(number, number % 5 == 0 ? 1900 : 0);
  };
  Rows rows;
  Rows committed;
  std::pair<Savepoint, Rows> saved;
  for (int statement = 0; statement < 60; ++statement) {
    {
      const View view = session_->newest_view();
      const Rows before = rows;
      for (int change = 0; change < 200; ++change) {
        const std::string key = any_key();
        const std::size_t most = std::min(kMaxValueBytes, PrivateLeaf::kMaxEntryBytes - key.size());
        rows[key].assign(random() % (change % 3 == 0 ? most + 1 : 30), 'a' + change % 26);
        put(view, key, rows[key]);
      }
      std::string unused;
      auto next = rows.lower_bound(any_key());
      for (int erased = 0; erased < 60 && next != rows.end(); ++erased, next = rows.erase(next)) {
        ASSERT_EQ(session_->erase(view, private_, next->first, Basis::kNewest, unused),
                  Outcome::kDone);
      }
      ASSERT_TRUE(scan_rows(view, private_) == before);
      ASSERT_EQ(session_->id(), TxnId{});
    }
    if (const auto choice = random() % 8; choice == 0) {
      session_->rollback();
      saved = {{}, rows = committed};
    } else if (choice == 1) {
      session_->rollback_to(saved.first, Rollback::kUser);
      rows = saved.second;
    } else if (choice < 5) {
      saved = {session_->savepoint(), rows};
    } else {
      session_->commit();
      saved = {{}, committed = rows};
    }
    const auto [lower, upper] = std::minmax({any_key(), any_key()});
    const Rows within(rows.lower_bound(lower), rows.lower_bound(upper));
    const View view = session_->newest_view();
    ASSERT_TRUE(scan_rows(view, private_, {lower, upper}, Direction::kBackward) == within);
    ASSERT_EQ(view.of(private_).estimate_entries({lower, upper}), within.size());
  }
  EXPECT_GT(space_->places.size(), 50U);
  session_->drop_tree(private_);
  saved = {};
  session_->commit();
  EXPECT_EQ(space_->places.size() + space_->cached, 0U);
}

TEST_F(PrivateTreesTest, AFullDiskFailsTheChangeAndLeavesTheRowsReadable) {
  fill_with('a');
  session_->commit();
  const Rows before = all();
  space_->is_full = true;
  EXPECT_EQ(state_of([&] { fill_with('b'); }), "53100");
  EXPECT_EQ(all().size(), before.size());
  session_->rollback();
  EXPECT_TRUE(all() == before);
}

TEST_F(PrivateTreesTest, ALostWriteIsAnErrorAndNeverAnOlderPage) {
  fill_with('a');
  space_->loses_second_writes = true;
  EXPECT_EQ(state_of([&] {
              fill_with('b');
              fill_with('c');
              all();
            }),
            "XX001");
}

}  // namespace
}  // namespace baton::txn

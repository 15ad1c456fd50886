// A primary that becomes a follower with its cache, against a replica that never saw its unsaved
// log.
#include <random>

#include "txn/harness.h"

namespace baton::txn {
namespace {

// The parameter is the number of rows. The greater is several times the pool.
class KeptPagesTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  void lead() {
    store_->log().lead(successor(store_->log().last_epoch()), log::Log::Replicas::kSynchronous);
    save();
    store_->promote();
  }
  Lsn save() {
    const Lsn end = store_->log().appended();
    store_->log().acknowledge(end);
    store_->log().wait_saved(end, kNever, runtime::Interruptible::kNo);
    return end;
  }
  // A voter's part.
  std::jthread keep_saving() {
    return std::jthread([this](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(std::chrono::milliseconds(1))) {
        save();
      }
    });
  }
  void change(Client& client, Rows& rows, std::uint64_t count) {
    for (; count > 0; --count) {
      const std::string key = key_of(random_() % GetParam());
      std::string value(1000, ' ');
      std::ranges::generate(value, [this] { return static_cast<char>(random_()); });
      if (rows.contains(key) && random_() % 4 == 0) {
        client.remove(key);
        rows.erase(key);
      } else {
        rows.contains(key) ? void(client.set(key, value)) : void(client.put_new(key, value));
        rows[key] = value;
      }
    }
  }
  void commit_changes(std::uint64_t count) {
    const std::jthread voter = keep_saving();
    Client client(*store_, kCatalogTree);
    change(client, rows_, count);
    client.commit();
    store_->clean_up();
  }

  test::TempDir dir_;
  pages::KeptPages kept_;
  StoreOptions options_{.storage = {.dir = dir_.path(), .memory_bytes = 8 << 20, .kept = &kept_},
                        .background_cleanup = false};
  std::unique_ptr<Store> store_ = std::make_unique<Store>(options_);
  std::minstd_rand random_{1};
  Rows rows_;
};

INSTANTIATE_TEST_SUITE_P(Rows, KeptPagesTest, testing::Values(200, 12'000));

TEST_P(KeptPagesTest, ADeposedPrimaryHasAllThatWasSavedAndNothingElse) {
  for (int round = 0; round < 4; ++round) {
    lead();
    commit_changes(round == 0 ? GetParam() : GetParam() / 8);
    save();
    ASSERT_TRUE(round % 2 == 0 || store_->storage().checkpoint_now(kNever));
    commit_changes(GetParam() / 8);
    const Lsn saved = save();
    {
      Client unsaved(*store_, kCatalogTree);
      Rows lost = rows_;
      change(unsaved, lost, 3);
      for (int number = 0; number < 40; ++number) {  // Splits that are never saved.
        unsaved.put_new(key_of(7) + key_of(number), std::string(1000, 'x'));
      }
    }
    store_->log().flush();
    store_->storage().keep_pages_in(kept_);
    store_.reset();
    ASSERT_EQ(kept_.saved, saved);
    const std::size_t dropped = kept_.dropped.size();

    store_ = std::make_unique<Store>(options_);
    store_->log().cut(saved);
    ASSERT_TRUE(store_->wait_published(saved, kNever));
    ASSERT_TRUE(Client(*store_, kCatalogTree).rows() == rows_) << round;
    if (GetParam() < 1000) {
      EXPECT_LE(store_->counters().at("page_misses"), dropped);
    }
    pages::BufferPool& pool = store_->storage().pool();
    for (PageId page{}; raw(page) < GetParam() / 4; page = successor(page)) {
      ASSERT_LE(pool.write(page).lsn(), saved) << raw(page);
    }
  }
  // A checkpoint must write the kept pages that were dirty, which replay has not touched.
  ASSERT_TRUE(store_->storage().checkpoint_now(kNever));
  store_.reset();
  store_ = std::make_unique<Store>(options_);
  EXPECT_TRUE(Client(*store_, kCatalogTree).rows() == rows_);
}

// Its replay waits until it is told to stop, so the store closes with saved log that no page has.
TEST_P(KeptPagesTest, OneThatIsDeposedDuringItsReplaySkipsNoLog) {
  lead();
  commit_changes(6000);
  save();
  store_.reset();
  Lsn saved{};
  {
    bool has_stalled = false;
    // Not inside a batch: closing waits for the checkpointer first, which waits for the batch.
    const ScheduleHook stalls("replay.before_batch", [&] {
      if (!std::exchange(has_stalled, true)) {
        EXPECT_THROW(runtime::Watermark().wait(1, kNever, runtime::Interruptible::kYes), SqlError);
      }
    });
    store_ = std::make_unique<Store>(options_);
    store_->log().lead(successor(store_->log().last_epoch()), log::Log::Replicas::kSynchronous);
    saved = save();
    store_->storage().keep_pages_in(kept_);
    store_.reset();
  }

  store_ = std::make_unique<Store>(options_);
  ASSERT_TRUE(store_->wait_published(saved, kNever));
  EXPECT_TRUE(Client(*store_, kCatalogTree).rows() == rows_);
}

}  // namespace
}  // namespace baton::txn

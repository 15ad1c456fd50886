// A replica that keeps no pages, and borrows them from the primary at moments that the test picks.
#include <thread>

#include "pages/counters.h"
#include "pages/lent_page.h"
#include "support/other_history.h"
#include "txn/core.h"
#include "txn/harness.h"
#include "txn/token.h"

namespace baton::txn {
namespace {

using namespace std::chrono_literals;
using pages::Loan;
using runtime::Interruptible;

constexpr std::size_t kPadding = 500;
constexpr std::uint64_t kRows = 400;

// Copies a page when it is asked for, and answers at once unless it is holding answers back.
class Lender final : public pages::PageSource {
 public:
  void lend_from(Store* store) { store_ = store; }

  void ask(std::shared_ptr<Loan> loan) override {
    const std::scoped_lock lock(mutex_);
    if (Store* store = store_) {
      std::optional<Lsn> position;
      while (!position) {
        position = pages::copy_for_peer(store->storage().holdings().format(),
                                        store->storage().pool().read(loan->page, pages::Form::kAny),
                                        loan->packed);
      }
      loan->reflects = pages::point_at(store->log(), *position);
      loan->proof = store->log().mark_at(std::max(*position, loan->saved));
    } else {
      loan->error = SqlError(sqlstate::kIoError, "away");
    }
    holding_ ? held_.push_back(loan) : loan->answered.advance(1);
    asked_.advance(asked_.value() + 1);
  }
  Lsn oldest_needed_log() const override { return needed_log; }
  Lsn pace_limit() const override { return Lsn{UINT64_MAX}; }

  // Starts `action`, and returns once it has asked for a page whose answer is held back.
  template <typename Action>
  auto hold_during(Action action) {
    const std::uint64_t before = asked_.value();
    holding_ = true;
    auto result = in_background(std::move(action));
    asked_.wait(before + 1, kNever, Interruptible::kNo);
    return result;
  }
  void answer() {
    const std::scoped_lock lock(mutex_);
    holding_ = false;
    for (const auto& loan : std::exchange(held_, {})) {
      loan->answered.advance(1);
    }
  }

  std::atomic<Lsn> needed_log{Lsn{UINT64_MAX}};

 private:
  std::atomic<Store*> store_ = nullptr;
  std::atomic<bool> holding_ = false;
  runtime::Watermark asked_;
  std::mutex mutex_;
  std::vector<std::shared_ptr<Loan>> held_;
};

struct HasLender {
  Lender lender_;  // In a base, to outlive the stores.
};

class Borrowing : protected HasLender, public StoreTest {
 protected:
  // Leaves the replica with only the tree's root and its last leaf in memory.
  void SetUp() override {
    start();
    fill(0, kRows, kPadding);
    lender_.lend_from(&primary());
    options_.storage.keeping = pages::Keeping::kNothing;
    options_.storage.peers = &lender_;
    catch_up();
    ASSERT_TRUE(replica().storage().checkpoint_now(kNever));
    restart_replica();
    ASSERT_EQ(read(kRows - 1), std::to_string(kRows - 1));
  }

  std::optional<std::string> read(std::uint64_t number) {
    return Client(replica(), tree_).get(key_of(number, kPadding));
  }
  void set(std::uint64_t number, const std::string& value) {
    Client client(primary(), tree_);
    ASSERT_EQ(client.set(key_of(number, kPadding), value), Outcome::kDone);
    client.commit();
  }
  // Enough to split the first leaf.
  void crowd_first_leaf() {
    Client client(primary(), tree_);
    for (int extra = 0; extra < 10; ++extra) {
      ASSERT_TRUE(client.put_new(key_of(0, kPadding) + std::to_string(extra), "extra"));
    }
    client.commit();
  }
  Rows primary_rows() { return Client(primary(), tree_).rows(); }
};

TEST_F(Borrowing, RecordsReplayedWhileAPageIsOnItsWayAreNotLost) {
  auto reading = lender_.hold_during([&] { return read(0); });
  set(0, "changed");
  crowd_first_leaf();
  catch_up();
  lender_.answer();
  EXPECT_EQ(reading.get(), "0");
  EXPECT_EQ(read(0), "changed");
  EXPECT_EQ(Client(replica(), tree_).rows(), primary_rows());
}

TEST_F(Borrowing, APageThatIsAheadOfReplayWaitsForIt) {
  crowd_first_leaf();
  // The replica's root does not know of the split, and sends this key to the leaf that gave it up.
  const std::uint64_t moved = 25;
  auto reading = lender_.hold_during([&] { return read(moved); });
  lender_.answer();
  EXPECT_EQ(reading.wait_for(100ms), std::future_status::timeout);
  catch_up();
  EXPECT_EQ(reading.get(), std::to_string(moved));
}

TEST_F(Borrowing, APageDoesNotArriveInTheMiddleOfItsSplit) {
  const std::uint64_t moved = 25;
  auto reading = lender_.hold_during([&] { return read(moved); });
  crowd_first_leaf();
  Gate leaf_skipped("replay.after_page_latch");
  ship_log();
  leaf_skipped.wait_until_reached();
  lender_.answer();
  EXPECT_EQ(reading.wait_for(100ms), std::future_status::timeout);
  leaf_skipped.resume();
  EXPECT_EQ(reading.get(), std::to_string(moved));
}

TEST_F(Borrowing, PagesAndTokensOfAnotherHistoryAreRefused) {
  set(0, "other history");
  Client exporter(primary(), tree_);
  const std::string token = exporter.export_token();
  test::take_other_history(primary().log(), replica().log(), "other history", "first history");
  catch_up();
  EXPECT_THROW(read(0), SqlError);
  EXPECT_THROW(read_token(replica().core().forest, token), SqlError);
}

TEST_F(Borrowing, APageThatIsAwayFailsItsReadersUntilItIsBack) {
  lender_.lend_from(nullptr);
  set(0, "changed");
  catch_up();
  EXPECT_EQ(state_of([&] { read(0); }), "58030");
  EXPECT_EQ(read(kRows - 1), std::to_string(kRows - 1));
  lender_.lend_from(&primary());
  EXPECT_EQ(read(0), "changed");
}

TEST_F(Borrowing, NoCheckpointPassesTheLogThatAPageServerNeeds) {
  pages::Storage& storage = replica().storage();
  const Lsn first = storage.last_checkpoint().redo;
  lender_.needed_log = first;
  set(0, "second");
  catch_up();
  const Lsn second = replica().published();
  ASSERT_TRUE(storage.checkpoint_now(kNever));
  EXPECT_EQ(storage.last_checkpoint().redo, first);
  set(0, "third");
  catch_up();
  lender_.needed_log = second;
  ASSERT_TRUE(storage.checkpoint_now(kNever));
  EXPECT_EQ(storage.last_checkpoint().redo, second);
}

TEST_F(Borrowing, AFolderOpensOnlyForTheKindOfNodeThatMadeIt) {
  restart_replica();
  options_.storage.keeping = pages::Keeping::kEverything;
  EXPECT_EQ(state_of([&] { replica(); }), "55000");
}

class PageServer : protected HasLender, public StoreTest {};

// Releases up to 0.2.0 could copy a shard without the fixed trees' roots.
TEST_F(PageServer, BorrowsARootThatItsShardLacks) {
  Client client(primary(), kCatalogTree);
  ASSERT_TRUE(client.put_new("table", "shape"));
  client.commit();
  options_.storage.keeping = pages::Keeping::kShards;
  options_.storage.peers = &lender_;
  catch_up();
  ASSERT_TRUE(replica().storage().checkpoint_now(kNever));
  restart_replica();
  {
    const pages::Folder folder({.dir = dir_.path() / "replica"}, pages::Folder::Purpose::kOpen);
    test::BareStore pages(folder);
    pages.erase(tree::root_of(kCatalogTree));
    pages.commit(pages.last_checkpoint(), [] { return true; });
  }
  const auto read = [&] { return Client(replica(), kCatalogTree).get("table"); };
  EXPECT_EQ(state_of(read), "58030");
  lender_.lend_from(&primary());
  EXPECT_EQ(read(), "shape");
  ASSERT_TRUE(replica().storage().checkpoint_now(kNever));
  lender_.lend_from(nullptr);
  restart_replica();
  EXPECT_EQ(read(), "shape");
}

}  // namespace
}  // namespace baton::txn

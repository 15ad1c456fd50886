// A replica that keeps no pages, and borrows them from the primary at moments that the test picks.
#include <thread>

#include "pages/counters.h"
#include "support/heap_limit.h"
#include "support/other_history.h"
#include "tree/descent.h"
#include "tree/page_change.h"
#include "txn/core.h"
#include "txn/harness.h"
#include "txn/lender.h"
#include "txn/token.h"

namespace baton::txn {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kPadding = 500;
constexpr std::uint64_t kRows = 400;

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

TEST_F(Borrowing, ALeafThatItsLenderKnowsOnlyAsBlankTakesNoOlderRecord) {
  for (std::uint64_t row = 0; row < 300; row += 20) {
    remove_range(row + 1, row + 20, kPadding);
  }
  catch_up();
  const auto leaf_of = [&](std::uint64_t row) {
    return tree::descend(primary().forest(), tree_, {key_of(row, kPadding)}, 0).value().node.id();
  };
  std::map<PageId, std::uint64_t> rows;
  for (std::uint64_t row = 0; row < 300; row += 20) {
    rows[leaf_of(row)] = row;
  }
  primary().clean_up();
  std::erase_if(rows,
                [&](auto each) { return tree::is_allocated(primary().forest(), each.first); });
  ASSERT_FALSE(rows.empty());
  lender_.forgets_freed_pages = true;
  const auto [freed, row] = *rows.begin();
  auto reading = lender_.hold_during([&, row = row] { return read(row); });
  catch_up();
  lender_.answer();
  EXPECT_EQ(reading.get(), std::to_string(row));
  // Or recovery would apply those records to it, if it were stored.
  const Lsn borrowed = replica().storage().pool().write(freed).lsn();
  EXPECT_GE(borrowed, primary().storage().pool().write(freed).lsn());
}

TEST_F(Borrowing, ABlankMapTakesTheRecordsThatItsLenderHadNotReplayed) {
  const PageId map = tree::next_map(PageId{});
  auto reading = lender_.hold_during([&] { return replica().storage().pool().write(map).lsn(); });
  tree::PageChange change(primary().forest());
  change.set_bytes(change.latch(map), pages::kPageHeaderBytes + 1, "\x01");
  const Lsn changed = change.commit();
  primary().log().wait_saved(changed, kNever, runtime::Interruptible::kNo);
  catch_up();
  lender_.let_held_reflect(pages::point_at(primary().log(), changed));
  lender_.answer();
  EXPECT_EQ(reading.get(), changed);
  EXPECT_TRUE(tree::is_allocated(replica().forest(), PageId{raw(map) + 8}));
}

// The first leaf, of which the loans are counted.
class OneLeaf : public Borrowing {
 protected:
  void SetUp() override {
    Borrowing::SetUp();
    leaf_ = tree::descend(primary().forest(), tree_, {key_of(0, kPadding)}, 0).value().node.id();
    lender_.before_lending = [this](const pages::Loan& loan) { loans_ += loan.page == leaf_; };
  }

  // With over 8 MB of records.
  void keep_changing() {
    Client client(primary(), tree_);
    for (int round = 0; round < 16000; ++round) {
      ASSERT_EQ(client.set(key_of(0, kPadding), std::to_string(round % 10)), Outcome::kDone);
    }
    client.commit();
  }
  auto borrow_in_background() {
    return lender_.hold_during([this] { replica().storage().pool().read(leaf_); });
  }
  void ask_and_time_out() {
    lender_
        .hold_during([this] {
          runtime::Task::current().interrupt(SqlError(sqlstate::kQueryCanceled, "timeout"));
          EXPECT_EQ(state_of([&] { replica().storage().pool().read(leaf_); }), "57014");
        })
        .get();
  }
  void expect_right_after(int loans) {
    const Lsn borrowed = replica().storage().pool().write(leaf_).lsn();
    EXPECT_EQ(borrowed, primary().storage().pool().write(leaf_).lsn());
    EXPECT_EQ(read(0), Client(primary(), tree_).get(key_of(0, kPadding)));
    EXPECT_EQ(loans_, loans);
  }

  PageId leaf_{};
  std::atomic<int> loans_ = 0;
};

TEST_F(OneLeaf, IsBorrowedOnceHoweverFarTheBorrowerIsBehind) {
  keep_changing();
  auto reading = borrow_in_background();
  lender_.answer();
  catch_up();
  reading.get();
  expect_right_after(1);
}

TEST_F(OneLeaf, IsBorrowedOnceHoweverFarALenderIsBehindThatKeepsGoing) {
  lender_.catches_up = true;
  auto reading = borrow_in_background();
  keep_changing();
  const Lsn end = ship_log();
  while (lender_.awaited_by_replay.value() == 0 && !replica().wait_published(end, after(1ms))) {
  }
  EXPECT_LT(replica().published(), end);
  lender_.answer();
  catch_up();
  reading.get();
  expect_right_after(1);
}

TEST_F(OneLeaf, HoldsUpNoReplayForALenderThatIsStuck) {
  auto reading = borrow_in_background();
  keep_changing();
  catch_up();
  lender_.answer();
  reading.get();
  expect_right_after(2);
}

TEST_F(OneLeaf, HoldsUpNoReplayOnceNobodyWantsIt) {
  lender_.catches_up = true;
  ask_and_time_out();
  keep_changing();
  EXPECT_TRUE(replica().wait_published(ship_log(), after(60s)));
  lender_.answer();
  catch_up();
  expect_right_after(2);
}

TEST_F(OneLeaf, StillArrivesAfterAWaiterHasTimedOut) {
  ask_and_time_out();
  set(0, "changed");
  catch_up();
  lender_.answer();
  expect_right_after(1);
}

TEST_F(OneLeaf, EntersThePoolThoughNobodyWaitsAnyLonger) {
  keep_changing();
  ask_and_time_out();
  lender_.answer();
  keep_changing();
  catch_up();
  EXPECT_TRUE(replica().storage().pool().is_cached(leaf_));
  expect_right_after(1);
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

// An open bug, which tests/known_issues/test_two_histories.py runs.
TEST_F(Borrowing, DISABLED_APageOfAnotherHistoryIsRefusedThoughThatLogIsGone) {
  set(0, "other history");
  const Lsn lenders_end = primary().log().saved();
  lender_.before_lending = [&](const pages::Loan& loan) {
    const_cast<pages::Loan&>(loan).saved = lenders_end;  // As if it had stopped there.
  };
  options_.storage.keep_log_bytes = 0;
  restart_replica();
  test::take_other_history(primary().log(), replica().log(), "other history", "first history");
  for (int round = 0; replica().log().oldest() <= lenders_end; ++round) {
    ASSERT_LT(round, 1000) << "the replica keeps its log";
    for (int record = 0; record < 100; ++record) {
      primary().log().wait_saved(
          primary().log().append(log::RecordType::kChangeShape, std::string(30000, 'x')), kNever,
          runtime::Interruptible::kNo);
    }
    catch_up();
    ASSERT_TRUE(replica().storage().checkpoint_now(kNever));
  }
  std::optional<std::string> value;
  state_of([&] { value = read(0); });
  EXPECT_NE(value, "other history") << "histories are mixed";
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

// The same replica once its pool is full.
class Excerpts : public Borrowing {
 protected:
  void SetUp() override {
    options_.storage.memory_bytes = 8 << 20;
    Borrowing::SetUp();
    fill_pool();
  }
  void fill_pool() {
    pages::BufferPool& pool = replica().storage().pool();
    for (std::size_t page = pool.capacity(); !pool.bypass().borrows(); ++page) {
      pool.try_write_scratch(PageId{raw(pages::kFirstScratchPage) + page});
    }
  }

  std::uint64_t excerpts() { return replica().storage().tally().excerpts; }
  std::uint64_t pages() { return replica().storage().borrower().pages_borrowed(); }
  std::optional<std::string> read_in_batch(std::uint64_t number) {
    Client client(replica(), tree_);
    const std::string key = key_of(number, kPadding);
    const std::string last = key_of(kRows - 1, kPadding);
    Arena arena;
    std::array<std::optional<std::string_view>, 2> values;
    client.begin_statement(Intent::kRead)
        .of(tree_)
        .read_many(std::array<std::string_view, 2>{last, key}, arena, values);
    return std::optional<std::string>(values[1]);
  }
};

TEST_F(Excerpts, ALeafEntersThePoolOnlyOnceItKeepsBeingWanted) {
  const std::uint64_t before = pages();
  EXPECT_EQ(read(0), "0");
  EXPECT_EQ(Client(replica(), tree_).get(key_of(0, kPadding) + "absent"), std::nullopt);
  EXPECT_EQ(read_in_batch(200), "200");
  EXPECT_EQ(std::pair(excerpts(), pages()), std::pair(std::uint64_t{3}, before));
  EXPECT_EQ(read(1), "1");
  EXPECT_EQ(read(2), "2");
  EXPECT_EQ(std::pair(excerpts(), pages()), std::pair(std::uint64_t{3}, before + 1));
}

TEST_F(Excerpts, ARowThatChangesOnItsWayIsNotCached) {
  EXPECT_EQ(read(200), "200");  // The first offer only starts the cache.
  auto reading = lender_.hold_during([&] { return read(0); });
  set(0, "changed");
  catch_up();
  lender_.answer();
  EXPECT_EQ(reading.get(), "0");
  EXPECT_EQ(read(0), "changed");
  lender_.lend_from(nullptr);
  EXPECT_EQ(read(0), "changed");
}

TEST_F(Excerpts, ARowThatHasLeftItsLeafIsFoundInTheNewOne) {
  crowd_first_leaf();
  const std::uint64_t moved = 25;
  auto reading = lender_.hold_during([&] { return read_in_batch(moved); });
  lender_.answer();
  catch_up();
  EXPECT_EQ(reading.get(), std::to_string(moved));
  EXPECT_EQ(excerpts(), 1U);
}

TEST_F(Excerpts, OneFromWhichCleanupHasTakenARowFailsItsReader) {
  remove_range(0, 1, kPadding);
  primary().clean_up();
  auto reading = lender_.hold_during([&] { return state_of([&] { read(0); }); });
  lender_.answer();
  EXPECT_EQ(reading.wait_for(100ms), std::future_status::timeout);
  catch_up();
  EXPECT_EQ(reading.get(), "40001");
}

TEST_F(Excerpts, ScansSeeTheirSnapshotWhileLeavesSplitUnderThem) {
  for (const Direction direction : {Direction::kForward, Direction::kBackward}) {
    const Rows expected = primary_rows();
    const std::uint64_t before = excerpts();
    // Between the look at the parent and each batch of loans, rows go into every leaf.
    int batches = 0;
    const ScheduleHook hook("scan_loans.listed", [&] {
      Client client(primary(), tree_);
      const auto suffix = fmt::format("{} {}", raw(direction), ++batches);
      for (std::uint64_t row = 0; row < kRows && batches <= 2; row += 2) {
        ASSERT_TRUE(client.put_new(key_of(row, kPadding) + suffix, "extra"));
      }
      client.commit();
      catch_up();
    });
    EXPECT_EQ(Client(replica(), tree_).rows(direction), expected);
    EXPECT_GT(excerpts(), before);
  }
}

TEST_F(Excerpts, AScanThatPausedThroughAnOutageGoesOn) {
  Client client(replica(), tree_);
  const View view = client.begin_statement(Intent::kRead);
  Scan scan(view.of(tree_), {}, Direction::kForward);
  int batches = 0;
  const ScheduleHook hook("scan_loans.listed", [&] {
    if (++batches == 2) {
      lender_.lend_from(nullptr);
    }
  });
  std::size_t rows = 0;
  for (std::size_t more = 1; more > 0; lender_.lend_from(&primary())) {
    rows += more = scan.next(kRows).size();
  }
  EXPECT_GE(batches, 2);
  EXPECT_EQ(rows, kRows);
}

TEST_F(Excerpts, ThoseAheadOfAScanAreLimitedByTheHeap) {
  const auto most_ahead = [&] {
    Client client(replica(), tree_);
    const View view = client.begin_statement(Intent::kRead);
    Scan scan(view.of(tree_), {}, Direction::kForward);
    std::size_t most = 0;
    while (!scan.next(1).empty()) {
      most = std::max(most, replica().storage().pool().pages_ahead().load());
    }
    return most;
  };
  const std::size_t without_limit = most_ahead();
  const test::HeapLimit limit(1 << 20);
  EXPECT_LT(most_ahead(), without_limit);
}

TEST_F(Excerpts, AnOldScanBorrowsOnlyItsVersionsAndManyAtOnce) {
  Client exporter(primary(), tree_, Isolation::kRepeatableRead);
  const std::string token = exporter.export_token();
  const Rows expected = exporter.rows();
  for (std::uint64_t round = 0; round < 3; ++round) {
    Client client(primary(), tree_);
    for (std::uint64_t step = 0; step < 4 * kRows; ++step) {
      const std::uint64_t row = step % 4 == 0 ? (step / 4 * 77 + round) % kRows : 5;
      ASSERT_EQ(client.set(key_of(row, kPadding), std::to_string(step + round)), Outcome::kDone);
    }
    client.commit();
  }
  catch_up();
  ASSERT_TRUE(replica().storage().checkpoint_now(kNever));
  for (const Direction direction : {Direction::kForward, Direction::kBackward}) {
    restart_replica();
    fill_pool();
    Client reader(replica(), tree_, Isolation::kRepeatableRead);
    reader.import_snapshot(token);
    const View view = reader.begin_statement(Intent::kRead);
    const std::uint64_t trips_before = lender_.round_trips();
    Scan scan(view.of(tree_), {}, direction);
    Rows rows;
    for (auto entries = scan.next(kRows); !entries.empty(); entries = scan.next(kRows)) {
      for (const Entry& entry : entries) {
        ASSERT_TRUE(rows.emplace(entry.key, entry.value).second);
      }
    }
    EXPECT_EQ(rows, expected);
    EXPECT_LT(pages(), 40U);
    EXPECT_LT(lender_.round_trips() - trips_before, 60U);
  }
}

TEST_F(Excerpts, FuzzedOnesGiveTheRightRowsOrAnError) {
  const Rows expected = primary_rows();
  int refused = 0;
  std::mt19937 random(test::fuzz_seed(1));
  for (int round = 0; round < 8; ++round) {
    restart_replica();
    fill_pool();
    const auto stop_damage = lender_.damage_answers(random());
    for (std::uint64_t row = 0; row < kRows; row += 20) {
      refused += state_of([&] { EXPECT_EQ(read(row), std::to_string(row)); }) == "58030" ? 1 : 0;
    }
    // Answers that were asked for ahead may be damaged still.
    while (state_of([&] { EXPECT_EQ(Client(replica(), tree_).rows(), expected); }) == "58030") {
      stop_damage();
    }
    stop_damage();
    EXPECT_GT(excerpts(), 0U);
  }
  EXPECT_GT(refused, 10);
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

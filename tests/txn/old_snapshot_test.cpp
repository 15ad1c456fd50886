// What an old snapshot costs, counted in versions and leaves read, and what cleanup gives back.
#include <random>
#include <set>

#include "txn/core.h"
#include "txn/harness.h"
#include "txn/snapshot_costs.h"

namespace baton::txn {
namespace {

class OldSnapshotTest : public StoreTest {
 protected:
  static int count_visits(const char* point, const std::function<void()>& action) {
    std::atomic<int> visits = 0;
    const ScheduleHook hook(point, [&] { ++visits; });
    action();
    return visits;
  }

  // The version pages that the oldest snapshot reads for these rows.
  std::set<tree::VersionPageNumber> base_pages(std::uint64_t first, std::uint64_t end,
                                               std::size_t padding = 0) {
    std::set<tree::VersionPageNumber> pages;
    for (std::uint64_t number = first; number < end; ++number) {
      tree::Stamp stamp;
      std::string value;
      tree::read_entry(primary().core().forest, tree_, key_of(number, padding), stamp, value);
      pages.insert(tree::page_number_of(stamp.base.address));
    }
    return pages;
  }

  std::string first_key(Store& store, Direction direction = Direction::kForward) const {
    Client client(store, tree_);
    const View view = client.begin_statement(Intent::kRead);
    Scan scan(view.of(tree_), {}, direction);
    return std::string(scan.next(1)[0].key);
  }
};

TEST_F(OldSnapshotTest, AScanEndsThoughRowsAreAddedFasterThanItPassesThem) {
  constexpr std::size_t kPadding = 500;
  constexpr std::uint64_t kMostRows = 50'000;
  std::uint64_t rows = 100;
  fill(0, rows, kPadding);
  Client reader(primary(), tree_);
  const ScheduleHook adds("scan.before_leaf", [&] {
    if (rows < kMostRows) {
      fill(rows, rows + 100, kPadding);
      rows += 100;
    }
  });
  EXPECT_EQ(reader.rows().size(), 100);
  EXPECT_LT(rows, kMostRows);
}

TEST_F(OldSnapshotTest, AScanEndsThoughRowsAreAddedInTheMiddleOfItsRange) {
  constexpr std::size_t kPadding = 500;
  constexpr std::uint64_t kLast = 200'000;
  for (const Direction direction : {Direction::kForward, Direction::kBackward}) {
    const bool is_forward = direction == Direction::kForward;
    const std::uint64_t base = is_forward ? 0 : 2 * kLast;
    fill(base, base + 100, kPadding);
    fill(base + kLast, base + kLast + 100, kPadding);
    Client reader(primary(), tree_);
    const View view = reader.begin_statement(Intent::kRead);
    constexpr std::uint64_t kMostAdded = 30'000;
    std::uint64_t added = 0;
    const ScheduleHook adds("scan.before_leaf", [&] {
      if (added < kMostAdded) {
        const std::uint64_t first = base + (is_forward ? 100 + added : kLast - 100 - added);
        fill(first, first + 100, kPadding);
        added += 100;
      }
    });
    const std::string lower = key_of(base, kPadding);
    EXPECT_EQ(scan_rows(view, tree_, {.lower = lower}, direction).size(), 200);
    EXPECT_LT(added, kMostAdded);
  }
}

TEST_F(OldSnapshotTest, AScanFindsEveryRowBetweenLongRunsOfNewerOnes) {
  constexpr std::size_t kPadding = 500;
  const std::array<std::uint64_t, 7> old{0, 700, 701, 1500, 4000, 4600, 4700};
  for (const std::uint64_t number : old) {
    fill(number, number + 1, kPadding);
  }
  Client reader(primary(), tree_);
  const Rows before = reader.rows();
  const View forwards = reader.begin_statement(Intent::kRead);
  fill(5000, 5001, kPadding);
  const View backwards = reader.begin_statement(Intent::kRead);  // It shares no gap that is found.
  for (std::size_t each = 1; each < old.size(); ++each) {
    fill(old[each - 1] + 1, old[each], kPadding);
  }
  remove_range(1000, 2000, kPadding);
  EXPECT_TRUE(scan_rows(forwards, tree_) == before);
  EXPECT_EQ(scan_rows(backwards, tree_, {}, Direction::kBackward).size(), old.size() + 1);
}

TEST_F(OldSnapshotTest, AScanFindsItsLastRowsBeyondManyNewerOnes) {
  constexpr std::size_t kPadding = 500;
  fill(5000, 5040, kPadding);
  Client reader(primary(), tree_);
  const View view = reader.begin_statement(Intent::kRead);
  fill(0, 2000, kPadding);
  remove_range(5020, 5040, kPadding);
  EXPECT_EQ(scan_rows(view, tree_).size(), 40);
  for (std::uint64_t count = 0; count <= 40; ++count) {
    const std::string end = key_of(5000 + count, kPadding);
    EXPECT_EQ(scan_rows(view, tree_, {.upper = end}).size(), count);
  }
}

TEST_F(OldSnapshotTest, ABackwardScanEndsThoughRowsAreAddedBelowIt) {
  constexpr std::size_t kPadding = 500;
  std::uint64_t first = 50'000;
  fill(first, first + 100, kPadding);
  Client reader(primary(), tree_);
  const View view = reader.begin_statement(Intent::kRead);
  const ScheduleHook adds("scan.before_leaf", [&] {
    if (first > 0) {
      fill(first - 100, first, kPadding);
      first -= 100;
    }
  });
  EXPECT_EQ(scan_rows(view, tree_, {}, Direction::kBackward).size(), 100);
  EXPECT_GT(first, 0);
}

TEST_F(OldSnapshotTest, ABackwardScanFindsItsLastRowsBeyondManyNewerOnes) {
  constexpr std::size_t kPadding = 500;
  fill(0, 40, kPadding);
  Client reader(primary(), tree_);
  const View view = reader.begin_statement(Intent::kRead);
  fill(3000, 5000, kPadding);
  remove_range(0, 20, kPadding);
  EXPECT_EQ(scan_rows(view, tree_, {}, Direction::kBackward).size(), 40);
  for (std::uint64_t skipped = 0; skipped <= 40; ++skipped) {
    const std::string start = key_of(skipped, kPadding);
    EXPECT_EQ(scan_rows(view, tree_, {.lower = start}, Direction::kBackward).size(), 40 - skipped);
    const std::string just_after = start + '\0';
    EXPECT_EQ(scan_rows(view, tree_, {.lower = just_after}, Direction::kBackward).size(),
              skipped < 40 ? 39 - skipped : 0);
  }
}

TEST_F(OldSnapshotTest, AHotRowIsFoundInLogarithmicSteps) {
  fill(0, 1);
  std::vector<std::unique_ptr<Client>> readers;
  Client writer(primary(), tree_);
  constexpr int kRounds = 10;
  for (int round = 0; round < kRounds; ++round) {
    for (int update = 0; update < 20011; ++update) {
      writer.set(key_of(0), fmt::format("{} {}", round, update));
    }
    writer.commit();
    readers.push_back(std::make_unique<Client>(primary(), tree_, Isolation::kRepeatableRead));
    readers.back()->get(key_of(0));
  }
  for (int round = 0; round < kRounds; ++round) {
    EXPECT_LT(
        count_visits(
            "view.before_version",
            [&] { EXPECT_EQ(readers[round]->get(key_of(0)), fmt::format("{} 20010", round)); }),
        100);
  }
}

TEST_F(OldSnapshotTest, SoIsOneWhoseVersionsLeaveMemoryAtOnce) {
  options_.storage.memory_bytes = 4 << 20;
  restart_primary();
  fill(0, 1);
  Client oldest(primary(), tree_, Isolation::kRepeatableRead);
  oldest.get(key_of(0));
  Client writer(primary(), tree_);
  Client younger(primary(), tree_, Isolation::kRepeatableRead);
  tree::Forest& forest = primary().core().forest;
  for (int update = 0; update < 800; ++update) {
    writer.set(key_of(0), fmt::format("{:5}", update));
    writer.commit();
    if (update == 100) {
      younger.get(key_of(0));
    }
    if (update % 16 == 8) {
      tree::Stamp stamp;
      std::string value;
      tree::read_entry(forest, tree_, key_of(0), stamp, value);
      const PageId newest = tree::version_page_id(tree::page_number_of(stamp.previous));
      forest.versions.close_pages(TxnId{UINT64_MAX});
      for (std::uint64_t unused = 1000; forest.pool.is_cached(newest); ++unused) {
        forest.pool.read(PageId{unused});
      }
    }
  }
  EXPECT_LT(
      count_visits("view.before_version", [&] { EXPECT_EQ(younger.get(key_of(0)), "  100"); }),
      100);
}

TEST_F(OldSnapshotTest, EverySnapshotReadsRightAcrossBasesThatWereRenewedForTheirDistance) {
  constexpr std::uint64_t kRows = 50;
  options_.old_snapshot_transactions = 0;
  restart_primary();
  tree::Forest& forest = primary().core().forest;
  forest.versions.lower_farthest_base(3);
  fill(0, kRows);
  std::mt19937_64 random(1);
  std::vector<std::pair<std::unique_ptr<Client>, Rows>> readers;
  std::set<tree::VersionAddress> bases;
  Client writer(primary(), tree_);
  for (int round = 0; round < 240; ++round) {
    if (round % 40 == 0) {
      catch_up();
      for (Store* store : {&primary(), &replica()}) {
        auto reader = std::make_unique<Client>(*store, tree_, Isolation::kRepeatableRead);
        Rows rows = reader->rows();
        readers.emplace_back(std::move(reader), std::move(rows));
      }
    }
    const bool commits = round % 7 != 0;
    for (int change = 0; change < 40; ++change) {
      writer.set(key_of(random() % (1 + random() % kRows)),
                 fmt::format("{:40}{:6}{:100}", "", random() % 1'000'000, ""));
      if (commits) {  // One transaction can make several, by changing other bytes.
        tree::Stamp stamp;
        std::string value;
        tree::read_entry(forest, tree_, key_of(0), stamp, value);
        bases.insert(stamp.base.address);
      }
    }
    commits ? void(writer.commit()) : writer.rollback();
  }
  catch_up();
  EXPECT_GT(bases.size(), 6U);
  for (const auto& [reader, rows] : readers) {
    EXPECT_TRUE(reader->rows() == rows);
  }
  EXPECT_LE(count_visits("view.before_version", [&] { readers[0].first->get(key_of(0)); }),
            bases.size());
}

TEST_F(OldSnapshotTest, TheOldestSnapshotReadsOneVersionOfEachRowFromFewPages) {
  constexpr std::uint64_t kRows = 300;
  constexpr int kRounds = 40;
  options_.old_snapshot_transactions = 0;
  restart_primary();
  const auto row = [](int balance) {
    return fmt::format("{}{:6}{}", std::string(40, 'a'), balance, std::string(300, 'z'));
  };
  Client writer(primary(), tree_);
  for (std::uint64_t number = 0; number < kRows; ++number) {
    writer.put_new(key_of(number), row(0));
  }
  writer.commit();
  primary().clean_up();
  catch_up();
  Client on_primary(primary(), tree_, Isolation::kRepeatableRead);
  Client on_replica(replica(), tree_, Isolation::kRepeatableRead);
  const Rows before = on_primary.rows();
  on_replica.rows();
  // Rows are first changed at different times, among later changes to others.
  for (int round = 1; round <= kRounds; ++round) {
    for (std::uint64_t number = 0; number < kRows * round / kRounds; ++number) {
      writer.set(key_of(number), row(round * 997));
    }
    round % 7 == 0 ? writer.rollback() : void(writer.commit());
  }
  catch_up();

  for (Client* old : {&on_primary, &on_replica}) {
    EXPECT_EQ(count_visits("view.before_version", [&] { EXPECT_TRUE(old->rows() == before); }),
              kRows);
  }
  EXPECT_LE(base_pages(0, kRows).size(), 2U);
}

TEST_F(OldSnapshotTest, AKeyRangesOldVersionsLieTogetherInWhateverOrderItsRowsChanged) {
  constexpr std::uint64_t kRows = 12'000;
  constexpr std::size_t kPadding = 400;
  constexpr std::uint64_t kRanges = 12;
  options_.old_snapshot_transactions = 0;
  restart_primary();
  fill(0, kRows, kPadding);
  primary().clean_up();
  Client old(primary(), tree_, Isolation::kRepeatableRead);
  const Rows before = old.rows();
  Client writer(primary(), tree_);
  for (std::uint64_t step = 0; step < kRows; ++step) {
    writer.set(key_of(step * 7919 % kRows, kPadding), "changed");
    if (step % 100 == 99) {
      writer.commit();
    }
  }
  EXPECT_TRUE(old.rows() == before);
  const std::size_t all = base_pages(0, kRows, kPadding).size();
  for (std::uint64_t first = 0; first < kRows; first += kRows / kRanges) {
    EXPECT_LT(base_pages(first, first + kRows / kRanges, kPadding).size(), all / 4);
  }
}

// The transaction fills the placed shelf, in no order, and goes on to the lasting one.
TEST_F(OldSnapshotTest, ChangesOnEveryShelfAreUndoneToASavepointAndAfterACrash) {
  constexpr std::uint64_t kRows = 3000;
  constexpr std::size_t kPadding = 400;
  options_.old_snapshot_transactions = 0;
  restart_primary();
  fill(0, kRows, kPadding);
  primary().clean_up();
  const Rows before = Client(primary(), tree_).rows();
  {
    Client writer(primary(), tree_);
    const auto change = [&](std::uint64_t first, std::uint64_t end) {
      for (std::uint64_t step = first; step < end; ++step) {
        const std::string key = key_of(step * 7919 % kRows, kPadding);
        writer.set(key, fmt::format("changed up to {}", end));
        step % 3 == 0 ? writer.remove(key) : writer.set(key, "and again");
      }
    };
    change(0, 300);
    const Rows at_savepoint = writer.rows();
    const Savepoint savepoint = writer.savepoint();
    for (const std::uint64_t end : {std::uint64_t{600}, kRows}) {
      change(200, end);
      writer.rollback_to(savepoint, Rollback::kUser);
      EXPECT_TRUE(writer.rows() == at_savepoint);
    }
    writer.rollback();
    EXPECT_TRUE(writer.rows() == before);
    change(0, kRows);
    primary().log().wait_saved(primary().log().appended(), kNever, runtime::Interruptible::kNo);
    catch_up();
  }
  log::Log& log = replica().log();
  log.wait_saved(log.lead(successor(log.last_epoch()), log::Log::Replicas::kNone), kNever,
                 runtime::Interruptible::kNo);
  replica().promote();
  Client heir(replica(), tree_);
  heir.lock_row(key_of(0, kPadding), LockMode::kUpdate);  // Waits for the whole rollback.
  EXPECT_TRUE(heir.rows() == before);
}

TEST_F(OldSnapshotTest, RowsAddedSinceAreReadOnceAndNeverHideOthersRows) {
  constexpr std::size_t kPadding = 1000;
  fill(0, 10, kPadding);
  fill(3000, 3010, kPadding);
  Client old(primary(), tree_, Isolation::kRepeatableRead);
  Client old_writer(primary(), tree_, Isolation::kRepeatableRead);
  const Rows before = old.rows();
  old_writer.rows();
  fill(10, 1500, kPadding);
  Client newer(primary(), tree_, Isolation::kRepeatableRead);
  newer.rows();
  fill(1501, 3000, kPadding);

  const auto leaves_read = [&](Direction direction) {
    return count_visits("scan.before_leaf", [&] { EXPECT_TRUE(old.rows(direction) == before); });
  };
  EXPECT_GT(leaves_read(Direction::kForward), 200);
  EXPECT_LT(leaves_read(Direction::kForward), 40);
  EXPECT_LT(leaves_read(Direction::kBackward), 40);
  EXPECT_EQ(newer.rows().size(), 1510U);
  old_writer.put_new(key_of(1500, kPadding), "own");
  EXPECT_EQ(old_writer.rows().size(), before.size() + 1);
}

TEST_F(OldSnapshotTest, DeadRowsAtAQueuesHeadDoNotSlowNewScans) {
  constexpr std::size_t kPadding = 200;
  fill(0, 5000, kPadding);
  Client old(primary(), tree_, Isolation::kRepeatableRead);
  const Rows all = old.rows();
  for (std::uint64_t head = 100; head <= 4000; head += 100) {
    remove_range(head - 100, head, kPadding);
    catch_up();
    for (Store* store : {&primary(), &replica()}) {
      EXPECT_LE(count_visits("scan.before_leaf",
                             [&] { EXPECT_EQ(first_key(*store), key_of(head, kPadding)); }),
                4);
    }
  }
  EXPECT_TRUE(old.rows() == all);

  fill(777, 778, kPadding);
  catch_up();
  EXPECT_EQ(first_key(primary()), key_of(777, kPadding));
  EXPECT_EQ(first_key(replica()), key_of(777, kPadding));
}

TEST_F(OldSnapshotTest, AScanStopsNotingDeadLeavesWhenThereIsNoRoomForThem) {
  constexpr std::size_t kPadding = 1000;
  constexpr std::uint64_t kRuns = 40;
  constexpr std::uint64_t kRunRows = 60;
  fill(0, kRuns * kRunRows, kPadding);
  Client old(primary(), tree_, Isolation::kRepeatableRead);
  old.rows();
  for (std::uint64_t run = 0; run < kRuns; ++run) {
    remove_range(run * kRunRows + 1, (run + 1) * kRunRows, kPadding);
  }
  const auto scan = [&] { EXPECT_EQ(Client(primary(), tree_).rows().size(), kRuns); };
  EXPECT_GT(count_visits("scan.before_noting_dead_leaf", scan), 16);
  EXPECT_LE(count_visits("scan.before_noting_dead_leaf", scan), 1);
}

TEST_F(OldSnapshotTest, AnInsertJustBeforeALeafIsNotedAsDeadIsStillFound) {
  fill(0, 3000);
  remove_range(0, 2000);
  Gate noting("scan.before_noting_dead_leaf");
  auto scan = in_background([&] { return first_key(primary()); });
  noting.wait_until_reached();
  fill(5, 6);
  noting.resume();
  EXPECT_EQ(scan.get(), key_of(2000));
  EXPECT_EQ(first_key(primary()), key_of(5));
}

TEST_F(OldSnapshotTest, ATombstoneThatARollbackRestoredIsCleanedUp) {
  fill(0, 3000);
  remove_range(0, 3000);
  Client reviver(primary(), tree_);
  for (std::uint64_t number = 0; number < 3000; ++number) {
    reviver.put_new(key_of(number), "back");
  }
  primary().clean_up();
  reviver.rollback();
  primary().clean_up();
  EXPECT_EQ(allocated_pages(), 1U);
}

// The second leaf's upper fence is long. The first leaf is then filled to the brim, so that it has
// no room for that fence when the second is emptied.
TEST_F(OldSnapshotTest, CleanupPassesOverAMergeThatDoesNotFit) {
  constexpr std::size_t kPadding = 1900;
  Client client(primary(), tree_);
  const std::string value(kMaxValueBytes, 'v');
  for (const char* key : {"a1", "a2", "a3", "a4"}) {
    client.put_new(key, value.substr(0, 3700));
  }
  client.put_new("a5", value.substr(0, 1300));
  client.commit();
  ASSERT_EQ(allocated_pages(), 1U);
  client.put_new("b", value);
  client.put_new("a0", value.substr(0, 1300));
  client.remove("a5");
  client.commit();
  fill(0, 40, kPadding);
  client.remove("b");
  client.commit();
  remove_range(0, 20, kPadding);

  const Rows rows = client.rows();
  const std::uint64_t pages_before = allocated_pages();
  primary().clean_up();
  EXPECT_TRUE(client.rows() == rows);
  EXPECT_LT(allocated_pages(), pages_before);
}

TEST_F(OldSnapshotTest, ADroppedTreeLastsAsLongAsItsReaders) {
  fill(0, 400, 1500);
  Client old(primary(), tree_, Isolation::kRepeatableRead);
  const Rows all = old.rows();
  Client dropper(primary(), tree_);
  dropper.drop_tree(tree_);
  dropper.rollback();
  dropper.drop_tree(tree_);
  dropper.commit();
  primary().clean_up();
  EXPECT_TRUE(old.rows() == all);
  old.commit();
  primary().clean_up();
  EXPECT_EQ(allocated_pages(), 0U);
}

TEST_F(OldSnapshotTest, DroppedTreesCountAsRetainedButNoOneDropEndsASnapshot) {
  options_.retention_bytes = 1 << 20;
  restart_primary();
  const TreeId first = tree_;
  fill(0, 1000, 1500);
  Client ddl(primary(), tree_);
  tree_ = ddl.create_tree();
  ddl.commit();
  fill(0, 1000, 1500);
  primary().clean_up();
  const auto tree_bytes = static_cast<double>(allocated_pages() * pages::kPageBytes) / 2;
  Client old(primary(), first, Isolation::kRepeatableRead);
  const Rows all = old.rows();

  ddl.drop_tree(first);
  ddl.commit();
  primary().clean_up();
  catch_up();
  EXPECT_NEAR(primary().horizon_holders().front().retained_bytes, tree_bytes, tree_bytes / 10);
  EXPECT_NEAR(replica().retained_bytes(), tree_bytes, tree_bytes / 10);
  EXPECT_TRUE(old.rows() == all);

  ddl.drop_tree(tree_);
  ddl.commit();
  primary().clean_up();
  EXPECT_EQ(state_of([&] { old.rows(); }), "40001");
}

TEST_F(OldSnapshotTest, DeletedRowsStillCountAsRetainedAfterARestart) {
  Client client(primary(), tree_);
  for (std::uint64_t number = 0; number < 600; ++number) {
    client.put_new(key_of(number), std::string(3000, 'v'));
  }
  client.commit();
  remove_range(0, 300);
  catch_up();
  ASSERT_TRUE(replica().storage().checkpoint_now(kNever));
  remove_range(300, 600);
  catch_up();
  const std::uint64_t retained = replica().retained_bytes();
  EXPECT_GT(retained, 600U * 3000);
  restart_replica();
  catch_up();
  EXPECT_EQ(replica().retained_bytes(), retained);
}

TEST_F(OldSnapshotTest, WhatOnlyWaitsForCleanupIsNotPutDownToASnapshot) {
  fill(0, 3000, 400);
  primary().clean_up();
  const auto kept_for_snapshots = [&] {
    return SnapshotCosts(primary(), Store::Count::kRough).of_oldest().bytes;
  };
  Client old(primary(), tree_, Isolation::kRepeatableRead);
  old.rows();
  remove_range(0, 3000, 400);
  primary().clean_up();
  EXPECT_GT(kept_for_snapshots(), 3000U * 400);
  old.commit();

  Gate cleaning("cleanup.before_page");
  auto cleanup = in_background([&] { primary().clean_up(); });
  cleaning.wait_until_reached();
  EXPECT_GT(primary().retained_bytes(), 3000U * 400);
  EXPECT_EQ(kept_for_snapshots(), 0U);
  cleaning.resume();
  cleanup.get();
}

TEST_F(OldSnapshotTest, CleanupAfterAnOldSnapshotReadsOnlyThePagesOfDeletes) {
  options_.old_snapshot_transactions = 0;
  restart_primary();
  fill(0, 101);
  primary().clean_up();
  Client writer(primary(), tree_);
  for (std::uint64_t number = 1; number <= 100; ++number) {
    writer.set(key_of(0), std::string(kMaxValueBytes, static_cast<char>(number)));
    writer.remove(key_of(number));
    writer.commit();
  }
  EXPECT_EQ(count_visits("cleanup.before_page", [&] { primary().clean_up(); }), 1);
  EXPECT_EQ(primary().retained_bytes(), 0U);
}

TEST_F(OldSnapshotTest, ABuiltTreeIsReadableAndARollbackFreesIt) {
  Rows rows;
  for (std::uint64_t number = 0; number < 3000; ++number) {
    rows[key_of(number, 900)] = std::to_string(number);
  }
  Client builder(primary(), tree_);
  auto next = rows.begin();
  const TreeId built = builder.build_tree([&]() -> std::optional<Entry> {
    if (next == rows.end()) {
      return std::nullopt;
    }
    const auto& [key, value] = *next++;
    return Entry{key, value};
  });
  EXPECT_TRUE(scan_rows(builder.newest_view(), built, {}, Direction::kBackward) == rows);
  EXPECT_NEAR(builder.newest_view().of(built).estimate_entries(), 3000, 1000);
  builder.rollback();
  primary().clean_up();
  EXPECT_EQ(allocated_pages(), 1U);
}

}  // namespace
}  // namespace baton::txn

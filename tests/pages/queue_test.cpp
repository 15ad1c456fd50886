// Changes that wait beside their pages, against loading, merging, checkpoints and crashes.
#include "pages/changes.h"
#include "pages/counters.h"

namespace baton::pages {
namespace {

using namespace test;

class Queues : public testing::Test {
 protected:
  static constexpr std::uint64_t kPages = 400;

  // Every page is stored with a count of one, and the pool has had to evict.
  Queues() {
    counters_.emplace(tiny_storage(*disk_));
    counters_->lead();
    add_to_all();
    EXPECT_TRUE(counters_->storage.checkpoint_now(kNever));
  }

  void add_to_all() {
    for (std::uint64_t page = 0; page < kPages; page += 2) {
      add(page);
    }
  }
  void add(std::uint64_t page) {
    const Lsn position = counters_->add(PageId{page}, PageId{page + 1});
    counters_->storage.log().wait_saved(position, kNever, kUninterrupted);
  }
  void evict(std::uint64_t page) {
    for (std::uint64_t other = 0; pool().is_cached(PageId{page}); ++other) {
      counters_->count(PageId{kPages + other % 1000});
    }
  }
  void expect_all(std::uint64_t count) {
    for (std::uint64_t page = 0; page < kPages; ++page) {
      ASSERT_EQ(counters_->count(PageId{page}), count) << "page " << page;
    }
  }
  void cut_power(std::uint64_t seed) {
    auto after_cut = disk_->after_power_cut(seed);
    counters_.reset();
    disk_ = std::move(after_cut);
    counters_.emplace(tiny_storage(*disk_));
  }
  BufferPool& pool() { return counters_->storage.pool(); }
  const Tally& tally() { return counters_->storage.tally(); }

  const Deadline made_ = Clock::now();
  std::unique_ptr<SimDisk> disk_ = std::make_unique<SimDisk>();
  std::optional<Counters> counters_;
};

TEST_F(Queues, LightlyChangedPagesAreEvictedWithoutBeingWritten) {
  const std::uint64_t written = tally().pages_written;
  const std::uint64_t merged = tally().merges;
  for (std::uint64_t page = 0; page < 3 * kPages; page += 2) {
    // Queues grow only into spare frames, and the sweeper that makes those may be short of CPU.
    ASSERT_TRUE(eventually([&] { return pool().spare_frames() >= 2; }));
    add(page % kPages);
  }
  expect_all(4);
  const std::uint64_t written_since = tally().pages_written - written;
  // On a slow machine this load counts as quiet after five seconds, and the merger uses the time.
  const bool was_quiet = Clock::now() >= made_ + std::chrono::seconds(5);
  EXPECT_LT(written_since, kPages / 4 + (was_quiet ? tally().merges - merged : 0));
}

TEST_F(Queues, ACheckpointKeepsThemSoRecoveryNeedsNeitherLogNorPages) {
  add_to_all();
  add_to_all();
  ASSERT_TRUE(counters_->storage.checkpoint_now(kNever));
  add_to_all();
  cut_power(1);
  counters_->lead();
  EXPECT_EQ(tally().misses, 0U);
  EXPECT_GT(counters_->storage.queued_change_bytes(), 0U);
  expect_all(4);
}

TEST_F(Queues, TheyStayWithinTheirShareOfMemoryAndAreMergedAsItFills) {
  constexpr int kRounds = 70;
  for (int round = 0; round < kRounds; ++round) {
    add_to_all();
    ASSERT_LE(counters_->storage.queued_change_bytes(), pool().capacity() / 4 * kPageBytes);
  }
  EXPECT_TRUE(eventually([&] { return tally().merges > 0; }));
  expect_all(1 + kRounds);
}

// The page takes one change, which is queued, or so many that it is written whole.
TEST_F(Queues, APageThatChangesWhileItIsReadComesInWithTheChange) {
  std::uint64_t expected = 1;
  for (const char* point : {"pages.load.located", "pages.load.read"}) {
    for (const int changes : {1, 100}) {
      evict(0);
      bool first = true;
      const ScheduleHook hook(point, [&, self = std::this_thread::get_id()] {
        if (std::this_thread::get_id() == self && std::exchange(first, false)) {
          for (int change = 0; change < changes; ++change) {
            add(0);
          }
          evict(0);
        }
      });
      EXPECT_EQ(counters_->count(PageId{0}), expected += changes) << point;
    }
  }
}

TEST_F(Queues, ReplayCannotQueueForAPageThatIsInThePool) {
  counters_->count(PageId{0});
  EXPECT_FALSE(pool().defer(PageId{0}, counters_->storage.log().saved(), "change"));
}

// With no pool, so that the order of queueing, writing and committing is the test's own.
class StoredQueues : public testing::Test {
 protected:
  static constexpr PageId kPage{7};

  StoredQueues() {
    store_.prepare();
    write(1);
  }

  void write(std::uint64_t count) { write(store_, count); }
  static void write(LocalStore& store, std::uint64_t count) {
    std::string image;
    ByteWriter(image).fixed(count).fixed(kPage).bytes(page_body(kPage, count));
    store.write(std::array{PageImage{kPage, image.data()}});
  }
  void queue(std::uint64_t count) { queue(store_, count); }
  static void queue(LocalStore& store, std::uint64_t count) {
    std::string change;
    std::string list;
    ByteWriter(change).fixed(kPage).varint(count - 1);
    add_change(Lsn{count}, change, list);
    ASSERT_TRUE(store.queue(kPage, list));
  }
  void commit() {
    ASSERT_TRUE(store_.commit({}, [] { return true; }));
  }
  std::uint64_t count_after_crash() {
    const auto after_cut = disk_.after_power_cut(0);
    BareStore reopened(Folder(tiny_storage(*after_cut), Folder::Purpose::kOpen));
    return count_in(reopened);
  }
  static std::uint64_t count_in(LocalStore& store) {
    std::string page(kPageBytes, 'x');
    store.read(kPage, page.data());
    return load<std::uint64_t>(&page[kPageHeaderBytes]);
  }

  SimDisk disk_;
  Folder folder_{tiny_storage(disk_), Folder::Purpose::kOpen};
  log::Log log_{folder_.log_options(), log::kLogStart};
  BareStore store_{folder_};
};

TEST_F(StoredQueues, APageThatIsMergedDuringACommitLosesNothing) {
  queue(2);
  const ScheduleHook hook("pages.commit.journal_written", [&] { write(2); });
  commit();
  EXPECT_EQ(count_after_crash(), 2U);
}

TEST_F(StoredQueues, RecoveryDoesNotQueueAgainWhatTheJournalHas) {
  queue(2);
  queue(3);
  ASSERT_TRUE(store_.commit({.redo = Lsn{1}}, [] { return true; }));
  const auto after_cut = disk_.after_power_cut(0);
  BareStore reopened(Folder(tiny_storage(*after_cut), Folder::Purpose::kOpen));
  const std::uint64_t bytes = reopened.tree_slices()[0]->queued().bytes;
  for (const std::uint64_t count : {2, 3, 4}) {
    queue(reopened, count);
  }
  EXPECT_EQ(reopened.tree_slices()[0]->queued().bytes, bytes / 2 * 3);
}

// Its queue goes when it is written, so what the journal had must then be queued again.
TEST_F(StoredQueues, RecoveryQueuesAgainForAPageThatItHasWrittenAfresh) {
  queue(2);
  ASSERT_TRUE(store_.commit({.redo = Lsn{1}}, [] { return true; }));
  const auto after_cut = disk_.after_power_cut(0);
  BareStore reopened(Folder(tiny_storage(*after_cut), Folder::Purpose::kOpen));
  write(reopened, 1);
  queue(reopened, 2);
  EXPECT_EQ(count_in(reopened), 2U);
}

// Recovery makes a page afresh where the log does, and so can write an older one than was stored.
TEST_F(StoredQueues, AQueueIsNotAppliedToAnEarlierPageThanItsOwn) {
  write(5);
  queue(6);
  commit();
  write(2);
  commit();
  EXPECT_EQ(count_after_crash(), 2U);
}

TEST_F(StoredQueues, TheJournalDoesNotGrowWithTheChangesThatHaveBeenMerged) {
  std::uint64_t count = 1;
  for (int round = 0; round < 300; ++round) {
    write(count);
    for (int change = 0; change < 100; ++change) {
      queue(++count);
    }
    commit();
    ASSERT_EQ(count_after_crash(), count);
  }
  EXPECT_LT(disk_.bytes_in("/node/pages"), 600U << 10);
}

TEST_F(StoredQueues, AJournalThatTakesSeveralReadsGivesEveryQueueBack) {
  std::mt19937_64 random(1);
  std::map<PageId, std::string> queues;
  for (std::uint64_t position = 1; position <= 600; ++position) {
    const PageId page{100 + random() % 200};
    if (!queues.contains(page)) {
      std::string image;
      ByteWriter(image).fixed(Lsn{}).fixed(page).bytes(page_body(page, 1));
      store_.write(std::array{PageImage{page, image.data()}});
    }
    const std::size_t room = ChangeQueues::kMostBytes - queues[page].size();
    std::string list;
    add_change(Lsn{position}, std::string(random() % room / 2, static_cast<char>(position)), list);
    ASSERT_TRUE(store_.queue_anyway(page, list));
    queues[page] += list;
    if (position % 100 == 0) {
      commit();
    }
  }
  const auto after_cut = disk_.after_power_cut(0);
  const BareStore reopened(Folder(tiny_storage(*after_cut), Folder::Purpose::kOpen));
  EXPECT_EQ(reopened.chunks.used_bytes(), store_.chunks.used_bytes());
  for (const auto& [page, queue] : queues) {
    std::string found;
    reopened.queue_for(page, reopened.locate(page), {}, found);
    ASSERT_TRUE(found == queue) << raw(page);
  }
}

// Many slices, each with enough pages for amendments and enough commits for folds.
TEST(StoredSlices, EveryCommitOfScatteredWritesAndChangesSurvivesAPowerCut) {
  std::mt19937_64 random(1);
  auto disk = std::make_unique<SimDisk>();
  std::vector<std::unique_ptr<SimDisk>> old_disks;  // Each outlives its store.
  std::map<PageId, std::uint64_t> counts;
  const auto any_page = [&] {
    const std::uint64_t slice = random() % 4 == 0 ? random() % 20 : 0;
    return PageId{slice * pages_in_slice(PageId{}) + random() % (slice == 0 ? 1200 : 3) * 4};
  };
  std::string page(kPageBytes, '\0');
  for (int life = 0; life < 3; ++life) {
    const Folder folder(tiny_storage(*disk), Folder::Purpose::kOpen);
    const log::Log log(folder.log_options(), log::kLogStart);
    BareStore store(folder);
    store.prepare();
    for (const auto& [id, count] : counts) {
      store.read(id, page.data());
      ASSERT_EQ(load<std::uint64_t>(&page[kPageHeaderBytes]), count) << raw(id);
    }
    for (int step = 0; step < 8000 && life < 2; ++step) {
      const PageId id = any_page();
      const std::uint64_t count = ++counts[id];
      std::string bytes;
      if (count == 1 || random() % 8 == 0) {
        ByteWriter(bytes).fixed(count).fixed(id).fixed(count);
        store.write(std::array{PageImage{id, bytes.append(kPageBytes, '\0').data()}});
      } else {
        std::string change;
        ByteWriter(change).fixed(id).varint(count - 1);
        add_change(Lsn{count}, change.append(random() % 200, 'x'), bytes);
        ASSERT_TRUE(store.queue(id, bytes));
      }
      if (step % 50 == 49) {
        ASSERT_TRUE(store.commit({}, [] { return true; }));
      }
    }
    ASSERT_THAT(store.check_own_files(), testing::IsEmpty());
    ASSERT_THAT(store.tree_slices()[0]->root().folds, testing::Not(testing::IsEmpty()));
    ASSERT_THAT(store.tree_slices()[0]->root().amendments, testing::Not(testing::IsEmpty()));
    old_disks.push_back(std::exchange(disk, disk->after_power_cut(life)));
  }
}

}  // namespace
}  // namespace baton::pages

// Queues that are stored in bundles, against reads, writes, checkpoints, damage and power cuts.
#include <gmock/gmock.h>

#include "base/forms.h"
#include "pages/changes.h"
#include "pages/counters.h"
#include "pages/neighbour_reads.h"

namespace baton::pages {
namespace {

using namespace test;
using Bundling = Slice::Bundling;

// With no pool, so that the order of everything is the test's own. A page's count is its position.
class BareBundles : public testing::Test {
 protected:
  static constexpr std::uint64_t kPages = 40;
  static constexpr const char* kFile = "/node/pages/0000000000000000";

  BareBundles() {
    open();
    for (std::uint64_t page = 0; page < kPages; ++page) {
      write(page);
    }
    commit();
  }

  void open() {
    folder_.emplace(tiny_storage(*disk_), Folder::Purpose::kOpen);
    log_.emplace(folder_->log_options(), log::kLogStart);
    store_.emplace(*folder_);
    store_->prepare();
  }
  void cut_power() {
    auto after_cut = disk_->take_power_cut();
    store_.reset();
    log_.reset();
    folder_.reset();
    disk_ = std::move(after_cut);
    open();
  }
  void write(std::uint64_t page) {
    std::string image;
    const std::uint64_t count = ++counts_[page];
    ByteWriter(image).fixed(count).fixed(PageId{page}).bytes(page_body(PageId{page}, count));
    store_->write(std::array{PageImage{PageId{page}, image.data()}});
  }
  std::string next_change(std::uint64_t page, std::size_t padding) {
    std::string change;
    std::string list;
    ByteWriter(change).fixed(PageId{page}).varint(counts_[page]).bytes(std::string(padding, 'x'));
    add_change(Lsn{++counts_[page]}, change, list);
    return list;
  }
  void queue(std::uint64_t page, std::size_t padding = 0) {
    ASSERT_TRUE(store_->queue(PageId{page}, next_change(page, padding)));
  }
  void queue_for_all() {
    for (std::uint64_t page = 0; page < kPages; ++page) {
      queue(page, 100);
    }
  }
  Slice& slice() { return *store_->tree_slices().front(); }
  std::size_t bundle(Bundling how, std::size_t next = 0, std::size_t most = kPages) {
    return slice().bundle(slice().list_groups(next, most, how), how).groups;
  }
  void commit() {
    ASSERT_TRUE(store_->commit({}, [] { return true; }));
  }
  static std::uint64_t count_in(PageId page, std::string_view bytes) {
    const auto count = load<std::uint64_t>(&bytes[kPageHeaderBytes]);
    EXPECT_TRUE(bytes.substr(kPageHeaderBytes) == page_body(page, count));
    return count;
  }
  std::uint64_t read(std::uint64_t page) {
    std::string bytes(kPageBytes, 'x');
    store_->read(PageId{page}, bytes.data());
    return count_in(PageId{page}, bytes);
  }
  // In each of the three ways that copies, backups and checks read.
  void expect_all() {
    std::vector<PageId> pages;
    std::string bytes(kPageBytes, 'x');
    for (std::uint64_t page = 0; page < kPages; ++page) {
      ASSERT_EQ(read(page), counts_[page]) << "page " << page;
      PackedPages one;
      store_->read(pages.emplace_back(PageId{page}), one);
      ASSERT_TRUE(
          unpack_page(&kCounterFormat, one.ids[0], one.extents[0], one.bytes, bytes.data()));
      ASSERT_EQ(count_in(PageId{page}, bytes), counts_[page]) << "page " << page;
    }
    const auto visit = [&](const StoredPage& page) {
      ASSERT_TRUE(page.unpack(&kCounterFormat, bytes.data()));
      ASSERT_EQ(count_in(page.id, bytes), counts_[raw(page.id)]) << "page " << raw(page.id);
    };
    EXPECT_THAT(read_neighbours(*store_, pages, visit), testing::IsEmpty());
  }
  void damage_at(std::uint64_t offset) {
    disk_->tamper(kFile, [&](std::string& bytes) { bytes[offset] ^= 1; });
  }

  std::unique_ptr<SimDisk> disk_ = std::make_unique<SimDisk>();
  std::optional<Folder> folder_;
  std::optional<log::Log> log_;
  std::optional<BareStore> store_;
  std::array<std::uint64_t, kPages> counts_{};
};

TEST_F(BareBundles, SpillingFreesTheMemoryAndAStartLoadsOnlyLaterChanges) {
  queue_for_all();
  EXPECT_EQ(bundle(Bundling::kSpill), kPages / ChangeQueues::kGroupPages);
  EXPECT_EQ(store_->chunks.used_bytes(), 0U);
  queue(3);
  commit();
  cut_power();
  EXPECT_EQ(slice().queued().pages, 1U);
  expect_all();
  EXPECT_EQ(bundle(Bundling::kLoad), kPages / ChangeQueues::kGroupPages);
  EXPECT_EQ(slice().queued().bytes_on_disk, 0U);
  expect_all();
}

TEST_F(BareBundles, ABundleThatIsReplacedDuringACommitIsNotWrittenOver) {
  queue_for_all();
  bundle(Bundling::kSpill);
  const auto committed = counts_;
  {
    const ScheduleHook hook("pages.commit.journal_written", [&] {
      queue_for_all();
      bundle(Bundling::kSpill);
    });
    commit();
  }
  for (int round = 0; round < 400; ++round) {
    bundle(Bundling::kMove);
  }
  cut_power();
  counts_ = committed;
  expect_all();
}

// Recovery makes a page afresh where the log does, and so can write an older one than was stored.
TEST_F(BareBundles, APieceIsNotAppliedToAPageThatWasWrittenAfterTheJournal) {
  write(3);
  write(3);
  queue(3);
  bundle(Bundling::kSpill);
  {
    const ScheduleHook hook("pages.commit.journal_written", [&] {
      counts_[3] = 1;
      write(3);
    });
    commit();
  }
  cut_power();
  expect_all();
  bundle(Bundling::kLoad);
  expect_all();
}

TEST_F(BareBundles, AGroupWhosePageIsWrittenMeanwhileIsPassedOver) {
  queue_for_all();
  const ScheduleHook hook("pages.bundle.written", [&] {
    write(3);
    queue(3, 200);
    queue(9);
  });
  EXPECT_EQ(bundle(Bundling::kSpill), kPages / ChangeQueues::kGroupPages - 1);
  expect_all();
}

TEST_F(BareBundles, DamageToAPieceIsItsPagesAloneAndIsNeverCopied) {
  queue_for_all();
  bundle(Bundling::kSpill);
  const StoredQueue piece = store_->locate(PageId{3}).queue;
  damage_at(piece.offset + piece.bytes - 1);
  queue_for_all();
  for (const Bundling how : {Bundling::kSpill, Bundling::kLoad, Bundling::kMove}) {
    EXPECT_EQ(bundle(how, 0, 1), 0U);
    EXPECT_THROW(read(3), SqlError);
    EXPECT_EQ(read(2), counts_[2]);
    EXPECT_THAT(read_neighbours(*store_, std::array{PageId{2}, PageId{3}}, [](const auto&) {}),
                testing::ElementsAre(PageId{3}));
  }
  damage_at(piece.offset + piece.bytes - 1);
  expect_all();
}

TEST_F(BareBundles, AnOlderBundleInItsPlaceIsDamage) {
  queue(0);
  bundle(Bundling::kSpill);
  const StoredQueue older = store_->locate(PageId{0}).queue;
  write(0);
  queue(0);
  bundle(Bundling::kSpill);
  const StoredQueue newer = store_->locate(PageId{0}).queue;
  ASSERT_EQ(older.bytes, newer.bytes);
  disk_->tamper(kFile, [&](std::string& bytes) {
    bytes.replace(newer.offset, newer.bytes, bytes.substr(older.offset, older.bytes));
  });
  EXPECT_THROW(read(0), SqlError);
}

TEST_F(BareBundles, ACheckMendsABundleThatMemoryHasToo) {
  queue_for_all();
  bundle(Bundling::kSpill);
  const StoredQueue piece = store_->locate(PageId{3}).queue;
  bundle(Bundling::kLoad);
  commit();
  EXPECT_THAT(store_->check_own_files(), testing::IsEmpty());
  damage_at(piece.offset);
  EXPECT_THAT(store_->check_own_files(), testing::SizeIs(1));
  commit();
  cut_power();
  expect_all();
}

TEST_F(BareBundles, AQueueThatOutgrowsItsBundleGoesOnInMemoryAndInFiles) {
  for (const Bundling how : {Bundling::kSpill, Bundling::kStore}) {
    write(3);
    for (int round = 0; round < 150; ++round) {
      store_->make_room(PageId{3}, 1100);
      ASSERT_TRUE(store_->queue_anyway(PageId{3}, next_change(3, 1000)));
      bundle(round % 7 == 6 ? Bundling::kLoad : how);
      if (round % 25 == 0) {
        commit();
        cut_power();
      }
      ASSERT_EQ(read(3), counts_[3]);
    }
  }
}

TEST_F(BareBundles, TheyMoveDownSoThatTheFileShrinks) {
  for (std::uint64_t page = 1000; page < 2000; ++page) {
    std::string image;
    ByteWriter(image).fixed(Lsn{1}).fixed(PageId{page}).bytes(page_body(PageId{page}, 1));
    store_->write(std::array{PageImage{PageId{page}, image.data()}});
  }
  queue_for_all();
  bundle(Bundling::kSpill);
  commit();
  const std::uint64_t before = disk_->bytes_in("/node/pages");
  for (std::uint64_t page = 1000; page < 2000; ++page) {
    store_->erase(PageId{page});
  }
  for (int round = 0; round < 4; ++round) {
    commit();
    while (store_->give_back_space()) {
    }
  }
  EXPECT_LT(disk_->bytes_in("/node/pages"), before / 4);
  cut_power();
  expect_all();
}

class RandomBundles : public BareBundles, public testing::WithParamInterface<int> {};

// Other steps also come in the midst of commits, reads and bundling.
TEST_P(RandomBundles, EveryPageIsRightAndSurvivesPowerCutsAsItWasCommitted) {
  std::mt19937_64 random(GetParam());
  const auto step = [&] {
    const std::uint64_t page = random() % kPages;
    if (const std::uint64_t choice = random() % 16; choice < 2) {
      write(page);
    } else if (choice < 12) {
      queue(page, random() % 400);
    } else {
      bundle(static_cast<Bundling>(choice % 4), page / 8 * 8, 1 + random() % 3);
    }
  };
  bool is_nested = false;
  const auto interrupt = [&] {
    if (!std::exchange(is_nested, true)) {
      for (auto steps = random() % 2 * (random() % 12); steps > 0; --steps) {
        step();
      }
      is_nested = false;
    }
  };
  for (int life = 0; life < 6 && !HasFailure(); ++life) {
    auto committed = counts_;
    disk_->plan_power_cut(static_cast<int>(random() % 400), random());
    while (!disk_->power_was_cut() && !HasFailure()) {
      const ScheduleHook journal("pages.commit.journal_written", interrupt);
      const ScheduleHook replacing("pages.commit.before_replace", interrupt);
      const ScheduleHook bundling("pages.bundle.written", interrupt);
      const ScheduleHook reading("pages.read.queue_located", interrupt);
      step();
      const auto before = counts_;
      const std::uint64_t page = random() % kPages;
      const std::uint64_t count = read(page);
      ASSERT_THAT(count, testing::AllOf(testing::Ge(before[page]), testing::Le(counts_[page])));
      if (random() % 12 == 0) {
        commit();
        committed = disk_->power_was_cut() ? committed : before;
      }
    }
    expect_all();
    cut_power();
    for (std::uint64_t page = 0; page < kPages; ++page) {
      counts_[page] = read(page);
      ASSERT_GE(counts_[page], committed[page]) << "page " << page;
    }
    ASSERT_THAT(store_->check_own_files(), testing::IsEmpty());
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomBundles, testing::Range(0, 10));

// With a pool of the least size, whose queues have 256 kB.
class PooledBundles : public testing::Test {
 protected:
  // With replicas, it keeps the oldest cluster version.
  void open(std::uint64_t pages, log::Log::Replicas replicas = log::Log::Replicas::kNone) {
    options_.disk = disk_.get();
    counters_.emplace(options_);
    counters_->lead(replicas);
    pages_ = pages;
    for (std::uint64_t page = 0; page < pages_; page += 2) {
      storage().log().acknowledge(counters_->add(PageId{page}, PageId{page + 1}));
    }
    ASSERT_TRUE(storage().checkpoint_now(kNever));
  }
  // As replay does, so that no page is read.
  void queue_for_all(std::uint64_t count_before) {
    for (std::uint64_t page = 0; page < pages_; ++page) {
      storage().pool().release(PageId{page});
    }
    for (std::uint64_t page = 0; page < pages_; page += 2) {
      std::string payload;
      ByteWriter(payload).fixed(PageId{page}).fixed(PageId{page + 1});
      const Lsn position = storage().log().append(log::RecordType::kPages, payload);
      storage().log().acknowledge(position);
      storage().log().wait_saved(position, kNever, kUninterrupted);
      for (const PageId id : {PageId{page}, PageId{page + 1}}) {
        std::string change;
        ByteWriter(change).fixed(id).varint(count_before).bytes(std::string(100, 'x'));
        bool is_queued = false;
        ASSERT_TRUE(eventually([&] {
          storage().pool().release(id);
          return is_queued = is_queued || storage().pool().defer(id, position, change);
        }));
      }
    }
  }
  void expect_all(std::uint64_t count) {
    for (std::uint64_t page = 0; page < pages_; ++page) {
      ASSERT_EQ(counters_->count(PageId{page}), count) << "page " << page;
    }
  }
  void cut_power() {
    auto after_cut = disk_->after_power_cut(1);
    counters_.reset();
    disk_ = std::move(after_cut);
    options_.disk = disk_.get();
    counters_.emplace(options_);
  }
  Storage& storage() { return counters_->storage; }
  Slice& slice() { return *storage().local().tree_slices().front(); }

  std::unique_ptr<SimDisk> disk_ = std::make_unique<SimDisk>();
  StorageOptions options_ = tiny_storage(*disk_);
  std::optional<Counters> counters_;
  std::uint64_t pages_ = 0;
};

TEST_F(PooledBundles, QueuesWithLittleMemoryAreSpilledAndNotMerged) {
  open(3000);
  for (std::uint64_t count = 1; count < 5; ++count) {
    queue_for_all(count);
  }
  EXPECT_GT(storage().tally().bundle_bytes_written, 0U);
  EXPECT_LT(storage().tally().merges, pages_ / 2);
  expect_all(5);
  EXPECT_GT(storage().tally().queues_read, 0U);
}

TEST_F(PooledBundles, TheQueuesOfPagesThatOftenMissAreNotSpilled) {
  constexpr PageId kOften{800};
  open(3000);
  for (std::uint64_t count = 1; count < 5; ++count) {
    for (int misses = 0; misses < 250; ++misses) {
      storage().pool().release(kOften);
      ASSERT_EQ(counters_->count(kOften), count);
    }
    queue_for_all(count);
  }
  EXPECT_GT(storage().tally().bundle_bytes_written, 0U);
  const std::uint64_t before = storage().tally().queues_read;
  EXPECT_EQ(counters_->count(kOften), 5U);
  EXPECT_EQ(storage().tally().queues_read, before);
  expect_all(5);
}

TEST_F(PooledBundles, NoneIsMadeBeforeTheClustersVersionAllowsIt) {
  options_.spilling = Spilling::kAtRandom;
  open(3000, log::Log::Replicas::kSynchronous);
  ASSERT_LT(storage().log().version(), version_of(NewForm::kBundles));
  queue_for_all(1);
  EXPECT_FALSE(slice().has_had_bundles());
  expect_all(2);
}

TEST_F(PooledBundles, AStartReadsAShortJournalAndTheRestComesBackAfterwards) {
  options_.journal_bytes = 16 << 10;
  open(400);
  for (std::uint64_t count = 1; count < 5; ++count) {
    queue_for_all(count);
  }
  // The log grows meanwhile, since an idle node would merge its queues.
  const auto stay_busy = [&] { counters_->add(PageId{1000}, PageId{1001}); };
  ASSERT_TRUE(eventually([&] {
    stay_busy();
    // A journal that shrank only after the checkpoint is still long on the disk.
    const bool was_short = slice().journal_bytes() <= options_.journal_bytes;
    return storage().checkpoint_now(kNever) && was_short &&
           slice().journal_bytes() <= options_.journal_bytes;
  }));
  EXPECT_GT(slice().queued().bytes, 400U * 400);
  EXPECT_EQ(slice().queued().bytes_on_disk, 0U);
  {
    const auto after_cut = disk_->after_power_cut(0);
    const BareStore reopened(Folder(tiny_storage(*after_cut), Folder::Purpose::kOpen));
    EXPECT_LT(reopened.chunks.used_bytes(), 2 * options_.journal_bytes);
  }
  cut_power();
  counters_->lead();
  ASSERT_TRUE(eventually([&] {
    stay_busy();
    return slice().queued().bytes_on_disk == 0;
  }));
  EXPECT_GT(slice().queued().bytes, 400U * 400);
  expect_all(5);
}

// The queues' usual limit is a quarter of the pool, and each passes the length that is merged.
TEST_F(PooledBundles, RecoveryHasMoreRoomForQueuesAndSoReadsNoPage) {
  constexpr std::uint64_t kRounds = 24;
  options_.memory_bytes = 9 << 20;
  open(1000);
  cut_power();
  counters_->lead();
  storage().room().note_replayed(log::kLogStart);
  for (std::uint64_t count = 1; count <= kRounds; ++count) {
    queue_for_all(count);
  }
  EXPECT_GT(storage().queued_change_bytes(), storage().pool().capacity() / 3 * kPageBytes);
  EXPECT_EQ(storage().tally().misses, 0U);
  storage().room().note_leading();
  EXPECT_TRUE(eventually([&] { return storage().tally().merges > 0; }));
  expect_all(1 + kRounds);
}

TEST_F(PooledBundles, AQueueThatIsSpilledWhileItsPageIsReadComesInWhole) {
  open(400);
  std::uint64_t count = 1;
  for (const char* point : {"pages.load.located", "pages.load.read"}) {
    for (const Bundling how : {Bundling::kSpill, Bundling::kSpill, Bundling::kLoad}) {
      pages_ = 2;
      queue_for_all(count++);
      bool first = true;
      const ScheduleHook hook(point, [&, self = std::this_thread::get_id()] {
        if (std::this_thread::get_id() == self && std::exchange(first, false)) {
          slice().bundle(std::array{std::size_t{0}}, how);
        }
      });
      expect_all(count);
    }
  }
}

}  // namespace
}  // namespace baton::pages

#include <latch>

#include "pages/counters.h"
#include "pages/slice.h"
#include "runtime/scheduler.h"

namespace baton::pages {
namespace {

using namespace test;

constexpr std::uint64_t kMoreThanThePool = 200;

class Pool : public testing::Test {
 protected:
  void add_to_pages(std::uint64_t first, std::uint64_t count) {
    for (std::uint64_t page = first; page < first + count; page += 2) {
      counters.add(PageId{page}, PageId{page + 1});
    }
  }

  SimDisk disk;
  Counters counters{tiny_storage(disk)};
  BufferPool& pool = counters.storage.pool();
};

TEST_F(Pool, AWriteInvalidatesReadersOfThatPageOnly) {
  const ReadGuard changed = pool.read(PageId{1});
  const ReadGuard other = pool.read(PageId{2});
  {
    const std::optional<WriteGuard> writer = changed.try_upgrade();
    ASSERT_TRUE(writer);
    EXPECT_EQ(writer->id(), PageId{1});
    EXPECT_FALSE(changed.valid());
    EXPECT_FALSE(changed.try_upgrade());
    EXPECT_FALSE(pool.read_if_cached(PageId{1}));
  }
  EXPECT_FALSE(changed.valid());
  EXPECT_FALSE(changed.try_upgrade());
  EXPECT_TRUE(other.valid());
  EXPECT_TRUE(pool.read_if_cached(PageId{1}));
}

TEST_F(Pool, AnEvictedPageInvalidatesItsReadersAndComesBack) {
  counters.lead();
  add_to_pages(0, 2);
  const ReadGuard guard = pool.read(PageId{0});
  add_to_pages(2, 2 * kMoreThanThePool);
  // The evictor's thread may have claimed the page, and then not have run since.
  EXPECT_TRUE(eventually([&] {
    add_to_pages(2, kMoreThanThePool);
    return !pool.is_cached(PageId{0});
  }));
  EXPECT_FALSE(guard.valid());
  EXPECT_FALSE(pool.read_if_cached(PageId{0}));
  EXPECT_EQ(counters.count(PageId{0}), 1U);
}

TEST_F(Pool, CreateGivesZerosWhetherThePageIsCachedOrStored) {
  counters.lead();
  add_to_pages(0, kMoreThanThePool);
  for (const PageId page : {PageId{0}, PageId{kMoreThanThePool - 1}}) {
    const WriteGuard guard = pool.create(page);
    EXPECT_EQ(std::string(guard.data(), kPageBytes), std::string(kPageBytes, '\0'));
  }
}

TEST_F(Pool, FetchLoadsStoredPages) {
  counters.lead();
  add_to_pages(0, 2 * kMoreThanThePool);
  ASSERT_TRUE(counters.storage.checkpoint_now(kNever));
  ASSERT_FALSE(pool.read_if_cached(PageId{0}));
  pool.fetch(std::array{PageId{0}, PageId{7}, PageId{0}});
  EXPECT_TRUE(pool.read_if_cached(PageId{0}) && pool.read_if_cached(PageId{7}));
  EXPECT_EQ(counters.count(PageId{0}), 1U);
}

TEST_F(Pool, DroppedVersionPagesReadAsZerosAndGiveBackTheirFiles) {
  counters.lead();
  const std::uint64_t slice = pages_in_slice(kFirstVersionPage);
  const std::array pages{version_page(0), version_page(slice), version_page(slice + 1)};
  for (const PageId page : pages) {
    counters.add(PageId{0}, page);
  }
  ASSERT_TRUE(counters.storage.checkpoint_now(kNever));
  EXPECT_EQ(disk.list("/node/pages").size(), 3U);

  pool.drop_versions_before(pages[2]);
  EXPECT_EQ(counters.count(pages[0]), 0U);
  EXPECT_EQ(counters.count(pages[1]), 0U);
  EXPECT_TRUE(eventually([&] { return disk.list("/node/pages").size() == 2; }));

  const auto after_cut = disk.after_power_cut(1);
  Counters reopened(tiny_storage(*after_cut));
  EXPECT_EQ(reopened.count(pages[1]), 0U);
  EXPECT_EQ(reopened.count(pages[2]), 1U);
  EXPECT_EQ(reopened.count(PageId{0}), 3U);
}

TEST_F(Pool, PagesThatKeepChangingOutlastAScanAndThoseChangedOnceDoNot) {
  constexpr std::uint64_t kHotPages = 16;
  constexpr std::uint64_t kChangedOnce = 1000;
  counters.lead();
  add_to_pages(kHotPages, kMoreThanThePool);
  ASSERT_TRUE(counters.storage.checkpoint_now(kNever));
  auto scan = [&, next = std::uint64_t{0}](std::uint64_t pages) mutable {
    counters.storage.log().wait_saved(counters.storage.log().appended(), kNever, kUninterrupted);
    for (; pages > 0; --pages) {
      counters.count(PageId{kHotPages + next++ % kMoreThanThePool});
    }
  };
  for (int round = 0; round < 30; ++round) {
    add_to_pages(0, kHotPages);
    scan(8);
  }
  constexpr std::uint64_t kColdPages = 8;
  add_to_pages(kChangedOnce, kColdPages);
  // A dirty page would also have to wait for the evictor's thread.
  ASSERT_TRUE(counters.storage.checkpoint_now(kNever));
  scan(2 * pool.capacity());
  for (std::uint64_t page = 0; page < kHotPages; ++page) {
    EXPECT_TRUE(pool.is_cached(PageId{page})) << page;
  }
  // The hand may pass a page between its load and its change, which then counts as a second use.
  std::uint64_t kept = 0;
  for (std::uint64_t page = 0; page < kColdPages; ++page) {
    kept += pool.is_cached(PageId{kChangedOnce + page}) ? 1 : 0;
  }
  EXPECT_LE(kept, kColdPages / 2);
}

TEST_F(Pool, UnsavedPagesStayOffTheDiskUntilTheyAreSaved) {
  counters.lead(log::Log::Replicas::kSynchronous);
  log::Log& log = counters.storage.log();
  std::atomic<bool> finished = false;
  const std::jthread writer([&] {
    add_to_pages(0, kMoreThanThePool);
    finished = true;
  });
  ASSERT_TRUE(eventually([&] { return pool.read_if_cached(PageId{61}).has_value(); }));
  EXPECT_FALSE(counters.storage.checkpoint_now(after(std::chrono::milliseconds(50))));
  EXPECT_FALSE(finished);
  EXPECT_EQ(disk.bytes_in("/node/pages"), 0U);

  EXPECT_TRUE(eventually([&] {
    log.acknowledge(log.appended());
    return finished.load();
  }));
  EXPECT_GT(disk.bytes_in("/node/pages"), 0U);
}

TEST_F(Pool, ShutdownFreesAWriterWhenNothingIsSavedAndLeavesNoTrace) {
  counters.lead(log::Log::Replicas::kSynchronous);
  log::Log& log = counters.storage.log();
  std::jthread writer([&] { add_to_pages(0, kMoreThanThePool); });
  counters.storage.begin_shutdown();
  writer.join();
  EXPECT_EQ(counters.count(PageId{0}), 1U);

  const auto after_cut = disk.after_power_cut(4);
  EXPECT_EQ(Counters(tiny_storage(*after_cut)).count(PageId{0}), 0U);
  log.acknowledge(log.appended());
  EXPECT_FALSE(counters.storage.checkpoint_now(kNever));
}

TEST(TinyPool, ThreadsAndFibersLoseNoUpdateBesideCheckpoints) {
  constexpr int kTasks = 16;
  SimDisk disk;
  disk.disturb_reads(1, 50);
  StorageOptions options = tiny_storage(disk);
  options.checkpoint_log_bytes = 128 << 10;
  Counters counters(options);
  counters.lead();
  std::vector<Workload> workloads;
  workloads.reserve(kTasks);
  std::latch finished(kTasks);
  const auto work = [&](Workload& workload) {
    for (std::uint64_t count = 0; count < 300; ++count) {
      workload.add(counters);
      counters.count(version_page(count % Workload::kPagesInEachSpace * 100));
      counters.storage.pool().fetch(std::array{PageId{count % Workload::kPagesInEachSpace * 1500}});
    }
    finished.count_down();
  };
  runtime::Scheduler scheduler(2);
  std::vector<std::jthread> threads;
  for (int task = 0; task < kTasks; task += 2) {
    threads.emplace_back(work, std::ref(workloads.emplace_back(task)));
    scheduler.spawn([&work, &workload = workloads.emplace_back(task + 1)] { work(workload); });
  }
  finished.wait();
  expect_counts(counters, workloads, counters.storage.log().appended());
}

}  // namespace
}  // namespace baton::pages

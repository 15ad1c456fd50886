#include "pages/counters.h"

namespace baton::pages {
namespace {

using namespace test;

TEST(Warmer, APageServerReadsItsTreePagesAfterAStart) {
  constexpr std::uint64_t kPages = 600;
  SimDisk disk;
  StorageOptions options = tiny_storage(disk);
  options.keeping = Keeping::kShards;
  options.memory_bytes = 256 << 20;
  {
    Counters counters(options);
    counters.lead();
    for (std::uint64_t page = 0; page < kPages; ++page) {
      counters.add(PageId{page * 3}, version_page(0));
    }
    ASSERT_TRUE(counters.storage.checkpoint_now(kNever));
  }
  Counters counters(options);
  for (std::uint64_t page = 0; page < kPages; ++page) {
    while (!counters.storage.pool().is_cached(PageId{page * 3})) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    EXPECT_EQ(counters.count(PageId{page * 3}), 1);
  }
  EXPECT_EQ(counters.storage.tally().misses, kPages);
}

TEST(Warmer, ACacheOf64MegabytesIsWorthIt) {
  for (const std::size_t megabytes : {48, 80}) {
    SimDisk disk;
    StorageOptions options = tiny_storage(disk);
    options.memory_bytes = megabytes << 20;
    Counters counters(options);
    const std::size_t cache = counters.storage.pool().capacity() * Frames::kBytesEach;
    EXPECT_EQ(cache >= 64 << 20, megabytes > 64);
    EXPECT_EQ(counters.storage.warmer().is_worthwhile(), megabytes > 64);
  }
}

TEST(Warmer, ANodeThatStartsWithQueuedChangesReadsItsHotPages) {
  constexpr PageId kHot{1};
  constexpr PageId kQueued{2};
  SimDisk disk;
  StorageOptions options = tiny_storage(disk);
  options.memory_bytes = 256 << 20;
  options.remembers_hot_pages = true;
  {
    Counters counters(options);
    counters.lead();
    counters.add(kHot, kQueued);
    ASSERT_TRUE(counters.storage.checkpoint_now(kNever));
    const Lsn position = counters.add(PageId{3}, PageId{4});
    std::string change;
    ByteWriter(change).fixed(kQueued);
    ASSERT_TRUE(counters.storage.log().wait_saved(position, kNever, kUninterrupted));
    counters.storage.pool().release(kQueued);
    ASSERT_TRUE(counters.storage.pool().defer(kQueued, position, change));
    ASSERT_TRUE(counters.storage.checkpoint_now(kNever));
  }
  HotPageFiles(disk, options.dir).write(0, {.stretches = 1, .hot = {kHot}});
  Counters counters(options);
  counters.lead();
  counters.storage.warmer().start();
  ASSERT_TRUE(eventually([&] { return !counters.storage.warmer().is_reloading(); }));
  EXPECT_TRUE(counters.storage.pool().is_cached(kHot));
  EXPECT_EQ(counters.count(kQueued), 2);
}

}  // namespace
}  // namespace baton::pages

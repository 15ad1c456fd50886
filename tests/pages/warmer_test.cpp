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

}  // namespace
}  // namespace baton::pages

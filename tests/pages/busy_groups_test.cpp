#include "pages/busy_groups.h"

#include <gtest/gtest.h>

#include <random>

namespace baton::pages {
namespace {

constexpr std::uint64_t kAllPages = 1'000'000;

// Half of the misses are of so many pages from the first, and the rest are anywhere.
void miss_around(BusyGroups& groups, std::uint64_t first, std::uint64_t pages) {
  std::mt19937_64 random(first);
  for (int each = 0; each < 100'000; ++each) {
    groups.note_miss(PageId{first + random() % pages});
    groups.note_miss(PageId{random() % kAllPages});
  }
}

std::size_t count_busy(const BusyGroups& groups, std::uint64_t first, std::uint64_t end) {
  std::size_t count = 0;
  for (std::uint64_t page = first; page < end; ++page) {
    count += groups.has(PageId{page}) ? 1 : 0;
  }
  return count;
}

TEST(BusyGroups, OnlyThoseWithALargeShareOfTheRecentMissesAre) {
  BusyGroups groups(1024);
  miss_around(groups, 8000, 1600);
  EXPECT_EQ(count_busy(groups, 8000, 9600), 1600U);
  EXPECT_EQ(count_busy(groups, 0, kAllPages), 1600U);
  miss_around(groups, 500'000, 800);
  EXPECT_EQ(count_busy(groups, 500'000, 500'800), 800U);
  EXPECT_EQ(count_busy(groups, 0, kAllPages), 800U);
  miss_around(groups, 0, 40'000);
  EXPECT_EQ(count_busy(groups, 0, kAllPages), 0U);
}

}  // namespace
}  // namespace baton::pages

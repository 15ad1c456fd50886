#include "cli/dump/key_ranges.h"

#include <gmock/gmock.h>

#include <limits>

namespace baton::cli {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(KeyRanges, ASmallTableIsNotSplit) {
  EXPECT_THAT(even_bounds(1, 100, {.rows_per_range = 100, .most_ranges = 8}), IsEmpty());
  EXPECT_THAT(ranges_between("id", {}), ElementsAre(""));
}

TEST(KeyRanges, BoundsAreEven) {
  EXPECT_THAT(even_bounds(1, 100, {.rows_per_range = 25, .most_ranges = 8}),
              ElementsAre("26", "51", "76"));
}

TEST(KeyRanges, TheWidestKeysNeitherOverflowNorPassTheLimit) {
  using Limits = std::numeric_limits<std::int64_t>;
  EXPECT_THAT(even_bounds(Limits::min(), Limits::max(), {.rows_per_range = 1, .most_ranges = 4}),
              ElementsAre("-4611686018427387904", "0", "4611686018427387904"));
}

TEST(KeyRanges, TheOuterRangesAreOpenAndNeighboursShareABound) {
  EXPECT_THAT(ranges_between("id", {"5", "9"}),
              ElementsAre("id < 5", "id >= 5 AND id < 9", "id >= 9"));
}

}  // namespace
}  // namespace baton::cli

#include "pages/newcomers.h"

#include <gtest/gtest.h>

namespace baton::pages {
namespace {

TEST(Newcomers, APageIsNewUntilSoManyHaveComeAfterIt) {
  Newcomers newcomers(4);
  EXPECT_FALSE(newcomers.has(PageId{1}));
  for (std::uint64_t page = 1; page <= 4; ++page) {
    newcomers.note(PageId{page});
    EXPECT_TRUE(newcomers.has(PageId{1}));
  }
  newcomers.note(PageId{5});
  EXPECT_FALSE(newcomers.has(PageId{1}));
  EXPECT_TRUE(newcomers.has(PageId{2}));
}

}  // namespace
}  // namespace baton::pages

#include "cli/small_blocks.h"

#include <gtest/gtest.h>

#include <map>

namespace baton::cli {
namespace {

TEST(SmallBlocks, ABlockComesBackOnlyForItsOwnSize) {
  std::map<std::size_t, void*> by_size;
  SmallBlocks blocks;
  for (std::size_t wanted = 0; wanted <= SmallBlocks::kLargestBytes; ++wanted) {
    const std::size_t bytes = SmallBlocks::round_up(wanted);
    ASSERT_GE(bytes, wanted);
    ASSERT_LE(bytes, wanted + wanted / 4 + 16);
    if (!by_size.contains(bytes)) {
      ASSERT_EQ(blocks.take(bytes), nullptr) << bytes;
      ASSERT_TRUE(blocks.keep(by_size[bytes] = std::malloc(bytes), bytes)) << bytes;
    }
  }
  for (const auto& [bytes, block] : by_size) {
    EXPECT_EQ(blocks.take(bytes), block) << bytes;
    EXPECT_EQ(blocks.take(bytes), nullptr) << bytes;
    std::free(block);
  }
}

TEST(SmallBlocks, ItKeepsFewAndFreesThemAll) {
  SmallBlocks blocks;
  const auto try_keep = [&](std::size_t bytes) {
    void* const block = std::malloc(bytes);
    const bool is_kept = blocks.keep(block, bytes);
    std::free(is_kept ? nullptr : block);
    return is_kept;
  };
  std::size_t kept = 0;
  for (std::size_t bytes = 1; bytes <= 2 * SmallBlocks::kLargestBytes; ++bytes) {
    while (try_keep(bytes)) {
      ASSERT_EQ(bytes, SmallBlocks::round_up(bytes));
      ASSERT_LE(kept += bytes, 128U << 10);
    }
  }
  EXPECT_GT(kept, 0U);
  blocks.clear();
  for (std::size_t bytes = 1; bytes <= SmallBlocks::kLargestBytes; ++bytes) {
    ASSERT_EQ(blocks.take(SmallBlocks::round_up(bytes)), nullptr);
  }
}

}  // namespace
}  // namespace baton::cli

#include "pages/frame_usage.h"

#include <gtest/gtest.h>

namespace baton::pages {
namespace {

TEST(FrameUsage, APageOfAnySizeIsHotOnlyOnceItIsUsedAgain) {
  for (std::size_t density = 1; density <= kMostFramesInBlock; ++density) {
    SCOPED_TRACE(density);
    FrameUsage usage;
    const auto pass = [&] { usage.visit(FrameUsage::Holding::kPackedPage, false); };
    usage.set_density(density);
    usage.welcome();
    usage.note_read();
    EXPECT_FALSE(usage.is_hot());
    pass();
    EXPECT_FALSE(usage.is_hot());
    usage.note_read();
    EXPECT_TRUE(usage.is_hot());
    pass();
    EXPECT_TRUE(usage.is_hot());
  }
}

}  // namespace
}  // namespace baton::pages

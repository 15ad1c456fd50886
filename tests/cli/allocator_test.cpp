#include <gtest/gtest.h>

#include <string>
#include <thread>

#include "runtime/heap.h"

namespace baton::cli {
namespace {

// Its tally then looks as if it had been told. LeakSanitizer checks that it leaves nothing behind.
TEST(Allocator, AThreadMayBeginByFreeingTwoSteps) {
  constexpr std::int64_t kBytes = 2 * runtime::heap::detail::kStepBytes;
  const std::int64_t before = runtime::heap::usage().used;
  for (int count = 0; count < 100; ++count) {
    std::jthread([chunk = std::string(kBytes, 'x')] { EXPECT_EQ(chunk.back(), 'x'); }).join();
  }
  EXPECT_LT(runtime::heap::usage().used, before + 10 * kBytes);
}

// As when a folder is copied: one thread receives each chunk, and another stores and frees it.
TEST(Allocator, WhatShortThreadsFreeNoLongerCounts) {
  constexpr std::int64_t kBytes = 30'000;
  const std::int64_t before = runtime::heap::usage().used;
  {
    const std::string large(100 * kBytes, 'x');
    ASSERT_GT(runtime::heap::usage().used, before + 90 * kBytes) << "nothing is measured";
    EXPECT_EQ(large.back(), 'x');
  }
  for (int count = 0; count < 300; ++count) {
    std::jthread([chunk = std::string(kBytes, 'x')] { EXPECT_EQ(chunk.back(), 'x'); }).join();
  }
  EXPECT_LT(runtime::heap::usage().used, before + 10 * kBytes);
}

}  // namespace
}  // namespace baton::cli

#include "pages/throttle.h"

#include <gtest/gtest.h>

#include <array>
#include <span>

namespace baton::pages {
namespace {

using namespace std::chrono_literals;

// In simulated time. The writer could spend 100,000 a second, and gets 10,000 once a second.
TEST(Throttle, AWriterSettlesAtTheRateOfItsReliefAndNeverRunsOut) {
  Throttle throttle;
  const Deadline start = Deadline{} + 1h;
  std::array<int, 300> in_each_tenth{};
  std::uint64_t spent = 0;
  for (Deadline now = start; now < start + 30s; now += 10us, ++spent) {
    const std::uint64_t limit = 100'000 + 10'000 * ((now - start) / 1s);
    ASSERT_LT(spent, limit);
    ++in_each_tenth.at((now - start) / 100ms);
    now += throttle.delay({spent, limit - spent, 1s}, now);
  }
  for (const int changes : std::span(in_each_tenth).last(100)) {
    EXPECT_NEAR(changes, 1000, 600);
  }
}

TEST(Throttle, WhatWasSpentWhileNobodyAskedIsFree) {
  Throttle throttle;
  const Deadline start = Deadline{} + 1h;
  EXPECT_EQ(throttle.delay({1000, 10, 1s}, start), 0s);
  EXPECT_EQ(throttle.delay({2000, 10, 1s}, start + 1s), 0s);
  EXPECT_EQ(throttle.delay({3000, 10, 1s}, start + 1s), Throttle::kLongestDelay);
}

}  // namespace
}  // namespace baton::pages

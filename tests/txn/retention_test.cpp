#include "txn/retention.h"

#include <gtest/gtest.h>

namespace baton::txn {
namespace {

constexpr std::uint64_t kGb = 1ULL << 30;

std::uint64_t limit_in_gb(std::uint64_t capacity, std::uint64_t free, std::uint64_t kept) {
  return disk_limit({capacity * kGb, free * kGb, free * kGb}, kept * kGb) / kGb;
}

TEST(Retention, TheLimitStaysPutWhileWhatIsKeptFillsTheDisk) {
  EXPECT_EQ(limit_in_gb(4000, 1000, 0), 984);
  EXPECT_EQ(limit_in_gb(4000, 100, 900), 984);
  EXPECT_EQ(limit_in_gb(100, 50, 0), 45);
}

TEST(Retention, OtherGrowthLowersItButNotBelowTheReserve) {
  EXPECT_EQ(limit_in_gb(4000, 10, 500), 494);
  EXPECT_EQ(limit_in_gb(4000, 0, 1), 16);
}

TEST(Retention, WhatIsKeptElsewhereIsBoundedByThisDisksSize) {
  EXPECT_EQ(limit_in_gb(100, 90, 500), 95);
}

}  // namespace
}  // namespace baton::txn

#include "io/disk_budget.h"

#include <gtest/gtest.h>

namespace baton::io {
namespace {

using namespace std::chrono_literals;

// A disk on which a sync waits for every request that the budget lets out.
struct BusyDisk {
  Duration idle_sync;
  Duration for_each_request;
  DiskBudget budget;
  Deadline now = Deadline{} + 1h;

  unsigned depth(Rank rank = Rank::kPatient) const { return budget.depth(rank, now); }
  // Returns the mean time of a sync.
  Duration run(int syncs) {
    const Deadline start = now;
    for (int sync = 0; sync < syncs; ++sync) {
      const Duration took = idle_sync + depth() * for_each_request;
      now += took;
      budget.note_sync(took, now);
    }
    return (now - start) / syncs;
  }
};

TEST(DiskBudget, OnlySessionsGiveWayWhileReplayIsBehind) {
  DiskBudget budget;
  Deadline now = Deadline{} + 1h;
  std::uint64_t saved = 1000;
  const auto replay = [&](std::uint64_t milliseconds_behind) {
    for (int batch = 0; batch < 450; ++batch, ++saved) {
      budget.note_replay(Lsn{saved - milliseconds_behind}, Lsn{saved}, now += 1ms);
    }
    return budget.depth_for_sessions(Rank::kPatient, now);
  };
  EXPECT_EQ(replay(10), DiskBudget::kMostDepth);
  EXPECT_LE(replay(100), 4);
  EXPECT_EQ(budget.depth_for_sessions(Rank::kPressing, now), DiskBudget::kLeastPressingDepth);
  EXPECT_EQ(budget.depth(Rank::kPatient, now), DiskBudget::kMostDepth);
  EXPECT_EQ(budget.depth_for_sessions(Rank::kPatient, now + 2s), DiskBudget::kMostDepth);
  EXPECT_EQ(replay(0), DiskBudget::kMostDepth);
}

TEST(DiskBudget, HasNoPaceToSpareAfterARunOfSlowSyncsButIgnoresOneStall) {
  DiskBudget budget;
  Deadline now = Deadline{} + 1h;
  const auto pace_after = [&](int syncs, Duration each) {
    for (int sync = 0; sync < syncs; ++sync) {
      budget.note_any_sync(each, now += std::max<Duration>(each, 10ms));
    }
    return budget.spare_pace(now);
  };
  EXPECT_EQ(pace_after(100, 4ms), 1);  // Perhaps the disk's own speed.
  EXPECT_EQ(pace_after(100, 300us), 1);
  EXPECT_EQ(pace_after(1, 1s), 1);
  EXPECT_EQ(pace_after(10, 4ms), 0);
  EXPECT_NEAR(pace_after(500, 300us), 0.5, 0.05);
  EXPECT_EQ(pace_after(600, 300us), 1);
}

TEST(DiskBudget, FallsUntilSyncsAreQuickAndNoFurther) {
  BusyDisk disk{300us, 0us};
  disk.run(100);
  EXPECT_EQ(disk.depth(), DiskBudget::kMostDepth);
  disk.for_each_request = 200us;
  disk.run(100);
  EXPECT_LE(disk.run(1000), 1500us);
  EXPECT_GE(disk.depth(), 4);
  EXPECT_EQ(disk.depth(Rank::kPressing), DiskBudget::kLeastPressingDepth);
  disk.for_each_request = 0us;
  disk.run(300);
  EXPECT_EQ(disk.depth(), DiskBudget::kMostDepth);
}

TEST(DiskBudget, ADiskThatIsSlowByItselfIsNotHeldBackForEver) {
  BusyDisk disk{8ms, 0us};
  disk.run(100);
  EXPECT_EQ(disk.depth(), DiskBudget::kMostDepth);
  disk.idle_sync = 50ms;
  disk.run(100);
  EXPECT_EQ(disk.depth(), DiskBudget::kLeastPatientDepth);
  disk.run(1000);
  EXPECT_EQ(disk.depth(), DiskBudget::kMostDepth);
}

TEST(DiskBudget, SlowReadsOfWritersHoldBackLoansAndLongWorkButNoWriter) {
  DiskBudget budget;
  Deadline now = Deadline{} + 1h;
  const auto mean_read = [&](Duration for_each_run) {
    Duration sum{};
    for (int read = 0; read < 10'000; ++read) {
      const Duration took = 100us + budget.depth_for_loans(now) * for_each_run;
      budget.note_urgent_read(took, now += 40us);
      sum += took;
    }
    return sum / 10'000;
  };
  EXPECT_EQ(mean_read(0us), 100us);
  EXPECT_LT(mean_read(200us), 2500us);
  EXPECT_GT(mean_read(200us), 1750us);  // It gives up no more than it must.
  EXPECT_LE(budget.depth_for_sessions(Rank::kPatient, now), 14);
  EXPECT_EQ(budget.depth_for_sessions(Rank::kPressing, now), DiskBudget::kMostDepth);
  EXPECT_EQ(budget.depth(Rank::kPatient, now), DiskBudget::kMostDepth);
  EXPECT_EQ(budget.depth_for_loans(now + 2s), DiskBudget::kMostDepth);
}

TEST(DiskBudget, SlowSyncsThatNobodyAwaitsHoldBackOnlyLoans) {
  DiskBudget budget;
  Deadline now = Deadline{} + 1h;
  for (int sync = 0; sync < 100; ++sync) {
    budget.note_any_sync(sync == 0 ? 300us : 5ms, now += 10ms);
  }
  EXPECT_EQ(budget.depth_for_loans(now), DiskBudget::kLeastDepthOfLoans);
  EXPECT_EQ(budget.depth_for_sessions(Rank::kPatient, now), DiskBudget::kMostDepth);
}

TEST(DiskBudget, TheLimitEndsWithTheCommits) {
  BusyDisk disk{300us, 0us};
  disk.run(10);
  disk.for_each_request = 2ms;
  disk.run(100);
  ASSERT_EQ(disk.depth(), DiskBudget::kLeastPatientDepth);
  disk.now += 2s;
  EXPECT_EQ(disk.depth(), DiskBudget::kMostDepth);
}

}  // namespace
}  // namespace baton::io

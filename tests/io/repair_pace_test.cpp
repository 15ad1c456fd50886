#include "io/repair_pace.h"

#include <gtest/gtest.h>

#include "io/disk_budget.h"

namespace baton::io {
namespace {

using namespace std::chrono_literals;

struct Repaired {
  double rate = 0;
  double share_of_suffering = 0;
};

// A minute, on a disk that has so many units a second to spare, and could do a million.
// The suffering that it counts is the repair's doing, unlike the hiccups.
Repaired repair_with_room_for(double spare, Duration between_hiccups = 0s) {
  constexpr double kFloor = 400;
  constexpr int kBatch = 4;
  const Deadline start = Clock::now();
  RepairPace pace(kFloor, kFloor, start);
  std::uint64_t units = 0;
  Duration suffering{};
  for (Deadline now = start; now < start + 1min; units += kBatch) {
    const bool suffers = pace.rate() > spare;
    const bool hiccups = between_hiccups > 0s && (now - start) % between_hiccups < 150ms;
    const Deadline next =
        std::max(pace.next_turn(kBatch, suffers || hiccups, now), now + kBatch * 1us);
    suffering += suffers ? next - now : 0s;
    now = next;
  }
  return {static_cast<double>(units) / 60, std::chrono::duration<double>(suffering) / 1min};
}

TEST(RepairPace, TakesAllThatAnIdleDiskGives) { EXPECT_GT(repair_with_room_for(1e9).rate, 0.9e6); }

TEST(RepairPace, TakesMostOfWhatIsSpareAndSeldomMore) {
  for (const double spare : {1000.0, 30'000.0}) {
    const Repaired repaired = repair_with_room_for(spare);
    EXPECT_GT(repaired.rate, spare * 0.7);
    EXPECT_LT(repaired.rate, spare);
    EXPECT_LT(repaired.share_of_suffering, 0.05);
  }
}

TEST(RepairPace, IsNotKeptAtItsFloorByHiccupsThatItDoesNotCause) {
  for (const Duration between : {500ms, 1000ms, 2000ms}) {
    const Repaired repaired = repair_with_room_for(8000, between);
    EXPECT_GT(repaired.rate, 2500) << between / 1ms;
    EXPECT_LT(repaired.share_of_suffering, 0.1) << between / 1ms;
  }
}

TEST(RepairPace, SeldomTriesMoreWhereLittleMoreThanItsFloorIsSpare) {
  EXPECT_LT(repair_with_room_for(450).share_of_suffering, 0.06);
}

TEST(RepairPace, ThatClimbsGentlyOvershootsByATwentiethAtMost) {
  const Deadline start = Clock::now();
  RepairPace pace(400, 800, start, RepairPace::Climb::kGentle);
  for (Deadline now = start; pace.rate() < 20'000;) {
    ASSERT_LT(now, start + 10s);
    const double before = pace.rate();
    now = pace.next_turn(4, false, now);
    ASSERT_LT(pace.rate(), before * 1.051);
  }
}

TEST(RepairPace, KeepsToItsFloorIfCommitsAlwaysSuffer) {
  EXPECT_NEAR(repair_with_room_for(0).rate, 400, 4);
}

TEST(RepairPace, CommitsSufferOnlyIfMoreThanOneReadInAHundredIsLong) {
  const auto suffer_if_long_every = [](int reads) {
    DiskBudget budget;
    Deadline now = Clock::now();
    for (int read = 1; read <= 1000; ++read) {
      budget.note_urgent_read(read % reads == 0 ? 20ms : 200us, now += 50us);
    }
    EXPECT_FALSE(budget.strains_commits(now + 1s));
    return budget.strains_commits(now);
  };
  EXPECT_TRUE(suffer_if_long_every(20));
  EXPECT_FALSE(suffer_if_long_every(200));
}

}  // namespace
}  // namespace baton::io

#include "runtime/crowded_watermark.h"

#include <gtest/gtest.h>

#include <latch>
#include <thread>

#include "runtime/scheduler.h"
#include "support/sql_state.h"

namespace baton::runtime {
namespace {

TEST(CrowdedWatermark, EachAdvanceReleasesExactlyThoseThatItReaches) {
  constexpr int kSteps = 5;
  constexpr int kInStep = 12;
  CrowdedWatermark mark;
  Watermark released;
  std::atomic<int> count = 0;
  Scheduler scheduler(3);
  std::latch started(kSteps * kInStep);
  for (int waiter = 0; waiter < kSteps * kInStep; ++waiter) {
    scheduler.spawn([&, waiter] {
      started.count_down();
      EXPECT_TRUE(mark.wait(1 + waiter % kSteps, kNever, Interruptible::kNo));
      released.advance(++count);
    });
  }
  const std::jthread plain([&] { EXPECT_TRUE(mark.wait(kSteps, kNever, Interruptible::kNo)); });
  started.wait();
  for (int step = 1; step <= kSteps; ++step) {
    mark.advance(step);
    released.wait(std::uint64_t{kInStep} * step, kNever, Interruptible::kNo);
    EXPECT_EQ(count, kInStep * step);
  }
  EXPECT_FALSE(mark.wait(kSteps + 1, Clock::now(), Interruptible::kNo));
}

TEST(CrowdedWatermark, AFirstWaiterThatIsCancelledStrandsNobody) {
  for (const bool leaves_first : {false, true}) {
    CrowdedWatermark mark;
    std::latch finished(2);
    Scheduler scheduler(1);
    const auto first = scheduler.spawn([&] {
      const auto state = test::state_of([&] { mark.wait(1, kNever, Interruptible::kYes); });
      EXPECT_EQ(state == "57014", leaves_first);
      finished.count_down();
    });
    scheduler.spawn([&] {
      EXPECT_TRUE(mark.wait(1, kNever, Interruptible::kNo));
      finished.count_down();
    });
    scheduler.spawn([&] {
      first->interrupt(SqlError(sqlstate::kQueryCanceled, "cancelled"));
      if (leaves_first) {
        yield();
      }
      mark.advance(1);
    });
    finished.wait();
  }
}

}  // namespace
}  // namespace baton::runtime

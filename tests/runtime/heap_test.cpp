// This program does not measure its heap, so only what a test counts is in use.
#include "runtime/heap.h"

#include <gtest/gtest.h>

#include <thread>

#include "runtime/scheduler.h"
#include "support/heap_limit.h"

namespace baton::runtime::heap {
namespace {

constexpr std::int64_t kMegabyte = 1 << 20;

enum class Outcome { kGranted, kWaits, kRefused };

// A pending interrupt ends a wait as soon as it begins, so no clock is needed to see one.
Outcome ask_for(std::int64_t bytes) {
  Task::current().interrupt({sqlstate::kQueryCanceled, "it would wait"});
  Outcome outcome = Outcome::kGranted;
  try {
    const Unmeasured memory(bytes);
  } catch (const SqlError& error) {
    outcome = error.state == sqlstate::kOutOfMemory ? Outcome::kRefused : Outcome::kWaits;
  }
  Task::current().discard_interrupt();
  return outcome;
}

void on_a_fiber(absl::AnyInvocable<void()> body) { Scheduler(1).spawn(std::move(body)); }

class HeapQueue : public testing::Test {
 protected:
  ~HeapQueue() override { count(-filled_); }

  void leave_free(std::int64_t bytes) {
    const Usage now = usage();
    const std::int64_t more = now.limit - now.used - bytes;
    filled_ += more;
    count(more);
  }

  // While the statement that it helps has the only turn.
  Outcome helper_asks_for(std::int64_t bytes, std::int64_t free) {
    Outcome outcome = Outcome::kRefused;
    leave_free(free);
    on_a_fiber([&] {
      begin_costly_work();
      on_a_fiber([&] {
        begin_helping();
        outcome = ask_for(bytes);
      });
      settle(Keeps::kNothing);
    });
    return outcome;
  }

 private:
  const test::HeapLimit limit_{96 * kMegabyte};
  std::int64_t filled_ = 0;
};

TEST_F(HeapQueue, AHelperDoesNotWaitForTheTurnOfItsOwnStatement) {
  EXPECT_EQ(helper_asks_for(5 * kMegabyte, 7 * kMegabyte), Outcome::kGranted);
}

TEST_F(HeapQueue, AHelperFinishesASmallPieceInAFullHeap) {
  EXPECT_EQ(helper_asks_for(2 * kMegabyte, -kMegabyte), Outcome::kGranted);
}

TEST_F(HeapQueue, ACrowdTurnsAwayNewcomersButNotAStatementThatWasLetIn) {
  using Case = std::pair<bool, std::int64_t>;
  for (const auto& [was_let_in, overshoot] : {Case{false, 16}, Case{true, 16}, Case{true, 32}}) {
    leave_free(90 * kMegabyte);
    on_a_fiber([&] {
      if (was_let_in) {
        begin_costly_work();
      }
      const Unmeasured held(kMegabyte / 2);
      std::jthread([&] { leave_free(-overshoot * kMegabyte); }).join();
      EXPECT_EQ(ask_for(10 * kMegabyte), was_let_in ? Outcome::kWaits : Outcome::kRefused);
    });
  }
}

TEST_F(HeapQueue, AFunctionThatHasBegunAResultAsksForRoomBeforeItLetsOthersRun) {
  leave_free(-16 * kMegabyte);
  on_a_fiber([&] {
    count(16 * kMegabyte);
    const std::uint64_t refusals = usage().refusals;
    yield_point();  // Outside the scope, it may not fail for want of room.
    const Refusable refusable;
    EXPECT_THROW(yield_point(), SqlError);
    EXPECT_EQ(usage().refusals, refusals + 1);
    count(-16 * kMegabyte);
  });
}

TEST_F(HeapQueue, SmallStatementsThatBeganTogetherAllFinishHoweverFarTheyOvershot) {
  constexpr int kStatements = 12;
  int begun = 0;
  int finished = 0;
  {
    Scheduler scheduler(1);
    for (int i = 0; i < kStatements; ++i) {
      scheduler.spawn([&] {
        const Unmeasured asked_for(kMegabyte);
        count(3 * kMegabyte);
        if (++begun == kStatements) {
          std::jthread([&] { leave_free(-40 * kMegabyte); }).join();
        }
        while (begun < kStatements) {
          sleep_for(std::chrono::milliseconds(1));
        }
        EXPECT_NO_THROW(make_room());
        count(-3 * kMegabyte);
        ++finished;
      });
    }
  }
  EXPECT_EQ(finished, kStatements);
}

TEST_F(HeapQueue, NotAllOfACrowdBeginAtOnceThoughTheHeapIsEmpty) {
  constexpr int kCrowd = 200;
  int arrived = 0;
  int begun = 0;
  int begun_together = 0;
  {
    Scheduler scheduler(1);
    for (int i = 0; i < kCrowd; ++i) {
      scheduler.spawn([&] {
        begun_together = ++arrived == kCrowd ? begun : begun_together;
        begin_costly_work();
        detail::tell();
        ++begun;
        while (arrived < kCrowd) {
          sleep_for(std::chrono::milliseconds(1));
        }
      });
    }
  }
  EXPECT_EQ(begun, kCrowd);
  EXPECT_LT(begun_together, kCrowd - 1);
}

TEST(Heap, AThreadThatEndsLeavesNothingUncounted) {
  const std::int64_t before = usage().used;
  std::jthread([] {
    count(kMegabyte);
    count(1000 - kMegabyte);
    count(-1000);  // Too little to be told at once.
  }).join();
  EXPECT_EQ(usage().used, before);
}

}  // namespace
}  // namespace baton::runtime::heap

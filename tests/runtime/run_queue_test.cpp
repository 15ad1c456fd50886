#include "runtime/run_queue.h"

#include <gtest/gtest.h>

#include <deque>

namespace baton::runtime {
namespace {

using namespace std::chrono_literals;

// Its fibers are queued and charged, but never run.
class RunQueueTest : public testing::Test {
 protected:
  Fiber& add(Duration served = {}) {
    Fiber& fiber = fibers_.emplace_back(nullptr, [] {});
    fiber.served = served;
    queue_.push(fiber);
    return fiber;
  }

  // Gives one turn, which costs the `cheap` fiber a tenth of what it costs the others.
  Fiber& take_turn(const Fiber* cheap = nullptr) {
    Fiber& fiber = queue_.pop();
    queue_.charge(fiber, false, &fiber == cheap ? 10us : 100us);
    queue_.push(fiber);
    return fiber;
  }

  int turns_of(const Fiber& fiber, int turns, const Fiber* cheap = nullptr) {
    int own = 0;
    for (int turn = 0; turn < turns; ++turn) {
      own += &take_turn(cheap) == &fiber ? 1 : 0;
    }
    return own;
  }

  std::deque<Fiber> fibers_;
  RunQueue queue_;
};

TEST_F(RunQueueTest, AQuietSessionDoesNotWaitARoundOfBusyOnes) {
  for (int count = 0; count < 100; ++count) {
    add(1us * count);
  }
  for (int turn = 0; turn < 1050; ++turn) {
    take_turn();
  }
  const Fiber& quiet = add();
  EXPECT_EQ(&take_turn(), &quiet);
}

TEST_F(RunQueueTest, FibersShareTimeAndNotTurns) {
  const Fiber& cheap = add();
  add();
  EXPECT_NEAR(turns_of(cheap, 1100, &cheap), 1000, 10);
}

TEST_F(RunQueueTest, ANewcomerHasSavedNothingUp) {
  const Fiber& early = add();
  EXPECT_EQ(turns_of(early, 1000), 1000);
  add();
  EXPECT_NEAR(turns_of(early, 100), 50, 1);
}

}  // namespace
}  // namespace baton::runtime

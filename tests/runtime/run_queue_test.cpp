#include "runtime/run_queue.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>

namespace baton::runtime {
namespace {

using namespace std::chrono_literals;

// Its fibers are queued and charged, but never run.
class RunQueueTest : public testing::Test {
 protected:
  Fiber& add(Duration worked) {
    Fiber& fiber = fibers_.emplace_back(nullptr, [] {});
    fiber.worked = worked;
    queue_.push(fiber);
    return fiber;
  }

  // The fiber's request advances by `progress`.
  Fiber& run_slice(Duration progress) {
    Fiber& fiber = queue_.pop();
    queue_.charge(fiber.kind(), kTimeSlice);
    fiber.worked += progress;
    queue_.push(fiber);
    return fiber;
  }

  std::deque<Fiber> fibers_;
  RunQueue queue_;
};

TEST_F(RunQueueTest, ANewRequestDoesNotWaitARoundOfCostlyOnes) {
  for (int count = 0; count < 100; ++count) {
    add(kMiddleWork);
  }
  run_slice(kTimeSlice);
  const Fiber& fresh = add(0us);
  EXPECT_EQ(&run_slice(kTimeSlice), &fresh);
}

TEST_F(RunQueueTest, EachKindKeepsItsShareHoweverManyOthersThereAre) {
  for (int count = 0; count < 100; ++count) {
    add(0us);
  }
  add(kMiddleWork);
  add(kLongWork);
  std::map<Work, int> slices;
  for (int count = 0; count < 1600; ++count) {
    ++slices[run_slice(0us).kind()];
  }
  EXPECT_NEAR(slices[Work::kFresh], 900, 5);
  EXPECT_NEAR(slices[Work::kMiddle], 300, 5);
  EXPECT_NEAR(slices[Work::kLong], 400, 5);
}

TEST_F(RunQueueTest, ADumpKeepsItsShareBesideManyLongReports) {
  for (int count = 0; count < 100; ++count) {
    add(kLongWork);
    add(0us);
  }
  add(kBulkWork);
  std::map<Work, int> slices;
  for (int count = 0; count < 1200; ++count) {
    ++slices[run_slice(0us).kind()];
  }
  EXPECT_NEAR(slices[Work::kBulk], 400, 5);
  EXPECT_NEAR(slices[Work::kLong], 200, 5);
}

TEST_F(RunQueueTest, OnlyRepeatedCostlyRequestsSendASessionsCheapOnesToTheMiddle) {
  Fiber session(nullptr, [] {});
  const auto after_requests = [&](int count, Duration each) {
    for (; count > 0; --count) {
      session.worked = each;
      session.begin_request();
    }
    return session.kind();
  };
  EXPECT_EQ(after_requests(1, kLongWork), Work::kFresh);
  EXPECT_EQ(after_requests(9, 0us), Work::kFresh);
  EXPECT_EQ(after_requests(1, kMiddleWork), Work::kMiddle);
  EXPECT_EQ(after_requests(1000, kMiddleWork), Work::kMiddle);
  EXPECT_EQ(after_requests(100, 0us), Work::kFresh);
}

TEST_F(RunQueueTest, AMiddleRequestKeepsItsPlaceForOneTurn) {
  const Fiber& first = add(kMiddleWork);
  const Fiber& second = add(kMiddleWork);
  for (int count = 0; count < 10; ++count) {
    EXPECT_EQ(&run_slice(kTimeSlice), &first);
  }
  EXPECT_EQ(&run_slice(kTimeSlice), &second);
}

}  // namespace
}  // namespace baton::runtime

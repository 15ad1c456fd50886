#include "txn/worker_lines.h"

#include <gtest/gtest.h>

#include "runtime/scheduler.h"

namespace baton::txn {
namespace {

class Lines : public testing::Test {
 protected:
  static void on_a_worker(const std::function<void()>& body) { runtime::Scheduler(1).spawn(body); }

  runtime::Watermark passed_on;
  runtime::Watermark confirmed;
  WorkerLines lines{passed_on};
};

TEST_F(Lines, ALineTakesOnlyItsOwnWorkersQuestions) {
  on_a_worker([&] {
    WorkerLines::Line line(lines);
    EXPECT_FALSE(line.await_question(confirmed, Clock::now()));
    lines.ask_for(1);
    EXPECT_TRUE(line.await_question(confirmed, kNever));
    EXPECT_EQ(passed_on.value(), 0);
    confirmed.advance(1);
    std::jthread([&] { lines.ask_for(2); }).join();
    EXPECT_FALSE(line.await_question(confirmed, Clock::now()));
    EXPECT_EQ(passed_on.value(), 2);
  });
}

TEST_F(Lines, ALateLinePassesOnWhatItHasAndWhatComes) {
  on_a_worker([&] {
    WorkerLines::Line line(lines);
    lines.ask_for(1);
    line.set_late(true);
    EXPECT_EQ(passed_on.value(), 1);
    lines.ask_for(2);
    EXPECT_EQ(passed_on.value(), 2);
    line.set_late(false);
    lines.ask_for(3);
    EXPECT_EQ(passed_on.value(), 2);
  });
  EXPECT_EQ(passed_on.value(), 3) << "so does one that ends";
}

TEST_F(Lines, ClosingEndsTheWait) {
  on_a_worker([&] {
    WorkerLines::Line line(lines);
    const std::jthread closer([&] { line.close(); });
    EXPECT_FALSE(line.await_question(confirmed, kNever));
  });
}

TEST_F(Lines, OnlyAWorkerThatKeepsAskingGetsOne) {
  std::atomic<int> opened = 0;
  lines.set_opener([&] { ++opened; });
  for (int round = 1; round <= 1000; ++round) {
    lines.ask_for(round);
  }
  on_a_worker([&] {
    lines.ask_for(1001);
    EXPECT_EQ(opened.load(), 0);
    for (int round = 1002; opened.load() == 0; ++round) {
      lines.ask_for(round);
    }
  });
}

}  // namespace
}  // namespace baton::txn

#include "runtime/stoppable.h"

#include <gtest/gtest.h>

#include <latch>
#include <thread>
#include <vector>

#include "runtime/task.h"

namespace baton::runtime {
namespace {

SqlError stop_error() { return {sqlstate::kQueryCanceled, "cancelled"}; }

TEST(Stoppable, AnInterruptStopsTheCallAndIsThrownInPlaceOfItsResult) {
  Task& caller = Task::current();
  bool has_ended = false;
  EXPECT_THROW(run_stoppable([&] {
                 caller.interrupt(stop_error());
                 while (!is_told_to_stop()) {
                   std::this_thread::yield();
                 }
                 has_ended = true;
               }),
               SqlError);
  EXPECT_TRUE(has_ended);
  run_stoppable([] { EXPECT_FALSE(is_told_to_stop()); });
}

TEST(Stoppable, ACallThatWaitsForAThreadIsInterruptedWithoutOne) {
  constexpr int kThreads = 64;
  std::latch busy(kThreads);
  std::latch released(1);
  std::vector<std::jthread> callers(kThreads);
  for (std::jthread& caller : callers) {
    caller = std::jthread([&] {
      run_stoppable([&] {
        busy.count_down();
        released.wait();
      });
    });
  }
  busy.wait();
  Task::current().interrupt(stop_error());
  EXPECT_THROW(run_stoppable([] { ADD_FAILURE(); }), SqlError);
  released.count_down();
}

}  // namespace
}  // namespace baton::runtime

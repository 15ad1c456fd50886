#include "base/spin_lock.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <chrono>
#include <future>
#include <mutex>

namespace baton {
namespace {

using namespace std::chrono_literals;

std::int64_t sleeps_of_this_thread() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nvcsw;
}

TEST(SpinLock, AWaiterSleepsSoThatAHolderOfLowerPriorityCanRun) {
  constexpr std::int64_t kMany = 50;
  PlainSpinLock lock;
  std::int64_t sleeps = 0;
  for (auto hold = 10ms; sleeps < kMany && hold < 20s; hold *= 2) {
    lock.lock();
    auto waiter = std::async(std::launch::async, [&] {
      const std::int64_t before = sleeps_of_this_thread();
      const std::scoped_lock guard(lock);
      return sleeps_of_this_thread() - before;
    });
    std::this_thread::sleep_for(hold);
    lock.unlock();
    sleeps = waiter.get();
  }
  EXPECT_GE(sleeps, kMany);
}

}  // namespace
}  // namespace baton

#include "runtime/scheduler.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sched.h>

#include <atomic>
#include <stdexcept>
#include <string>
#include <thread>
#include <vector>

#include "runtime/lock_holders.h"
#include "runtime/sync.h"
#include "runtime/thread.h"

namespace baton::runtime {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

SqlError cancelled() { return {sqlstate::kQueryCanceled, "cancelled"}; }

void await(Watermark& mark, std::uint64_t target) { mark.wait(target, kNever, Interruptible::kNo); }

TEST(Scheduler, SpreadsFibersEvenly) {
  std::array<int, 3> counts{};
  Watermark release;
  {
    Scheduler scheduler(counts.size());
    for (int i = 0; i < 12; ++i) {
      scheduler.spawn([&] {
        await(release, 1);
        ++counts.at(thread_index());
      });
    }
    release.advance(1);
  }
  EXPECT_THAT(counts, ElementsAre(4, 4, 4));
}

TEST(Scheduler, PinsWorkersApartAndNotTheThreadsThatTheyStart) {
  const unsigned all = allowed_cores();
  std::array<int, 2> cores{};
  Watermark release;
  {
    Scheduler scheduler(cores.size(), Pinned::kYes);
    for (int& core : cores) {
      scheduler.spawn([&] {
        await(release, 1);
        core = sched_getcpu();
        EXPECT_EQ(allowed_cores(), 1);
        run_blocking([&] { EXPECT_EQ(allowed_cores(), all); });
      });
    }
    release.advance(1);
  }
  EXPECT_EQ(cores[0] == cores[1], all == 1);
}

TEST(Scheduler, OtherThreadsLeaveReservedCoresAloneIfEnoughRemain) {
  const unsigned all = allowed_cores();
  const auto cores_of_new_thread = [](unsigned reserved) {
    reserve_cores_for_pinned(reserved);
    cpu_set_t cores;
    std::jthread([&] {
      describe_thread("other");
      sched_getaffinity(0, sizeof cores, &cores);
    }).join();
    reserve_cores_for_pinned(0);
    return cores;
  };
  cpu_set_t cores = cores_of_new_thread(all - 1);
  EXPECT_EQ(CPU_COUNT(&cores), all);

  cores = cores_of_new_thread(1);
  EXPECT_EQ(CPU_COUNT(&cores), all >= 3 ? all - 1 : all);
  std::jthread([&] {
    pin_thread(0);
    EXPECT_EQ(CPU_ISSET(sched_getcpu(), &cores) != 0, all < 3);
    unpin_thread();
    EXPECT_EQ(allowed_cores(), all);
  }).join();
}

TEST(Scheduler, MutexExcludesFibersAndThreadsAcrossWaits) {
  Mutex mutex;
  int total = 0;
  const auto add = [&] {
    for (int i = 0; i < 2000; ++i) {
      const std::scoped_lock lock(mutex);
      const int seen = total;
      if (i % 200 == 0) {
        sleep_for(20us);
      }
      total = seen + 1;
    }
  };
  {
    Scheduler scheduler(3);
    const std::jthread thread(add);
    for (int i = 0; i < 19; ++i) {
      scheduler.spawn(add);
    }
  }
  EXPECT_EQ(total, 20 * 2000);
}

TEST(Scheduler, NoWakeUpIsLostInARelay) {
  constexpr std::uint64_t kRunners = 5;
  constexpr std::uint64_t kLaps = 4000;
  Watermark turn;
  const auto run = [&](std::uint64_t first) {
    for (std::uint64_t mine = first; mine < kRunners * kLaps; mine += kRunners) {
      await(turn, mine);
      turn.advance(mine + 1);
    }
  };
  {
    Scheduler scheduler(2);
    for (std::uint64_t runner = 1; runner < kRunners; ++runner) {
      scheduler.spawn([&, runner] { run(runner); });
    }
    run(0);
  }
  EXPECT_EQ(turn.value(), kRunners * kLaps);
}

TEST(Scheduler, ConditionVariableHandsOverEveryItem) {
  Mutex mutex;
  ConditionVariable changed;
  std::optional<int> slot;
  int sum = 0;
  const auto pass_items = [&](bool producing) {
    for (int item = 1; item <= 1000; ++item) {
      std::unique_lock lock(mutex);
      while (slot.has_value() == producing) {
        changed.wait_until(lock, kNever);
      }
      sum += slot.value_or(0);
      slot = producing ? std::optional(item) : std::nullopt;
      changed.notify_one();
    }
  };
  {
    Scheduler scheduler(1);
    scheduler.spawn([&] { pass_items(true); });
    pass_items(false);
  }
  EXPECT_EQ(sum, 500500);
}

TEST(Scheduler, EachFiberKeepsItsOwnCaughtException) {
  Watermark step;
  std::vector<std::string> rethrown;
  const auto hold = [&](const char* name, std::uint64_t start) {
    try {
      await(step, start);
      try {
        throw std::runtime_error(name);
      } catch (...) {
        step.advance(start + 1);
        await(step, start + 2);
        throw;
      }
    } catch (const std::runtime_error& error) {
      rethrown.emplace_back(error.what());
      step.advance(start + 3);
    }
  };
  {
    Scheduler scheduler(1);
    scheduler.spawn([&] { hold("first", 0); });
    scheduler.spawn([&] { hold("second", 1); });
  }
  EXPECT_THAT(rethrown, ElementsAre("first", "second"));
}

TEST(Scheduler, ALockGrantRunsBeforeEarlierWakeUps) {
  std::string order;
  {
    Scheduler scheduler(1);
    std::vector<std::shared_ptr<Task>> tasks;
    for (const char name : {'a', 'b', 'c'}) {
      tasks.push_back(scheduler.spawn([&order, name] {
        Task::current().park_until(kNever);
        order += name;
      }));
    }
    scheduler.spawn([tasks] {
      tasks[0]->unpark();
      tasks[1]->unpark();
      tasks[2]->unpark(Turn::kNext);
    });
  }
  EXPECT_EQ(order, "cab");
}

TEST(Scheduler, AHolderOfLocksThatStepsAsideKeepsItsPlaceButStarvesNobody) {
  std::string order;
  {
    Scheduler scheduler(1);
    scheduler.spawn([&] {
      scheduler.spawn([&] { order += 'o'; });
      note_holding_locks(true);
      yield();
      order += 'h';
      while (order.size() < 2) {
        yield();
      }
    });
  }
  EXPECT_EQ(order, "ho");
}

// Either kind would spin for ever if it could starve the other.
TEST(Scheduler, ShortAndLongWorkBothProgress) {
  std::atomic<int> short_turns = 0;
  std::atomic<int> long_turns = 0;
  const auto unfinished = [&] { return short_turns < 100 || long_turns < 1'000'000; };
  {
    Scheduler scheduler(1);
    scheduler.spawn([&] {
      begin_long_work();
      for (; unfinished(); ++long_turns) {
        yield_point();
      }
    });
    scheduler.spawn([&] {
      for (; unfinished(); ++short_turns) {
        Task::current().park_until(Clock::now());
      }
    });
  }
  EXPECT_FALSE(unfinished());
}

TEST(Task, AnInterruptEndsOnlyInterruptibleWaitsAndIsThrownOnce) {
  Watermark mark;
  Scheduler scheduler(1);
  const auto task = scheduler.spawn([&] {
    EXPECT_TRUE(mark.wait(1, kNever, Interruptible::kNo));
    EXPECT_THROW(mark.wait(2, kNever, Interruptible::kYes), SqlError);
    EXPECT_FALSE(mark.wait(2, after(1ms), Interruptible::kYes));
  });
  task->interrupt(cancelled());
  mark.advance(1);
}

TEST(Task, AFatalInterruptStaysPending) {
  std::jthread([] {
    Task& task = Task::current();
    task.interrupt(SqlError(sqlstate::kAdminShutdown, "stopping").fatal());
    task.interrupt(cancelled());
    task.discard_interrupt();
    for (int i = 0; i < 2; ++i) {
      EXPECT_THAT(yield_point, testing::ThrowsMessage<SqlError>("stopping"));
    }
  });
}

TEST(Task, ATimeoutEndsAWaitOnAFiberAndOnAThread) {
  const auto time_out = [] {
    Watermark mark;
    Timeout timeout(cancelled);
    timeout.start(1ms);
    EXPECT_FALSE(mark.wait(1, after(3ms), Interruptible::kNo));
    EXPECT_THROW(mark.wait(1, kNever, Interruptible::kYes), SqlError);
    EXPECT_NO_THROW(yield_point());
  };
  Scheduler scheduler(1);
  scheduler.spawn(time_out);
  time_out();
}

TEST(Task, ABlockingCallLeavesTheWorkerFreeAndRethrows) {
  Watermark other_fiber_ran;
  Scheduler scheduler(1);
  scheduler.spawn([&] {
    const auto call = [&] {
      await(other_fiber_ran, 1);
      throw std::runtime_error("failed");
    };
    EXPECT_THROW(run_blocking(call), std::runtime_error);
  });
  scheduler.spawn([&] { other_fiber_ran.advance(1); });
}

}  // namespace
}  // namespace baton::runtime

#include "runtime/admission_queue.h"

#include <gtest/gtest.h>

#include <vector>

#include "runtime/admission.h"
#include "runtime/scheduler.h"
#include "runtime/sync.h"
#include "runtime/worker.h"
#include "support/heap_limit.h"

namespace baton::runtime {
namespace {

constexpr WaitEvent kReading{"IO", "DataFileRead"};
constexpr WaitEvent kLocked{"Lock", "tuple"};

// All its fibers share one worker, so they need no locks.
class Admission : public testing::Test {
 protected:
  static void pass(Watermark& mark, std::uint64_t value = 1) {
    mark.wait(value, kNever, Interruptible::kNo);
  }
  static void begin_request() {
    if (!try_admission()) {
      await_admission();
    }
  }

  // Runs `body` while that many requests, which hold that much each, are stuck in that wait.
  void while_stuck(int requests, const WaitEvent& event, std::int64_t bytes,
                   const std::function<void()>& body) {
    Watermark stuck;
    Watermark released;
    Scheduler scheduler(1);
    for (int i = 0; i < requests; ++i) {
      scheduler.spawn([&] {
        begin_request();
        heap::count(bytes);
        stuck.advance(stuck.value() + 1);
        const Waiting waiting(event);
        pass(released);
        heap::count(-bytes);
      });
    }
    scheduler.spawn([&] {
      pass(stuck, requests);
      body();
      released.advance(1);
    });
  }
};

TEST_F(Admission, WaitsForALockShutNobodyOutWhileThereIsMemory) {
  while_stuck(1000, kLocked, 0, [] { EXPECT_TRUE(try_admission()); });
}

TEST_F(Admission, ReadsInFlightHoldANewRequestBackButNotForEver) {
  while_stuck(AdmissionQueue::kMostReading - 1, kReading, 0, [] { EXPECT_TRUE(try_admission()); });
  while_stuck(AdmissionQueue::kMostReading, kReading, 0, [] {
    ASSERT_FALSE(try_admission());
    await_admission();
    EXPECT_TRUE(try_admission()) << "a session that does not get stuck goes on freely";
  });
}

TEST_F(Admission, ASessionWhoseLastRequestReadNothingPassesThoseThatWaitForReads) {
  const auto passes_after = [](bool has_read, int readers) {
    bool passes = false;
    Watermark reading;
    Watermark released;
    std::optional<Scheduler> scheduler(1);
    scheduler->spawn([&] {
      begin_request();
      if (has_read) {
        const Waiting waiting(kReading);
        sleep_for(std::chrono::milliseconds(1));
      }
      for (int each = 1; each <= readers; ++each) {
        scheduler->spawn([&] {
          Fiber::running()->admitted_at = Clock::now();
          reading.advance(reading.value() + 1);
          const Waiting waiting(kReading);
          pass(released);
        });
        pass(reading, each);
      }
      passes = try_admission();
      released.advance(1);
    });
    pass(released);
    scheduler.reset();
    return passes;
  };
  EXPECT_TRUE(passes_after(false, AdmissionQueue::kMostReading));
  EXPECT_FALSE(passes_after(true, AdmissionQueue::kMostReading));
  EXPECT_FALSE(passes_after(false, AdmissionQueue::kMostReadingAtAll));
}

TEST_F(Admission, SoDoesTheMemoryOfRequestsThatAreUnderWay) {
  constexpr std::int64_t kEach = 128 << 10;
  const test::HeapLimit limit(32 << 20);
  const auto most = static_cast<int>(AdmissionQueue::most_held_bytes(1) / kEach);
  while_stuck(most, kLocked, kEach, [] { EXPECT_TRUE(try_admission()); });
  while_stuck(most + 1, kLocked, kEach, [] {
    ASSERT_FALSE(try_admission());
    await_admission();
  });
}

TEST_F(Admission, CostlySessionsWaitWhileOthersAwaitTheMemoryOfThoseThatRead) {
  static constexpr WaitEvent kMemory{"IPC", "QueryMemory"};
  const auto passes = [](std::vector<const WaitEvent*> waits, Duration worked, Duration later) {
    bool passed = false;
    Watermark stuck;
    Watermark released;
    Scheduler scheduler(1);
    const Deadline now = Clock::now();
    const auto try_pass = [](Duration its_work, Deadline time) {
      Fiber& fiber = *Fiber::running();
      fiber.worked = its_work;
      return fiber.worker().admission_queue().try_pass(fiber, time);
    };
    for (const WaitEvent* event : waits) {
      scheduler.spawn([&, event] {
        EXPECT_TRUE(try_pass(kMiddleWork, now));
        stuck.advance(stuck.value() + 1);
        const Waiting waiting(*event);
        pass(released);
      });
    }
    scheduler.spawn([&] {
      pass(stuck, waits.size());
      passed = try_pass(worked, now + later);
      released.advance(1);
    });
    pass(released);
    return passed;
  };
  const std::vector both{&kReading, &kReading, &kMemory, &kMemory};
  EXPECT_FALSE(passes(both, kMiddleWork, {}));
  EXPECT_TRUE(passes(both, {}, {}));
  EXPECT_TRUE(passes(both, kMiddleWork, std::chrono::seconds(1)));
  EXPECT_TRUE(passes({&kMemory, &kMemory, &kMemory}, kMiddleWork, {}));
}

TEST_F(Admission, ACancelGivesThePlaceUp) {
  while_stuck(AdmissionQueue::kMostReading, kReading, 0, [] {
    Task::current().interrupt({sqlstate::kQueryCanceled, "cancelled"});
    EXPECT_THROW(await_admission(), SqlError);
    await_admission();
  });
}

TEST_F(Admission, ATurnIsAFewRequestsInQuickSuccession) {
  Scheduler scheduler(1);
  scheduler.spawn([&] {
    await_admission();
    for (std::size_t others = 0; others < AdmissionQueue::kMostReady; ++others) {
      scheduler.spawn([] {});
    }
    Fiber& fiber = *Fiber::running();
    AdmissionQueue& room = fiber.worker().admission_queue();
    const Deadline now = fiber.admitted_at;
    EXPECT_FALSE(room.try_pass(fiber, now + std::chrono::seconds(1)));
    for (int request = 1; request < AdmissionQueue::kRequestsInTurn; ++request) {
      EXPECT_TRUE(room.try_pass(fiber, now));
    }
    EXPECT_FALSE(room.try_pass(fiber, now));
  });
}

TEST_F(Admission, ANewSessionPassesACrowdOfBusyOnes) {
  constexpr std::uint64_t kCrowd = 2000;
  Watermark ready;
  Watermark go;
  std::uint64_t served = 0;
  std::uint64_t served_before_newcomer = kCrowd;
  // On a clock that stands still. After five quiet seconds, a busy session would count as new.
  const auto begin_request = [now = Clock::now()] {
    Fiber& fiber = *Fiber::running();
    if (AdmissionQueue& room = fiber.worker().admission_queue(); !room.try_pass(fiber, now)) {
      room.wait(fiber, now);
    }
  };
  {
    Scheduler scheduler(1);
    for (std::uint64_t session = 0; session < kCrowd; ++session) {
      scheduler.spawn([&, is_new = session == kCrowd / 2] {
        if (!is_new) {
          begin_request();
        }
        ready.advance(ready.value() + 1);
        pass(go);
        begin_request();
        served_before_newcomer = is_new ? served : served_before_newcomer;
        ++served;
      });
    }
    scheduler.spawn([&] {
      pass(ready, kCrowd);
      go.advance(1);
    });
  }
  EXPECT_EQ(served, kCrowd);
  EXPECT_LT(served_before_newcomer, kCrowd / 10);
}

TEST_F(Admission, ANewSessionPassesACrowdThatHasWaitedLong) {
  constexpr std::uint64_t kCrowd = 2000;
  Watermark reading;
  Watermark queued;
  std::uint64_t served = 0;
  std::uint64_t served_meanwhile = kCrowd;
  {
    Scheduler scheduler(1);
    for (int read = 0; read < AdmissionQueue::kMostReading; ++read) {
      scheduler.spawn([&] {
        begin_request();
        reading.advance(reading.value() + 1);
        const Waiting waiting(kReading);
        pass(queued, kCrowd + 1);
      });
    }
    for (std::uint64_t session = 0; session < kCrowd; ++session) {
      scheduler.spawn([&] {
        pass(reading, AdmissionQueue::kMostReading);
        queued.advance(queued.value() + 1);
        Fiber& fiber = *Fiber::running();
        fiber.worker().admission_queue().wait(fiber, Clock::now() - std::chrono::seconds(30));
        ++served;
      });
    }
    scheduler.spawn([&] {
      pass(queued, kCrowd);
      queued.advance(kCrowd + 1);
      const std::uint64_t before = served;
      await_admission();
      served_meanwhile = served - before;
    });
  }
  EXPECT_EQ(served, kCrowd);
  EXPECT_LT(served_meanwhile, kCrowd / 10);
}

}  // namespace
}  // namespace baton::runtime

#include "sql/exec/crew.h"

#include <gtest/gtest.h>

#include <atomic>
#include <functional>
#include <vector>

#include "runtime/idle_workers.h"
#include "runtime/scheduler.h"
#include "runtime/sync.h"

namespace baton::sql::exec {
namespace {

using runtime::Interruptible;

constexpr unsigned kWorkers = 3;

// Runs the body as a session would, once the other workers are asleep.
void on_idle_node(const std::function<void()>& body) {
  runtime::Watermark done;
  runtime::Scheduler scheduler(kWorkers);
  scheduler.spawn([&] {
    for (unsigned worker = 0; worker < kWorkers; ++worker) {
      for (runtime::Backoff backoff;
           worker != runtime::worker_number() && !runtime::is_idle(worker);) {
        backoff.pause();
      }
    }
    body();
    done.advance(1);
  });
  done.wait(1, kNever, Interruptible::kNo);
}

// Returns only once every worker is in a piece.
class Meeting {
 public:
  void attend() {
    all_here_.advance(++arrived_);
    all_here_.wait(kWorkers, kNever, Interruptible::kNo);
  }

 private:
  std::atomic<unsigned> arrived_ = 0;
  runtime::Watermark all_here_;
};

void run_until_interrupted() { runtime::sleep_for(std::chrono::hours(1), Interruptible::kYes); }

std::string_view state_thrown_by(const std::function<void()>& call) {
  try {
    call();
  } catch (const SqlError& error) {
    return error.state.code;
  }
  return "";
}

TEST(Crew, DoesEachPieceOnceOnEveryIdleWorker) {
  on_idle_node([] {
    Meeting meeting;
    std::vector<int> times(100);
    Crew crew(kWorkers);
    const std::size_t end = crew.run(0, times.size(), [&](std::size_t piece) {
      meeting.attend();
      return ++times[piece] != 0;
    });
    EXPECT_EQ(end, times.size());
    EXPECT_EQ(std::ranges::count(times, 1), times.size());
  });
}

TEST(Crew, LeavesBusyWorkersAlone) {
  on_idle_node([] {
    std::atomic<bool> stop = false;
    runtime::Watermark started;
    runtime::Watermark stopped;
    const unsigned busy = (runtime::worker_number() + 1) % kWorkers;
    runtime::spawn_on(busy, [&] {
      for (started.advance(1); !stop;) {
        runtime::yield_point();
      }
      stopped.advance(1);
    });
    started.wait(1, kNever, Interruptible::kNo);
    Crew(kWorkers).run(0, 50, [&](std::size_t /*piece*/) {
      EXPECT_NE(runtime::worker_number(), busy);
      runtime::sleep_for(std::chrono::microseconds(200));
      return true;
    });
    stop = true;
    stopped.wait(1, kNever, Interruptible::kNo);
  });
}

TEST(Crew, StopsStartingPiecesWhenToldAndGoesOnLater) {
  Crew crew(0);
  EXPECT_EQ(crew.run(0, 9, [](std::size_t piece) { return piece != 3; }), 4);
  EXPECT_EQ(crew.run(4, 9, [](std::size_t piece) { return piece != 3; }), 9);
}

TEST(Crew, AHelpersErrorStopsTheOthersAndReachesTheCaller) {
  on_idle_node([] {
    Meeting meeting;
    const auto work = [&](std::size_t piece) {
      meeting.attend();
      if (piece == 1) {
        throw SqlError(sqlstate::kSerializationFailure, "revoked");
      }
      if (piece == 2) {
        run_until_interrupted();
      }
      return true;
    };
    EXPECT_EQ(state_thrown_by([&] { Crew(kWorkers).run(0, kWorkers, work); }), "40001");
  });
}

TEST(Crew, CancellingTheWaitingCallerStopsItsHelpersFirst) {
  on_idle_node([] {
    Meeting meeting;
    std::atomic<int> stopped = 0;
    const auto work = [&](std::size_t piece) {
      meeting.attend();
      if (piece == 0) {
        runtime::Task::current().interrupt({sqlstate::kAdminShutdown, "shutting down"});
      } else {
        stopped += state_thrown_by(run_until_interrupted).empty() ? 0 : 1;
      }
      return true;
    };
    EXPECT_EQ(state_thrown_by([&] { Crew(kWorkers).run(0, kWorkers, work); }), "57P01");
    EXPECT_EQ(stopped, kWorkers - 1);
  });
}

}  // namespace
}  // namespace baton::sql::exec

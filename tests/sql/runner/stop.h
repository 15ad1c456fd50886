#pragma once

#include <gtest/gtest.h>

#include <atomic>
#include <memory>
#include <string>

#include "base/schedule_point.h"
#include "runtime/task.h"
#include "sql/runner/case_session.h"

namespace baton::test {

inline Outcome await(CaseSession& session) {
  return *session.receive([] { return false; });
}

// The SQLSTATE, or nothing for success.
inline std::string state_in(const Outcome& outcome) {
  return outcome.error.empty() ? "" : outcome.error.substr(6, 5);
}

// Parks the first statement that reaches a point.
class Stop {
 public:
  explicit Stop(std::string point) : hook_(std::move(point), [state = state_] { state->park(); }) {}
  ~Stop() { resume(); }

  void await(CaseSession& session) {
    ASSERT_FALSE(session.receive([&] { return state_->reached.load(); }))
        << "the point was never reached";
  }
  void resume() { state_->resumed = true; }

 private:
  struct State {
    // The fiber sleeps, so that other sessions on its worker go on.
    void park() {
      for (const bool first = !reached.exchange(true); first && !resumed;) {
        runtime::sleep_for(std::chrono::milliseconds(1));
      }
    }

    std::atomic<bool> reached = false;
    std::atomic<bool> resumed = false;
  };

  std::shared_ptr<State> state_ = std::make_shared<State>();
  ScheduleHook hook_;
};

}  // namespace baton::test

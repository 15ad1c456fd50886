// Names what a task is waiting for, so that pg_stat_activity can show it and the metrics time it.
#pragma once

#include <atomic>
#include <string_view>

#include "base/clock.h"

namespace baton::runtime {

// PostgreSQL's type and name, where it has the same wait.
struct WaitEvent {
  std::string_view type;
  std::string_view name;
};

// Null while no named wait is going on. Any thread may read it, for as long as the task lives.
using WaitSlot = std::atomic<const WaitEvent*>;
WaitSlot& own_wait_slot();

// For a wait that is only timed, or that no one task makes. The event must be a constant.
void note_wait(const WaitEvent& event, Duration time);

// Put one around a wait, with an event that is a constant. The outermost one is shown and timed.
class [[nodiscard]] Waiting {
 public:
  explicit Waiting(const WaitEvent& event) : event_(event) {
    slot_.store(before_ != nullptr ? before_ : &event, std::memory_order_relaxed);
  }
  Waiting(const Waiting&) = delete;
  Waiting& operator=(const Waiting&) = delete;
  ~Waiting() {
    if (before_ == nullptr) {
      note_wait(event_, Clock::now() - began_);
    }
    slot_.store(before_, std::memory_order_relaxed);
  }

 private:
  const WaitEvent& event_;
  const Deadline began_ = Clock::now();
  WaitSlot& slot_ = own_wait_slot();
  const WaitEvent* const before_ = slot_.load(std::memory_order_relaxed);
};

}  // namespace baton::runtime

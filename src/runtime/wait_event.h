// Names what a task is waiting for, so that pg_stat_activity can show it.
#pragma once

#include <atomic>
#include <string_view>

namespace baton::runtime {

// PostgreSQL's type and name, where it has the same wait.
struct WaitEvent {
  std::string_view type;
  std::string_view name;
};

// Null while no named wait is going on. Any thread may read it, for as long as the task lives.
using WaitSlot = std::atomic<const WaitEvent*>;
WaitSlot& own_wait_slot();

// Put one around a wait, with an event that is a constant. The outermost one is shown.
class [[nodiscard]] Waiting {
 public:
  explicit Waiting(const WaitEvent& event) {
    slot_.store(before_ != nullptr ? before_ : &event, std::memory_order_relaxed);
  }
  Waiting(const Waiting&) = delete;
  Waiting& operator=(const Waiting&) = delete;
  ~Waiting() { slot_.store(before_, std::memory_order_relaxed); }

 private:
  WaitSlot& slot_ = own_wait_slot();
  const WaitEvent* const before_ = slot_.load(std::memory_order_relaxed);
};

}  // namespace baton::runtime

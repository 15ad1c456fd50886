// Named places where a test can run code or park a thread, so that races get names, not sleeps.
// With no hook installed a point costs one load.
#pragma once

#include <atomic>
#include <functional>
#include <string>
#include <string_view>

namespace baton {

// Runs `action` whenever any thread reaches the named point, for as long as this object lives.
class ScheduleHook {
 public:
  ScheduleHook(std::string point, std::function<void()> action);
  ScheduleHook(const ScheduleHook&) = delete;
  ScheduleHook& operator=(const ScheduleHook&) = delete;
  ~ScheduleHook();

 private:
  friend void schedule_point(std::string_view point);
  static void run(std::string_view point);

  static inline std::atomic<int> installed_ = 0;
  std::string point_;
};

inline void schedule_point(std::string_view point) {
  if (ScheduleHook::installed_.load(std::memory_order_relaxed) != 0) [[unlikely]] {
    ScheduleHook::run(point);
  }
}

}  // namespace baton

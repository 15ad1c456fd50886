#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>

#include "base/clock.h"
#include "runtime/task.h"

namespace baton::runtime {

// Spins briefly, then parks. May be held across a wait. Not interruptible.
class Mutex {
 public:
  void lock();
  bool try_lock();
  void unlock();
};

// Not interruptible. May wake for no reason.
class ConditionVariable {
 public:
  void wait_until(std::unique_lock<Mutex>& lock, Deadline deadline);
  void notify_one();
  void notify_all();
};

enum class Interruptible : bool { kNo, kYes };

// A number that only rises, such as a log position, and the tasks that wait for it. One advance
// wakes each worker at most once, however many of its fibers are released.
class Watermark {
 public:
  explicit Watermark(std::uint64_t start = 0);

  std::uint64_t value() const;

  // Does nothing if the value is already that high.
  void advance(std::uint64_t value);

  // Returns whether the value reached `target` in time.
  bool wait(std::uint64_t target, Deadline deadline, Interruptible interruptible);
};

}  // namespace baton::runtime

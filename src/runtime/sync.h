// Locks and waits that suspend a fiber instead of its worker. They work on plain threads too.
#pragma once

#include <atomic>
#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <mutex>

#include "base/clock.h"
#include "base/spin_lock.h"
#include "runtime/heap.h"
#include "runtime/task.h"

namespace baton::runtime {

// The tasks that wait at one of the classes below, in order of rank and then of arrival.
class WaitList {
 public:
  struct Waiter : boost::intrusive::list_base_hook<> {
    Task& task = Task::current();
    std::uint64_t rank = 0;
  };

  // Lets a waker finish, since those that it has released may destroy the list at once.
  ~WaitList() { const std::scoped_lock guard(lock); }

  // These four need `lock`.
  void add(Waiter& waiter);
  bool has_any_through(std::uint64_t rank) const {
    return !waiters_.empty() && waiters_.front().rank <= rank;
  }
  bool wake_first(WakeBatch& batch, Turn turn = Turn::kInOrder);
  void wake_through(std::uint64_t rank, WakeBatch& batch);

  // Parks until the waiter is woken or the deadline passes, and leaves it off the list.
  void wait(Waiter& waiter, Deadline deadline, Interruptible interruptible);

  SpinLock lock;

 private:
  boost::intrusive::list<Waiter> waiters_;
};

// Spins briefly, then parks. May be held across a wait. Not interruptible.
class PlainMutex {
 public:
  void lock() {
    if (!take()) [[unlikely]] {
      lock_contended();
    }
    heap::count_mutexes(1);
  }
  bool try_lock() {
    const bool is_taken = take();
    heap::count_mutexes(is_taken ? 1 : 0);
    return is_taken;
  }
  void unlock() {
    heap::count_mutexes(-1);
    State expected = kHeld;
    if (!state_.compare_exchange_strong(expected, kFree, std::memory_order_release)) [[unlikely]] {
      unlock_contended();
    }
  }

 private:
  enum State : std::uint8_t { kFree, kHeld, kAwaited };

  bool take() {
    State expected = kFree;
    return state_.compare_exchange_strong(expected, kHeld, std::memory_order_acquire);
  }
  void lock_contended();
  void unlock_contended();

  std::atomic<State> state_ = kFree;
  WaitList waiters_;
};
using Mutex = Checked<PlainMutex>;

// May wake for no reason.
class ConditionVariable {
 public:
  // The mutex is held again on return, and also when an interrupt is thrown.
  void wait_until(std::unique_lock<PlainMutex>& lock, Deadline deadline,
                  Interruptible interruptible = Interruptible::kNo);
  void notify_one();
  void notify_all();

 private:
  WaitList waiters_;
};

// A number that only rises, such as a log position, and the tasks that wait for it. One advance
// wakes each worker at most once, however many of its fibers are released.
class Watermark {
 public:
  explicit Watermark(std::uint64_t start = 0) : value_(start) {}

  std::uint64_t value() const { return value_.load(); }

  // Does nothing if the value is already that high.
  void advance(std::uint64_t value);
  void advance(std::uint64_t value, WakeBatch& batch);

  // Returns whether the value reached `target` in time.
  bool wait(std::uint64_t target, Deadline deadline, Interruptible interruptible);

 private:
  alignas(kCacheLineBytes) std::atomic<std::uint64_t> value_;
  alignas(kCacheLineBytes) WaitList waiters_;
};

}  // namespace baton::runtime

// A task is whatever runs the calling code: a fiber on a worker, or a plain thread. Everything
// that waits in this layer works from both, and a waiting fiber never blocks its worker.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "base/clock.h"
#include "base/error.h"
#include "base/spin_lock.h"

namespace baton::runtime {

enum class Interruptible : bool { kNo, kYes };

// kNext is for a task that others now wait for, such as the new holder of a lock.
enum class Turn : bool { kInOrder, kNext };

class Timeout;

class Task : public std::enable_shared_from_this<Task> {
 public:
  Task() = default;
  Task(const Task&) = delete;
  Task& operator=(const Task&) = delete;
  virtual ~Task() = default;

  static Task& current();

  // Only the task itself may park. Returns after unpark(), interrupt(), the deadline, a
  // Timeout, or for no reason: check the condition in a loop. An earlier unpark() is not lost.
  void park_until(Deadline deadline);

  // From any task. The caller keeps this one alive, by a shared_ptr or a lock that it must retake.
  void unpark(Turn turn = Turn::kInOrder);

  // From any task, as a hint only.
  bool is_parked() const { return state_.load(std::memory_order_relaxed) == kParked; }

  // From any task: makes the next check_interrupt() throw `error`, and unparks.
  void interrupt(SqlError error);

  // Throws the pending interrupt, once. An error that ends the session stays pending.
  void check_interrupt() {
    if (interrupted_.load(std::memory_order_acquire) || !timeouts_.empty()) [[unlikely]] {
      throw_if_interrupted();
    }
  }

  // Forgets a pending interrupt, unless it ends the session.
  void discard_interrupt();

  // Only the task itself. Timeouts, and interrupts that do not end the session, stay pending for
  // this long or until they are resumed. A second call before that adds no time.
  void defer_interrupts(Duration longest) {
    deferred_until_ = deferred_until_ == Deadline{} ? after(longest) : deferred_until_;
  }
  void resume_interrupts() { deferred_until_ = {}; }

 protected:
  enum State : std::uint32_t { kRunning, kParked, kNotified };

  // Waits for the state to leave kParked, or for the deadline.
  virtual void block(Deadline deadline) = 0;
  // Called once by whoever ends a kParked state. Returns whether signal() must follow.
  virtual bool make_runnable(Turn turn) = 0;
  // The system call that wakes the task's thread.
  virtual void signal() = 0;

  std::atomic<State> state_ = kRunning;

 private:
  friend class Timeout;
  friend class WakeBatch;

  bool notify(Turn turn);
  bool defers_interrupts() const;
  void throw_if_interrupted();

  std::atomic<bool> interrupted_ = false;
  SpinLock interrupt_lock_;
  std::unique_ptr<SqlError> interrupt_ GUARDED_BY_LOCK(interrupt_lock_);

  absl::InlinedVector<Timeout*, 2> timeouts_;  // Those that are running.
  Deadline deferred_until_{};
};

// Makes check_interrupt() throw at a deadline, in the task that made it. Only that task's thread
// may use it.
class Timeout {
 public:
  explicit Timeout(SqlError (*make_error)()) : make_error_(make_error) {}
  Timeout(const Timeout&) = delete;
  Timeout& operator=(const Timeout&) = delete;
  ~Timeout() { stop(); }

  // Does nothing if there is no limit, or if it is already running.
  void start(std::optional<Duration> limit) {
    if (limit && deadline_ == kNever) [[unlikely]] {
      deadline_ = after(*limit);
      noticed_ = false;
      task_.timeouts_.push_back(this);
    }
  }
  void stop() {
    if (deadline_ != kNever) [[unlikely]] {
      deadline_ = kNever;
      task_.timeouts_.erase(std::ranges::find(task_.timeouts_, this));
    }
  }
  Deadline deadline() const { return deadline_; }  // kNever unless it is running.

 private:
  friend class Task;

  Task& task_ = Task::current();
  SqlError (*make_error_)();
  Deadline deadline_ = kNever;
  bool noticed_ = false;  // Then it no longer cuts a park short, or waits would spin.
};

// Unparks tasks, but saves the system calls for its destructor: at most one for each worker.
// Declare it before a lock's guard, so that they are made after the lock is released.
class WakeBatch {
 public:
  WakeBatch() = default;
  WakeBatch(const WakeBatch&) = delete;
  WakeBatch& operator=(const WakeBatch&) = delete;
  ~WakeBatch();

  // The task need only stay alive during this call.
  void unpark(Task& task, Turn turn = Turn::kInOrder);

 private:
  absl::InlinedVector<std::shared_ptr<Task>, 8> to_signal_;
};

// Long loops call this about every 50 microseconds, holding no latch. It lets other fibers run when
// this one's time slice is used up, and throws a pending interrupt.
void yield_point();

// The same for work that must finish, such as a rollback. It never throws.
void yield_if_due();

// Lets the others that are ready go first, whatever is left of the time slice.
void yield();

// Short work becomes long after about five milliseconds. Long work has a smaller share of the
// worker, but any number of short requests cannot take that away.
void begin_short_work();
void begin_long_work();

// Marks a wait that ends together with many others, as that for a batch of log does.
class BatchWait {
 public:
  BatchWait();
  BatchWait(const BatchWait&) = delete;
  BatchWait& operator=(const BatchWait&) = delete;
  ~BatchWait();
};

// Marks reads that nobody waits for but the caller, which holds no lock. A worker may leave their
// results until the next batch of log wakes it.
class Unhurried {
 public:
  explicit Unhurried(bool applies);
  Unhurried(const Unhurried&) = delete;
  Unhurried& operator=(const Unhurried&) = delete;
  ~Unhurried();
};

void sleep_for(Duration duration, Interruptible interruptible = Interruptible::kNo);

// Paces a retry loop: spins at first, then lets other fibers and threads run, then sleeps.
class Backoff {
 public:
  void pause();

 private:
  int attempts_ = 0;
};

// A small number that is fixed for each thread, for picking a shard. Workers have 0, 1, 2...
unsigned thread_index();

// How many cores this process may run on.
unsigned allowed_cores();

// Runs a blocking system call without blocking the worker. On a plain thread it is a direct call.
// Not interruptible. An exception from `call` is rethrown here.
void run_blocking(const std::function<void()>& call);

}  // namespace baton::runtime

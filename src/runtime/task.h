// A task is whatever runs the calling code: a fiber on a worker, or a plain thread. Everything
// that waits in this layer works from both, and a waiting fiber never blocks its worker.
#pragma once

#include <functional>
#include <memory>

#include "base/clock.h"
#include "base/error.h"

namespace baton::runtime {

class Task : public std::enable_shared_from_this<Task> {
 public:
  static Task& current();

  // Only the task itself may park. Returns after unpark(), interrupt(), the deadline, the task's
  // timeout, or for no reason: check the condition in a loop. An earlier unpark() is not lost.
  void park_until(Deadline deadline);

  // From any task. The caller keeps this one alive, by a shared_ptr or a lock that it must retake.
  void unpark();

  // From any task: makes the next check_interrupt() throw `error`, and unparks.
  void interrupt(SqlError error);

  // Makes check_interrupt() throw `error` once the deadline has passed. kNever turns that off.
  void set_timeout(Deadline deadline, SqlError error);

  // Throws the pending interrupt, once. An error that ends the session stays pending.
  void check_interrupt();
};

// Long loops call this about every 50 microseconds, holding no latch. It lets other fibers run when
// this one's time slice is used up, and throws a pending interrupt.
void yield_point();

// The same for work that must finish, such as a rollback. It never throws.
void yield_if_due();

// Not interruptible.
void sleep_for(Duration duration);

// Paces a retry loop: spins at first, then lets other fibers and threads run, then sleeps.
class Backoff {
 public:
  void pause();

 private:
  int attempts_ = 0;
};

// A small number that is fixed for each thread, for picking a shard. Workers have 0, 1, 2...
unsigned thread_index();

// Runs a blocking system call without blocking the worker. On a plain thread it is a direct call.
// Not interruptible. An exception from `call` is rethrown here.
void run_blocking(const std::function<void()>& call);

}  // namespace baton::runtime

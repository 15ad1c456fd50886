// Worker threads that run fibers. Thread-safe.
#pragma once

#include <absl/functional/any_invocable.h>

#include <memory>
#include <thread>
#include <vector>

#include "runtime/task.h"
#include "runtime/thread.h"

namespace baton::runtime {

class Worker;

// Whether each worker stays on one core. Where a kernel packs threads onto few cores, that cuts p99
// to a third (journal/the-night-at-ten-times.md). It is not the default, since a pinned worker
// cannot leave a core that another program keeps busy. Turn it on where the cores are the node's.
enum class Pinned : bool { kNo, kYes };

class Scheduler {
 public:
  // Workers get a lower priority than the calling thread, so the log and replay go before queries.
  explicit Scheduler(unsigned workers = allowed_cores(), Pinned pinned = Pinned::kNo);
  // One worker, for a service whose fibers are no sessions. The name is as in describe_thread().
  Scheduler(const char* name, Priority priority);
  Scheduler(const Scheduler&) = delete;
  Scheduler& operator=(const Scheduler&) = delete;
  // Waits for every fiber to end.
  ~Scheduler();

  // Starts a fiber on the worker that has fewest. No exception may leave `body`. Throws
  // std::system_error if there is no room for a stack.
  std::shared_ptr<Task> spawn(absl::AnyInvocable<void()> body);

 private:
  std::vector<std::shared_ptr<Worker>> workers_;
  std::vector<std::jthread> threads_;
};

}  // namespace baton::runtime

// What the storage layers' own threads are made of.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "base/clock.h"
#include "base/error.h"
#include "runtime/thread.h"

namespace baton::io {

// Wakes one thread. Rings that come while it is awake count as one, and cost one load each.
class Doorbell {
 public:
  void ring() {
    if (!rung_.load() && !rung_.exchange(true)) {
      wake();
    }
  }

  // Returns after a ring since the last return, or at the deadline.
  void wait_until(Deadline deadline);

 private:
  void wake();

  std::atomic<bool> rung_ = false;
  std::mutex mutex_;
  std::condition_variable changed_;
};

// Sets `value` to `to` unless it is already higher, and returns what it was.
template <typename T>
T raise(std::atomic<T>& value, T to) {
  T seen = value.load();
  while (seen < to && !value.compare_exchange_weak(seen, to)) {
  }
  return seen;
}

// A write that still had no room when the node was told to end.
struct GaveUpOnRoom : SqlError {
  explicit GaveUpOnRoom(const SqlError& cause) : SqlError(cause) {}
};

// Stops the process if `work` throws. After a failed write or sync nobody knows what the disk
// holds, and a retry can succeed without the data, so the only safe way on is recovery.
// After GaveUpOnRoom that is no failure, since every start is a recovery.
void stop_node_on_failure(const std::function<void()>& work);
// For a command that opens a store: from now on such a stop is a message and exit status 1.
void exit_on_failure();

// Runs `work` under stop_node_on_failure(). The name has at most 15 characters.
std::jthread start_thread(const char* name, std::function<void()> work,
                          runtime::Priority priority = runtime::Priority::kOrdinary);

}  // namespace baton::io

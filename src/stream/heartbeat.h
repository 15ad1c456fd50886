// Keeps a stream's publisher from hanging up on a subscriber that is busy, however long one change
// takes. A fiber of its own repeats the last report, but only while the owner leaves the connection
// alone.
#pragma once

#include <absl/functional/function_ref.h>

#include "runtime/sync.h"
#include "stream/publisher.h"

namespace baton::stream {

class Heartbeat {
 public:
  // From a fiber, once the stream has started.
  explicit Heartbeat(Publisher& publisher);
  Heartbeat(const Heartbeat&) = delete;
  Heartbeat& operator=(const Heartbeat&) = delete;
  ~Heartbeat();

  void report(Lsn received, Lsn saved, bool wants_reply);
  // `work` must not use the connection.
  void beat_during(absl::FunctionRef<void()> work);

 private:
  void beat();
  void set_busy(bool is_busy);

  Publisher& publisher_;
  runtime::Mutex mutex_;
  runtime::ConditionVariable changed_;
  Lsn saved_ GUARDED_BY_LOCK(mutex_){};
  bool is_busy_ GUARDED_BY_LOCK(mutex_) = false;
  bool must_end_ GUARDED_BY_LOCK(mutex_) = false;
  bool has_ended_ GUARDED_BY_LOCK(mutex_) = false;
};

}  // namespace baton::stream

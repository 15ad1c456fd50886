// A mutex whose use Clang checks, as part of `make lint`. Mark each field that it guards with
// GUARDED_BY_LOCK, and each function or lambda that is called under it with REQUIRES_LOCK.
//
// It blocks its thread, so a fiber may hold it only while it waits for nothing else.
#pragma once

#include <absl/base/thread_annotations.h>

#include <mutex>

#define GUARDED_BY_LOCK(mutex) ABSL_GUARDED_BY(mutex)
#define REQUIRES_LOCK(mutex) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex)

namespace baton {

class ABSL_LOCKABLE ThreadMutex : public std::mutex {};

class ABSL_SCOPED_LOCKABLE ThreadLock : public std::unique_lock<std::mutex> {
 public:
  explicit ThreadLock(ThreadMutex& mutex) ABSL_EXCLUSIVE_LOCK_FUNCTION(mutex)
      : unique_lock(mutex) {}
  ~ThreadLock() ABSL_UNLOCK_FUNCTION() {}

  void lock() ABSL_EXCLUSIVE_LOCK_FUNCTION() { unique_lock::lock(); }
  void unlock() ABSL_UNLOCK_FUNCTION() { unique_lock::unlock(); }
};

}  // namespace baton

// Makes a kind of lock one whose use Clang checks, as part of `make lint`. Mark each field that it
// guards with GUARDED_BY_LOCK, and each function or lambda that is called under it with
// REQUIRES_LOCK.
#pragma once

#include <absl/base/thread_annotations.h>

#include <mutex>
#include <shared_mutex>

#define GUARDED_BY_LOCK(mutex) ABSL_GUARDED_BY(mutex)
#define REQUIRES_LOCK(mutex) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex)
#define REQUIRES_SHARED_LOCK(mutex) ABSL_SHARED_LOCKS_REQUIRED(mutex)
// For a function that runs before any other thread can, or that is handed a lock's guard.
#define WITHOUT_LOCK_CHECKS ABSL_NO_THREAD_SAFETY_ANALYSIS

namespace baton {

template <typename Plain>
class ABSL_LOCKABLE Checked : public Plain {};

}  // namespace baton

// NOLINTBEGIN(bugprone-std-namespace-modification): specializing for our own types is allowed.
template <typename Plain>
class ABSL_SCOPED_LOCKABLE std::scoped_lock<baton::Checked<Plain>> : scoped_lock<Plain> {
 public:
  explicit scoped_lock(baton::Checked<Plain>& lock) ABSL_EXCLUSIVE_LOCK_FUNCTION(lock)
      : scoped_lock<Plain>(lock) {}
  ~scoped_lock() ABSL_UNLOCK_FUNCTION() {}
};

template <typename Plain>
class ABSL_SCOPED_LOCKABLE std::unique_lock<baton::Checked<Plain>> : public unique_lock<Plain> {
 public:
  explicit unique_lock(baton::Checked<Plain>& lock) ABSL_EXCLUSIVE_LOCK_FUNCTION(lock)
      : unique_lock<Plain>(lock) {}
  // Clang takes it for granted, so leave at once if it was not.
  unique_lock(baton::Checked<Plain>& lock, try_to_lock_t how) ABSL_EXCLUSIVE_LOCK_FUNCTION(lock)
      : unique_lock<Plain>(lock, how) {}
  unique_lock(unique_lock&&) noexcept = default;
  ~unique_lock() ABSL_UNLOCK_FUNCTION() {}

  void lock() ABSL_EXCLUSIVE_LOCK_FUNCTION() { unique_lock<Plain>::lock(); }
  void unlock() ABSL_UNLOCK_FUNCTION() { unique_lock<Plain>::unlock(); }
};

template <typename Plain>
class ABSL_SCOPED_LOCKABLE std::shared_lock<baton::Checked<Plain>> : shared_lock<Plain> {
 public:
  explicit shared_lock(baton::Checked<Plain>& lock) ABSL_SHARED_LOCK_FUNCTION(lock)
      : shared_lock<Plain>(lock) {}
  ~shared_lock() ABSL_UNLOCK_FUNCTION() {}

  void unlock() ABSL_UNLOCK_FUNCTION() { shared_lock<Plain>::unlock(); }
};
// NOLINTEND(bugprone-std-namespace-modification)

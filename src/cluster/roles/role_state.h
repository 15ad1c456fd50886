// What the role runner's parts share: the orders, and the one lock that guards the state of them
// all.
//
// One lock, because an election reads the duty, the log's tip and whether the node is trusted, and
// those must be of one moment. The role runner's thread may read without it whatever it alone
// writes.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <utility>

#include "base/thread_mutex.h"
#include "cluster/protocol/types.h"
#include "runtime/task.h"

namespace baton::cluster {

// Stands for the role lock in Clang's checks, which cannot tell that all parts have one role state.
struct ABSL_LOCKABLE RoleCapability{};
inline constexpr RoleCapability kRoleCapability;
#define GUARDED_BY_ROLE_LOCK GUARDED_BY_LOCK(kRoleCapability)
#define REQUIRES_ROLE_LOCK REQUIRES_LOCK(kRoleCapability)

class RoleState;

class ABSL_SCOPED_LOCKABLE RoleLock : public std::unique_lock<std::mutex> {
 public:
  explicit RoleLock(RoleState& role_state) ABSL_EXCLUSIVE_LOCK_FUNCTION(kRoleCapability);
  // For a fiber, whose worker must go on with others meanwhile.
  struct Yielding {};
  RoleLock(RoleState& role_state, Yielding) ABSL_EXCLUSIVE_LOCK_FUNCTION(kRoleCapability);
  ~RoleLock() ABSL_UNLOCK_FUNCTION() {}

  void lock() ABSL_EXCLUSIVE_LOCK_FUNCTION() { unique_lock::lock(); }
  void unlock() ABSL_UNLOCK_FUNCTION() { unique_lock::unlock(); }
};

class RoleState {
 public:
  struct Callbacks {
    std::function<void(const RoleState&)> under_lock;
    std::function<void()> after;
  };

  RoleState(const std::string& self, Callbacks on_update)
      : duty{.follow = self}, on_update_(std::move(on_update)) {}

  // Makes a change under the lock, and has the protocol read the facts again.
  void update(const std::function<void()>& change) {
    {
      const RoleLock lock(*this);
      change();
      on_update_.under_lock(*this);
    }
    on_update_.after();
  }

  // Comes before the log or the folder loses anything.
  void distrust() REQUIRES_ROLE_LOCK { trusted = intact = false; }
  bool supersedes(const Duty& old) const REQUIRES_ROLE_LOCK {
    return stopping || orders->duty != old;
  }
  // Returns whether that duty has ended.
  bool wait_for_change(const Duty& old, Duration longest) {
    RoleLock lock(*this);
    return changed.wait_for(lock, longest, [&]() REQUIRES_ROLE_LOCK { return supersedes(old); });
  }

  std::condition_variable changed;  // The ordered duty, or `stopping`.

  // From the protocol.
  std::optional<Orders> orders GUARDED_BY_ROLE_LOCK;
  Names voters GUARDED_BY_ROLE_LOCK;
  bool stopping GUARDED_BY_ROLE_LOCK = false;

  // For it.
  bool trusted GUARDED_BY_ROLE_LOCK = false;
  bool intact GUARDED_BY_ROLE_LOCK = false;
  // In effect. Until the store has opened it is one that is never ordered, or the node would vote
  // with an empty log.
  Duty duty;

 private:
  friend class RoleLock;

  std::mutex mutex_;
  const Callbacks on_update_;
};

inline RoleLock::RoleLock(RoleState& role_state) : unique_lock(role_state.mutex_) {}

inline RoleLock::RoleLock(RoleState& role_state, Yielding /*tag*/) WITHOUT_LOCK_CHECKS
    : unique_lock(role_state.mutex_, std::defer_lock) {
  for (runtime::Backoff backoff; !try_lock();) {
    backoff.pause();
  }
}

}  // namespace baton::cluster

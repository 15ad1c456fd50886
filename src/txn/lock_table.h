// The queues of the locks that are held explicitly or waited for. Thread-safe.
//
// Most row locks never appear here: a writer's stamp on the row is its lock until somebody has to
// wait, and then the waiter enters the writer as a holder. Waiters are served in order, but pass
// those whose modes do not conflict with theirs. One that already holds the lock in a weaker mode
// stands just before the first waiter that it is in the way of, as that one could never go first.
//
// A waiter takes far longer to wake than a short transaction holds a row. If the row stood idle for
// it meanwhile, every newcomer would queue too, and a hot row would run at the pace of wake-ups. So
// a waiter is first *offered* the lock, and newcomers may use it until the waiter arrives. One that
// arrives to find it taken goes back to the head of the queue, and next time nobody may pass.
//
// Invariant: whoever is granted a lock depends on all that its earlier holders in conflicting modes
// depended on (README.md). A lock's entry goes with its last holder, so its shard remembers that.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <atomic>
#include <boost/intrusive/list.hpp>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/spin_lock.h"
#include "runtime/heap.h"
#include "runtime/task.h"
#include "txn/dependencies.h"
#include "txn/lock_modes.h"

namespace baton::txn {

inline SqlError lock_timed_out() {
  return {sqlstate::kLockNotAvailable, "canceling statement due to lock timeout"};
}

// A row, or with no tree, a table or an advisory lock.
struct LockName {
  TreeId tree;
  std::string_view key;
  // If set, it is not the row but this writer's stamp on it, which nobody else can ever hold.
  TxnId writer{};

  friend bool operator==(const LockName&, const LockName&) = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const LockName& name) {  // NOLINT: Abseil's name.
    return Hash::combine(std::move(hash), name.tree, name.key, name.writer);
  }
};

struct Lock;

// One transaction, as the lock table knows it. It waits for one lock at a time.
struct Locker : boost::intrusive::list_base_hook<> {
  Dependencies dependencies;  // They outlast each transaction, as its replies may leave later.
  // Runs shortly before its turn in a long queue, so that it will hold the lock only briefly.
  std::function<void()> before_turn;
  std::atomic<bool> turn_is_near = false;
  std::atomic<bool> is_next = false;  // It has come to the head of a queue that is moving, or new.
  // It looks for a deadlock sooner and more often than others, who leave the error to it.
  std::atomic<bool> gives_way = false;
  const runtime::heap::AwaitedLocks awaited_holds = runtime::heap::awaited_locks_of_caller();

  // The rest is guarded by the shard of `awaited`.
  std::atomic<Lock*> awaited = nullptr;
  LockMode awaited_mode{};
  LockModes barred;             // By what it already holds of that lock.
  bool standing_aside = false;  // Later requests may pass this one.
  bool insists = false;         // It gets the lock itself, not an offer.
  bool wants_notice = false;    // Of its turn.
  runtime::Task* task = nullptr;
};

// A lock that has been granted, or queued for. It keeps the Lock alive.
struct Grant {
  Lock* lock = nullptr;
  LockMode mode{};
};

// A request that is queued. The pointers only tell lockers apart, and may dangle.
struct LockWait {
  const Locker* waiter;
  TreeId tree;
  std::string key;
  LockMode mode;
  // Those that conflict with it, unless an earlier wait for the same lock has listed them.
  std::vector<std::pair<const Locker*, LockMode>> holders;
};

class LockTable {
 public:
  enum class Result { kNotNeeded, kGranted, kQueued, kBusy };
  struct Request {
    LockName name;
    LockMode mode;
    bool may_wait = true;
    // The caller is about to stamp the row, so it needs an entry only if others have made one.
    bool will_stamp = false;
    // It may be released after the caller's stronger lock of that name, so it needs its own entry.
    bool outlasts_others = false;
    // The caller had its turn and found the row still taken, so it goes back to the head.
    bool had_turn = false;
  };
  struct Limits {
    Deadline deadline = kNever;
    // Lets others pass while it waits for holders that have proved slow.
    bool considerate = false;
  };

  LockTable();
  ~LockTable();

  // Sets `grant` for kGranted, and for kQueued, after which wait() must follow.
  Result request(Locker& locker, const Request& request, Grant& grant);
  // Returns with the lock held, or throws with the request withdrawn.
  void wait(Locker& locker, const Grant& grant, const Limits& limits);

  // Enters a lock that `holder` has by other means. Returns none if it was entered before.
  std::optional<Grant> enter_holder(Locker& holder, const LockName& name, LockMode mode);

  bool holds(const Locker& locker, const LockName& name, LockMode mode);
  // Whether one who asked for it, and has it against `mode`, is waiting for something.
  bool is_held_asleep(const Locker& locker, const LockName& name, LockMode mode);
  // Whether anybody is queued behind one of its locks. It looks at every lock.
  bool is_in_the_way(const Locker& holder);

  void release(Locker& locker, const Grant& grant, runtime::WakeBatch& wakes);
  // Call before letting go of locks that were held by other means, and that are not known by name.
  void leave_dependencies_everywhere(const Locker& holder, LockMode mode);

  // For people to look at: it is not of one instant.
  std::vector<LockWait> list_waits();
  // The holders that it conflicts with, and any ahead in the queue. None unless it waits.
  std::vector<const Locker*> list_blockers(const Locker* waiter);

 private:
  struct alignas(kCacheLineBytes) Shard {
    SpinLock lock;
    std::atomic<std::size_t> count = 0;
    LeftDependencies
        of_weak_modes;  // Of key shares and tables' writers: many, and in the way of few.
    LeftDependencies of_others;
    absl::flat_hash_map<LockName, std::unique_ptr<Lock>> locks;

    LeftDependencies& left_by(LockMode mode) {
      return mode == LockMode::kKeyShare || mode == LockMode::kTableWrite ? of_weak_modes
                                                                          : of_others;
    }
    void pass_dependencies_to(Locker& locker, LockMode mode) {
      of_others.pass_to(locker.dependencies);
      if (conflict(mode, LockMode::kKeyShare) || mode >= LockMode::kTableShare) {
        of_weak_modes.pass_to(locker.dependencies);
      }
    }
  };
  friend struct Lock;
  class Courtesy;

  Shard& shard_of(const LockName& name);
  static Lock& find_or_add(Shard& shard, const LockName& name);
  static void settle(Lock& lock, runtime::WakeBatch& wakes);
  bool claim(Locker& locker, const Grant& grant);
  void withdraw(Locker& locker, const Grant& grant);
  static bool waits_only_for_runners(const Locker& locker, const Grant& grant);
  bool is_deadlocked(Locker& locker);

  std::array<Shard, 512> shards_;
};

}  // namespace baton::txn

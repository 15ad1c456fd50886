// One session's advisory locks: numbers that mean something only to applications. They wait, find
// deadlocks and hand on commits as every other lock does, and hold on this node alone.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "base/spin_lock.h"
#include "txn/lock_budget.h"
#include "txn/lock_table.h"

namespace baton::txn {

struct AdvisoryLock {
  // Nothing if the name is that of another kind of lock.
  static std::optional<AdvisoryLock> named(const LockName& name, LockMode mode);

  std::uint64_t number;
  bool is_pair;  // Two halves name another lock than the one number does.
  bool shared;

  friend bool operator==(const AdvisoryLock&, const AdvisoryLock&) = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const AdvisoryLock& lock) {  // NOLINT: Abseil's name.
    return Hash::combine(std::move(hash), lock.number, lock.is_pair, lock.shared);
  }
};

enum class AdvisoryScope : bool { kTransaction, kSession };

class AdvisoryLocks {
 public:
  AdvisoryLocks(LockTable& locks, LockBudget& budget, Locker& locker)
      : locks_(locks), budget_(budget), locker_(locker) {}
  AdvisoryLocks(const AdvisoryLocks&) = delete;
  AdvisoryLocks& operator=(const AdvisoryLocks&) = delete;
  ~AdvisoryLocks() { unlock_all(); }

  // Returns false only if it may not wait. A session must unlock as often as it has locked.
  bool lock(const AdvisoryLock& lock, AdvisoryScope scope, bool may_wait, Deadline deadline);
  // These two leave the transaction's locks alone. False if the session does not hold it.
  bool unlock(const AdvisoryLock& lock);
  void unlock_all();

  bool is_empty() const { return holds_.empty(); }
  std::size_t count_for_transaction() const { return of_transaction_.size(); }
  // Releases all but the transaction's first `kept` locks.
  void release_after(std::size_t kept, runtime::WakeBatch& wakes);

  // Any thread may ask.
  std::vector<AdvisoryLock> list();

 private:
  struct Hold {
    Grant grant;
    std::uint64_t by_session = 0;
    bool by_transaction = false;
  };
  using Holds = absl::flat_hash_map<AdvisoryLock, Hold>;

  std::optional<Grant> acquire(const AdvisoryLock& lock, bool may_wait, Deadline deadline);
  void release_if_unused(Holds::iterator hold, runtime::WakeBatch& wakes);

  LockTable& locks_;
  LockBudget& budget_;
  Locker& locker_;
  SpinLock holds_lock_;  // Held to add or remove one, and by other threads to list them.
  Holds holds_;
  std::vector<AdvisoryLock> of_transaction_;
};

}  // namespace baton::txn

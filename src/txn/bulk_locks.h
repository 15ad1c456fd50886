// The row locks of transactions that have too many for an entry each. Thread-safe.
//
// As with a stamp, whoever wants such a row enters its holder in the lock table, and waits there.
//
// A key is added and looked for under its leaf's latch, so each sees the other.
#pragma once

#include <array>
#include <atomic>
#include <list>
#include <memory>
#include <string_view>
#include <vector>

#include "base/spin_lock.h"
#include "txn/lock_budget.h"
#include "txn/lock_table.h"
#include "txn/locked_keys.h"

namespace baton::txn {

class BulkLocks {
 public:
  // One transaction's locks of one mode in one tree.
  struct Set {
    bool contains(std::string_view key) const { return keys->contains(hash_of(key)); }
    LockedKeys::Hash hash_of(std::string_view key) const {
      return LockedKeys::hash_of(key, raw(tree) << 8 | raw(mode));
    }

    Locker& holder;
    const TreeId tree;
    const LockMode mode;
    // Of all the transaction's sets, so that its memory and its file do not grow with the trees.
    const std::shared_ptr<LockedKeys> keys;
    const std::uint64_t first_number;
    std::uint64_t end_number = 0;
    std::vector<Grant> entered;  // Guarded by lock_.
  };
  // A transaction's, oldest first.
  using Sets = std::vector<Set*>;

  BulkLocks(LockTable& locks, LockBudget& budget, std::filesystem::path folder)
      : locks_(locks), budget_(budget), folder_(std::move(folder)) {}

  // `number` rises with each of the holder's locks.
  void hold(Sets& own, Locker& holder, const LockName& row, LockMode mode, std::uint64_t number);
  // Releases the locks from `number` on. The holder's next lock has the number `next`.
  void release_from(Sets& own, std::uint64_t number, std::uint64_t next, runtime::WakeBatch& wakes);

  // Whether any hold the row against `mode`. With `enters`, it enters them in the lock table.
  bool find_holders(const Locker& asker, const LockName& row, LockMode mode, bool enters) {
    if (strongest_of(row.tree).load(std::memory_order_acquire) + raw(mode) <
        raw(LockMode::kUpdate) + 1) [[likely]] {
      return false;
    }
    return search(asker, row, mode, enters);
  }

 private:
  std::atomic<int>& strongest_of(TreeId tree) { return strongest_[raw(tree) % strongest_.size()]; }
  void update_strongest(TreeId tree) REQUIRES_LOCK(lock_);
  void close(Set& set, runtime::WakeBatch& wakes);
  bool search(const Locker& asker, const LockName& row, LockMode mode, bool enters);

  LockTable& locks_;
  LockBudget& budget_;
  const std::filesystem::path folder_;  // For temporary files.
  // One more than the strongest mode of any set in some trees, or zero if they have none.
  std::array<std::atomic<int>, 61> strongest_{};
  alignas(kCacheLineBytes) SpinLock lock_;
  std::list<Set> sets_ GUARDED_BY_LOCK(lock_);
};

}  // namespace baton::txn

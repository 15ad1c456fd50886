// The row locks of transactions that have too many for an entry each. Thread-safe.
//
// They are kept as Bloom filters of their keys, at four bytes a lock. As with a stamp, whoever
// wants such a row enters its holder in the lock table, and waits there. A filter may name a row
// that was never locked, about one in 50,000, and more often once there is no memory for it to
// grow. That costs a wait, and never lets a lock go.
//
// A key is added and looked for under its leaf's latch, so each sees the other.
#pragma once

#include <array>
#include <atomic>
#include <list>
#include <string_view>
#include <vector>

#include "base/spin_lock.h"
#include "io/memory.h"
#include "txn/lock_budget.h"
#include "txn/lock_table.h"

namespace baton::txn {

class BulkLocks {
 public:
  // One transaction's locks of one mode in one tree.
  struct Set {
    Locker& holder;
    const TreeId tree;
    const LockMode mode;
    std::size_t room = 0;            // For keys in the last filter.
    std::list<io::Mapping> filters;  // The list is changed under lock_, and the bits without it.
    std::vector<Grant> entered;      // Guarded by lock_.
  };

  BulkLocks(LockTable& locks, LockBudget& budget) : locks_(locks), budget_(budget) {}

  Set& open(Locker& holder, TreeId tree, LockMode mode);
  void add(Set& set, std::string_view key);
  void close(Set& set, runtime::WakeBatch& wakes);

  // Whether any may hold the row against `mode`. With `enters`, it enters them in the lock table.
  bool find_holders(const Locker& asker, const LockName& row, LockMode mode, bool enters) {
    if (strongest_of(row.tree).load(std::memory_order_acquire) + raw(mode) <
        raw(LockMode::kUpdate) + 1) [[likely]] {
      return false;
    }
    return search(asker, row, mode, enters);
  }

 private:
  std::atomic<int>& strongest_of(TreeId tree) { return strongest_[raw(tree) % strongest_.size()]; }
  void update_strongest(TreeId tree);
  void grow(Set& set);
  bool search(const Locker& asker, const LockName& row, LockMode mode, bool enters);

  LockTable& locks_;
  LockBudget& budget_;
  // One more than the strongest mode of any set in some trees, or zero if they have none.
  std::array<std::atomic<int>, 61> strongest_{};
  alignas(kCacheLineBytes) SpinLock lock_;
  std::list<Set> sets_;  // Guarded by lock_.
};

}  // namespace baton::txn

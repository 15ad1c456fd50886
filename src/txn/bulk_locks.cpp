#include "txn/bulk_locks.h"

#include <algorithm>
#include <mutex>

namespace baton::txn {

BulkLocks::Set& BulkLocks::open(Locker& holder, TreeId tree, LockMode mode,
                                std::uint64_t first_number) {
  const std::scoped_lock guard(lock_);
  sets_.emplace_back(*this, holder, tree, mode, first_number);
  update_strongest(tree);
  return sets_.back();
}

void BulkLocks::update_strongest(TreeId tree) {
  int strongest = 0;
  for (const Set& set : sets_) {
    if (&strongest_of(set.tree) == &strongest_of(tree)) {
      strongest = std::max(strongest, raw(set.mode) + 1);
    }
  }
  strongest_of(tree) = strongest;
}

// Those who wait for a row that stays locked enter its holder again.
void BulkLocks::release_from(Set& set, std::uint64_t number, std::uint64_t next,
                             runtime::WakeBatch& wakes) {
  if (!set.keys.has_from(number)) {
    return;
  }
  locks_.leave_dependencies_everywhere(set.holder, set.mode);
  set.keys.forget(number, next);
  const std::scoped_lock guard(lock_);
  for (const Grant& grant : std::exchange(set.entered, {})) {
    locks_.release(set.holder, grant, wakes);
  }
}

void BulkLocks::close(Set& set, runtime::WakeBatch& wakes) {
  locks_.leave_dependencies_everywhere(set.holder, set.mode);
  std::list<Set> closed;
  {
    const std::scoped_lock guard(lock_);
    closed.splice(closed.end(), sets_,
                  std::ranges::find(sets_, &set, [](const Set& each) { return &each; }));
    update_strongest(set.tree);
  }
  for (const Grant& grant : set.entered) {
    locks_.release(set.holder, grant, wakes);
  }
}

bool BulkLocks::search(const Locker& asker, const LockName& row, LockMode mode, bool enters) {
  const LockedKeys::Hash key = LockedKeys::hash_of(row.key);
  bool found = false;
  const std::scoped_lock guard(lock_);
  for (Set& set : sets_) {
    if (set.tree == row.tree && &set.holder != &asker && conflict(set.mode, mode) &&
        set.keys.contains(key)) {
      if (!enters) {
        return true;
      }
      found = true;
      if (const std::optional<Grant> grant = locks_.enter_holder(set.holder, row, set.mode)) {
        set.entered.push_back(*grant);
      }
    }
  }
  return found;
}

}  // namespace baton::txn

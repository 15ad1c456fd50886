#include "txn/bulk_locks.h"

#include <algorithm>
#include <mutex>
#include <ranges>

namespace baton::txn {

void BulkLocks::hold(Sets& own, Locker& holder, const LockName& row, LockMode mode,
                     std::uint64_t number) {
  const auto found = std::find_if(own.rbegin(), own.rend(), [&](const Set* each) {
    return each->tree == row.tree && each->mode == mode;
  });
  Set* set = found != own.rend() ? *found : nullptr;
  if (set == nullptr) {
    auto keys = own.empty() ? std::make_shared<LockedKeys>(budget_, folder_) : own.front()->keys;
    own.reserve(own.size() + 1);
    const std::scoped_lock guard(lock_);
    set = own.emplace_back(&sets_.emplace_back(holder, row.tree, mode, std::move(keys), number));
    update_strongest(row.tree);
  }
  set->keys->add(set->hash_of(row.key), number);
  set->end_number = number + 1;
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
void BulkLocks::release_from(Sets& own, std::uint64_t number, std::uint64_t next,
                             runtime::WakeBatch& wakes) {
  const auto loses_keys = [&](const Set* set) { return set->end_number > number; };
  for (const Set* set : own | std::views::filter(loses_keys)) {
    locks_.leave_dependencies_everywhere(set->holder, set->mode);
  }
  for (; !own.empty() && own.back()->first_number >= number; own.pop_back()) {
    close(*own.back(), wakes);
  }
  if (own.empty() || !own.front()->keys->has_from(number)) {
    return;
  }
  own.front()->keys->forget(number, next);
  for (Set* set : own) {
    if (loses_keys(set)) {
      set->end_number = number;
      const std::scoped_lock guard(lock_);
      for (const Grant& grant : std::exchange(set->entered, {})) {
        locks_.release(set->holder, grant, wakes);
      }
    }
  }
}

void BulkLocks::close(Set& set, runtime::WakeBatch& wakes) {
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
  bool found = false;
  const std::scoped_lock guard(lock_);
  for (Set& set : sets_) {
    if (set.tree == row.tree && &set.holder != &asker && conflict(set.mode, mode) &&
        set.contains(row.key)) {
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

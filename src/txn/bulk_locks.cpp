#include "txn/bulk_locks.h"

#include <xxhash.h>

#include <algorithm>
#include <mutex>

namespace baton::txn {
namespace {

using io::Mapping;

constexpr std::size_t kFirstFilterBytes = 64 << 10;
constexpr std::size_t kBytesForEachKey = 4;

// A key has one bit in each word of one cache line.
class Bits {
 public:
  explicit Bits(std::string_view key) : hash_(XXH3_128bits(key.data(), key.size())) {}

  void set_in(const Mapping& filter) const {
    for (std::size_t index = 0; index < kWords; ++index) {
      word(filter, index).fetch_or(mask(index), std::memory_order_relaxed);
    }
  }
  bool are_in(const Mapping& filter) const {
    for (std::size_t index = 0; index < kWords; ++index) {
      if ((word(filter, index).load(std::memory_order_relaxed) & mask(index)) == 0) {
        return false;
      }
    }
    return true;
  }
  bool are_in(const BulkLocks::Set& set) const {
    return std::ranges::any_of(set.filters, [&](const Mapping& filter) { return are_in(filter); });
  }

 private:
  static constexpr std::size_t kWords = kCacheLineBytes / sizeof(std::uint64_t);

  std::atomic_ref<std::uint64_t> word(const Mapping& filter, std::size_t index) const {
    const std::size_t line = hash_.high64 % (filter.size() / kCacheLineBytes);
    return std::atomic_ref(reinterpret_cast<std::uint64_t*>(filter.data())[line * kWords + index]);
  }
  std::uint64_t mask(std::size_t index) const {
    return std::uint64_t{1} << (hash_.low64 >> (6 * index) & 63);
  }

  XXH128_hash_t hash_;
};

}  // namespace

BulkLocks::Set& BulkLocks::open(Locker& holder, TreeId tree, LockMode mode) {
  const std::scoped_lock guard(lock_);
  sets_.push_back({holder, tree, mode});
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

// The last quarter of the budget is left for entries.
void BulkLocks::grow(Set& set) {
  const std::size_t bytes = set.filters.empty() ? kFirstFilterBytes : 2 * set.filters.back().size();
  if (!set.filters.empty() && budget_.used() + bytes > budget_.limit() / 4 * 3) {
    return;
  }
  std::list<Mapping> added;
  added.emplace_back(bytes);
  const std::scoped_lock guard(lock_);
  set.filters.splice(set.filters.end(), added);
  set.room = bytes / kBytesForEachKey;
  budget_.take(bytes);
}

void BulkLocks::add(Set& set, std::string_view key) {
  const Bits bits(key);
  if (bits.are_in(set)) {
    return;
  }
  if (set.room == 0) {
    grow(set);
  }
  bits.set_in(set.filters.back());
  set.room -= std::min<std::size_t>(set.room, 1);
}

void BulkLocks::close(Set& set, runtime::WakeBatch& wakes) {
  locks_.leave_legacy_everywhere(set.holder, set.mode);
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
  for (const Mapping& filter : set.filters) {
    budget_.give_back(filter.size());
  }
}

bool BulkLocks::search(const Locker& asker, const LockName& row, LockMode mode, bool enters) {
  const Bits bits(row.key);
  bool found = false;
  const std::scoped_lock guard(lock_);
  for (Set& set : sets_) {
    if (set.tree == row.tree && &set.holder != &asker && conflict(set.mode, mode) &&
        bits.are_in(set)) {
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

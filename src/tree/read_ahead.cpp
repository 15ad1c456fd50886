#include "tree/read_ahead.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>

namespace baton::tree {

ReadAhead::ReadAhead(ReadAhead&& other) noexcept
    : pool_(other.pool_),
      arrived_(std::exchange(other.arrived_, {})),
      coming_(std::exchange(other.coming_, {})),
      next_leaves_(other.next_leaves_) {}

void ReadAhead::release(Batch& batch) {
  if (batch.counted > 0) {
    pool_->pages_ahead() -= batch.counted;
  }
  batch = {};
}

void ReadAhead::reset() {
  release(arrived_);
  release(coming_);
  next_leaves_ = kFirstLeaves;
}

// If the parent changes meanwhile the counts are a little off, which costs only a read.
void ReadAhead::advance(const Path& path, int step, std::optional<std::string_view> end) {
  if (arrived_.leaves == 0 && path.parent) {
    if (coming_.leaves == 0) {
      ask(path, step, end);
    }
    release(arrived_);
    std::swap(arrived_, coming_);
    ask(path, step, end);
    pool_->wait(arrived_.reads);
  }
  arrived_.leaves -= arrived_.leaves > 0 ? 1 : 0;
}

// For the leaves after those that have arrived, as far as the parent goes.
void ReadAhead::ask(const Path& path, int step, std::optional<std::string_view> end) {
  const std::size_t allowed = pool_->capacity() / 4;
  const std::size_t room = allowed - std::min(allowed, pool_->pages_ahead().load());
  const std::size_t wanted = std::min(next_leaves_, std::max(room / 8, kFirstLeaves));
  absl::InlinedVector<PageId, kMostLeaves> leaves;
  // Unpacking spoils the path's guard.
  const pages::ReadGuard whole =
      path.parent->is_packed() ? pool_->read(path.parent->id()) : *path.parent;
  {
    const pages::RacyReads racy;
    const NodeView parent(whole.data());
    if (parent.level() != 1 || path.slot_in_parent >= parent.count()) {
      return;
    }
    const int last = end ? Target{*end}.slot_in(parent) : step > 0 ? parent.count() - 1 : 0;
    for (int slot = path.slot_in_parent + step * static_cast<int>(arrived_.leaves + 1);
         (last - slot) * step >= 0 && leaves.size() < wanted; slot += step) {
      leaves.push_back(parent.child(slot));
    }
  }
  if (!leaves.empty() && whole.valid()) {
    coming_ = {.leaves = leaves.size(), .reads = pool_->start_fetching(leaves)};
    if (coming_.reads) {
      pool_->pages_ahead() += coming_.counted = leaves.size();
    }
    next_leaves_ = std::min(4 * next_leaves_, kMostLeaves);
  }
}

}  // namespace baton::tree

// How far each of a slice's queues reached when it was loaded from the journal. Not thread-safe.
//
// Recovery starts a whole turn before the journal was written, so most of what it would queue is
// there already. Queueing that again would be right, but would fill the queues.
//
// Invariant: it never says that a queue has a change which it lacks.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "base/ids.h"

namespace baton::pages {

class RecoveredChanges {
 public:
  // Only queues that reach past `redo` take memory.
  explicit RecoveredChanges(Lsn redo) : redo_(redo) {}

  // The queue of the page at that index has every change up to the position.
  void note(std::size_t index, Lsn position) {
    if (position <= redo_) {
      return forget(index);
    }
    past_redo_[index] = std::min<std::uint64_t>(position - redo_, UINT32_MAX);
    last_ = std::max(last_, position);
  }
  // Call whenever that queue is emptied.
  void forget(std::size_t index) {
    if (!past_redo_.empty()) {
      past_redo_.erase(index);
    }
  }
  // Whether the queue has the change at that position. One that is past them all frees the memory.
  bool has(std::size_t index, Lsn position) {
    if (past_redo_.empty()) [[likely]] {
      return false;
    }
    if (position > last_) {
      decltype(past_redo_)().swap(past_redo_);
    }
    const auto found = past_redo_.find(index);
    return found != past_redo_.end() && position <= redo_ + found->second;
  }

 private:
  const Lsn redo_;
  Lsn last_{};
  absl::flat_hash_map<std::uint32_t, std::uint32_t> past_redo_;
};

}  // namespace baton::pages

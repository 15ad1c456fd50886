// How many bytes of entries have been deleted since each version page was opened. They stay in
// their leaves for as long as that page is kept, so they are part of its cost. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <string>
#include <string_view>

#include "base/spin_lock.h"

namespace baton::tree {

class DeletionTally {
 public:
  // Takes what encode() gave, or nothing.
  explicit DeletionTally(std::string_view encoded);

  void add(std::uint64_t bytes) {
    if (bytes > 0) {
      total_.fetch_add(bytes, std::memory_order_relaxed);
    }
  }
  std::uint64_t total() const { return total_.load(std::memory_order_relaxed); }
  void note_opening(std::uint64_t page);
  void forget_before(std::uint64_t page);
  std::uint64_t bytes_since(std::uint64_t page) const;

  // For a checkpoint. It is coarser, so a restarted node can count a little too much.
  std::string encode() const;

 private:
  // The total when this page was opened, and each page up to the next mark.
  struct Mark {
    std::uint64_t page;
    std::uint64_t total;
  };

  // Requires lock_.
  std::deque<Mark>::const_iterator mark_of(std::uint64_t page) const;

  alignas(kCacheLineBytes) std::atomic<std::uint64_t> total_ = 0;
  mutable SpinLock lock_;
  std::deque<Mark> marks_ = {Mark{0, 0}};  // Both fields rise, and the first page is zero.
};

}  // namespace baton::tree

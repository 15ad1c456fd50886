// The memory for explicit locks, which is a quarter as much as the pages have. Thread-safe.
#pragma once

#include <atomic>
#include <cstddef>

#include "base/error.h"

namespace baton::txn {

class LockBudget {
 public:
  // About what an entry in the lock table takes.
  static constexpr std::size_t kEntryBytes = 256;

  explicit LockBudget(std::size_t page_memory_bytes) : limit_(page_memory_bytes / 4) {}

  std::size_t limit() const { return limit_; }
  std::size_t used() const { return used_.load(std::memory_order_relaxed); }

  // Returns whether all that has been taken still fits.
  bool take(std::size_t bytes) { return (used_ += bytes) <= limit_; }
  void give_back(std::size_t bytes) { used_ -= bytes; }

  SqlError exhausted() const {
    return SqlError(sqlstate::kOutOfMemory, "too many locks")
        .with_detail(
            fmt::format("This node's memory budget allows {} at once.", limit_ / kEntryBytes));
  }

 private:
  const std::size_t limit_;
  std::atomic<std::size_t> used_ = 0;
};

}  // namespace baton::txn

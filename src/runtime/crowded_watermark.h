// A Watermark that dozens of fibers wait for at once, as they do for the saved position.
//
// Waking a fiber from another core takes about a microsecond of cache misses. So an advance wakes
// only the first on each worker, and that one wakes its neighbours.
//
// Invariant: while a line has a waiter whose target is reached, either an advance has yet to visit
// that line, or one who has been taken off it has yet to leave.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "runtime/sync.h"

namespace baton::runtime {

class CrowdedWatermark {
 public:
  explicit CrowdedWatermark(std::uint64_t start = 0) : value_(start) {}
  // Lets an advance finish, since those that it has released may destroy this at once.
  ~CrowdedWatermark() { const std::scoped_lock guard(lock_); }

  std::uint64_t value() const { return value_.load(); }
  void advance(std::uint64_t value);
  bool wait(std::uint64_t target, Deadline deadline, Interruptible interruptible);

 private:
  struct alignas(kCacheLineBytes) Line : WaitList {};

  Line& own_line();

  alignas(kCacheLineBytes) std::atomic<std::uint64_t> value_;
  std::atomic<std::size_t> lines_used_ = 0;
  alignas(kCacheLineBytes) SpinLock lock_;  // For changing those two.
  std::array<Line, 64> lines_;              // By worker.
  Line others_;                             // An advance wakes each of these itself.
};

}  // namespace baton::runtime

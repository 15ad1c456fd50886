// Lets a node's consumers work on only as many large changes at once as its heap has room for. One
// may always, since a consumer that was refused could never get past that change. Thread-safe.
#pragma once

#include <algorithm>
#include <cstdint>
#include <mutex>
#include <utility>

#include "base/clock.h"
#include "base/spin_lock.h"
#include "runtime/heap.h"

namespace baton::stream {

class LargeChangeTurn {
 public:
  LargeChangeTurn() = default;
  LargeChangeTurn(const LargeChangeTurn&) = delete;
  LargeChangeTurn& operator=(const LargeChangeTurn&) = delete;
  ~LargeChangeTurn() { end(); }

  // Returns whether a change of that length may be worked on. It never waits, so that the caller
  // can keep its slot and its connection alive.
  bool try_begin(std::uint64_t length) {
    if (bytes_ != 0 || length < runtime::heap::kLargeBytes) {
      return true;
    }
    const auto wanted = static_cast<std::int64_t>(kCopies * length);
    const runtime::heap::Usage heap = runtime::heap::usage();
    const Deadline now = Clock::now();
    const std::scoped_lock lock(lock_);
    if (now > last_begun_ + kLongestTurn) {
      lapsed_through_ = last_begun_;
      all_bytes_ = 0;
    }
    if (all_bytes_ == 0 || all_bytes_ + wanted <= heap.limit - heap.used) {
      all_bytes_ += bytes_ = wanted;
      last_begun_ = begun_ = std::max(now, last_begun_);
    }
    return bytes_ != 0;
  }
  void end() {
    if (const std::int64_t bytes = std::exchange(bytes_, 0); bytes != 0) [[unlikely]] {
      const std::scoped_lock lock(lock_);
      all_bytes_ -= begun_ > lapsed_through_ ? bytes : 0;
    }
  }

 private:
  static constexpr int kCopies = 3;  // As logged, as a message, and on its way out.
  // A consumer that has stopped reading may be waiting for another.
  static constexpr Duration kLongestTurn = std::chrono::seconds(10);

  static inline SpinLock lock_;  // Guards the next three.
  static inline std::int64_t all_bytes_ = 0;
  static inline Deadline last_begun_{};
  static inline Deadline lapsed_through_{};  // Turns that began by then no longer count.

  Deadline begun_{};
  std::int64_t bytes_ = 0;
};

}  // namespace baton::stream

// Lets a node's consumers work on only as many large changes at once as its heap has room for. One
// may always, since a consumer that was refused could never get past that change. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <utility>

#include "base/clock.h"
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
    if (std::int64_t others = all_bytes_;
        (others == 0 || others + wanted <= heap.limit - heap.used ||
         Clock::now() > last_begun_.load() + kLongestTurn) &&
        all_bytes_.compare_exchange_strong(others, others + wanted)) {
      bytes_ = wanted;
      last_begun_ = Clock::now();
    }
    return bytes_ != 0;
  }
  void end() {
    if (bytes_ != 0) [[unlikely]] {
      all_bytes_ -= std::exchange(bytes_, 0);
    }
  }

 private:
  static constexpr int kCopies = 3;  // As logged, as a message, and on its way out.
  // A consumer that has stopped reading may be waiting for another.
  static constexpr Duration kLongestTurn = std::chrono::seconds(10);
  static inline std::atomic<std::int64_t> all_bytes_ = 0;
  static inline std::atomic<Deadline> last_begun_{};

  std::int64_t bytes_ = 0;
};

}  // namespace baton::stream

// Limits how many page reads queries have at the disk, first come first served. Thread-safe.
//
// A thousand sessions that miss the cache would otherwise fill the disk's queue, and every log sync
// would wait behind them. The limit rises while reads are about as quick as the disk can be, and
// falls when they queue, so nodes that share a disk share its depth without knowing of each other.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

#include "base/clock.h"
#include "base/spin_lock.h"
#include "runtime/sync.h"

namespace baton::pages {

class ReadGate {
  struct Leave {
    void operator()(ReadGate* gate) const { gate->leave(); }
  };

 public:
  static constexpr unsigned kLeastReads = 4;
  static constexpr unsigned kMostReads = 64;
  using Pass = std::unique_ptr<ReadGate, Leave>;

  // Not interruptible.
  [[nodiscard]] Pass enter();
  // Takes the time of any read, whether it had a pass or not.
  void observe(Duration read_time);
  unsigned limit() const;

 private:
  void leave();

  std::atomic<std::uint64_t> tickets_ = 0;
  runtime::Watermark admitted_{kLeastReads};

  mutable SpinLock lock_;
  std::uint64_t finished_ = 0;           // Guarded by lock_.
  double limit_ = kLeastReads;           // Guarded by lock_.
  Duration quickest_ = Duration::max();  // Guarded by lock_.
};

}  // namespace baton::pages

#pragma once

#include <atomic>
#include <thread>

#include "base/checked_lock.h"
#include "base/cpu.h"

namespace baton {

// For critical sections of a few instructions. The holder must never wait or switch fibers.
class PlainSpinLock {
 public:
  void lock() {
    if (held_.exchange(true, std::memory_order_acquire)) [[unlikely]] {
      lock_slowly();
    }
  }
  bool try_lock() {
    return !held_.load(std::memory_order_relaxed) &&
           !held_.exchange(true, std::memory_order_acquire);
  }
  void unlock() { held_.store(false, std::memory_order_release); }

 private:
  void lock_slowly();

  std::atomic<bool> held_ = false;
};
using SpinLock = Checked<PlainSpinLock>;

}  // namespace baton

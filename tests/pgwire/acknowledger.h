#pragma once

#include <chrono>
#include <thread>

#include "txn/store.h"

namespace baton::test {

// Stands in for a synchronous replica that can fall silent.
class Acknowledger {
 public:
  explicit Acknowledger(txn::Store& store) : log_(store.log()) {
    const Lsn first = log_.lead(Epoch{1}, log::Log::Replicas::kSynchronous);
    resume();
    log_.wait_saved(first, kNever, runtime::Interruptible::kNo);
    store.promote();
  }

  void pause() { thread_ = {}; }
  void resume() {
    thread_ = std::jthread([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        log_.acknowledge(log_.flush());
        std::this_thread::sleep_for(std::chrono::microseconds(100));
      }
    });
  }

 private:
  log::Log& log_;
  std::jthread thread_;
};

}  // namespace baton::test

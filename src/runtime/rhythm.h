// Whether a worker's requests keep time with batches of log. Not thread-safe.
//
// If they do, the next batch is about to wake the worker, and a new request's commit could hardly
// leave before then. So the worker naps: sockets do not wake it, nor do unhurried reads. And it
// works in rounds: it runs the cheap requests that are ready before it looks for more. They then
// share their system calls, and take each step one after another while its code is in the cache.
//
// One request that commits nothing, such as a read or a step of an interactive transaction, ends
// all that: it would only be delayed.
#pragma once

#include <algorithm>

namespace baton::runtime {

class Rhythm {
 public:
  // A lone client sends its request while no commit waits.
  bool allows_rounds() const { return streak_ == kLeastStreak && waiting_ > 0; }
  bool is_kept() const { return allows_rounds() && waiting_ >= kLeastWaiting; }

  void note_request(bool waited_for_batch) {
    streak_ = waited_for_batch ? std::min(streak_ + 1, kLeastStreak) : 0;
  }
  void begin_wait() { ++waiting_; }
  void end_wait() { --waiting_; }

 private:
  static constexpr int kLeastStreak = 64;
  // With so many, every batch in flight is likely to hold one of them.
  static constexpr int kLeastWaiting = 6;

  int streak_ = 0;
  int waiting_ = 0;
};

}  // namespace baton::runtime

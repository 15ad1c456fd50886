// One thread's loop over its fibers, sockets and timers. Private to this layer.
//
// Other threads reach a worker only through its inbox. The worker announces that it will sleep and
// then looks at the inbox; a submitter adds to the inbox and then looks at the announcement. One of
// them always sees the other, so no wake-up is lost and a busy worker costs no system call.
#pragma once

#include <atomic>
#include <boost/intrusive/set.hpp>
#include <cstddef>
#include <functional>
#include <memory>
#include <span>

#include "base/clock.h"
#include "base/spin_lock.h"
#include "runtime/admission_queue.h"
#include "runtime/descriptor.h"
#include "runtime/fiber.h"
#include "runtime/leisure.h"
#include "runtime/poller.h"
#include "runtime/rhythm.h"
#include "runtime/run_queue.h"
#include "runtime/vigils.h"

namespace baton::runtime {

// What a worker knows of one socket. Whoever finds it drained or full clears `ready`.
struct Watch {
  struct Side {
    bool ready = true;
    Task* waiter = nullptr;
  };
  Side in;
  Side out;
  bool hung_up = false;
  std::function<void()> on_hang_up;
};

class Worker {
 public:
  explicit Worker(unsigned index);

  // Null on other threads.
  static Worker* current() { return current_; }
  unsigned index() const { return index_; }

  // Every worker of the scheduler, by index. Set before the thread starts.
  std::span<const std::shared_ptr<Worker>> siblings;

  // The thread's body. Returns after stop(), once no fiber is left.
  void run();

  // From any thread.
  void stop();
  void adopt(std::shared_ptr<Fiber> fiber);
  std::size_t fiber_count() const { return fiber_count_.load(std::memory_order_relaxed); }
  bool is_asleep() const { return asleep_.load(std::memory_order_relaxed); }
  // Returns whether the caller must signal().
  bool submit(Fiber& fiber);
  void signal();

  // From one of this worker's fibers.
  void wake_by(Fiber& fiber, Deadline deadline);
  void stay_awake(Duration duration) { awake_until_ = std::max(awake_until_, now_ + duration); }
  Vigils& vigils() { return vigils_; }
  Duration busy_time() const { return busy_time_; }
  void yield(Fiber& fiber);
  void yield_if_due(Fiber& fiber);
  void yield_to_holders(Fiber& fiber);
  // Returns success.
  bool watch(int fd, Watch& watch);
  void unwatch(int fd);
  // Returns the doorbell.
  int attach(Poller& poller);

  Leisure& leisure() { return leisure_; }
  Rhythm& rhythm() { return rhythm_; }
  AdmissionQueue& admission_queue() { return admission_queue_; }
  Deadline now() const { return now_; }

 private:
  struct EarlierTimer {
    bool operator()(const Fiber& a, const Fiber& b) const { return a.timer < b.timer; }
  };

  void gather();
  void begin_round();
  void run_one();
  void take_inbox();
  void cancel_timer(Fiber& fiber);
  void fire_timers(Deadline now);
  void sleep();
  void nap();
  void poll(int timeout_ms);

  static inline thread_local constinit Worker* current_ = nullptr;

  const unsigned index_;
  const Descriptor epoll_;
  const Descriptor nap_epoll_;  // Only the next two.
  const Descriptor doorbell_;
  const Descriptor alarm_;
  RunQueue ready_;
  AdmissionQueue admission_queue_{ready_};
  Rhythm rhythm_;
  Leisure leisure_;
  Vigils vigils_;
  Poller* poller_ = nullptr;
  boost::intrusive::multiset<Fiber, boost::intrusive::compare<EarlierTimer>> timers_;
  Deadline now_;              // When the running fiber was resumed.
  Deadline counted_until_;    // Its last yield point.
  Duration slice_ends_at_{};  // A value of its `worked`.
  Deadline last_poll_;
  Deadline awake_until_;
  Deadline round_ends_at_;
  std::size_t left_in_round_ = 0;  // Of the fresh fibers that were ready as it began.
  Duration busy_time_{};
  bool yielded_ = false;  // The fiber that last ran is still ready.
  Deadline alarm_at_ = kNever;

  alignas(kCacheLineBytes) std::atomic<Fiber*> inbox_ = nullptr;  // Newest first.
  std::atomic<bool> asleep_ = false;
  std::atomic<bool> stopping_ = false;
  std::atomic<std::size_t> fiber_count_ = 0;
};

}  // namespace baton::runtime

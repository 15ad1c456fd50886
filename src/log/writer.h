// Moves the log from the ring to the segments. Thread-safe.
//
// Commits group themselves: one batch is in flight, and the next takes whatever came meanwhile.
// Log that nobody waits for is written after a short delay, and an idle writer sleeps.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <thread>

#include "base/clock.h"
#include "base/ids.h"
#include "base/least_time.h"
#include "base/spent_time.h"
#include "base/thread_mutex.h"
#include "io/background.h"
#include "io/memory.h"
#include "log/pace.h"
#include "log/ring.h"
#include "log/segments.h"
#include "runtime/sync.h"

namespace baton::log {

struct Parity;

class Writer {
 public:
  struct Events {
    std::function<void()> batch_started;
    std::function<void(Lsn)> synced;  // Before durable() moves there.
    std::function<void()> durable_moved;
  };

  // Call restart_at() before anything else. `mirror` may be null. Without `segments` it has no
  // thread, and flush() moves the positions but writes nothing and frees nothing in the ring.
  Writer(Ring& ring, Segments* segments, Segments* mirror, Events events);
  // Writes nothing more.
  ~Writer();

  // No batch is written while this lives. Take it before any lock that the events take.
  using Pause = std::unique_lock<std::mutex>;
  [[nodiscard]] Pause pause() { return Pause(write_mutex_); }

  // Erases the segments from `end` up to `erase_to`, and goes on from `end` with an empty ring.
  // Nobody else may be using the ring.
  void restart_at(const Pause& pause, Lsn end, Lsn erase_to) WITHOUT_LOCK_CHECKS;

  Lsn durable() const { return durable_.load(); }
  // Every byte before this is in the ring, and is durable or being written.
  Lsn batched() const { return batched_.load(); }
  std::optional<Duration> take_quickest_sync() { return quickest_sync_.take(); }
  SpentTime take_time_in_syncs() { return time_in_syncs_.take(); }
  void set_delay(Duration delay) { delay_.store(delay); }
  // Only a primary with replicas calls this, and no other node's batches are spaced.
  void note_saved(Lsn saved) { pace_.note_saved(saved, Clock::now()); }

  // Call after each append.
  void note_appended(Lsn end) {
    if (asleep_.load() && asleep_.exchange(false)) [[unlikely]] {
      doorbell_.ring();
    }
    if (end > taken_.load(std::memory_order_relaxed) +
                  unprompted_bytes_.load(std::memory_order_relaxed)) [[unlikely]] {
      request(end);
    }
  }

  // Starts a batch as soon as possible, unless one that covers `position` has been started.
  void request(Lsn position) {
    if (position > taken_.load() && !urgent_.load()) {
      urgent_.store(true);
      doorbell_.ring();
    }
  }

  // Syncs everything appended so far, on the calling thread.
  enum class Awaited : bool { kNo, kYes };
  void flush(Awaited awaited = Awaited::kYes);
  bool wait(Lsn position, Deadline deadline);

 private:
  // About so much is written though nobody waits for it. A sync on the same disk waits for all of
  // it. It varies, or the replicas that share a disk would all write at the same instant.
  static constexpr std::size_t kUnpromptedBytes = 128 << 10;

  void run();
  void sleep();
  void write_batch(Lsn end, Awaited awaited) REQUIRES_LOCK(write_mutex_);
  void write_steps(Segments& to, Lsn end) REQUIRES_LOCK(write_mutex_);
  void write(Segments& to, Lsn first, Lsn end, Segments::Sync sync, Parity& batch)
      REQUIRES_LOCK(write_mutex_);

  Ring& ring_;
  Segments* const segments_;
  Segments* const mirror_;
  const Events events_;

  Pace pace_;
  LeastTime quickest_sync_;
  SharedSpentTime time_in_syncs_;
  ThreadMutex write_mutex_;
  io::Mapping staging_ GUARDED_BY_LOCK(write_mutex_);
  Lsn sealed_ GUARDED_BY_LOCK(write_mutex_){};  // The seal on disk vouches for the log up to here.

  // Not a Watermark, because a cut lowers it.
  std::atomic<Lsn> durable_{};
  runtime::Mutex durable_mutex_;
  runtime::ConditionVariable durable_moved_;

  std::atomic<Lsn> taken_{};  // A flush that will reach this position has begun.
  std::atomic<Lsn> batched_{};
  std::atomic<std::size_t> unprompted_bytes_ = kUnpromptedBytes;
  std::atomic<bool> asleep_ = false;
  std::atomic<bool> stopping_ = false;
  std::atomic<Duration> delay_{};
  alignas(kCacheLineBytes) std::atomic<bool> urgent_ = false;
  io::Doorbell doorbell_;
  std::jthread thread_;
};

}  // namespace baton::log

// Who still needs old log. Thread-safe.
//
// Invariant: oldest() never passes a Hold, short of its limit. Adding one and raising oldest()
// exclude each other, and a hold below oldest() is refused.
#pragma once

#include <atomic>
#include <list>
#include <memory>
#include <mutex>
#include <optional>

#include "base/ids.h"
#include "base/thread_mutex.h"

namespace baton::log {

class Holds;

// Keeps the log from a position on, within the housekeeper's limits. Must not outlive its Log.
class [[nodiscard]] Hold {
 public:
  // Lets go of the log before `position`. Costs one store.
  void advance(Lsn position) {
    if (position > from_->load(std::memory_order_relaxed)) {
      from_->store(position, std::memory_order_release);
    }
  }

 private:
  friend class Holds;
  struct Release {
    void operator()(std::atomic<Lsn>* from) const;
    Holds* holds;
  };

  Hold(Holds& holds, std::atomic<Lsn>& from) : from_(&from, Release{&holds}) {}

  std::unique_ptr<std::atomic<Lsn>, Release> from_;
};

class Holds {
 public:
  explicit Holds(Lsn oldest) : oldest_(oldest) {}

  std::optional<Hold> add(Lsn from);
  Lsn oldest() const { return oldest_.load(); }
  // Raises oldest() as far towards `wanted` as the holds allow, and returns it. No hold keeps
  // anything before `limit`. Otherwise each keeps its segment from the start, since the checksums
  // in it are known only from there.
  Lsn raise_oldest(Lsn wanted, Lsn limit, std::uint64_t segment_bytes);

 private:
  friend class Hold;

  ThreadMutex mutex_;
  std::list<std::atomic<Lsn>> held_ GUARDED_BY_LOCK(mutex_);
  std::atomic<Lsn> oldest_;  // Changed under mutex_.
};

}  // namespace baton::log

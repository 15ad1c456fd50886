// What the steward's parts share: the orders, and the one lock that guards the state of them all.
//
// One lock, because an election reads the duty, the log's tip and whether the node is trusted, and
// those must be of one moment. The steward's thread may read without it whatever it alone writes.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <utility>

#include "cluster/protocol/types.h"

namespace baton::cluster {

class Desk {
 public:
  struct Callbacks {
    std::function<void(const Desk&)> under_lock;
    std::function<void()> after;
  };

  Desk(const std::string& self, Callbacks on_update)
      : duty{.follow = self}, on_update_(std::move(on_update)) {}

  // Makes a change under the lock, and has the protocol read the facts again.
  void update(const std::function<void()>& change) {
    {
      const std::scoped_lock lock(mutex);
      change();
      on_update_.under_lock(*this);
    }
    on_update_.after();
  }

  // These two require the lock. The first comes before the log or the folder loses anything.
  void distrust() { trusted = intact = false; }
  bool supersedes(const Duty& old) const { return stopping || orders->duty != old; }
  // Returns whether that duty has ended.
  bool wait_for_change(const Duty& old, Duration longest) {
    std::unique_lock lock(mutex);
    return changed.wait_for(lock, longest, [&] { return supersedes(old); });
  }

  std::mutex mutex;
  std::condition_variable changed;  // The ordered duty, or `stopping`.

  // From the protocol.
  std::optional<Orders> orders;
  Names voters;
  bool stopping = false;

  // For it.
  bool trusted = false;
  bool intact = false;
  // In effect. Until the store has opened it is one that is never ordered, or the node would vote
  // with an empty log.
  Duty duty;
  // Its log has been added to by a rescue, so it may look whole to an election though it is not.
  bool rescued = false;

 private:
  const Callbacks on_update_;
};

}  // namespace baton::cluster

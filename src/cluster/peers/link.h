#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <string>
#include <thread>

#include "base/least_time.h"
#include "base/thread_mutex.h"
#include "cluster/peers/peers.h"

namespace baton::cluster {

// Carries this node's beacons to one other voter at a time, on a thread of its own. Only the newest
// beacon matters, so there is no queue, and a peer that is down or slow delays nobody.
class Link {
 public:
  // `gone` is told of a process whose port refuses connections.
  Link(Peers& peers, std::function<void(Incarnation)> gone);

  void post(const std::string& to, const std::string& beacon);
  // To the voter that it now carries beacons to, since the last call.
  void add_round_trip(Facts& facts);

 private:
  void run(const std::stop_token& stop);
  void carry(const Member& peer, const std::stop_token& stop);

  Peers& peers_;
  const std::function<void(Incarnation)> gone_;
  ThreadMutex mutex_;
  std::condition_variable_any posted_;
  std::string to_ GUARDED_BY_LOCK(mutex_);
  std::string newest_ GUARDED_BY_LOCK(mutex_);  // Empty once it is sent.
  LeastTime round_trip_;
  std::atomic<int> late_round_trips_ = 0;
  std::jthread thread_;
};

}  // namespace baton::cluster

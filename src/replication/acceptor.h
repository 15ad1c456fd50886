// The listening end of connections between nodes. All of them share one thread, as fibers, until
// one needs a thread for work that blocks.
#pragma once

#include <cstddef>
#include <functional>
#include <list>
#include <set>

#include "replication/channel.h"
#include "runtime/scheduler.h"
#include "runtime/socket.h"
#include "runtime/sync.h"

namespace baton::replication {

// From a fiber: runs `work` on a new thread, which may use `channel`, and waits for it. What it
// throws is thrown here.
void converse_on_thread(Channel& channel, const std::function<void()>& work);

// Keeps a crowd of callers from getting a thread each. Thread-safe.
class ThreadQuota {
 public:
  explicit ThreadQuota(std::size_t threads) : free_(threads) {}

  // As converse_on_thread(). Throws runtime::NetworkError if no thread comes free in a few seconds.
  void converse(Channel& channel, const std::function<void()>& work);

 private:
  runtime::Mutex mutex_;
  runtime::ConditionVariable freed_;
  std::size_t free_;
};

// Listens for peers, and serves each one that knows the secret.
class Acceptor {
 public:
  // On a fiber, `serve` must wait only through runtime/, or it holds up every other peer.
  enum class Serves : bool { kOnThread, kOnFiber };

  // Whatever `serve` throws ends that connection only.
  Acceptor(runtime::Listener listener, Secret secret, std::function<void(Channel&)> serve,
           Serves serves = Serves::kOnThread);
  // Shuts every channel down and waits for `serve` to return.
  ~Acceptor();

 private:
  void accept_peers();
  bool make_room();
  void run(Channel& channel);

  runtime::Listener listener_;
  const Secret secret_;
  const std::function<void(Channel&)> serve_;
  const Serves serves_;

  // Used by the fibers alone.
  std::set<Channel*> channels_;
  std::size_t callers_ = 0;
  std::list<Channel*> unproved_;  // The oldest first.
  bool closed_ = false;

  runtime::Scheduler scheduler_{1};  // Waits for its fibers, which use the members above.
};

}  // namespace baton::replication

// A replica's feeding of other replicas, for one store and one epoch. Thread-safe.
//
// Log and confirmations go down through it, and standings go up. It keeps no lease and decides
// nothing, so its death loses nothing that the replicas below it will not say again.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/thread_mutex.h"
#include "replication/channel.h"
#include "replication/messages.h"
#include "replication/streams.h"
#include "txn/store.h"

namespace baton::replication {

class Relay : private Streams::Source {
 public:
  // The epoch's primary must have accepted the store's log, since followers trust it to be a prefix
  // of the primary's. `hurry` is called when there is an urgent standing to take.
  Relay(txn::Store& store, std::string name, std::function<void()> hurry);
  ~Relay() override { close(); }

  // Serves a follower that the primary has sent here, until its connection ends.
  void serve(const Peer& follower, Channel& channel);
  // Ends every serve(), now and later. After this the store is not touched.
  void close() { streams_.close(); }

  // From one thread, once the batch is in the store's log.
  void pass_on(const Batch& batch);
  // The newest standing of each replica below that has reported since the last call.
  std::vector<Standing> take_standings();
  // See Standing::echo.
  Duration echo();
  // It has lately been level with the primary, which does not find it slow.
  bool ready() const;
  // It has lately heard from a primary that takes clients.
  bool hears_primary() const;
  std::size_t guests() { return streams_.count(Seat::kGuest); }

 private:
  void hear(std::vector<Standing> standings) override;
  Health health(Deadline now) override;
  void describe_pulse(Batch& batch, Deadline now) override;
  std::optional<Streams::Start> agree(const Peer& follower, Channel& channel);

  txn::Store& store_;
  const std::string name_;
  const std::function<void()> hurry_;
  std::atomic<std::uint64_t> pulse_ = 0;
  std::atomic<Deadline> pulse_rose_{};
  std::atomic<Deadline> was_level_{};
  std::atomic<bool> in_office_ = true;
  bool voting_ = false;   // Used by pass_on() alone.
  bool is_slow_ = false;  // Likewise.
  ThreadMutex mutex_;
  std::map<std::string, std::pair<Standing, Deadline>> standings_ GUARDED_BY_LOCK(mutex_);
  Duration pulse_time_ GUARDED_BY_LOCK(mutex_){};
  std::vector<std::string> slow_ GUARDED_BY_LOCK(mutex_);
  Streams streams_;
};

}  // namespace baton::replication

// A replica's end of replication, for the life of one Store and through any number of primaries
// and relays.
//
// The thread that receives log also syncs and acknowledges it, and never waits for queries. While
// commits depend on it, it never waits for replay either.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <string>

#include "base/thread_mutex.h"
#include "replication/channel.h"
#include "replication/messages.h"
#include "replication/relay.h"
#include "runtime/sync.h"
#include "txn/store.h"

namespace baton::replication {

// The primary has written other records than this log has, in an epoch that both have.
class OtherHistory : public runtime::NetworkError {
 public:
  OtherHistory() : NetworkError("its log differs from this node's") {}
};

class Follower {
 public:
  // Becomes the store's pin confirmer. Must outlive the store's sessions.
  // After the time in `assents_until`, on the read lease's clock, it helps to save no more log.
  Follower(txn::Store& store, std::string name,
           const std::atomic<Deadline>* assents_until = nullptr);

  // What the primary knows this node by. Not during follow().
  void set_name(std::string name) { name_ = std::move(name); }

  // If the answer is to take log, cuts whatever the primary does not share. Whatever the answer,
  // throws OtherHistory if the logs differ, or if they did before and can no longer be compared.
  Answer request(Channel& channel, bool guest = false, bool damaged = false, bool differed = false);

  // Takes log, and passes it on to `relay`. `place` is the primary's answer. Calls `caught_up` once
  // the log is durable as far as `place.appended`. Returns when a guest has no more to gain, and
  // throws when the connection fails or is silent for `silence`.
  void follow(Channel& channel, const Answer& place, Relay& relay, Duration silence,
              const std::function<void()>& caught_up);

  // Whether the store has recovered, and the primary has said that it keeps what a new snapshot
  // needs. Ask only until the first yes: no client may be let in before it. From any thread.
  bool may_take_clients();
  // There is no primary to say that. If one returns, it may end the snapshots from meanwhile.
  void go_on_unconfirmed() { is_unconfirmed_ = true; }

  // Reports at once, if connected. From any thread.
  void hurry();
  // This node is the primary now, and its own pins hold the floor.
  void stop_confirming();

 private:
  // A stream that is being followed.
  struct Uplink {
    Channel& channel;
    Relay& relay;
    std::uint64_t placement = 0;
    Duration standing_interval;
    Deadline standing_due{};
    bool said_ready = false;
  };

  void let_replay_catch_up();
  void set_synchronous(bool synchronous);
  void take(const Batch& batch, std::uint64_t placement);
  Lsn position_to_acknowledge() const;
  void acknowledge();
  void report();
  bool awaits_confirmation() const { return tickets_ > answered_.value(); }
  bool confirm_pin(TxnId xmin);

  txn::Store& store_;
  log::Log& log_;
  std::string name_;
  const std::atomic<Deadline>* const assents_until_;

  // Used by follow() alone.
  std::string unpacked_;
  bool synchronous_ = false;

  // Held while a standing is made and stamped, or an old xmin could get the newer stamp.
  ThreadMutex mutex_;
  Uplink* uplink_ GUARDED_BY_LOCK(mutex_) = nullptr;
  std::uint64_t sequence_ GUARDED_BY_LOCK(mutex_) = 0;
  std::uint64_t ticket_sent_ GUARDED_BY_LOCK(mutex_) = 0;

  std::atomic<std::uint64_t> tickets_ = 1;  // The first is for may_take_clients().
  runtime::Watermark answered_;
  std::atomic<bool> is_unconfirmed_ = false;
  std::atomic<TxnId> held_{};  // Stored before answered_ rises.
};

}  // namespace baton::replication

// Takes and prunes backups unasked: after each gap in the archive, and by the node's settings.
// Thread-safe. What is due is read from the vault, so it holds through restarts and failovers.
//
// It works on a thread of its own and as a client of the cluster, just as the command does, so it
// holds up neither archiving nor a change of this node's role. The vault's lock keeps it apart from
// other nodes' keepers and from operators.
#pragma once

#include <atomic>
#include <future>
#include <memory>
#include <mutex>
#include <thread>

#include "base/clock.h"
#include "base/thread_mutex.h"
#include "server/config.h"

namespace baton::server {

class BackupKeeper {
 public:
  explicit BackupKeeper(Config config) : config_(std::move(config)) {}
  // Leaves behind work that hangs.
  ~BackupKeeper();

  // Starts whatever is due, and does not wait. The archiver that has the work calls this about once
  // a second, once it has found that the vault is of this cluster's history.
  void attend(bool has_gap);
  // Whether the last attempt failed, and this node is still the one to try again.
  bool is_failing();

 private:
  void collect() REQUIRES_LOCK(mutex_);

  const Config config_;
  const Deadline started_ = Clock::now();
  ThreadMutex mutex_;
  std::jthread thread_ GUARDED_BY_LOCK(mutex_);
  std::future<Duration> outcome_ GUARDED_BY_LOCK(mutex_);  // How long nothing will be due.
  Deadline attended_ GUARDED_BY_LOCK(mutex_){};
  Deadline next_attempt_ GUARDED_BY_LOCK(mutex_){};
  bool had_gap_ GUARDED_BY_LOCK(mutex_) = false;
  bool has_met_damage_ GUARDED_BY_LOCK(mutex_) = false;
  int failures_ GUARDED_BY_LOCK(mutex_) = 0;  // In a row.
};

}  // namespace baton::server

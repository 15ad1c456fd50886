// Takes and prunes backups unasked: by the node's settings, and whenever the newest could not be
// restored up to the archive's end. Thread-safe. What is due is read from the vault
// (backup_dues.h), so it holds through restarts and failovers.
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
#include "server/backup/vault.h"
#include "server/config.h"

namespace baton::server {

class BackupKeeper {
 public:
  explicit BackupKeeper(Config config);
  // Leaves behind work that hangs.
  ~BackupKeeper();

  // Starts whatever is due, and does not wait. The archiver that has the work calls this about once
  // a second, once it has found that the vault is of this cluster's history.
  void attend(const ArchiveHead& head, bool has_gap);

  // Both end once this node is no longer the one to try again.
  struct Alarms {
    bool has_flaw = false;
    bool is_failing = false;  // What is due does not get done.
  };
  Alarms alarms();

 private:
  class Rounds;

  void collect() REQUIRES_LOCK(mutex_);

  std::stop_source ending_;
  const std::shared_ptr<Rounds> rounds_;
  const Deadline started_ = Clock::now();
  ThreadMutex mutex_;
  std::jthread thread_ GUARDED_BY_LOCK(mutex_);
  std::future<Duration> outcome_ GUARDED_BY_LOCK(mutex_);  // How long nothing will be due.
  Deadline attended_ GUARDED_BY_LOCK(mutex_){};
  Deadline next_attempt_ GUARDED_BY_LOCK(mutex_){};
  bool had_gap_ GUARDED_BY_LOCK(mutex_) = false;
  std::uint64_t progress_ GUARDED_BY_LOCK(mutex_) = 0;
  Deadline progressed_ GUARDED_BY_LOCK(mutex_){};
  bool hangs_ GUARDED_BY_LOCK(mutex_) = false;
  bool was_overdue_ GUARDED_BY_LOCK(mutex_) = false;
  int failures_ GUARDED_BY_LOCK(mutex_) = 0;  // In a row.
};

}  // namespace baton::server

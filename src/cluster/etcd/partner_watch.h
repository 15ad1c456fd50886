// Reads the other region's etcd again and again, on a thread of its own. Thread-safe.
#pragma once

#include <condition_variable>
#include <functional>
#include <string>
#include <thread>

#include "base/thread_mutex.h"
#include "cluster/etcd/registry.h"

namespace baton::cluster {

// For reaching the partner's etcd. The record's addresses or the settings' may be out of date, so
// if they differ this reads at both. It takes the settings' only if they have the later record.
Settings settings_of(const Partner& partner, Settings own);

class PartnerWatch {
 public:
  // The contents are of a working record. The read began at `asked`, on the lease's clock.
  using OnSighting =
      std::function<void(const std::string& partner, const RegistryContents&, Deadline asked)>;

  PartnerWatch(Settings own, OnSighting on_sighting);

  // A partner with no name is none. A voter learns of every change of its members at once.
  // Unless it is a standby, a region keeps trying the recorded addresses while it uses others.
  void watch(const Partner& partner, Duration pause, bool is_voter, bool is_standby);

 private:
  void run(const std::stop_token& stop);
  void follow(const Partner& partner, const std::stop_token& stop);

  const Settings own_;
  const OnSighting on_sighting_;
  ThreadMutex mutex_;
  Partner partner_ GUARDED_BY_LOCK(mutex_);
  Duration pause_ GUARDED_BY_LOCK(mutex_){};
  bool is_voter_ GUARDED_BY_LOCK(mutex_) = false;
  bool is_standby_ GUARDED_BY_LOCK(mutex_) = false;
  std::condition_variable_any changed_;
  std::jthread thread_;  // Once there is a partner.
};

}  // namespace baton::cluster

// On a primary, looks now and then whether etcd would outlive another member, since the primary's
// machine may well hold one. It uses new connections, as a failover may have to. Thread-safe.
#pragma once

#include <condition_variable>
#include <string>
#include <thread>

#include "base/thread_mutex.h"
#include "cluster/settings.h"

namespace baton::cluster {

class EtcdWatch {
 public:
  explicit EtcdWatch(Settings settings);

  void set_active(bool active);
  // Empty if there is none, or it is not active.
  std::string problem();

 private:
  void run(const std::stop_token& stop);
  std::string look() const;

  const Settings settings_;
  ThreadMutex mutex_;
  bool active_ GUARDED_BY_LOCK(mutex_) = false;
  std::string problem_ GUARDED_BY_LOCK(mutex_);
  std::condition_variable_any changed_;
  std::jthread thread_;
};

}  // namespace baton::cluster

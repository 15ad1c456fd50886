// Reads the other region's etcd again and again, on a thread of its own. Thread-safe.
//
// A partner that has lost everything would be founded anew, and take writes on an empty database.
// So once the two have been paired, this objects to that, or if it is too late, makes it a standby.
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

  // Watches the partner that the record names, if this node is a voter or of a standby. A voter
  // learns of every change of its members at once.
  // Unless it is a standby, a region keeps trying the recorded addresses while it uses others.
  void watch(const Record& record, Duration pause, bool is_voter);

 private:
  void run(const std::stop_token& stop);
  void follow(const Partner& partner, const std::stop_token& stop);
  // `record` must be from before `contents` were read. Throws RegistryError if they are a
  // stranger's, which no node may follow.
  void keep_from_starting_anew(const Record& record, EtcdRegistry& registry,
                               const RegistryContents& contents) const;

  const Settings own_;
  const OnSighting on_sighting_;
  ThreadMutex mutex_;
  Partner partner_ GUARDED_BY_LOCK(mutex_);
  Duration pause_ GUARDED_BY_LOCK(mutex_){};
  bool is_voter_ GUARDED_BY_LOCK(mutex_) = false;
  Record record_ GUARDED_BY_LOCK(mutex_);  // This region's.
  std::condition_variable_any changed_;
  std::jthread thread_;  // Once there is a partner.
};

}  // namespace baton::cluster

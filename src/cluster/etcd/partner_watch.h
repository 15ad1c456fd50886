// Reads the other region's etcd again and again, on threads of its own. Thread-safe.
//
// The record and the settings can each have addresses for it, and either may be out of date, with
// an old etcd still running there. So while they differ both are read. A promotion counts wherever
// it shows, and all else only where the later record has been seen.
//
// A partner that has lost everything would be founded anew, and take writes on an empty database.
// So once the two have been paired, this objects to that, or if it is too late, makes it a standby.
#pragma once

#include <array>
#include <condition_variable>
#include <functional>
#include <optional>
#include <string>
#include <thread>

#include "base/thread_mutex.h"
#include "cluster/etcd/registry.h"
#include "cluster/protocol/region_guard.h"

namespace baton::cluster {

// For reaching the etcd of the partner of `region` once: at the addresses with the later record.
Settings settings_abroad(const Region& region, Settings own);

class PartnerWatch {
 public:
  // The contents are of a working record.
  using OnSighting = std::function<void(Sighting, const RegistryContents&)>;

  PartnerWatch(Settings own, OnSighting on_sighting);

  // Watches the partner that the record names, if this node is a voter or of a standby. A voter
  // learns of every change of its members at once. `cluster_id` is this region's.
  void watch(const Record& record, const std::string& cluster_id, Duration pause, bool is_voter);

  // How far the keys at one list of addresses have got. The greater is the later.
  struct Progress {
    bool is_partner = false;
    std::uint64_t turn = 0;
    Epoch epoch{};
    std::uint64_t revision = 0;
    std::string cluster_id;

    static Progress of(const RegistryContents& contents, const Region& own, const Partner& at);
    auto operator<=>(const Progress&) const = default;
  };

 private:
  struct Source {
    Partner at;  // It has no name while there is nothing to read.
    std::optional<Progress> progress;
    Deadline answered{};
    bool has_had_partner = false;
  };
  static constexpr std::size_t kRecorded = 0;
  static constexpr std::size_t kConfigured = 1;

  void run(std::size_t source, const std::stop_token& stop);
  void follow(std::size_t source, const Partner& at, const std::stop_token& stop);
  // Returns whether the other source has shown later keys.
  bool note_progress(std::size_t source, const Partner& at, const RegistryContents& contents);
  // `record` and the partner's id must be from before `contents` were read. Throws RegistryError if
  // they are a stranger's, which no node may follow.
  void keep_from_starting_anew(const Record& record, const std::string& partners_id,
                               std::size_t source, EtcdRegistry& registry,
                               const RegistryContents& contents);

  const Settings own_;
  const OnSighting on_sighting_;
  ThreadMutex mutex_;
  std::array<Source, 2> sources_ GUARDED_BY_LOCK(mutex_);
  Duration pause_ GUARDED_BY_LOCK(mutex_){};
  bool is_voter_ GUARDED_BY_LOCK(mutex_) = false;
  Record record_ GUARDED_BY_LOCK(mutex_);  // This region's.
  std::string cluster_id_ GUARDED_BY_LOCK(mutex_);
  std::condition_variable_any changed_;
  std::array<std::jthread, 2> threads_;  // Each once its source has something to read.
};

}  // namespace baton::cluster

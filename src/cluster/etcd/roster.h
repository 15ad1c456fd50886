// Decides when a node reads the whole list of members, which costs etcd far more than its other
// keys. Not thread-safe.
#pragma once

#include <chrono>
#include <cstddef>
#include <optional>
#include <string>
#include <utility>

#include "base/clock.h"
#include "cluster/etcd/pace.h"
#include "cluster/etcd/registry.h"

namespace baton::cluster {

class Roster {
 public:
  // `latest` is a narrow read. A voter may have to keep a lease for every member at any moment, so
  // it reads each change. The others only show the list, and take turns.
  bool should_read(const RegistryContents& latest, bool voter, Deadline now) {
    if (read_ == version_of(latest)) {
      return false;
    }
    if (!due_) {
      const std::size_t members = latest.member_count;
      const Duration pause = pause_for_rate(members * members, kMemberRowsPerSecond);
      due_ = pause < std::chrono::seconds(1) ? now : now + pause;
    }
    return voter || now >= *due_;
  }

  void note_read(const RegistryContents& whole) {
    read_ = version_of(whole);
    due_.reset();
  }

 private:
  using Version = std::pair<std::string, std::size_t>;

  static Version version_of(const RegistryContents& contents) {
    return {contents.last_enrolment, contents.member_count};
  }

  std::optional<Version> read_;
  std::optional<Deadline> due_;
};

}  // namespace baton::cluster

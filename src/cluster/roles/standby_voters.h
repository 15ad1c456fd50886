// Replaces a standby's voter that is down, which in any other cluster is the primary's work. Not
// thread-safe.
//
// No commit rests on these voters, and the election that ends a switch must reach the position that
// was handed over whoever votes. So one swap does it, by either of the two that hear each other.
#pragma once

#include <future>
#include <optional>
#include <string>

#include "cluster/peers/peers.h"
#include "cluster/settings.h"

namespace baton::cluster {

class StandbyVoters {
 public:
  StandbyVoters(Settings settings, Peers& peers) : settings_(std::move(settings)), peers_(peers) {}

  // With each beacon that this node sends. It never waits.
  void step(const Beacon& own);

 private:
  void replace(const Record& record, const std::string& lost);

  const Settings settings_;
  Peers& peers_;
  std::string unheard_;
  Deadline due_{};
  std::future<void> work_;
};

}  // namespace baton::cluster

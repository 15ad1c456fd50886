// Asks the other region's primary, now and then, how much log it keeps. A standby's voters keep as
// much, so that after a switch a node that was away needs no copy. Not thread-safe.
#pragma once

#include <future>
#include <optional>

#include "cluster/peers/peers.h"

namespace baton::cluster {

class KeptAbroad {
 public:
  explicit KeptAbroad(Peers& peers) : peers_(peers) {}

  // It never waits.
  void add_facts(Facts& facts, bool is_voter);

 private:
  Peers& peers_;
  std::future<std::optional<Lsn>> answer_;
  Deadline next_question_{};
  std::optional<Lsn> oldest_;  // Zero if the primary's release does not tell.
};

}  // namespace baton::cluster

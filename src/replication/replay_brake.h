// Keeps a follower from taking log much faster than it replays it. No I/O, and not thread-safe.
//
// The best log wins an election, and its node opens only once it has replayed it. So a voter whose
// replay is slow must not hold the best log by far: it leaves the saving to the other voter, and
// if both are slow, commits slow down to their pace.
//
// The brake engages once the backlog has been over the limit for a while, so a burst passes freely.
// It then lets one byte in for every two replayed until the backlog is back at the limit, and holds
// it there. Stopping outright instead would stall commits for as long as the backlog lasts.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

#include "base/clock.h"
#include "base/ids.h"

namespace baton::replication {

inline constexpr std::uint64_t kVoterBacklogBytes = 4 << 20;
// Beyond this a replica leaves the log with its source, rather than fill its own disk.
inline constexpr std::uint64_t kReplicaBacklogBytes = 1 << 30;

class ReplayBrake {
 public:
  // Call after taking log. Returns the position that replay should reach before more is taken.
  Lsn wanted(Lsn saved, Lsn replayed, std::uint64_t limit, Deadline now);

 private:
  Lsn saved_{};
  Deadline agreed_{};                     // When the brake's state last suited the backlog.
  std::optional<std::uint64_t> allowed_;  // The backlog to keep to, while engaged.
};

}  // namespace baton::replication

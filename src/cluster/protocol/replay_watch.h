// Keeps a failover short by watching the voters' replay: the best log wins an election, and its
// node opens only once it has replayed it. Part of a primary's Tenure. Safety depends on none of
// this.
//
// A voter that is far behind the other is benched. It gets log only once that is saved, so it stays
// close enough to take over the saving at once, but never has the better log.
//
// If even the quickest voter is behind, writers may add one byte for every two that it replays.
// Slowing the stream instead would leave a slow voter without the log when the other one dies.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "cluster/protocol/types.h"

namespace baton::cluster {

// The limit is on time, at the speed of the voter's recent replay.
inline constexpr Duration kLongestBacklog = std::chrono::milliseconds(250);
// A backlog must last this long to count, so that a burst passes freely.
inline constexpr Duration kBacklogGrace = std::chrono::seconds(1);

class ReplayWatch {
 public:
  void on_beacon(const Beacon& beacon, Duration awake);
  void step(const Facts& facts, const Names& counted, Duration awake);

  // Empty for nobody.
  const std::string& benched() const { return benched_; }
  // Writers wait while the log is longer than this.
  std::optional<Lsn> allowance() const { return allowance_; }

 private:
  struct Voter {
    Lsn replayed{};
    std::uint64_t backlog = 0;
    std::uint64_t speed = 0;  // Bytes a second.
    Duration heard{};
    Duration level{};         // When its backlog was last within the limit.
    Duration strict_until{};  // It gets no grace before this.
    bool behind = false;
  };

  void watch_saving(const Facts& facts, Duration awake);
  void ration(const Facts& facts, const Voter* quickest, Duration awake);

  std::map<std::string, Voter> voters_;

  std::string benched_;
  Lsn awaited_{};  // The end of the log at awaited_since_.
  Duration awaited_since_{};
  Duration no_bench_until_{};

  std::optional<Lsn> allowance_;
  Lsn credited_{};  // The replay that the allowance has been raised for.
  Duration last_step_{};
};

}  // namespace baton::cluster

// Bounds what a backup takes from a node's disk while the cluster is busy. It does no I/O.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/clock.h"
#include "base/ids.h"

namespace baton::replication {

class BackupPace {
 public:
  // The cluster is busy if it logs so much in this time, as 3,000 payments a second do.
  static constexpr Duration kLook = std::chrono::milliseconds(60);
  static constexpr std::uint64_t kBusyBytes = 30 << 10;
  // A log that stops for less may be waiting for the very disk that the backup reads.
  static constexpr Duration kLongestStall = std::chrono::seconds(5);

  BackupPace(std::uint64_t bytes_per_second, Lsn saved, Deadline now)
      : bytes_per_second_(std::max<std::uint64_t>(bytes_per_second, 1)),
        seen_(saved),
        seen_at_(now) {}

  bool is_busy(Lsn saved, Deadline now) {
    const std::uint64_t looks = (now - seen_at_) / kLook;
    if (saved > seen_ + kBusyBytes * std::max<std::uint64_t>(looks, 1)) {
      busy_until_ = now + kLongestStall;
    }
    if (looks > 0) {
      seen_ = saved;
      seen_at_ = now;
    }
    return now < busy_until_;
  }

  // When the next bytes may be sent, after these.
  Deadline next_turn(std::uint64_t bytes, Lsn saved, Deadline now) {
    const std::chrono::nanoseconds share(bytes * 1'000'000'000 / bytes_per_second_);
    return turn_ = is_busy(saved, now) ? std::max(turn_ + share, now) : now;
  }

 private:
  const std::uint64_t bytes_per_second_;
  Lsn seen_;
  Deadline seen_at_;
  Deadline busy_until_{};
  Deadline turn_ = seen_at_;
};

}  // namespace baton::replication

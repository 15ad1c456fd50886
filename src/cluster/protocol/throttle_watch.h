// Decides whether a primary's disk is held to a rate far below what it used to carry. Such a disk
// is as quick as ever just after each refill, so its quickest syncs (slow_watch.h) show nothing.
// Safety depends on none of this.
//
// The sign is that most of its time goes to syncs that are much slower than the voters', though it
// carries a fraction of its usual traffic. An overloaded one carries no less than usual.
#pragma once

#include <optional>

#include "base/spent_time.h"
#include "cluster/protocol/types.h"

namespace baton::cluster {

// A node's syncs, second by second.
class SyncSeconds {
 public:
  // Returns whether last() is new.
  bool step(const SpentTime& more, Duration awake);
  // Of the last second that had any.
  const SpentTime& last() const { return last_; }
  // The most that SpentTime::typical() has lately been. Zero until there is one.
  Duration lately() const { return lately_; }

 private:
  SpentTime under_way_;
  SpentTime last_;
  Duration since_{};
  Duration lately_{};
};

class ThrottleWatch {
 public:
  // `voters` is the slower one's SyncSeconds::lately(), or zero if either is not known.
  void step(const Facts& facts, Duration voters, Duration awake);
  bool is_throttled() const;

 private:
  SyncSeconds own_;
  std::optional<std::uint64_t> usual_bytes_;  // In a second, of late, while it was not slow.
  int throttled_seconds_ = 0;
};

}  // namespace baton::cluster

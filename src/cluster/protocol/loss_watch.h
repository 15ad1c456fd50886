// Decides whether a primary's link loses so many more packets than its voters' that it should hand
// over. Its quickest round trips do not show that, but each loss makes one beacon late.
//
// Both of its links must lose them, or the fault may be a voter's. A full link drops packets too,
// so one that is busy gets a trial (slow_watch.h), in which beacons are sent far more often.
#pragma once

#include <map>
#include <string>

#include "cluster/protocol/slow_watch.h"
#include "cluster/protocol/types.h"

namespace baton::cluster {

// A count that forgets: each event's weight falls by a factor of e in the given time.
class FadingCount {
 public:
  explicit FadingCount(Duration memory) : memory_(memory) {}

  // Call at each step, also with no events.
  void add(int events, Duration awake);
  double value() const { return value_; }

 private:
  Duration memory_;
  Duration last_{};
  double value_ = 0;
};

// Longer than the primary's, so that chance seldom sets it apart where every link loses packets.
inline constexpr Duration kVotersMemoryOfLosses = std::chrono::minutes(1);

class LossWatch {
 public:
  // `voters_losses` is the sum of what their beacons say.
  void step(const Facts& facts, const Names& voters, double voters_losses, Duration awake);
  // The beacons that have been late so far have another cause.
  void forget();

  bool is_on_trial() const { return trials_.is_under_way(); }
  bool is_lossy() const { return is_lossy_; }

 private:
  void go_on_with_trial(const Facts& facts, int losses, Duration awake);

  std::map<std::string, FadingCount> losses_;  // By voter.
  Traffic most_;                               // That it has carried with no loss.
  Trials trials_;
  int losses_in_trial_ = 0;
  bool is_lossy_ = false;
};

}  // namespace baton::cluster

// Whether a primary that still works is so much worse off than its voters that it should hand over.
// Part of its Tenure. Safety depends on none of this.
//
// A disk or a link is compared with the voters' (slow_watch.h, throttle_watch.h, loss_watch.h). The
// CPU cannot be, since they need little of it. It is short if the process keeps waiting for it, and
// yet gets only a fraction of what its workers could use. An overloaded one waits too, but gets all
// of that.
//
// What only leading brings out would afflict each successor in turn. So a primary stays if a voter
// has lately handed over for the same reason, and for as long as the sickness that it then had from
// the start of its term lasts.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "cluster/protocol/loss_watch.h"
#include "cluster/protocol/slow_watch.h"
#include "cluster/protocol/throttle_watch.h"
#include "cluster/protocol/types.h"

namespace baton::cluster {

// For so long a node's beacons, and its status, say why it handed over.
inline constexpr Duration kMemoryOfSickness = std::chrono::minutes(10);

// As in "its disk has become much slower than the voters'". Empty for kNone.
std::string_view describe(Sickness sickness);

class Health {
 public:
  explicit Health(Duration awake) : began_(awake) {}

  // Of a voter that is counted.
  void on_beacon(const Beacon& beacon);
  void step(const Facts& facts, const Record& record, const Names& voters, Duration awake);

  Sickness sickness() const;
  // Whether a successor would have that too.
  bool is_shared() const { return is_shared_; }
  // For a trial.
  bool holds_statements() const {
    return disk_.holds_statements() || link_.holds_statements() || loss_.is_on_trial();
  }
  bool wants_more_beacons() const { return loss_.is_on_trial(); }

 private:
  struct Voter {
    Duration sync;
    Duration typical_sync;
    Duration round_trip;
    Traffic disk_traffic;
    double losses;
    double stopped;
    std::string kernel;
    Sickness gave_up_for;
  };

  void watch_devices(const Facts& facts, const Record& record, const Names& voters, Duration awake);
  bool have_all_stood_still(const Names& voters, Duration awake);
  void watch_cpu(const CpuUse& use, const std::string& kernel, const Names& voters);
  void judge_successors(const Names& voters, Duration awake);

  Duration began_;
  std::map<std::string, Voter> voters_;
  std::map<std::string, Duration> excused_until_;  // For late answers, by voter.
  SlowWatch disk_;
  ThrottleWatch throttle_;
  SlowWatch link_;
  LossWatch loss_;
  int starved_seconds_ = 0;
  Sickness inherited_ = Sickness::kNone;
  Duration inherited_until_{};
  bool is_shared_ = false;
};

}  // namespace baton::cluster

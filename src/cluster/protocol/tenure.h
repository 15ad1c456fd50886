// A primary's part of the protocol, for one epoch: its health, its read lease, and changes of
// voter or of primary that it starts itself.
//
// Invariant: whatever is saved is on the primary and on another voter of the record in etcd, also
// while a change to that record is in flight. So a leaving voter stops being counted before the
// change is sent, and is counted again only if a later record says so.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "cluster/protocol/health.h"
#include "cluster/protocol/replay_watch.h"
#include "cluster/protocol/types.h"

namespace baton::cluster {

// A primary is ailing when it has had log to save, or to replay, and got nowhere for this long.
inline constexpr Duration kStallLimit = std::chrono::seconds(5);
// The same if its voters' disks have got no further than its own, when no successor would do
// better.
inline constexpr Duration kSharedStallLimit = std::chrono::seconds(20);
// A voter that has not got to where the log ended this long ago may be unable to take over.
inline constexpr Duration kLagLimit = std::chrono::seconds(5);
// A voter is replaced when it has been away, or behind, for this long.
inline constexpr Duration kReplaceAfter = std::chrono::seconds(10);
// One that shares a zone with another is replaced once a better choice has been there this long.
inline constexpr Duration kSpreadAfter = std::chrono::seconds(5);
inline constexpr Duration kSwitchoverLimit = std::chrono::seconds(3);

inline bool has_hung_device(const Beacon& voter) {
  return Duration(voter.device_silence) > kStallLimit;
}

// Times named `awake` are on Protocol's clock that stands still while the process does.
class Tenure {
 public:
  Tenure(Record record, Duration awake);

  // A newer record of the same epoch, which only this primary can have written.
  void on_record(Record record);
  void on_beacon(const Beacon& beacon, Duration awake);

  // Returns false if another change is under way. With `keeps_lead`, the next epoch is this
  // process's own, and the target only has to catch up.
  bool begin_switchover(const std::string& target, Incarnation incarnation, Duration awake,
                        ClusterVersion version = {}, bool keeps_lead = false);
  bool switching_over() const;
  // The target of a switchover that has yet to be proposed. Otherwise empty.
  std::string heir() const;
  // Gives that switchover another target, or with none calls it off.
  void change_heir(const Beacon* other, Duration awake);

  // Stops saving, and once those nodes of the standby have all that was saved, gives it the turn.
  // `taker` is as in handed_over(). Returns false if another change is under way.
  bool begin_handover(Names awaited, std::string taker, Duration awake);
  // Returns false if it is too late.
  bool call_off_handover();
  // Nobody's acknowledgements may be counted.
  bool is_sealed() const { return handover_ && handover_->is_sealed; }
  // The next record should say this.
  void want(Region region) { wanted_region_ = std::move(region); }

  // While etcd is away no replacement begins, and one that was never sent to it is called off. It
  // would leave a voter uncounted until etcd is back.
  void step(const Facts& facts, bool etcd_answers, Duration awake);

  Lsn saved() const { return saved_; }
  Names counted() const;
  Names fed() const;
  std::optional<Lsn> allowance() const { return replay_.allowance(); }
  // A leaving voter's grant is worth nothing, since the next election may not include it.
  Deadline lease(Duration awake) const;
  bool ailing(Duration awake) const;
  // Asking for a lease that cannot arrive would only delay this primary's successor.
  bool hears_voters(Duration awake) const;
  // The record to swap in, once a change is ready.
  const std::optional<Record>& proposal() const { return proposal_; }
  // The proposal has gone to etcd, so it may take effect at any time.
  void on_proposal_sent();
  const Health& health() const { return health_; }
  bool lags(const std::string& voter, Duration awake) const;

 private:
  struct Change {
    std::string leaving;  // No longer counted.
    std::string joining;
    Record record;
    Duration began;
    bool ordered = false;     // `leaving` has been left out of one step's orders.
    std::optional<Lsn> mark;  // Past anything that `leaving` was sent or counted for.
    bool sent = false;        // It, or an earlier choice for the same place.
  };
  struct Handover {
    Names awaited;
    std::string taker;
    Duration began;
    bool is_sealed = false;
    std::optional<Lsn> end;  // Of all that can be saved.
    bool sent = false;       // From then on only a later record ends it.
  };
  struct Progress {
    Lsn target{};
    Duration since;
  };

  void watch_voters(const Facts& facts, bool may_replace, Duration awake);
  void spread_voters(const Facts& facts, Duration awake);
  bool saves_in_two_zones_without(const std::string& leaving, const Facts& facts,
                                  Duration awake) const;
  const std::string* best_successor(const std::string& leaving, const Facts& facts,
                                    Duration awake) const;
  void begin_replacement(const std::string& leaving, const Facts& facts, Duration awake);
  void advance_change(const Facts& facts, Duration awake);
  void advance_handover(const Facts& facts, Duration awake);

  Record record_;
  Region wanted_region_ = record_.region;
  std::map<std::string, Deadline> grants_;
  Duration last_heard_;
  Duration last_granted_;
  Lsn saved_{};
  Lsn replayed_{};
  Duration last_progress_;
  Lsn stalled_at_{};
  bool has_opened_ = false;
  bool at_fault_ = true;  // For the stall, if there is one.
  std::map<std::string, Progress> progress_;
  std::set<std::string> hung_;  // Their data devices, when they were last voters.
  std::optional<Duration> crowded_since_;
  ReplayWatch replay_;
  Health health_;
  std::optional<Change> change_;
  std::optional<Handover> handover_;
  std::optional<Record> proposal_;
};

}  // namespace baton::cluster

// One node's part in electing and keeping a primary, as a state machine without I/O: events and
// the time go in, and Orders come out. Not thread-safe. README.md argues why it is safe.
//
// An election has three steps. Leaderless voters that would make a quorum swap a record into etcd
// that gives the next epoch to the best log among them. Every node that learns of that record
// ends its work for earlier epochs, and reports its log. The named process leads once the reports
// of logs no better than its own make a quorum, and otherwise gives the epoch up.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/protocol/inquiry.h"
#include "cluster/protocol/quorum.h"
#include "cluster/protocol/region_guard.h"
#include "cluster/protocol/tenure.h"
#include "cluster/protocol/types.h"

namespace baton::cluster {

inline constexpr const char* kRecordWentBack =
    "the record in etcd is older than the logs or the nodes' own, as after a restore; run baton "
    "recover";

inline constexpr Duration kVouchLifetime = std::chrono::seconds(30);

class Protocol {
 public:
  // `remembered` is the newest record that the node's folder has seen.
  Protocol(std::string name, Incarnation incarnation, Deadline now, Record remembered = {});

  void on_beacon(const Beacon& beacon, Deadline now);
  // That process's port refuses connections. It has probably ended, but a firewall can do the same.
  void on_gone(Incarnation incarnation);
  // The answer to the last Orders::request. No other request is made until it comes.
  void on_registry(const std::optional<RegistryState>& state, Deadline now);
  // The answer to the last Orders::canvass.
  void on_findings(const Findings& findings);

  // On a primary: starts handing over to `target`, or to either voter if that is empty, and
  // returns its name. Throws SqlError if it cannot. The next epoch has at least that version.
  // To raise it, a primary succeeds itself if any heir would save commits in one zone.
  std::string begin_switchover(const std::string& target, ClusterVersion version = {});
  // For a short while, an election needs no proof once these voters take part. The winner must
  // still have been told so when it counts its votes. No disks take the word back.
  // The logs of `given_up` count as empty meanwhile.
  void vouch(Names disks, Names given_up = {});

  // These are as in RegionGuard.
  void set_cluster(Partner own) { guard_.set_cluster(std::move(own)); }
  void on_sighting(Sighting sighting);
  void reopen(Deadline now) { guard_.reopen(now); }
  bool hears_partner() const { return guard_.hears_partner(last_step_); }
  // Why a node of that cluster gets nothing from this one, or empty. Only a cluster that the record
  // names is watched for a promotion, so a primary first has the record name it.
  std::string admit(Partner caller);
  // On a primary: has the record name no standby. Throws SqlError if it cannot.
  void forget_partner();
  // On a primary: starts giving the standby its turn, which those of its nodes must be able to
  // take. Throws SqlError if it cannot.
  void begin_handover(Names awaited, std::string taker);
  // Returns false if it is too late.
  bool call_off_handover() { return !tenure_ || tenure_->call_off_handover(); }

  // Call after every event, and after Orders::longest_pause.
  Orders step(const Facts& facts, Deadline now);

  // Its revision is zero until etcd has answered.
  const Record& record() const { return record_; }
  // The newest that this node has heard of, which may be one that etcd has lost.
  const Record& known() const { return is_behind(record_, remembered_) ? remembered_ : record_; }
  // From this step's orders on, no older process of these names may be listened to.
  const Holders& holders() const { return holders_; }
  Stance stance() const { return stance_; }
  // Why there is no primary, or why this one hands over, if this node knows.
  const std::string& obstacle() const { return obstacle_; }
  // What ails this primary, or why this node has lately handed over by itself. Otherwise empty.
  std::string complaint() const;
  // Why the voters could not replace the primary now, or empty.
  std::string weakness() const;
  // No swap can work then, since each names the revision that it replaces.
  bool record_went_back() const { return registry_went_back_ || obstacle_ == kRecordWentBack; }

 private:
  struct Heard {
    Beacon beacon;
    Duration awake;
  };
  struct Promise {
    Record holder;
    Deadline until;
    Duration until_steady{};  // So that a jump of the clock does not cut it short.
    Duration::rep asked = 0;
  };

  bool is_voter() const { return contains(record_.voters, name_); }
  Promise promise_from(Deadline now) const;
  void adopt(const Record& record, Tip note, const Holders& holders);
  void enter(const Record& record);
  bool holds_name(const std::string& name, Serial serial) const;
  void hear_primary(const Beacon& beacon, Deadline now);
  bool can_vote(const Heard& voter) const;
  bool can_carry_on(const Heard& voter) const;
  Names unheard() const;
  Names thought_lapsed() const;
  bool are_all_full(const Names& voters) const;
  const Beacon* find_heir(const std::string& target) const;
  void replace_lost_heir();
  void hand_over_from_probation();
  void hand_over_if_others_can_elect();
  bool may_replace_damaged(const Facts& facts) const;
  void measure(const Facts& facts);
  bool should_hand_over_for_health() const;
  bool would_heir_ail() const;
  bool hangs_alone() const;
  bool is_standby() const { return record_.region.part == Part::kStandby; }
  std::string why_no_election(Deadline now) const;
  void decide_stance(const Facts& facts, Deadline now);
  Vote vote_of(const Beacon& beacon, bool bound) const;
  void count_votes(const Beacon& own, Deadline now);
  std::optional<Record> nominate(const Beacon& own, ClusterVersion version);
  Beacon describe(const Facts& facts, Deadline now) const;
  Duration beacon_interval(const Facts& facts, Deadline now) const;
  std::optional<Beacon> beacon_if_due(Beacon beacon, Duration interval, Deadline now);
  std::optional<RegistryRequest> request_if_due(std::optional<Record> proposal, const Facts& facts,
                                                Deadline now);
  Duty duty() const;
  bool may_serve(const Facts& facts, Deadline now) const;

  std::string name_;
  Incarnation incarnation_;
  Serial serial_ = 0;
  Record record_;
  Record remembered_;  // By this node's folder, or by a witness.
  Holders holders_;
  Tip note_;
  Stance stance_ = Stance::kFollowing;
  std::string obstacle_;
  std::map<std::string, Heard> voters_;

  // Patience is measured on a clock that skips the time for which this process did not run. After
  // a pause it therefore reads its messages before it suspects anyone. Leases use the real clock.
  Duration awake_{};
  Duration steady_{};  // The same in shorter steps, for promises.
  Deadline last_step_;

  Duration primary_heard_{};
  bool primary_lost_ = false;
  Names lapsed_;  // As the last primary said.
  std::optional<Lsn> primarys_oldest_log_;
  Promise promise_;
  Duration abstain_until_{};
  Names vouched_;
  Names given_up_;         // While the word lasts.
  Deadline vouched_at_{};  // On the real clock, so that the word does not outlast a pause.
  Inquiry inquiry_;
  Tip witnessed_;  // The furthest saved log on a member that is not a voter.

  RegionGuard guard_;
  std::optional<Tenure> tenure_;
  bool needs_damaged_log_ = false;        // As of the last step.
  Zones zones_;                           // The same.
  std::map<std::string, Lsn> followers_;  // The same.
  bool any_heir_will_do_ = false;         // For the operator's switchover, while that lasts.
  Epoch led_{};                           // The last epoch that this process won.

  std::optional<std::uint64_t> device_probes_;
  Duration device_heard_{};
  Quickest sync_time_;
  SyncSeconds sync_seconds_;
  Quickest round_trip_;
  FadingCount losses_{kVotersMemoryOfLosses};
  double stopped_ = 0;
  double mostly_stopped_ = 0;
  Sickness gave_up_for_ = Sickness::kNone;
  Duration gave_up_at_{};

  Beacon last_beacon_;
  Deadline last_beacon_at_{};
  Duration last_change_{};  // Of what the beacons say.
  bool was_connected_ = false;
  Deadline hurry_until_{};
  bool request_in_flight_ = false;
  bool registry_went_back_ = false;
  Deadline last_noted_{};
  Deadline last_answer_{};
  bool answer_is_fresh_ = false;  // It has come since the last step.
  bool last_request_wrote_ = false;
  bool last_request_failed_ = false;
};

}  // namespace baton::cluster

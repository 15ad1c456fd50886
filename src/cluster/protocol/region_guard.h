// What one node knows of the other region, and what that allows it. No I/O, and not thread-safe.
// All times are on the lease's clock.
//
// Invariant: a node's lease comes only from its own reads of the partner's record, and no other
// node can lengthen it. A commit or a reply needs the primary and a voter, so both their leases.
// One clock that stands still therefore opens nothing.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "cluster/protocol/region.h"
#include "cluster/protocol/types.h"

namespace baton::cluster {

// A region that has a partner, and has had no primary for this long, may have been given up.
inline constexpr Duration kShutAfter = std::chrono::seconds(15);

// What a read found under the partner's name.
struct Sighting {
  Partner cluster;  // With the addresses that were read.
  Record record;
  Deadline asked{};
  bool is_outdated = false;  // The partner's other addresses have shown a later record.
};

class RegionGuard {
 public:
  // The name and the id of this node's cluster.
  void set_cluster(Partner own) { cluster_ = std::move(own); }
  void on_sighting(const Record& own, Sighting sighting);
  // For a beacon of this node's turn and partner.
  void on_beacon(const Beacon& beacon, Deadline now);
  // An operator says that the partner has not been promoted. The word holds for this turn, until
  // this node has seen the partner again.
  void reopen(Deadline now);
  void on_record(const Record& last, const Record& next);
  // `is_in_office`: this node leads, and has a read lease from its voters.
  void step(const Record& own, bool is_in_office, Duration since_last_step, Deadline now);
  void describe(const Record& own, Beacon& beacon, Deadline now) const;

  // Why a node of that cluster gets nothing from this one. Otherwise empty.
  std::string why_turned_away(const Record& own, const Partner& caller) const;
  // On a primary, for a caller that is not turned away. An empty one drops the partner.
  void pair_with(Partner partner) { wanted_partner_ = std::move(partner); }

  // The partner is in charge, and this region's record has yet to say so.
  bool is_superseded(const Record& own) const { return cluster::is_superseded(own.region, rival_); }
  // Why this node may not serve as a primary, or why its region may elect none. Otherwise empty.
  std::string why_shut(const Record& own, Deadline now) const;
  std::string why_no_election(const Record& own, Deadline now) const;
  // After this a primary neither reads nor saves.
  Deadline lease(const Record& own) const;
  // After this a voter neither acknowledges log nor confirms its primary.
  Deadline voters_lease(const Record& own) const;
  // Both other voters have long had the lease that this node lacks.
  bool is_shut_alone() const { return shut_alone_for_ > kSilenceLimit; }

  bool hears_partner(Deadline now) const { return seen_ && now < seen_->asked + 2 * kSilenceLimit; }

  // For a standby: whose log to take, if anyone's, and otherwise why not.
  Duty duty_of_standby(const Record& own) const;
  std::string why_not_following(const Record& own) const;
  // For a voter that does not lead: the record that it should swap in, if any.
  std::optional<Record> following_partner(const Record& own, Deadline now) const;
  // For a primary: what the record should say.
  Region wanted(const Record& own, bool is_open, Deadline now) const;

 private:
  struct Opinion {
    bool is_in_doubt = false;
    bool is_reopened = false;
    bool lacks_lease = false;
    Deadline until{};
  };

  // The last sighting's record, unless that is of another cluster than the partner.
  const Record* partners(const Record& own) const;
  bool sees_standby_of(const Record& own) const;
  bool is_fresh(Deadline now) const { return seen_ && now < seen_->asked + kSilenceLimit; }
  bool is_open(Deadline now) const;
  // The standby may have been promoted, for all that this node knows by itself.
  bool is_in_doubt(const Record& own, Deadline now) const;
  bool do_voters_refuse(const Record& own, Deadline now) const;
  int count_voters(bool in_doubt, Deadline now) const;
  std::string why_standing_by(const Record& own) const;
  std::string describe_doubt(const Record& own) const;

  Partner cluster_;
  std::optional<Sighting> seen_;
  Rival rival_;
  std::optional<Partner> wanted_partner_;
  std::map<std::string, Opinion> voters_;
  Duration in_this_turn_{};  // In short steps, so that a jump of the clock adds little.
  Duration shut_alone_for_{};
  std::optional<Deadline> in_charge_since_;
  Deadline open_until_{};
  Deadline told_open_until_{};  // By a voter whose own time has not run out. It is not passed on.
  Deadline deaf_until_{};       // Beacons that waited through a long pause say nothing.
  // A lease is kept by its start, since the partner may be replaced by one that waits less long.
  Deadline leased_from_{};
  // While the operator's word holds, this node needs no lease to follow a primary.
  std::optional<Deadline> reopened_at_;
  // Nor to be one, until the region has had a primary that does not rest on the word.
  bool is_excused_ = false;
  bool is_in_office_ = false;
  // The standby grants a lease, and may count on it before this node hears that its record has it.
  bool is_bound_ = false;
};

}  // namespace baton::cluster

// How two regions pass the right to write between them. Each is a cluster with its own etcd, and
// reads the other's record. models/regions.pml checks these rules.
//
// Invariant: a region takes a turn only after the other's record has given it that turn, and by a
// swap that fails if it has given that turn back. Only a forced promotion does otherwise. It takes
// a turn above any that the other can have, which stands down when it sees that.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "cluster/protocol/types.h"

namespace baton::cluster {

// A region that has a partner, and has had no primary for this long, may have been given up.
inline constexpr Duration kShutAfter = std::chrono::seconds(15);

// How many epochs are taken as used by nodes that cannot be asked. Each choice is random.
inline constexpr unsigned kFewestEpochsSkipped = 1000;
inline constexpr unsigned kMostEpochsSkipped = 3000;

// ---- Names: a node of the partner is "cluster/node" ----

inline std::string name_abroad(std::string_view cluster, std::string_view node) {
  return std::string(cluster).append("/").append(node);
}
inline bool is_abroad(std::string_view name) { return name.find('/') != std::string_view::npos; }
inline std::string cluster_of(const std::string& name) { return name.substr(0, name.find('/')); }
inline std::string name_at_home(const std::string& name) { return name.substr(name.find('/') + 1); }

// ---- The records that follow `own` ----

// By its primary, which will save nothing after `end`.
Record handed_over(const Record& own, Lsn end);
// Whether `giver` has handed over, or given the turn back, and `taker` has yet to answer.
bool is_offered(const Record& giver, const Record& taker);
// The note must be set to `giver.region.handed` in the same swap.
Record taken(const Record& own, const Record& giver);
Record given_back(const Record& own, const Record& giver);
// `spent` is above every epoch that the partner can have used.
Record forced(const Record& own, Epoch spent);
// Whether the partner's record has named this region, so that the two have had one log.
bool was_paired(const Region& own);
// Whether the record has never had a partner. Where a partner's should be, it is that of a region
// that has lost everything and been founded anew. models/rebuilt_region.pml checks what follows.
bool is_stranger(const Record& partners);
// The record that makes such a one the standby of `self`, whose record is `own`.
Record claimed(const Record& stranger, const Record& own, Partner self);
// The time from which a forced promotion gives commits up, if the best log ends in that epoch and
// with a commit of that time. 0 if unknown.
std::int64_t given_up_since(const Region& own, Epoch last_epoch, std::int64_t last_commit_time);
// How long a forced promotion waits. The rest allows for clocks that run at different rates.
inline Duration wait_for_lease(const Region& region) {
  return std::chrono::milliseconds(region.lease_ms + region.lease_ms / 5);
}

// What one node knows of the partner, and what that allows. All times are on the lease's clock.
class RegionGuard {
 public:
  // The partner's record, by a read of its etcd that began at `asked`.
  void on_sighting(Record partners, Deadline asked);
  // For a beacon of this node's turn and partner.
  void on_beacon(const Beacon& beacon, Deadline now);
  // The same on a primary, for a beacon of its own epoch.
  void on_lease_returned(const Beacon& beacon);
  // An operator says that the partner has not been promoted. That excuses this node from the lease
  // until any voter has a newer one, since the partner may count on it again from then on.
  void reopen(Deadline now) {
    open_until_ = excused_until_ = now + kShutAfter;
    is_bound_ = false;
  }
  // On a primary. An empty one drops the partner.
  void pair_with(Partner partner) { wanted_partner_ = std::move(partner); }
  void on_record(const Record& last, const Record& next);
  // `is_in_office`: this node leads, and has a read lease from its voters.
  void step(const Record& own, bool is_in_office, Duration since_last_step, Deadline now);
  void describe(const Record& own, Beacon& beacon, Deadline now) const;

  // The partner is in charge, and this region's record has yet to say so.
  bool is_superseded(const Record& own) const {
    return own.region.part != Part::kStandby && rival_.turn > own.region.turn;
  }
  // Why the region may neither elect a primary nor serve from one. Otherwise empty.
  std::string why_shut(const Record& own, Deadline now) const;
  // After this a primary neither reads nor saves.
  Deadline lease(const Record& own) const;

  bool hears_partner(Deadline now) const { return partners_ && now < asked_ + 2 * kSilenceLimit; }

  // For a standby: whose log to take, if anyone's, and otherwise why not.
  Duty duty_of_standby(const Record& own) const;
  std::string why_not_following(const Record& own) const;
  // For a voter that does not lead: the record that it should swap in, if any.
  std::optional<Record> following_partner(const Record& own, Deadline now) const;
  // For a primary: what the record should say.
  Region wanted(const Record& own, bool is_open, Deadline now) const;

 private:
  bool sees_standby_of(const Record& own) const;
  // Of the last grant, by the shorter of the lengths that the two records have.
  Deadline leased_until(const Record& own) const;

  std::optional<Record> partners_;
  Deadline asked_{};
  Rival rival_;
  std::optional<Partner> wanted_partner_;
  Duration in_this_turn_{};  // In short steps, so that a jump of the clock adds little.
  Deadline open_until_{};
  Deadline told_open_until_{};  // By a voter whose own time has not run out. It is not passed on.
  Deadline deaf_until_{};       // Beacons that waited through a long pause say nothing.
  // A lease is kept by its start, since the partner may be replaced by one that waits less long.
  Deadline leased_from_{};
  Deadline anyone_leased_from_{};  // As voters tell it. That may be late, so it grants nothing.
  Deadline excused_until_{};       // From the lease.
  bool is_in_office_ = false;
  // The record may say that there is a lease, though this node has not heard back from etcd.
  bool is_bound_ = false;
};

}  // namespace baton::cluster

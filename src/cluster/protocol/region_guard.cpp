#include "cluster/protocol/region_guard.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/forms.h"

namespace baton::cluster {

// A cluster that has been made anew under the partner's name grants nothing. But if it is this
// one's standby, it may have been fed and then promoted.
void RegionGuard::on_sighting(const Record& own, Sighting sighting) {
  const Region& theirs = sighting.record.region;
  if (theirs.part != Part::kStandby &&
      (names(own.region, sighting.cluster) || names(theirs, cluster_))) {
    rival_ = std::max(
        rival_, {theirs.turn, last_used(sighting.record), theirs.forcing, sighting.cluster.id});
  }
  if (!sighting.is_outdated && (!seen_ || sighting.asked >= seen_->asked)) {
    seen_ = std::move(sighting);
  }
}

void RegionGuard::on_beacon(const Beacon& beacon, Deadline now) {
  rival_ = std::max(rival_, beacon.rival);
  if (now >= deaf_until_) {
    open_until_ = beacon.is_in_office ? now + kShutAfter : open_until_;
    told_open_until_ = beacon.was_open ? now + kBeaconLifetime : told_open_until_;
    voters_[beacon.from] = {beacon.is_in_doubt, beacon.is_reopened, beacon.lacks_lease,
                            now + kBeaconLifetime};
    is_excused_ &= !beacon.is_in_office || beacon.is_excused;
  }
}

void RegionGuard::reopen(Deadline now) {
  reopened_at_ = now;
  is_excused_ = true;
  is_bound_ = false;
}

void RegionGuard::on_record(const Record& last, const Record& next) {
  const Partner& before = last.region.partner;
  const bool is_other_partner = before.name != next.region.partner.name;
  if (is_other_partner) {
    seen_.reset();
    rival_ = {};
  }
  if (is_other_partner || (!before.id.empty() && before.id != next.region.partner.id)) {
    leased_from_ = {};
    is_bound_ = false;
  }
  if (last.region.turn != next.region.turn || last.revision == 0) {
    in_this_turn_ = {};
    open_until_ = told_open_until_ = leased_from_ = {};
    voters_.clear();
    is_bound_ = false;
  }
  if (is_other_partner || last.region.turn != next.region.turn) {
    reopened_at_.reset();
    is_excused_ = false;
  }
  if (is_other_partner || last.region.part != next.region.part) {
    in_charge_since_.reset();
  }
  is_bound_ &= !last.region.is_leased || next.region.is_leased;
  if (last.epoch != next.epoch || wanted_partner_ == next.region.partner) {
    wanted_partner_.reset();
  }
}

const Record* RegionGuard::partners(const Record& own) const {
  return seen_ && names(own.region, seen_->cluster) ? &seen_->record : nullptr;
}

bool RegionGuard::sees_standby_of(const Record& own) const {
  const Record* theirs = partners(own);
  return theirs != nullptr && theirs->region.part == Part::kStandby &&
         theirs->region.turn <= own.region.turn;
}

void RegionGuard::step(const Record& own, bool is_in_office, Duration since_last_step,
                       Deadline now) {
  in_this_turn_ += std::min(since_last_step, kBeaconInterval);
  in_charge_since_ = in_charge_since_.value_or(now);
  if (since_last_step > kShutAfter) {
    open_until_ = told_open_until_ = {};
    deaf_until_ = now + kSilenceLimit;
  }
  if (sees_standby_of(own)) {
    open_until_ = std::max(open_until_, seen_->asked + kShutAfter);
    leased_from_ = std::max(leased_from_, seen_->asked);
    if (seen_->asked > reopened_at_.value_or(Deadline{})) {
      reopened_at_.reset();
      is_excused_ = false;
      is_bound_ |= is_fresh(now) && own.region.part == Part::kInCharge;
      is_bound_ &= seen_->record.region.lease_ms != 0;
    }
  }
  is_in_office_ = is_in_office && why_shut(own, now).empty();
  open_until_ = is_in_office_ ? now + kShutAfter : open_until_;
  is_excused_ &= !is_in_office_ || own.region.is_leased;
  shut_alone_for_ = now >= lease(own) && count_voters(false, now) >= 2
                        ? shut_alone_for_ + std::min(since_last_step, kQuietBeaconInterval)
                        : Duration::zero();
}

void RegionGuard::describe(const Record& own, Beacon& beacon, Deadline now) const {
  if (!own.region.partner.name.empty()) {
    beacon.rival = rival_;
    beacon.is_in_office = is_in_office_;
    beacon.was_open = is_excused_ || now < open_until_;
    beacon.is_in_doubt = is_in_doubt(own, now);
    beacon.is_excused = is_excused_;
    beacon.is_reopened = reopened_at_.has_value();
    beacon.lacks_lease = !reopened_at_ && !(sees_standby_of(own) && is_fresh(now));
  }
}

// Without an id in the record, the cluster that was last seen in the partner's place stands in.
std::string RegionGuard::why_turned_away(const Record& own, const Partner& caller) const {
  const Partner& present = own.region.partner;
  if (present.name.empty()) {
    return "";
  }
  if (present.name != caller.name) {
    return fmt::format("it already has a standby, {}; see baton forget --standby", present.name);
  }
  const bool is_other = present.id.empty()
                            ? seen_ && !caller.id.empty() && caller.id != seen_->cluster.id &&
                                  caller.etcd != present.etcd
                            : caller.id != present.id;
  return is_other
             ? fmt::format("its standby is another cluster called {}; see baton forget --standby",
                           present.name)
             : "";
}

bool RegionGuard::is_open(Deadline now) const {
  return is_excused_ || now < std::max(open_until_, told_open_until_);
}

// One that has only just started has no opinion of how long there has been no primary.
bool RegionGuard::is_in_doubt(const Record& own, Deadline now) const {
  return own.region.part == Part::kInCharge && !own.region.partner.name.empty() && !is_excused_ &&
         (now >= lease(own) ||
          now >= std::max(open_until_, in_charge_since_.value_or(now) + kShutAfter));
}

bool RegionGuard::do_voters_refuse(const Record& own, Deadline now) const {
  const auto refusing = std::ranges::count_if(voters_, [&](const auto& voter) {
    return voter.second.is_in_doubt && !voter.second.is_reopened && now < voter.second.until;
  });
  return refusing > 0 && refusing + 1 >= std::ssize(own.voters);
}

int RegionGuard::count_voters(bool in_doubt, Deadline now) const {
  return static_cast<int>(std::ranges::count_if(voters_, [&](const auto& voter) {
    return voter.second.is_in_doubt == in_doubt && now < voter.second.until;
  }));
}

std::string RegionGuard::why_standing_by(const Record& own) const {
  const Region& region = own.region;
  if (region.part == Part::kStandby || is_superseded(own)) {
    return fmt::format("this cluster is the standby of {}", region.partner.name);
  }
  return region.part == Part::kForced && in_this_turn_ < wait_for_lease(region)
             ? fmt::format("a promotion is waiting for the lease of {} to run out",
                           region.partner.name)
             : "";
}

std::string RegionGuard::describe_doubt(const Record& own) const {
  return fmt::format(
      "the standby, {}, {} and may have been promoted; if it has not, run baton reopen, and if it "
      "has and is lost, baton promote --force",
      own.region.partner.name,
      seen_ && partners(own) == nullptr ? "has been replaced" : "cannot be reached");
}

std::string RegionGuard::why_shut(const Record& own, Deadline now) const {
  if (own.region.partner.name.empty()) {
    return "";
  }
  std::string why = why_standing_by(own);
  const bool is_shut = !is_open(now) || now >= lease(own) || do_voters_refuse(own, now);
  return why.empty() && own.region.part == Part::kInCharge && is_shut ? describe_doubt(own) : why;
}

// It takes two that are not in doubt, since one may have had its clock stopped. The winner need
// not be among them. It may have the best log, and can pass the lead on.
std::string RegionGuard::why_no_election(const Record& own, Deadline now) const {
  if (own.region.partner.name.empty()) {
    return "";
  }
  std::string why = why_standing_by(own);
  const int own_doubt = is_in_doubt(own, now) ? 1 : 0;
  const bool too_few =
      own_doubt + count_voters(true, now) > 0 && 1 - own_doubt + count_voters(false, now) < 2;
  return why.empty() && own.region.part == Part::kInCharge && (!is_open(now) || too_few)
             ? describe_doubt(own)
             : why;
}

// Its length is the shorter of those that the two records have.
Deadline RegionGuard::lease(const Record& own) const {
  if (is_excused_ || !(own.region.is_leased || is_bound_)) {
    return kNever;
  }
  const Record* theirs = partners(own);
  const std::uint64_t recorded = own.region.lease_ms;
  const std::uint64_t granted = theirs != nullptr ? theirs->region.lease_ms : 0;
  const std::chrono::milliseconds length(
      recorded != 0 && granted != 0 ? std::min(recorded, granted) : std::max(recorded, granted));
  return leased_from_ == Deadline{} ? leased_from_ : leased_from_ + length;
}

Deadline RegionGuard::voters_lease(const Record& own) const {
  if (is_superseded(own)) {
    return {};
  }
  return reopened_at_ || own.region.part != Part::kInCharge ? kNever : lease(own);
}

// Its record must have the turn first, since a forced promotion counts on from that.
Duty RegionGuard::duty_of_standby(const Record& own) const {
  const Record* theirs = partners(own);
  if (theirs == nullptr || theirs->region.part == Part::kStandby ||
      theirs->region.turn != own.region.turn || theirs->incarnation == Incarnation{}) {
    return {.epoch = own.epoch};
  }
  return {.epoch = own.epoch,
          .follow = name_abroad(own.region.partner.name, theirs->primary),
          .epoch_abroad = theirs->epoch};
}

std::string RegionGuard::why_not_following(const Record& own) const {
  const std::string& partner = own.region.partner.name;
  if (!seen_) {
    return fmt::format("this standby has not heard from the etcd of {}", partner);
  }
  const Region& theirs = seen_->record.region;
  if (partners(own) == nullptr) {
    return fmt::format("{} has been made anew, and lacks the data; see baton promote --force",
                       partner);
  }
  if (!admits(seen_->record.version, NewForm::kRegions)) {
    return fmt::format("{} can have a standby once its cluster version is {}", partner,
                       raw(version_of(NewForm::kRegions)));
  }
  if (theirs.part == Part::kStandby) {
    return fmt::format(
        is_offered(own, seen_->record) || is_offered(seen_->record, own)
            ? fmt::runtime("{} is a standby too; run baton promote in one of the two")
            : fmt::runtime("{} is a standby too; run baton promote --force in the "
                           "one that has the later commits"),
        partner);
  }
  if (!theirs.partner.name.empty() && !names(theirs, cluster_)) {
    return fmt::format("{} has another standby; if that is gone, run baton forget --standby there",
                       partner);
  }
  return theirs.turn < own.region.turn ? fmt::format("{} has yet to stand down", partner) : "";
}

std::optional<Record> RegionGuard::following_partner(const Record& own, Deadline now) const {
  if (is_superseded(own)) {
    return stood_down(own, rival_);
  }
  const Record* theirs = partners(own);
  if (own.region.part != Part::kStandby || theirs == nullptr || !is_fresh(now) ||
      theirs->region.part == Part::kStandby || theirs->region.turn < own.region.turn) {
    return std::nullopt;
  }
  Record next = following(own, *theirs, seen_->cluster.id, names(theirs->region, cluster_));
  return next != own ? std::optional(std::move(next)) : std::nullopt;
}

Region RegionGuard::wanted(const Record& own, bool is_open, Deadline now) const {
  Region region = own.region;
  // With its partner gone, only having been in office keeps the region open afterwards.
  region.part = is_open && is_in_office_ ? Part::kInCharge : region.part;
  if (is_excused_) {
    region.is_leased = false;
  } else if (sees_standby_of(own) && is_fresh(now) && !reopened_at_) {
    const Region& theirs = seen_->record.region;
    region.lease_ms = theirs.lease_ms;
    // Before a voter has its own, asking for leases would shut the region.
    const bool a_voter_is_ready = std::ranges::any_of(voters_, [&](const auto& voter) {
      return !voter.second.lacks_lease && now < voter.second.until;
    });
    region.is_leased = region.lease_ms != 0 && region.part == Part::kInCharge &&
                       (region.is_leased || a_voter_is_ready);
    region.offer = theirs.handed == Tip{} ? TurnOffer{} : region.offer;
  }
  // A standby that has been rebuilt where the last one was succeeds it. That one may have been
  // promoted before it was lost, so a region that is shut waits for an operator.
  if (is_in_office_ && is_fresh(now) && admits(own.version, NewForm::kPartnerIds) &&
      seen_->cluster.etcd == region.partner.etcd && seen_->record.region.part == Part::kStandby &&
      seen_->record.region.partner.name == cluster_.name) {
    region.partner.id = seen_->cluster.id;
  }
  region.partner = wanted_partner_.value_or(region.partner);
  const bool forgets = region.partner.name.empty() && !own.region.partner.name.empty();
  return forgets ? Region{.part = region.part,
                          .turn = region.turn,
                          .partners_epoch = own.epoch,
                          .forcing = region.forcing}
                 : region;
}

}  // namespace baton::cluster

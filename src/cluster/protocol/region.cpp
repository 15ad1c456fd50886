#include "cluster/protocol/region.h"
#include "base/forms.h"

#include <fmt/format.h>

#include <algorithm>

namespace baton::cluster {
namespace {

// A new epoch that no process may lead. It fences the last one's primary.
Record without_primary(const Record& own, Part part, std::uint64_t turn, Epoch after) {
  Record next = own;
  next.epoch = successor(std::max(last_used(own), after));
  next.incarnation = {};
  next.vouched.clear();
  next.spent = {};
  next.region.part = part;
  next.region.turn = turn;
  next.region.handed = {};
  return next;
}

// What a later loss must skip past.
void learn_margins(Record& own, const Record& partners) {
  own.region.forcing = std::max(own.region.forcing, partners.region.forcing);
  own.id_lead = std::max(own.id_lead, partners.id_lead);
  own.id_mark = std::max(own.id_mark, partners.id_mark);
}

// How long before a beacon its sender's lease began, at most. Nothing if it has none.
std::optional<Duration> age_of_lease(const Beacon& beacon) {
  const std::chrono::milliseconds length(beacon.record.region.lease_ms);
  return beacon.region_lease_left != 0 && length.count() != 0
             ? std::optional(length - Duration(beacon.region_lease_left))
             : std::nullopt;
}

}  // namespace

Record handed_over(const Record& own, Lsn end) {
  Record next = without_primary(own, Part::kStandby, own.region.turn + 1, {});
  next.region.handed = {own.epoch, end};
  return next;
}

bool is_offered(const Record& giver, const Record& taker) {
  return giver.region.part == Part::kStandby && taker.region.part == Part::kStandby &&
         giver.region.turn == taker.region.turn + 1 && giver.region.handed != Tip{};
}

Record taken(const Record& own, const Record& giver) {
  Record next = without_primary(own, Part::kInCharge, giver.region.turn, last_used(giver));
  learn_margins(next, giver);
  next.version = std::max(own.version, giver.version);
  next.unproven = giver.unproven;
  next.region.is_leased = giver.region.is_leased;
  return next;
}

Record given_back(const Record& own, const Record& giver) {
  Record next = own;
  next.unproven = giver.unproven;
  next.region.turn = giver.region.turn + 1;
  next.region.partners_epoch = last_used(giver);
  next.region.handed = giver.region.handed;
  next.region.is_leased = giver.region.is_leased;
  return next;
}

// One that has offered its turn, and heard nothing since, may have missed a forced promotion too.
// Its nodes' commits count as given up only if they have a lower epoch.
Record forced(const Record& own, Epoch spent) {
  spent = own.region.handed != Tip{} ? Epoch{raw(spent) + kMostEpochsSkipped} : spent;
  Record next = without_primary(own, Part::kForced, own.region.turn + 1, spent);
  next.spent = next.epoch;
  next.region.is_leased = false;
  return next;
}

bool was_paired(const Region& own) {
  return own.part != Part::kStandby || own.partners_epoch != Epoch{} || own.handed != Tip{};
}

bool is_stranger(const Record& partners) {
  const Region& region = partners.region;
  return region.partner.name.empty() && region.turn == 0 && region.partners_epoch == Epoch{};
}

Record claimed(const Record& stranger, const Record& own, Partner self) {
  Record next = without_primary(stranger, Part::kStandby, own.region.turn, {});
  learn_margins(next, own);
  next.version = std::max(stranger.version, own.version);
  next.region.partner = std::move(self);
  next.region.partners_epoch = std::max(last_used(own), own.region.partners_epoch);
  next.region.lease_ms = own.region.lease_ms;
  return next;
}

// A region that was cut off may have commits that are later than the promotion which it lacks.
std::int64_t given_up_since(const Region& own, Epoch last_epoch, std::int64_t last_commit_time) {
  return last_epoch < own.forcing.epoch
             ? std::max<std::int64_t>(std::min(own.forcing.since, last_commit_time), 1)
             : last_commit_time;
}

void RegionGuard::on_sighting(Record partners, Deadline asked) {
  if (partners.region.part != Part::kStandby) {
    rival_ = std::max(rival_, {partners.region.turn, last_used(partners), partners.region.forcing});
  }
  partners_ = std::move(partners);
  asked_ = asked;
}

void RegionGuard::on_beacon(const Beacon& beacon, Deadline now) {
  rival_ = std::max(rival_, beacon.rival);
  if (const std::optional<Duration> age = age_of_lease(beacon)) {
    anyone_leased_from_ = std::max(anyone_leased_from_, now - *age);
  }
  if (now >= deaf_until_) {
    open_until_ = beacon.is_in_office ? now + kShutAfter : open_until_;
    told_open_until_ = beacon.was_open ? now + kBeaconLifetime : told_open_until_;
  }
}

// The voter measured what was left of its lease after this primary had sent the time that it
// returns.
void RegionGuard::on_lease_returned(const Beacon& beacon) {
  if (const std::optional<Duration> age = age_of_lease(beacon); age && beacon.lease_granted != 0) {
    leased_from_ = std::max(leased_from_, Deadline(Duration(beacon.lease_granted)) - *age);
  }
}

void RegionGuard::on_record(const Record& last, const Record& next) {
  if (last.region.partner.name != next.region.partner.name) {
    partners_.reset();
    rival_ = {};
    leased_from_ = {};
  }
  if (last.region.turn != next.region.turn || last.revision == 0) {
    in_this_turn_ = {};
    open_until_ = told_open_until_ = leased_from_ = excused_until_ = {};
  }
  is_bound_ &= last.region == next.region;
  if (last.epoch != next.epoch || wanted_partner_ == next.region.partner) {
    wanted_partner_.reset();
  }
}

bool RegionGuard::sees_standby_of(const Record& own) const {
  return partners_ && partners_->region.part == Part::kStandby &&
         partners_->region.turn <= own.region.turn;
}

Deadline RegionGuard::leased_until(const Record& own) const {
  const std::uint64_t recorded = own.region.lease_ms;
  const std::uint64_t granted = partners_ ? partners_->region.lease_ms : 0;
  const std::chrono::milliseconds length(
      recorded != 0 && granted != 0 ? std::min(recorded, granted) : std::max(recorded, granted));
  return leased_from_ == Deadline{} ? leased_from_ : leased_from_ + length;
}

void RegionGuard::step(const Record& own, bool is_in_office, Duration since_last_step,
                       Deadline now) {
  in_this_turn_ += std::min(since_last_step, kBeaconInterval);
  if (since_last_step > kShutAfter) {
    open_until_ = told_open_until_ = {};
    deaf_until_ = now + kSilenceLimit;
  }
  if (sees_standby_of(own)) {
    open_until_ = std::max(open_until_, asked_ + kShutAfter);
    leased_from_ = std::max(leased_from_, asked_);
  }
  if (std::max(leased_from_, anyone_leased_from_) + kShutAfter > excused_until_) {
    excused_until_ = {};
  }
  is_bound_ |= own.region.part == Part::kInCharge && wanted(own, false, now).is_leased &&
               !own.region.is_leased;
  is_in_office_ = is_in_office && why_shut(own, now).empty();
  open_until_ = is_in_office_ ? now + kShutAfter : open_until_;
}

void RegionGuard::describe(const Record& own, Beacon& beacon, Deadline now) const {
  if (!own.region.partner.name.empty()) {
    beacon.rival = rival_;
    beacon.is_in_office = is_in_office_;
    beacon.was_open = now < open_until_;
    beacon.region_lease_left = (std::max(leased_until(own), now) - now).count();
  }
}

std::string RegionGuard::why_shut(const Record& own, Deadline now) const {
  const Region& region = own.region;
  if (region.partner.name.empty()) {
    return "";
  }
  if (region.part == Part::kStandby || is_superseded(own)) {
    return fmt::format("this cluster is the standby of {}", region.partner.name);
  }
  if (region.part == Part::kForced) {
    return in_this_turn_ < wait_for_lease(region)
               ? fmt::format("a promotion is waiting for the lease of {} to run out",
                             region.partner.name)
               : "";
  }
  return now >= std::max(open_until_, told_open_until_) || now >= lease(own)
             ? fmt::format(
                   "the standby, {}, cannot be reached and may have been promoted; if it has not, "
                   "run baton reopen",
                   region.partner.name)
             : "";
}

Deadline RegionGuard::lease(const Record& own) const {
  return own.region.is_leased || is_bound_ ? std::max(leased_until(own), excused_until_) : kNever;
}

// Its record must have the turn first, since a forced promotion counts on from that.
Duty RegionGuard::duty_of_standby(const Record& own) const {
  if (!partners_ || partners_->region.part == Part::kStandby ||
      partners_->region.turn != own.region.turn || partners_->incarnation == Incarnation{}) {
    return {.epoch = own.epoch};
  }
  return {.epoch = own.epoch,
          .follow = name_abroad(own.region.partner.name, partners_->primary),
          .epoch_abroad = partners_->epoch};
}

std::string RegionGuard::why_not_following(const Record& own) const {
  const std::string& partner = own.region.partner.name;
  if (!partners_) {
    return fmt::format("this standby has not heard from the etcd of {}", partner);
  }
  if (!admits(partners_->version, NewForm::kRegions)) {
    return fmt::format("{} can have a standby once its cluster version is {}", partner,
                       raw(version_of(NewForm::kRegions)));
  }
  if (partners_->region.part == Part::kStandby) {
    return fmt::format("{} is a standby too; run baton promote in one of the two", partner);
  }
  return partners_->region.turn < own.region.turn ? fmt::format("{} has yet to stand down", partner)
                                                  : "";
}

std::optional<Record> RegionGuard::following_partner(const Record& own, Deadline now) const {
  if (is_superseded(own)) {
    Record next = without_primary(own, Part::kStandby, rival_.turn, {});
    next.region.partners_epoch = rival_.epoch;
    next.region.forcing = std::max(own.region.forcing, rival_.forcing);
    next.region.is_leased = false;
    return next;
  }
  if (own.region.part != Part::kStandby || !partners_ || now > asked_ + kSilenceLimit ||
      partners_->region.part == Part::kStandby || partners_->region.turn < own.region.turn) {
    return std::nullopt;
  }
  Record next = own;
  learn_margins(next, *partners_);
  next.version = std::max(own.version, partners_->version);
  next.region.turn = partners_->region.turn;
  if (!is_stranger(*partners_)) {
    next.region.partners_epoch = std::max(own.region.partners_epoch, last_used(*partners_));
  }
  next.region.handed = {};
  // A longer lease is from this standby's predecessor, and a forced promotion would not outwait it.
  next.region.is_leased =
      partners_->region.is_leased && partners_->region.lease_ms <= own.region.lease_ms;
  return next != own ? std::optional(next) : std::nullopt;
}

Region RegionGuard::wanted(const Record& own, bool is_open, Deadline now) const {
  Region region = own.region;
  // With its partner gone, only having been in office keeps the region open afterwards.
  region.part = is_open && is_in_office_ ? Part::kInCharge : region.part;
  if (sees_standby_of(own) && now < asked_ + kSilenceLimit) {
    region.lease_ms = partners_->region.lease_ms;
    region.is_leased = region.lease_ms != 0 && region.part == Part::kInCharge;
  } else if (now < excused_until_) {
    region.is_leased = false;
  }
  region.partner = wanted_partner_.value_or(region.partner);
  const bool forgets = region.partner.name.empty() && !own.region.partner.name.empty();
  return forgets ? Region{.part = region.part, .turn = region.turn, .partners_epoch = own.epoch}
                 : region;
}

}  // namespace baton::cluster

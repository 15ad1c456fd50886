#include "cluster/protocol/region.h"

#include <algorithm>

#include "base/forms.h"

namespace baton::cluster {
namespace {

// More elections than a forced promotion holds, since each needs the operator's command to run.
constexpr std::uint64_t kLongestRun = 100;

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
  next.region.offer = {};
  return next;
}

template <typename Field>
Field if_admitted(const Record& record, Field field) {
  return admits(record.version, NewForm::kPartnerIds) ? std::move(field) : Field{};
}

// `later` is from a later turn, whatever its epoch.
void learn_forcing(Forcing& own, const Forcing& later) {
  const std::uint64_t losses = std::max(own.losses, later.losses);
  own = later.epoch != Epoch{} ? later : own;
  own.losses = losses;
}

// What a later loss must skip past.
void learn_margins(Record& own, const Record& partners) {
  own.version = std::max(own.version, partners.version);
  learn_forcing(own.region.forcing, partners.region.forcing);
  own.id_lead = std::max(own.id_lead, partners.id_lead);
  own.id_mark = std::max(own.id_mark, partners.id_mark);
}

// A region that was cut off may have commits that are later than the promotion which it lacks.
std::int64_t given_up_since(const Forcing& last, const Remains& best) {
  const bool lacks_it = last.since != 0 && !opening_of(last.epoch, best.history);
  return lacks_it && (best.last_commit_time == 0 || last.since < best.last_commit_time)
             ? last.since
             : best.last_commit_time;
}

}  // namespace

bool names(const Region& own, const Partner& cluster) {
  return own.partner.name == cluster.name &&
         (own.partner.id.empty() || own.partner.id == cluster.id);
}

bool was_paired(const Region& own) {
  return own.part != Part::kStandby || own.partners_epoch != Epoch{} || own.handed != Tip{};
}

bool is_stranger(const Record& partners) {
  const Region& region = partners.region;
  return region.partner.name.empty() && region.turn == 0 && region.partners_epoch == Epoch{};
}

Record handed_over(const Record& own, Lsn end, const std::string& taker) {
  Record next = without_primary(own, Part::kStandby, own.region.turn + 1, {});
  next.region.handed = {own.epoch, end};
  next.region.offer = if_admitted(own, TurnOffer{taker, 1});
  return next;
}

// A record that has been made anew or again cannot tell whether an earlier one took the turn.
bool is_offered(const Record& giver, const Record& taker) {
  const std::string& meant = giver.region.offer.taker;
  return giver.region.part == Part::kStandby && taker.region.part == Part::kStandby &&
         giver.region.turn == taker.region.turn + 1 && giver.region.handed != Tip{} &&
         (meant.empty() ? was_paired(taker.region) : meant == taker.generation);
}

Record taken(const Record& own, const Record& giver) {
  Record next = without_primary(own, Part::kInCharge, giver.region.turn, last_used(giver));
  learn_margins(next, giver);
  next.unproven = giver.unproven;
  next.region.is_leased = giver.region.is_leased;
  next.region.offer.count = giver.region.offer.count;
  return next;
}

Record given_back(const Record& own, const Record& giver) {
  Record next = own;
  learn_margins(next, giver);
  next.unproven = giver.unproven;
  next.region.turn = giver.region.turn + 1;
  next.region.partners_epoch = last_used(giver);
  next.region.handed = giver.region.handed;
  next.region.is_leased = giver.region.is_leased;
  next.region.offer = if_admitted(next, TurnOffer{giver.generation, giver.region.offer.count + 1});
  return next;
}

// A standby that follows its partner knows of the last turn that the partner can have. Any other
// region may have missed a forced promotion, and must pass its turn, its epochs and its sequences.
// That one in turn may have passed a promotion for each earlier offer.
Record forced(const Record& own, Epoch spent, const Remains& best) {
  const Region& region = own.region;
  const bool was_in_charge = region.part != Part::kStandby;
  const std::uint64_t unheard =
      std::max<std::uint64_t>(region.offer.count, region.handed != Tip{} ? 1 : 0) +
      (was_in_charge ? 1 : 0);
  Record next = without_primary(own, Part::kForced, region.turn + (was_in_charge ? 2 : 1),
                                Epoch{raw(spent) + unheard * kMostEpochsSkipped});
  next.spent = next.epoch;
  next.region.is_leased = false;
  const Forcing& last = region.forcing;
  next.region.forcing = {
      .epoch = next.epoch,
      .since = given_up_since(last, best),
      .losses = if_admitted(own, std::max(last.losses, best.losses) + unheard + 1),
      .previous = if_admitted(own, unheard == 0 ? last.epoch : Epoch{})};
  return next;
}

// Two that are in charge have the same turn only if one was made anew, and then forced.
bool is_superseded(const Region& own, const Rival& rival) {
  return own.part != Part::kStandby &&
         std::tuple(rival.turn, rival.forcing.epoch) > std::tuple(own.turn, own.forcing.epoch);
}

Record stood_down(const Record& own, const Rival& rival) {
  Record next = without_primary(own, Part::kStandby, rival.turn, {});
  next.region.partner.id = if_admitted(own, rival.id);
  next.region.partners_epoch = rival.epoch;
  next.region.is_leased = false;
  learn_forcing(next.region.forcing, rival.forcing);
  return next;
}

Record following(const Record& own, const Record& partners, const std::string& id, bool is_named) {
  Record next = own;
  Region& region = next.region;
  learn_margins(next, partners);
  region.turn = partners.region.turn;
  if (!is_stranger(partners)) {
    region.partners_epoch = std::max(region.partners_epoch, last_used(partners));
  }
  if (is_named) {
    region.partner.id = if_admitted(next, id);
  }
  region.handed = {};
  region.offer = {};
  // A longer lease is from this standby's predecessor, and a forced promotion would not outwait it.
  region.is_leased =
      is_named && partners.region.is_leased && partners.region.lease_ms <= region.lease_ms;
  return next;
}

Record claimed(const Record& stranger, const Record& own, Partner self) {
  Record next = without_primary(stranger, Part::kStandby, own.region.turn, {});
  learn_margins(next, own);
  self.id = if_admitted(next, self.id);
  next.region.partner = std::move(self);
  next.region.partners_epoch = std::max(last_used(own), own.region.partners_epoch);
  next.region.lease_ms = own.region.lease_ms;
  return next;
}

bool are_of_one_run(Epoch one, Epoch other) {
  return raw(std::max(one, other)) - raw(std::min(one, other)) <= kLongestRun;
}

std::optional<Epoch> opening_of(Epoch forced_in, const log::History& log) {
  const auto loss = std::ranges::upper_bound(log.losses, forced_in, {}, &log::EpochStart::epoch);
  return forced_in != Epoch{} && loss != log.losses.end() && are_of_one_run(forced_in, loss->epoch)
             ? std::optional(loss->epoch)
             : std::nullopt;
}

}  // namespace baton::cluster

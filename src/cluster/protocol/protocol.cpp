#include "cluster/protocol/protocol.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "base/forms.h"
#include "cluster/protocol/rules.h"
#include "cluster/protocol/zones.h"

namespace baton::cluster {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLongestStep = 250ms;
constexpr Duration kLongestSteadyStep = 50ms;
constexpr Duration kSettlingTime = 1s;  // Before beacons slow down.
constexpr Duration kHurriedBeaconInterval = 3ms;
constexpr Duration kAbstention = 1s;
constexpr Duration kRegistryInterval = 1s;
constexpr Duration kRegistryRetry = 100ms;
// An etcd that is full still answers reads, so even an idle primary writes now and then.
constexpr Duration kLongestNoteInterval = 5s;

// Whether the sender of `beacon` shows that the primary of `record` takes no clients any more.
bool shows_end_of(const Record& record, const Beacon& beacon) {
  const bool restarted =
      beacon.record.epoch == record.epoch && beacon.incarnation != record.incarnation;
  return beacon.from == record.primary && (beacon.record.epoch > record.epoch || restarted);
}

}  // namespace

// An earlier run of this node may have promised a lease, to a primary that we cannot name.
Protocol::Protocol(std::string name, Incarnation incarnation, Deadline now, Record remembered)
    : name_(std::move(name)),
      incarnation_(incarnation),
      remembered_(std::move(remembered)),
      last_step_(now),
      promise_(promise_from(now)) {}

// Of the steps to come, the first began before now, and one more may be a jump.
Protocol::Promise Protocol::promise_from(Deadline now) const {
  return {.until = now + kPromise, .until_steady = steady_ + kPromise + 2 * kLongestSteadyStep};
}

void Protocol::on_beacon(const Beacon& beacon, Deadline now) {
  if (record_.revision == 0) {
    return;  // A peer's record may be older than one that we acted on before a restart.
  }
  if (beacon.record.epoch == record_.epoch && beacon.record.incarnation != record_.incarnation) {
    return;  // An etcd that went back has given the epoch out twice.
  }
  if (beacon.record.revision > record_.revision) {
    last_answer_ = {};  // The folder remembers a record once etcd has been asked about it.
  }
  adopt(beacon.record, beacon.note, beacon.holders);
  if (!contains(record_.voters, beacon.from) || !holds_name(beacon.from, beacon.serial)) {
    return;
  }
  Heard& heard = voters_[beacon.from];
  if (heard.beacon.incarnation == beacon.incarnation && heard.beacon.sequence >= beacon.sequence) {
    return;
  }
  heard = {beacon, awake_};
  if (shows_end_of(promise_.holder, beacon)) {
    promise_ = {};
  }
  const bool has_same_partner = beacon.record.region.partner.name == record_.region.partner.name;
  if (has_same_partner && beacon.record.region.turn == record_.region.turn) {
    guard_.on_beacon(beacon, now);
  }
  if (tenure_) {
    tenure_->on_beacon(beacon, awake_);
  } else if (beacon.from == record_.primary && beacon.record.epoch == record_.epoch) {
    hear_primary(beacon, now);
  }
}

void Protocol::hear_primary(const Beacon& beacon, Deadline now) {
  primary_lost_ = beacon.stance != Stance::kCandidate && beacon.stance != Stance::kLeading;
  primary_heard_ = awake_;
  if (beacon.stance == Stance::kLeading) {
    lapsed_ = beacon.lapsed;
    primarys_oldest_log_ = beacon.oldest_log;
  }
  if (beacon.lease_asked != 0) {
    promise_ = promise_from(now);
    promise_.holder = record_;
    promise_.asked = beacon.lease_asked;
    vouched_.clear();
  }
}

void Protocol::on_gone(Incarnation incarnation) {
  primary_lost_ |= incarnation == record_.incarnation;
}

void Protocol::on_registry(const std::optional<RegistryState>& state, Deadline now) {
  request_in_flight_ = false;
  last_answer_ = now;
  answer_is_fresh_ = true;
  registry_went_back_ = state ? state->went_back : registry_went_back_;
  last_request_failed_ = !state || registry_went_back_;
  if (!last_request_failed_) {
    serial_ = state->serial;
    adopt(state->record, state->note, state->holders);
  }
}

void Protocol::on_findings(const Findings& findings) {
  inquiry_.on_findings(findings, awake_);
  for (const Witness& witness : findings.witnesses) {
    witnessed_ = std::max(witnessed_, witness.saved.value_or(Tip{}));
    if (is_behind(known(), witness.record) && !is_behind(witness.record, known())) {
      remembered_ = witness.record;
    }
  }
}

void Protocol::on_sighting(Sighting sighting) {
  if (sighting.cluster.name == record_.region.partner.name) {
    guard_.on_sighting(record_, std::move(sighting));
  }
}

std::string Protocol::admit(Partner caller) {
  const Partner& present = record_.region.partner;
  if (!admits(record_.version, NewForm::kRegions)) {
    return fmt::format("a standby needs cluster version {}", raw(version_of(NewForm::kRegions)));
  }
  if (std::string why = guard_.why_turned_away(record_, caller); !why.empty()) {
    return why;
  }
  const bool is_named = names(record_.region, caller);
  if (!admits(record_.version, NewForm::kPartnerIds)) {
    caller.id.clear();
  }
  if (stance_ == Stance::kLeading && caller != present) {
    guard_.pair_with(std::move(caller));
  }
  return is_named ? "" : "it has yet to note this standby in etcd";
}

void Protocol::forget_partner() {
  if (!tenure_) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState, "{} is not the primary", name_);
  }
  guard_.pair_with({});
}

std::string Protocol::weakness() const {
  if (record_.revision == 0) {
    return "etcd has not answered yet";
  }
  if (record_.voters.size() < 3) {
    return "the cluster has only two voters, and needs both";
  }
  if (awake_ - device_heard_ > kStallLimit) {
    return fmt::format("{}'s log or data device does not answer", name_);
  }
  if (!tenure_) {
    return "";
  }
  Names unfit = record_.voters;
  std::erase_if(unfit, [this](const std::string& voter) {
    return voter == name_ || (voters_.contains(voter) && can_vote(voters_.at(voter)));
  });
  if (!unfit.empty()) {
    return fmt::format("an election would need {}", fmt::join(unfit, " and "));
  }
  for (const auto& [voter, heard] : voters_) {
    if (heard.beacon.full || !heard.beacon.fenced || has_hung_device(heard.beacon) ||
        tenure_->lags(voter, awake_)) {
      return fmt::format("an election would need {}, whose disk is full or is not keeping up",
                         voter);
    }
    if (heard.beacon.is_in_doubt) {
      return fmt::format("{} cannot reach the etcd of {}", voter, record_.region.partner.name);
    }
    if (!heard.beacon.unheard.empty()) {
      return fmt::format("{} does not hear from {}", voter, heard.beacon.unheard.front());
    }
  }
  for (const std::string& voter : record_.voters) {
    if (crowding(zones_, record_, voter, voter) != 0) {
      return fmt::format(
          "zone {} has more than one voter, so its loss would stop the cluster{}", zones_.at(voter),
          crowding(zones_, record_, name_, name_) != 0 ? " and could lose commits" : "");
    }
  }
  const auto lacks_etcd = [](const auto& voter) { return voter.second.beacon.lacks_etcd; };
  return std::ranges::all_of(voters_, lacks_etcd) ? "neither synchronous replica can reach etcd"
                                                  : "";
}

Names Protocol::unheard() const {
  Names silent = record_.voters;
  std::erase_if(silent, [this](const std::string& voter) {
    return voter == name_ ||
           (voters_.contains(voter) && awake_ - voters_.at(voter).awake < kSilenceLimit);
  });
  return silent;
}

Names Protocol::thought_lapsed() const {
  Names names = lapsed_;
  for (const auto& [voter, heard] : voters_) {
    if (heard.beacon.stance == Stance::kFollowing && awake_ - heard.awake < kSilenceLimit) {
      names.insert(names.end(), heard.beacon.lapsed.begin(), heard.beacon.lapsed.end());
    }
  }
  return names;
}

bool Protocol::holds_name(const std::string& name, Serial serial) const {
  const auto holder = holders_.find(name);
  return holder == holders_.end() || serial >= holder->second;
}

// What the region saved in an earlier turn may have been given up, whatever its epoch. A swap that
// takes a turn sets the note, so that comes with the record.
void Protocol::adopt(const Record& record, Tip note, const Holders& holders) {
  if (record.revision != record_.revision && !is_behind(record, record_)) {
    if (record.region.turn != record_.region.turn) {
      note_ = witnessed_ = {};
      lapsed_.clear();  // The other region's primary has had its own list.
    }
    enter(record);
  }
  note_ = record.region.turn == record_.region.turn ? std::max(note_, note) : note_;
  for (const auto& [voter, serial] : holders) {
    holders_[voter] = std::max(holders_[voter], serial);
  }
  std::erase_if(holders_, [&](const auto& each) { return !contains(record_.voters, each.first); });
  std::erase_if(voters_, [&](const auto& each) {
    return !contains(record_.voters, each.first) ||
           !holds_name(each.first, each.second.beacon.serial);
  });
}

void Protocol::enter(const Record& record) {
  const bool same_epoch = record_.revision != 0 && record.epoch == record_.epoch;
  check_succession(record_, record);
  guard_.on_record(record_, record);
  record_ = record;
  if (same_epoch) {
    primary_heard_ = awake_;  // We may have just become a voter.
    if (tenure_) {
      tenure_->on_record(record);
    }
    return;
  }
  if (tenure_ && tenure_->switching_over() && record.incarnation != incarnation_) {
    abstain_until_ = awake_ + kAbstention;  // Our unsaved tail would beat the target's log.
    gave_up_for_ = tenure_->health().sickness();
    gave_up_at_ = awake_;
  }
  tenure_.reset();
  stance_ = record.incarnation == incarnation_ ? Stance::kCandidate : Stance::kFollowing;
  primary_heard_ = awake_;
  primary_lost_ = record.primary == name_ || record.incarnation == Incarnation{};
}

bool Protocol::can_vote(const Heard& voter) const {
  return voter.beacon.trusted && awake_ - voter.awake < kBeaconLifetime;
}

// A copy costs its taker's vote, so none begins while an election is in sight. A damaged primary
// is the source only if no voter could take its place.
bool Protocol::may_replace_damaged(const Facts& facts) const {
  const auto is_unfit = [this](const std::string& voter) {
    const auto heard = voters_.find(voter);
    return heard != voters_.end() && (heard->second.beacon.damaged || heard->second.beacon.full);
  };
  return !tenure_->switching_over() && !facts.needs_damaged_log &&
         (!facts.damaged || std::ranges::all_of(tenure_->counted(), is_unfit));
}

bool Protocol::are_all_full(const Names& voters) const {
  bool any = false;
  for (const auto& [voter, heard] : voters_) {
    if (contains(voters, voter) && awake_ - heard.awake < kSilenceLimit) {
      if (!heard.beacon.full) {
        return false;
      }
      any = true;
    }
  }
  return any;
}

void Protocol::vouch(Names disks, Names given_up) {
  given_up_ = std::move(given_up);
  vouched_ = std::move(disks);
  vouched_at_ = last_step_;
}

Orders Protocol::step(const Facts& facts, Deadline now) {
  const Duration elapsed = now - std::exchange(last_step_, now);
  awake_ += std::min(elapsed, kLongestStep);
  steady_ += std::min(elapsed, kLongestSteadyStep);
  if (tenure_ || now - vouched_at_ > kVouchLifetime) {
    vouched_.clear();
  }
  if (std::exchange(was_connected_, facts.connected) && !facts.connected) {
    hurry_until_ = now + kBeaconInterval;
  }
  needs_damaged_log_ = facts.needs_damaged_log;
  zones_ = facts.zones;
  followers_ = facts.followers;
  if (std::exchange(device_probes_, facts.device_probes) != facts.device_probes ||
      !device_probes_) {
    device_heard_ = awake_;
  }
  measure(facts);
  Orders orders;
  std::optional<Record> proposal;
  obstacle_.clear();
  if (record_.version > facts.newest_version) {
    obstacle_ = "this node's release is too old for the cluster version";
  } else if (record_.revision != 0) {
    guard_.step(record_, tenure_ && now < tenure_->lease(awake_), elapsed, now);
    decide_stance(facts, now);
    const Beacon own = describe(facts, now);
    if (tenure_) {
      proposal = tenure_->proposal();
      orders.counted = tenure_->is_sealed() ? Names{} : tenure_->counted();
      orders.counts_until =
          guard_.why_shut(record_, now).empty() ? guard_.lease(record_) : Deadline{};
      orders.fed = tenure_->fed();
      orders.lease = std::min(tenure_->lease(awake_), orders.counts_until);
      orders.allowance = tenure_->allowance();
      orders.voters_full = are_all_full(orders.counted);
      for (const auto& [voter, heard] : voters_) {
        if (contains(orders.counted, voter) && awake_ - heard.awake < kSilenceLimit) {
          orders.rooms.push_back({.disk = heard.beacon.room, .replayed = heard.beacon.replayed});
        }
      }
      orders.lapsed = lapsed_;
      orders.thought_lapsed = thought_lapsed();
      orders.ailing = stance_ == Stance::kAiling;
      orders.replace_damaged = may_replace_damaged(facts);
    } else if (stance_ == Stance::kLeaderless) {
      obstacle_ = why_no_election(now);
      proposal = obstacle_.empty() ? nominate(own, facts.version) : std::nullopt;
    } else if (is_voter() && !is_behind(record_, remembered_)) {
      proposal = guard_.following_partner(record_, now);
    }
    if (is_voter() && !facts.duty.lead && !facts.full) {
      orders.keep_log_from = is_standby() ? facts.oldest_log_abroad : primarys_oldest_log_;
    }
    orders.assents_until = is_voter() ? guard_.voters_lease(record_) : kNever;
    orders.duty = duty();
    orders.serve = may_serve(facts, now);
    const Duration interval = beacon_interval(facts, now);
    orders.beacon = beacon_if_due(own, interval, now);
    if (is_voter()) {
      const Duration quiet_pause = tenure_ ? last_beacon_at_ + interval - now : interval;
      orders.longest_pause =
          interval == kQuietBeaconInterval ? quiet_pause : std::min(interval, kBeaconInterval / 2);
    }
  } else if (registry_went_back_) {
    obstacle_ = kRecordWentBack;
  }
  orders.canvass = inquiry_.step(awake_);
  orders.request = request_if_due(std::move(proposal), facts, now);
  check_orders(name_, record_, facts, orders);
  return orders;
}

void Protocol::measure(const Facts& facts) {
  sync_time_.step(facts.quickest_sync, awake_);
  round_trip_.step(round_trip_to_a_replica(facts, record_), awake_);
  int late = 0;
  for (const auto& [voter, count] : facts.late_round_trips) {
    late += !tenure_ && voter != record_.primary ? count : 0;
  }
  losses_.add(late, awake_);
  sync_seconds_.step(facts.syncs, awake_);
  if (facts.cpu) {
    constexpr double kSecondsRemembered = 5;
    stopped_ = facts.cpu->stopped;
    mostly_stopped_ += (stopped_ - mostly_stopped_) / kSecondsRemembered;
  }
  if (awake_ > gave_up_at_ + kMemoryOfSickness) {
    gave_up_for_ = Sickness::kNone;
  }
}

std::string Protocol::complaint() const {
  if (!tenure_) {
    return gave_up_for_ == Sickness::kNone
               ? ""
               : fmt::format("it handed over {} s ago, saying: {}", (awake_ - gave_up_at_) / 1s,
                             cluster::describe(gave_up_for_));
  }
  const Health& health = tenure_->health();
  std::string text(cluster::describe(health.sickness()));
  if (health.is_shared()) {
    text += ", but it stays, since the last primary was no better off";
  } else if (!text.empty() && would_heir_ail()) {
    text += ", but it stays, since no voter is better off";
  }
  return text;
}

// While the others could elect no successor, it goes on with what it has in memory.
bool Protocol::hangs_alone() const {
  const auto is_well = [this](const auto& voter) {
    return can_vote(voter.second) && Duration(voter.second.beacon.device_silence) < kStallLimit / 2;
  };
  return awake_ - device_heard_ > kStallLimit && std::ranges::count_if(voters_, is_well) == 2;
}

void Protocol::decide_stance(const Facts& facts, Deadline now) {
  if (is_standby() || guard_.is_superseded(record_)) {
    tenure_.reset();
    stance_ = Stance::kFollowing;
    obstacle_ = is_standby() ? guard_.why_not_following(record_) : guard_.why_shut(record_, now);
    return;
  }
  if (stance_ == Stance::kCandidate) {
    count_votes(describe(facts, now), now);
  }
  if (tenure_) {
    tenure_->want(guard_.wanted(record_, facts.open, now));
    if (facts.open) {
      lapsed_ = facts.lapsed;
    }
    replace_lost_heir();
    // Giving up the lead closes the store, which must be able to open again.
    const bool is_unfit = facts.damaged || should_hand_over_for_health() || guard_.is_shut_alone();
    if (((is_unfit && !facts.needs_damaged_log) || facts.full) && !last_request_failed_) {
      hand_over_if_others_can_elect();
    }
    if (facts.on_probation && !last_request_failed_) {
      hand_over_from_probation();
    }
    // The voters of a region that is shut only seem to lag.
    tenure_->step(facts, !last_request_failed_ && guard_.why_shut(record_, now).empty(), awake_);
    const bool hangs = hangs_alone();
    stance_ = hangs || tenure_->ailing(awake_) ? Stance::kAiling : Stance::kLeading;
    if (std::string why = guard_.why_shut(record_, now); !why.empty()) {
      obstacle_ = std::move(why);
    } else if (hangs) {
      obstacle_ = "the primary's log or data device does not answer";
    } else if (stance_ == Stance::kAiling) {
      obstacle_ = "the primary cannot save commits on a synchronous replica";
    } else {
      obstacle_ = complaint();
    }
  } else if (stance_ != Stance::kCandidate) {
    const bool silent = awake_ - primary_heard_ > kSilenceLimit;
    stance_ = is_voter() && (primary_lost_ || silent) ? Stance::kLeaderless : Stance::kFollowing;
  }
}

Beacon Protocol::describe(const Facts& facts, Deadline now) const {
  const bool asks = tenure_ && tenure_->hears_voters(awake_);
  Beacon beacon{
      .from = name_,
      .incarnation = incarnation_,
      .record = record_,
      .note = note_,
      .stance = stance_,
      .fenced = facts.duty == duty() && awake_ >= abstain_until_ && holds_name(name_, serial_),
      .trusted = facts.trusted,
      .intact = facts.intact,
      .promised = now < promise_.until || steady_ < promise_.until_steady,
      .tip = facts.tip,
      .replayed = facts.replayed,
      .damaged = facts.damaged || facts.on_probation,
      .full = facts.full,
      .lapsed = lapsed_,
      .lease_asked = asks ? now.time_since_epoch().count() : 0,
      .lease_granted = promise_.holder.epoch == record_.epoch ? promise_.asked : 0,
      .serial = serial_,
      .holders = holders_,
      .oldest_log = facts.oldest_log,
      .unheard = unheard(),
      .lacks_etcd = last_request_failed_,
      .sync_time = sync_time_.value().count(),
      .round_trip = round_trip_.value().count(),
      .disk_traffic = facts.disk_traffic,
      .room = facts.room,
      .device_silence = (awake_ - device_heard_).count(),
      .stopping = facts.stopping,
      .cleared = !facts.on_probation,
      .losses = losses_.value(),
      .stopped = stopped_,
      .mostly_stopped = mostly_stopped_,
      .cores = facts.cores,
      .typical_sync = sync_seconds_.lately().count(),
      .kernel = facts.kernel,
      .gave_up_for = gave_up_for_};
  guard_.describe(record_, beacon, now);
  return beacon;
}

// A beacon is also how a voter finds that the primary's port is closed.
Duration Protocol::beacon_interval(const Facts& facts, Deadline now) const {
  if (now < hurry_until_ || (tenure_ && tenure_->health().wants_more_beacons())) {
    return kHurriedBeaconInterval;
  }
  const bool settled = tenure_ ? stance_ == Stance::kLeading && !tenure_->switching_over()
                               : stance_ == Stance::kFollowing && facts.connected;
  const bool quiet = settled && facts.tip == last_beacon_.tip && facts.replayed == facts.tip.end;
  return quiet && awake_ - last_change_ > kSettlingTime ? kQuietBeaconInterval : kBeaconInterval;
}

std::optional<Beacon> Protocol::beacon_if_due(Beacon beacon, Duration interval, Deadline now) {
  const auto news = [](const Beacon& b) {
    return std::tuple(b.record.revision, b.stance, b.fenced, b.trusted, b.damaged, b.promised,
                      b.unheard.size(), b.lacks_etcd, b.stopping, b.rival.turn, b.was_open,
                      b.is_in_doubt);
  };
  // A quiet voter keeps time with its primary, so that a lease is returned while it is fresh.
  if (interval == kQuietBeaconInterval && !tenure_) {
    interval = beacon.lease_granted != last_beacon_.lease_granted ? Duration::zero() : 2 * interval;
  }
  if (!is_voter() || (now < last_beacon_at_ + interval && news(beacon) == news(last_beacon_))) {
    return std::nullopt;
  }
  if (beacon.tip != last_beacon_.tip || news(beacon) != news(last_beacon_)) {
    last_change_ = awake_;
  }
  beacon.sequence = last_beacon_.sequence + 1;
  last_beacon_ = beacon;
  last_beacon_at_ = now;
  return beacon;
}

std::optional<RegistryRequest> Protocol::request_if_due(std::optional<Record> proposal,
                                                        const Facts& facts, Deadline now) {
  RegistryRequest request{.revision = record_.revision, .record = std::move(proposal)};
  const Tip saved{record_.epoch, facts.saved};
  const bool probes = last_request_failed_ || now > last_noted_ + kLongestNoteInterval;
  const bool can_note = tenure_ && facts.open && saved >= note_;
  if (can_note && (saved > note_ || probes || request.record)) {
    request.note = saved;
  }
  Duration pause = kRegistryInterval;
  if (request.record || (request.note && note_.epoch == Epoch{})) {
    pause = last_request_failed_ ? kRegistryRetry : Duration::zero();
  } else if (record_.revision == 0 || stance_ == Stance::kLeaderless ||
             (!tenure_ && !facts.connected)) {
    pause = kRegistryRetry;  // We lack the record, or perhaps a peer's new address.
  }
  const bool etcd_is_there = std::exchange(answer_is_fresh_, false) && !last_request_failed_ &&
                             (last_request_wrote_ || !can_note);
  if (request_in_flight_ || now < last_answer_ + pause) {
    return std::nullopt;
  }
  // A change of voter whose outcome is unknown cannot be called off, so etcd is tried first, with
  // a write.
  if (request.record && tenure_ && !tenure_->switching_over()) {
    etcd_is_there ? tenure_->on_proposal_sent() : request.record.reset();
  }
  request_in_flight_ = true;
  last_request_wrote_ = request.note.has_value();
  request.known = known();
  last_noted_ = request.note ? now : last_noted_;
  return request;
}

Duty Protocol::duty() const {
  if (is_standby()) {
    return guard_.duty_of_standby(record_);
  }
  return {.epoch = record_.epoch,
          .follow = record_.primary == name_ ? "" : record_.primary,
          .lead = tenure_.has_value()};
}

bool Protocol::may_serve(const Facts& facts, Deadline now) const {
  if (!tenure_) {
    const bool still_a_primary = led_ != Epoch{} && facts.duty.epoch <= led_;
    return facts.readable && !still_a_primary;
  }
  // Without a note, a cluster that had lost its disks could not be told from a new one.
  const bool fit_for_writes = stance_ == Stance::kLeading && note_.epoch != Epoch{} &&
                              record_.region.part == Part::kInCharge &&
                              guard_.why_shut(record_, now).empty();
  return facts.readable && (fit_for_writes || !facts.open);
}

}  // namespace baton::cluster

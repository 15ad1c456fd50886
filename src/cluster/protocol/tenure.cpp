#include "cluster/protocol/tenure.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "cluster/protocol/region.h"
#include "cluster/protocol/zones.h"

namespace baton::cluster {
namespace {

// A replica that is further behind than this would leave the cluster short of a voter for long.
constexpr std::uint64_t kCaughtUpBytes = 64 << 20;

// A switchover holds new statements back, so that commits under way can end with a known outcome.
// If etcd then turns out to be away, they are let go again.
constexpr Duration kShortestDrain = std::chrono::milliseconds(20);
constexpr Duration kLongestDrain = std::chrono::milliseconds(300);

bool holds(const Facts& facts, const std::string& follower, Lsn position) {
  const auto found = facts.followers.find(follower);
  return found != facts.followers.end() && found->second >= position;
}

}  // namespace

Tenure::Tenure(Record record, Duration awake)
    : record_(std::move(record)),
      last_heard_(awake),
      last_granted_(awake),
      last_progress_(awake),
      health_(awake) {}

void Tenure::on_record(Record record) {
  record_ = std::move(record);
  change_.reset();
  handover_.reset();
  proposal_.reset();
  progress_.clear();
}

void Tenure::on_beacon(const Beacon& beacon, Duration awake) {
  if (beacon.record.epoch != record_.epoch || !contains(counted(), beacon.from)) {
    return;
  }
  last_heard_ = awake;
  if (Duration(beacon.device_silence) > kReplaceAfter) {
    hung_.insert(beacon.from);
  } else {
    hung_.erase(beacon.from);
  }
  replay_.on_beacon(beacon, awake);
  health_.on_beacon(beacon);
  const Deadline until = Deadline(Duration(beacon.lease_granted)) + kLease;
  if (Deadline& grant = grants_[beacon.from]; beacon.lease_granted != 0 && until > grant) {
    grant = until;
    last_granted_ = awake;
  }
}

// The other voter leaves for the moment too, so that it cannot end with a longer log than the
// target and win the election in its place. The first to open under a record that was made again
// must skip transaction IDs, so until one has, the next record still shows that.
bool Tenure::begin_switchover(const std::string& target, Incarnation incarnation, Duration awake,
                              ClusterVersion version, bool keeps_lead) {
  if (change_ || handover_ || record_.region.part != Part::kInCharge) {
    return false;
  }
  Names others = counted();
  std::erase(others, target);
  change_ = {.leaving = others.empty() ? "" : others.front(),
             .joining = target,
             .record = {.epoch = successor(record_.epoch),
                        .primary = keeps_lead ? record_.primary : target,
                        .incarnation = keeps_lead ? record_.incarnation : incarnation,
                        .voters = record_.voters,
                        .generation = record_.generation,
                        .spent = has_opened_ ? Epoch{} : record_.spent,
                        .id_lead = record_.id_lead,
                        .version = std::max(record_.version, version),
                        .unproven = record_.unproven,
                        .id_mark = record_.id_mark,
                        .region = record_.region},
             .began = awake};
  return true;
}

bool Tenure::begin_handover(Names awaited, std::string taker, Duration awake) {
  if (change_ || handover_ || !has_opened_ || record_.region.part != Part::kInCharge) {
    return false;
  }
  handover_ = {.awaited = std::move(awaited), .taker = std::move(taker), .began = awake};
  return true;
}

bool Tenure::call_off_handover() {
  if (handover_ && !handover_->sent) {
    handover_.reset();
    proposal_.reset();
  }
  return !handover_;
}

// The last step's orders were sealed, so no acknowledgement has been counted since these facts.
void Tenure::advance_handover(const Facts& facts, Duration awake) {
  proposal_.reset();
  Handover& handover = *handover_;
  if (!handover.sent && awake - handover.began > kSwitchoverLimit) {
    return handover_.reset();
  }
  if (handover.is_sealed && !handover.end) {
    handover.end = facts.acknowledged;
  }
  handover.is_sealed |= awake - handover.began >= kShortestDrain;
  const auto has_all = [&](const std::string& node) {
    return facts.abroad.contains(node) && facts.abroad.at(node) >= *handover.end;
  };
  if (handover.sent || (handover.end && facts.saved >= *handover.end &&
                        std::ranges::all_of(handover.awaited, has_all))) {
    proposal_ = handed_over(record_, *handover.end, handover.taker);
  }
}

bool Tenure::switching_over() const { return change_ && change_->record.epoch != record_.epoch; }

std::string Tenure::heir() const {
  return switching_over() && !change_->sent ? change_->joining : "";
}

void Tenure::change_heir(const Beacon* other, Duration awake) {
  const Record wanted = change_.value().record;
  change_.reset();
  if (other != nullptr) {
    begin_switchover(other->from, other->incarnation, awake, wanted.version,
                     wanted.primary == record_.primary);
  }
}

void Tenure::step(const Facts& facts, bool etcd_answers, Duration awake) {
  has_opened_ |= facts.open;
  const bool waits_to_be_cleared = facts.on_probation && facts.replayed >= facts.tip.end;
  const bool idle = (facts.open || waits_to_be_cleared) && facts.saved >= facts.tip.end;
  if (idle || facts.saved != saved_ || facts.replayed != replayed_) {
    saved_ = facts.saved;
    replayed_ = facts.replayed;
    last_progress_ = awake;
  }
  // Log is sent before it is synced, so a voter with a working disk gets past a hung primary. What
  // is appended behind the hung write is never sent.
  if (awake - last_progress_ < kStallLimit / 2) {
    stalled_at_ = facts.sent;
  }
  const auto is_past = [&](const std::string& voter) { return holds(facts, voter, stalled_at_); };
  at_fault_ = !facts.open || std::ranges::any_of(counted(), is_past);
  if (change_ && !switching_over() && !change_->sent && !etcd_answers) {
    change_.reset();
    proposal_.reset();
  }
  if (facts.duty.lead) {
    // The voter that is away may be the only one whose pages have all the log.
    watch_voters(facts, etcd_answers && !facts.on_probation && !handover_, awake);
  }
  if (facts.open && etcd_answers && !change_ && !handover_) {
    spread_voters(facts, awake);
  } else {
    crowded_since_.reset();
  }
  if (change_) {
    advance_change(facts, awake);
  } else if (handover_) {
    advance_handover(facts, awake);
  } else if (facts.id_lead > record_.id_lead || facts.id_mark > record_.id_mark ||
             facts.version > record_.version || wanted_region_ != record_.region) {
    proposal_ = record_;
    proposal_->region = wanted_region_;
    proposal_->id_lead = std::max(record_.id_lead, facts.id_lead);
    proposal_->id_mark = std::max(record_.id_mark, facts.id_mark);
    // A record that an operator has made again starts at the first version.
    proposal_->version = std::max(record_.version, facts.version);
  }
  replay_.step(facts, counted(), awake);
  health_.step(facts, record_, counted(), awake);
}

void Tenure::on_proposal_sent() {
  if (change_) {
    change_->sent = true;
  }
  if (handover_) {
    handover_->sent = true;
  }
}

void Tenure::watch_voters(const Facts& facts, bool may_replace, Duration awake) {
  for (const std::string& voter : counted()) {
    Progress& progress = progress_.try_emplace(voter, Progress{.since = awake}).first->second;
    if (holds(facts, voter, progress.target)) {
      progress = {.target = facts.tip.end, .since = awake};
    }
    if ((awake - progress.since > kReplaceAfter || hung_.contains(voter)) && may_replace &&
        !change_) {
      begin_replacement(voter, facts, awake);
    }
  }
}

// Commits rest on one voter meanwhile, so both must be keeping up.
void Tenure::spread_voters(const Facts& facts, Duration awake) {
  const Names voters = counted();
  const auto keeps_up = [&](const std::string& voter) {
    return facts.followers.contains(voter) && progress_.contains(voter) &&
           awake - progress_.at(voter).since < kSilenceLimit;
  };
  const auto could_be_bettered = [&](const std::string& voter) {
    const std::string* best = best_successor(voter, facts, awake);
    return best != nullptr && !hung_.contains(*best) &&
           crowding(facts.zones, record_, voter, *best) <
               crowding(facts.zones, record_, voter, voter);
  };
  const auto crowded = std::ranges::find_if(voters, could_be_bettered);
  if (crowded == voters.end() || voters.size() < 2 || !std::ranges::all_of(voters, keeps_up)) {
    crowded_since_.reset();
  } else if (!crowded_since_) {
    crowded_since_ = awake;
  } else if (awake - *crowded_since_ > kSpreadAfter) {
    begin_replacement(*crowded, facts, awake);
  }
}

// Until the voter that stays is itself due to be replaced.
bool Tenure::saves_in_two_zones_without(const std::string& leaving, const Facts& facts,
                                        Duration awake) const {
  return std::ranges::any_of(counted(), [&](const std::string& voter) {
    return voter != leaving && !share_zone(facts.zones, voter, record_.primary) &&
           (!progress_.contains(voter) || awake - progress_.at(voter).since <= kReplaceAfter);
  });
}

// The follower that crowds the voters least, and then the one that is furthest on. Once a first
// choice has failed that may be `leaving` itself, which then comes back by the same steps as any
// other, and crowding no longer counts. One beside the primary would win every race to acknowledge,
// so it is no choice while commits are saved in two zones.
const std::string* Tenure::best_successor(const std::string& leaving, const Facts& facts,
                                          Duration awake) const {
  const bool keeps_apart = saves_in_two_zones_without(leaving, facts, awake);
  const std::string* best = nullptr;
  std::tuple<bool, int, Lsn> best_merit;
  for (const auto& [name, durable] : facts.followers) {
    const bool is_too_near = keeps_apart && share_zone(facts.zones, name, record_.primary);
    const bool spare = contains(record_.voters, name) ? change_ && name == leaving : !is_too_near;
    const std::tuple merit(!hung_.contains(name),
                           change_ ? 0 : -crowding(facts.zones, record_, leaving, name), durable);
    if (spare && durable + kCaughtUpBytes >= facts.saved &&
        (best == nullptr || merit > best_merit)) {
      best = &name;
      best_merit = merit;
    }
  }
  return best;
}

void Tenure::begin_replacement(const std::string& leaving, const Facts& facts, Duration awake) {
  if (const std::string* best = best_successor(leaving, facts, awake)) {
    Change change{.leaving = leaving, .joining = *best, .record = record_, .began = awake};
    std::ranges::replace(change.record.voters, leaving, *best);
    change.sent = change_ && change_->sent;
    change_ = std::move(change);
  }
}

void Tenure::advance_change(const Facts& facts, Duration awake) {
  proposal_.reset();
  if (switching_over() && awake - change_->began > kSwitchoverLimit) {
    change_.reset();  // The voters are unchanged, so a swap that lands late does no harm.
    return;
  }
  if (!switching_over() &&
      (!facts.followers.contains(change_->joining) || awake - change_->began > kReplaceAfter)) {
    begin_replacement(change_->leaving, facts, awake);
  }
  const bool draining = switching_over() && awake - change_->began < kShortestDrain;
  if (std::exchange(change_->ordered, true) && !draining && !change_->mark) {
    change_->mark = facts.tip.end;
  }
  if (change_->mark && holds(facts, change_->joining, *change_->mark)) {
    proposal_ = change_->record;
    change_->sent |= switching_over();
  }
}

Names Tenure::counted() const {
  Names names = record_.voters;
  std::erase(names, record_.primary);
  if (change_) {
    std::erase(names, change_->leaving);
  }
  return names;
}

Names Tenure::fed() const {
  Names names = counted();
  std::erase(names, replay_.benched());
  if (change_ && !contains(names, change_->joining)) {
    names.push_back(change_->joining);
  }
  return names;
}

Deadline Tenure::lease(Duration awake) const {
  if ((switching_over() && awake - change_->began < kLongestDrain) || handover_ ||
      health_.holds_statements()) {
    return {};
  }
  const Names voters = counted();
  Deadline lease{};
  for (const auto& [voter, grant] : grants_) {
    lease = contains(voters, voter) ? std::max(lease, grant) : lease;
  }
  return lease;
}

bool Tenure::lags(const std::string& voter, Duration awake) const {
  const auto progress = progress_.find(voter);
  return progress != progress_.end() && awake - progress->second.since > kLagLimit;
}

bool Tenure::ailing(Duration awake) const {
  return awake - last_granted_ > kSilenceLimit ||
         awake - last_progress_ > (at_fault_ ? kStallLimit : kSharedStallLimit);
}

bool Tenure::hears_voters(Duration awake) const {
  return awake - last_heard_ < kSilenceLimit - 2 * kPromise;
}

}  // namespace baton::cluster

// The part of Protocol by which a working primary gives up the lead, and chooses its heir.
#include <algorithm>
#include <tuple>
#include <utility>

#include "base/error.h"
#include "cluster/protocol/protocol.h"
#include "cluster/protocol/zones.h"

namespace baton::cluster {
namespace {

constexpr std::uint64_t kMostHeirBacklogBytes = 64 << 20;

}  // namespace

void Protocol::begin_handover(Names awaited, std::string taker) {
  const auto is_of_standby = [this](const std::string& node) {
    return is_abroad(node) && cluster_of(node) == record_.region.partner.name;
  };
  if (stance_ != Stance::kLeading || needs_damaged_log_ || awaited.empty() ||
      !std::ranges::all_of(awaited, is_of_standby) ||
      !tenure_->begin_handover(std::move(awaited), std::move(taker), awake_)) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   "{} is not a working primary of that standby, or is busy with another change",
                   name_);
  }
}

std::string Protocol::begin_switchover(const std::string& target, ClusterVersion version) {
  const auto refusal = [](std::string_view why) {
    return SqlError(sqlstate::kObjectNotInPrerequisiteState, "cannot switch over: {}", why);
  };
  if (!tenure_) {
    throw refusal(name_ + " is not the primary");
  }
  if (!target.empty() && !contains(tenure_->counted(), target)) {
    throw refusal(target + " is not a synchronous replica");
  }
  if (needs_damaged_log_) {
    throw refusal(name_ + " has found damage in its log, and is taking a checkpoint");
  }
  const Beacon* heir = find_heir(target);
  if (heir == nullptr) {
    throw refusal(
        "the synchronous replica is down or stopping, has not caught up, is damaged or has a full "
        "disk");
  }
  const bool keeps_lead = version > record_.version && would_crowd_any_heir(zones_, record_);
  if (!tenure_->begin_switchover(heir->from, heir->incarnation, awake_, version, keeps_lead)) {
    throw refusal("another change of voters is under way");
  }
  any_heir_will_do_ = target.empty();
  return keeps_lead ? name_ : heir->from;
}

// One that has just ended, or begun a copy, is no follower any more, though its last beacon may
// still say that it can vote.
bool Protocol::can_carry_on(const Heard& voter) const {
  return can_vote(voter) && followers_.contains(voter.beacon.from) && !voter.beacon.stopping &&
         !voter.beacon.full && !has_hung_device(voter.beacon);
}

// Of those that could open at once, one that has been cleared, then one with a zone to itself, then
// the fitter, and then the least to replay.
const Beacon* Protocol::find_heir(const std::string& target) const {
  unsigned most_cores = 0;
  for (const auto& [voter, heard] : voters_) {
    most_cores = std::max(most_cores, heard.beacon.cores);
  }
  const auto merit = [&](const Beacon& of) {
    return std::tuple(of.cleared, crowding(zones_, record_, of.from, of.from) == 0,
                      fitness_of(of).rank(most_cores), of.replayed);
  };
  const Beacon* heir = nullptr;
  for (const auto& [voter, heard] : voters_) {
    const Beacon& beacon = heard.beacon;
    const bool ready = can_carry_on(heard) && !beacon.damaged &&
                       beacon.replayed + kMostHeirBacklogBytes >= tenure_->saved();
    if (ready && (target.empty() || voter == target) &&
        (heir == nullptr || merit(beacon) > merit(*heir))) {
      heir = &beacon;
    }
  }
  return heir;
}

void Protocol::replace_lost_heir() {
  const std::string heir = tenure_->heir();
  const auto heard = voters_.find(heir);
  if (!heir.empty() &&
      (!followers_.contains(heir) || heard == voters_.end() || heard->second.beacon.stopping)) {
    tenure_->change_heir(any_heir_will_do_ ? find_heir({}) : nullptr, awake_);
  }
  any_heir_will_do_ &= tenure_->switching_over();
}

// A comparison that does not end at once may take hours, or wait for an operator.
void Protocol::hand_over_from_probation() {
  const Beacon* heir = find_heir({});
  if (heir != nullptr && heir->cleared && awake_ - primary_heard_ > kSilenceLimit) {
    tenure_->begin_switchover(heir->from, heir->incarnation, awake_);
  }
}

// A damaged node drops its data, and so its vote, and a full one may be unable to write. Either way
// the others must be able to go on without it.
void Protocol::hand_over_if_others_can_elect() {
  const auto votes = [this](const std::string& voter) {
    return voters_.contains(voter) && can_carry_on(voters_.at(voter));
  };
  const Beacon* heir = find_heir({});
  if (heir != nullptr && std::ranges::count_if(tenure_->counted(), votes) == 2) {
    tenure_->begin_switchover(heir->from, heir->incarnation, awake_);
  }
}

bool Protocol::would_heir_ail() const {
  const Beacon* heir = find_heir({});
  return heir != nullptr && fitness_of(*heir).ails;
}

bool Protocol::should_hand_over_for_health() const {
  const Health& health = tenure_->health();
  return health.sickness() != Sickness::kNone && !health.is_shared() && !would_heir_ail() &&
         !would_crowd_any_heir(zones_, record_);
}

}  // namespace baton::cluster

// The part of Protocol that chooses a candidate, and counts its votes.
#include <algorithm>
#include <utility>

#include "base/forms.h"
#include "cluster/protocol/protocol.h"
#include "cluster/protocol/rules.h"
#include "cluster/protocol/unproven_starts.h"

namespace baton::cluster {
namespace {

constexpr Duration kCandidacyLimit = std::chrono::seconds(3);

}  // namespace

// One that is `bound` by a promise counts only among all three.
Vote Protocol::vote_of(const Beacon& beacon, bool bound) const {
  const bool is_given_up = !vouched_.empty() && contains(given_up_, beacon.from);
  return {.name = beacon.from,
          .incarnation = beacon.incarnation,
          .tip = is_given_up ? Tip{} : beacon.tip,
          .replayed = beacon.replayed,
          .trusted = beacon.trusted && !bound,
          .intact = beacon.intact && !bound,
          .stopping = beacon.stopping,
          .cleared = beacon.cleared,
          .fitness = fitness_of(beacon)};
}

// Until its first primary has opened, a region that was forced cannot show that its log is whole.
std::string Protocol::why_no_election(Deadline now) const {
  std::string why = guard_.why_no_election(record_, now);
  return why.empty() && record_.region.part == Part::kForced && vouched_.empty()
             ? "a forced promotion has begun; finish it with baton promote --force"
             : why;
}

void Protocol::count_votes(const Beacon& own, Deadline now) {
  std::vector<Vote> votes;
  const auto count = [&](const Beacon& beacon) {
    if (beacon.record.epoch == record_.epoch && beacon.fenced) {
      votes.push_back(vote_of(beacon, beacon.promised));
    }
  };
  count(own);
  for (const auto& [voter, heard] : voters_) {
    count(heard.beacon);
  }
  // The swap may have reached etcd long after the operator's command had ended.
  const Names vouched = vouched_.empty() ? Names{} : record_.vouched;
  const std::optional<std::string> missing = why_no_quorum(votes, record_, note_, vouched);
  if (missing && vouched != record_.vouched) {
    obstacle_ = *missing;  // Only another word from the operator can help.
  }
  const bool may_lead = own.fenced && vote_of(own, false).tip == own.tip &&
                        why_no_election(now).empty() &&
                        (record_.region.part != Part::kForced || !vouched.empty());
  const bool someone_can_win = may_lead && !missing;
  std::erase_if(votes, [&](const Vote& vote) { return vote.tip > own.tip; });
  if (may_lead && !why_no_quorum(votes, record_, note_, vouched)) {
    check_victory(own, votes);
    tenure_.emplace(record_, awake_);
    led_ = record_.epoch;
  } else if (someone_can_win || awake_ - primary_heard_ > kCandidacyLimit) {
    stance_ = Stance::kLeaderless;
  }
}

// These votes are only a forecast, which keeps an election that would fail from deposing anyone.
std::optional<Record> Protocol::nominate(const Beacon& own, ClusterVersion version) {
  std::vector<Vote> votes;
  const auto count = [&](const Beacon& beacon) {
    if (beacon.record.revision == record_.revision && beacon.fenced &&
        beacon.stance == Stance::kLeaderless) {
      votes.push_back(vote_of(beacon, false));
    }
  };
  count(own);
  for (const auto& [voter, heard] : voters_) {
    if (awake_ - heard.awake < kBeaconLifetime) {
      count(heard.beacon);
    }
  }
  if (auto missing = why_no_quorum(votes, record_, note_, vouched_)) {
    obstacle_ = std::move(*missing);
    return std::nullopt;
  }
  if (std::ranges::all_of(votes, &Vote::stopping)) {
    obstacle_ = "the voters are shutting down";
    return std::nullopt;
  }
  const Vote& best = best_vote(votes, record_);
  // Only a record that an operator has made anew, at epoch zero, may be behind the logs.
  if (best.tip.epoch > record_.epoch && record_.epoch != Epoch{}) {
    obstacle_ = kRecordWentBack;
    return std::nullopt;
  }
  obstacle_ = registry_went_back_ ? kRecordWentBack : "an election is waiting for etcd";
  if (is_behind(record_, remembered_)) {
    return std::nullopt;
  }
  if (note_.epoch != Epoch{} && rests_on_restarted_disks(votes, record_, vouched_)) {
    // Any other witness would make a voter that only lagged look like a lost disk.
    note_ = best.tip < witnessed_ ? witnessed_ : note_;
    if (!inquiry_.pursue(awake_) || best.tip < note_) {
      obstacle_ = "an election is asking the other nodes what they have";
      return std::nullopt;
    }
  }
  // With neither a note nor receipts, it rests on the word of whoever made the record again.
  Names vouched = vouched_;
  if (vouched.empty() && is_remade(record_, note_) && !has_whole_majority(votes, record_)) {
    vouched = record_.voters;
  }
  Record next = record_;
  next.revision = 0;
  next.epoch = successor(std::max({last_used(record_), best.tip.epoch, note_.epoch}));
  next.primary = best.name;
  next.incarnation = best.incarnation;
  next.vouched = std::move(vouched);
  if (note_.epoch != Epoch{} && rests_on_restarted_disks(votes, record_, next.vouched) &&
      admits(std::max(record_.version, version), NewForm::kUnprovenStarts)) {
    add_unproven_start(next.unproven, {next.epoch, best.tip});
  }
  return next;
}

}  // namespace baton::cluster

#include "cluster/recovery/fate.h"

#include <algorithm>

namespace baton::cluster {
namespace {

bool has_lost_its_history(const DataFacts& facts) {
  return facts.own.shut.state == ShutFolder::State::kUnknown;
}

// Without a loss in the other's history, the elections have shown that it has every commit.
bool is_given_up(const DataFacts& facts, const KnownPast& held) {
  const std::vector<log::EpochStart>& losses = facts.other.losses;
  if (facts.own.is_shut() && facts.is_disowned) {
    return true;
  }
  if (has_lost_its_history(facts)) {
    return !losses.empty();
  }
  // Two regions that cannot hear each other skip epochs at random, so either may be the higher.
  const auto is_unknown = [&](const log::EpochStart& loss) {
    return !std::ranges::count(held.history.losses, loss.epoch, &log::EpochStart::epoch);
  };
  return held.was_given_up_by(facts.other) ||
         (facts.is_standby && held.goes_beyond(facts.other) &&
          std::ranges::any_of(losses, is_unknown)) ||
         (facts.comparison.differs && !losses.empty() && losses.back().epoch > held.tip().epoch);
}

// A primary that was put back with its memory has left no sign of where in its epoch that was, and
// may have begun another since.
Lsn earliest_parting(const DataFacts& facts, const log::History& ours) {
  const Lsn shared = log::shared_prefix(ours, facts.other);
  return facts.comparison.differs || facts.comparison.agrees_to < shared ||
                 shared == facts.other.end
             ? std::max(log::kLogStart, ours.writer_of(shared).start)
             : shared;
}

// Where the log starts that has the other's epochs, but is not proved to have its records. An
// epoch's nonce proves all that came before it.
std::optional<Lsn> start_of_unproven(const DataFacts& facts, const log::History& ours) {
  if (has_lost_its_history(facts)) {
    return Lsn{};
  }
  const Lsn shared = log::shared_prefix(ours, facts.other);
  const Lsn proven = std::max(facts.comparison.agrees_to, ours.writer_of(shared).start);
  return proven >= shared || ours.has_only_epochs() ? std::nullopt : std::optional(proven);
}

}  // namespace

Comparison compare_marks(std::span<const log::Mark> theirs,
                         absl::FunctionRef<log::Checksum(Lsn)> own) {
  Comparison found;
  for (const log::Mark& mark : theirs) {
    if (mark.checksum == log::Checksum::kUnknown || mark.position <= found.agrees_to) {
      continue;
    }
    const log::Checksum checksum = own(mark.position);
    found.differs = found.differs || mark.contradicts(checksum);
    found.agrees_to = checksum == mark.checksum ? mark.position : found.agrees_to;
  }
  return found;
}

Verdict fate_of(const DataFacts& facts) {
  const KnownPast held = facts.own.on_disk();
  const Tip tip =
      has_lost_its_history(facts) ? Tip{facts.other.last_epoch(), facts.other.end} : held.tip();
  const bool given_up = is_given_up(facts, held);
  if (!given_up && (facts.comparison.differs || held.goes_beyond(facts.other))) {
    return {Fate::kStrand, true, tip, earliest_parting(facts, held.history)};
  }
  if (facts.copy && facts.copy->has_only_shards) {
    return {Fate::kKeepShards, given_up, tip};
  }
  const Fate setting_aside = facts.lacks_room ? Fate::kAwaitRoom : Fate::kSetAside;
  if (given_up) {
    return {setting_aside, true, tip};
  }
  const std::optional<Lsn> unproven =
      facts.copy ? start_of_unproven(facts, held.history) : std::nullopt;
  if (!unproven) {
    return {Fate::kGiveWay};
  }
  // What its log no longer has is only in its pages.
  return *unproven < facts.copy->oldest_log && facts.copy->has_pages
             ? Verdict{setting_aside, false, tip}
             : Verdict{Fate::kKeepLog, false, tip, *unproven};
}

}  // namespace baton::cluster

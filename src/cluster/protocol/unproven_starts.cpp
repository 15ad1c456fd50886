#include "cluster/protocol/unproven_starts.h"
#include "base/forms.h"

#include <algorithm>

namespace baton::cluster {
namespace {

constexpr std::size_t kMostUnprovenStarts = 8;

// The tip may be in a tail that a later epoch of this log has cut.
Lsn shared_with(const log::History& log, Tip tip) {
  const auto later = std::ranges::upper_bound(log.epochs, tip.epoch, {}, &log::EpochStart::epoch);
  return std::max(log::kLogStart,
                  later == log.epochs.end() ? tip.end : std::min(tip.end, later->start));
}

}  // namespace

void add_unproven_start(std::vector<UnprovenStart>& starts, UnprovenStart start) {
  if (std::ranges::count(starts, start) != 0) {
    return;
  }
  starts.insert(std::ranges::upper_bound(starts, start.epoch, {}, &UnprovenStart::epoch), start);
  if (starts.size() > kMostUnprovenStarts) {
    const Tip oldest = starts.front().from;
    starts.erase(starts.begin());
    Tip& next = starts.front().from;
    next = {std::min(oldest.epoch, next.epoch), std::min(oldest.end, next.end)};
  }
}

Lsn unmet_parting(const Record& record, const log::History& log, ClusterVersion version) {
  // Nothing says where such an epoch began.
  if (!admits(version, NewForm::kUnprovenStarts) &&
      record.epoch > successor(std::max(log.last_epoch(), record.spent))) {
    return log::kLogStart;
  }
  Lsn parting = log::kNeverParted;
  for (const auto& [epoch, from] : record.unproven) {
    if (log.last_epoch() < epoch && epoch < record.epoch) {
      parting = std::min(parting, shared_with(log, from));
    }
  }
  return parting;
}

}  // namespace baton::cluster

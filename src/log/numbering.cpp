#include "log/numbering.h"

#include <algorithm>
#include <iterator>
#include <mutex>

#include "base/error.h"
#include "log/frame.h"

namespace baton::log {
namespace {

constexpr unsigned kJumpBits = 40;

// It goes by the epoch, not by a count of losses, since a loss can take an earlier one with it.
// Each is a terabyte beyond any before it.
std::uint64_t jump_after(const EpochStart& loss) { return raw(loss.epoch) << kJumpBits; }

}  // namespace

void Numbering::learn(std::vector<EpochStart> losses) {
  const std::scoped_lock lock(lock_);
  losses_.swap(losses);
  last_loss_ = losses_.empty() ? Lsn{} : losses_.back().start;
}

Lsn Numbering::number_of(Lsn position) const {
  if (last_loss() == Lsn{}) [[likely]] {
    return position;
  }
  const std::scoped_lock lock(lock_);
  const auto later = std::ranges::lower_bound(losses_, position, {}, &EpochStart::start);
  return later == losses_.begin() ? position : position + jump_after(*std::prev(later));
}

Lsn Numbering::position_of(Lsn number) const {
  if (is_stranded()) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   "this node's log has parted from the primary's")
        .with_hint("Use another node. The runbook says what to do with this one.");
  }
  std::uint64_t jump = 0;
  const std::scoped_lock lock(lock_);
  for (const EpochStart& loss : losses_) {
    if (number <= loss.start + jump) {
      break;
    }
    jump = jump_after(loss);
    if (number <= loss.start + jump) {
      throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                     "position {} is not in this cluster's log", format_position(number))
          .with_detail("The commits there were given up when the cluster was recovered.");
    }
  }
  return Lsn{raw(number) - jump};
}

void Numbering::require_within_reach(Lsn position, Lsn end) {
  if (position > end + (std::uint64_t{1} << (kJumpBits - 1))) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   "the position is not in this cluster's log")
        .with_detail("It is from another cluster, such as one restored from the same backup.");
  }
}

Epoch Numbering::latest_loss_before(Lsn number) { return Epoch{raw(number) >> kJumpBits}; }

}  // namespace baton::log

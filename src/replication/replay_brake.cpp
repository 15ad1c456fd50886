#include "replication/replay_brake.h"

#include <algorithm>
#include <utility>

namespace baton::replication {
namespace {

constexpr Duration kHesitation = std::chrono::seconds(1);

}  // namespace

Lsn ReplayBrake::wanted(Lsn saved, Lsn replayed, std::uint64_t limit, Deadline now) {
  const Lsn before = std::exchange(saved_, saved);
  const std::uint64_t backlog = saved - replayed;
  if (before == Lsn{} || (backlog > limit) == allowed_.has_value()) {
    agreed_ = now;
  } else if (now - agreed_ >= kHesitation) {
    allowed_ = allowed_ ? std::nullopt : std::optional(backlog);
    agreed_ = now;
  }
  if (!allowed_) {
    return replayed;
  }
  const std::uint64_t taken = saved - before;
  allowed_ = std::max(limit, std::min(*allowed_ - std::min(*allowed_, taken), backlog));
  return replayed + (backlog - std::min(backlog, *allowed_));
}

}  // namespace baton::replication

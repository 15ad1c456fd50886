#include "log/holds.h"

#include <algorithm>

namespace baton::log {

void Hold::Release::operator()(std::atomic<Lsn>* from) const {
  const std::scoped_lock lock(holds->mutex_);
  holds->held_.remove_if([from](const auto& held) { return &held == from; });
}

std::optional<Hold> Holds::add(Lsn from) {
  const std::scoped_lock lock(mutex_);
  if (from < oldest()) {
    return std::nullopt;
  }
  return Hold(*this, held_.emplace_back(from));
}

Lsn Holds::raise_oldest(Lsn wanted, Lsn limit, std::uint64_t segment_bytes) {
  const std::scoped_lock lock(mutex_);
  for (const auto& from : held_) {
    const Lsn start{raw(from.load()) / segment_bytes * segment_bytes};
    wanted = std::min(wanted, std::max(start, limit));
  }
  oldest_.store(std::max(oldest(), wanted));
  return oldest();
}

}  // namespace baton::log

#include "log/history.h"

#include <algorithm>

namespace baton::log {

Lsn shared_prefix(const History& one, const History& other) {
  const auto [in_one, in_other] = std::ranges::mismatch(one.epochs, other.epochs);
  if (in_one == one.epochs.begin()) {
    return kLogStart;
  }
  return std::min(in_one == one.epochs.end() ? one.end : in_one->start,
                  in_other == other.epochs.end() ? other.end : in_other->start);
}

}  // namespace baton::log

#include "txn/seen_private_tree.h"

#include <algorithm>

namespace baton::txn {

void SeenPrivateTree::read_many(std::span<const std::string_view> keys, Arena& arena,
                                std::span<std::optional<std::string_view>> values) const {
  std::string value;
  for (std::size_t i = 0; i < keys.size(); ++i) {
    values[i] = read(keys[i], value) ? std::optional(arena.copy(value)) : std::nullopt;
  }
}

double SeenPrivateTree::estimate_entries(const KeyRange& range) const {
  const auto [first, end] = entries().ranks(range);
  return end - first;
}

std::string SeenPrivateTree::key_near(double fraction) const {
  const PrivateTree& seen = entries();
  return seen.size() == 0 ? ""
                          : seen.key_at(static_cast<std::size_t>(std::clamp(fraction, 0.0, 1.0) *
                                                                 (seen.size() - 1)));
}

}  // namespace baton::txn

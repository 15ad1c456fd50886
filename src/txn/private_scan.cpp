#include "txn/private_scan.h"

#include <algorithm>
#include <tuple>

#include "runtime/task.h"
#include "txn/seen_private_tree.h"

namespace baton::txn {

void PrivateScan::restart(const TreeView& tree, const KeyRange& range) {
  std::tie(first_, end_) = SeenPrivateTree(tree).entries().ranks(range);
}

std::span<const Entry> PrivateScan::next(const TreeView& tree, Direction direction,
                                         std::size_t limit, std::vector<Entry>& entries) {
  leaf_.reset();
  runtime::yield_point();
  const PrivateTree& seen = SeenPrivateTree(tree).entries();
  end_ = std::min(end_, seen.size());
  if (first_ >= end_) {
    return {};
  }
  const bool forward = direction == Direction::kForward;
  const std::size_t number = forward ? first_ : end_ - 1;
  PrivateTree::Place place = seen.place_of(number);
  leaf_ = std::move(place.buffer);
  const PrivateLeaf leaf(*leaf_);
  const std::size_t slot = number - place.first;
  entries.resize(std::min({limit, end_ - first_, forward ? leaf.count() - slot : slot + 1}));
  for (std::size_t i = 0; i < entries.size(); ++i) {
    entries[i] = leaf.entry(forward ? slot + i : slot - i);
  }
  forward ? first_ += entries.size() : end_ -= entries.size();
  return entries;
}

}  // namespace baton::txn

#include "sql/system/tree_size.h"

#include "txn/scan.h"

namespace baton::sql::system {

TreeSize estimate_size(const txn::View& view, TreeId tree) {
  constexpr std::size_t kSampledEntries = 64;
  if (tree == TreeId{}) {
    return {};
  }
  txn::Scan scan(view, tree, {}, txn::Direction::kBackward);
  const std::span<const txn::Entry> sample = scan.next(kSampledEntries);
  if (sample.empty()) {
    return {};
  }
  double sampled_bytes = 0;
  for (const txn::Entry& entry : sample) {
    sampled_bytes += entry.key.size() + entry.value.size();
  }
  const double entries = view.estimate_entries(tree, {});
  return {entries, entries * sampled_bytes / sample.size()};
}

}  // namespace baton::sql::system

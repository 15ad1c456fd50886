#include "sql/system/tree_size.h"

#include "log/file_format.h"
#include "txn/scan.h"

namespace baton::sql::system {
namespace {

TreeSize estimate_from_one_end(const txn::View& view, TreeId tree, txn::Direction direction) {
  constexpr std::size_t kSampledEntries = 64;
  txn::Scan scan(view.of(tree).for_use(txn::ReadUse::kEstimate), {}, direction);
  const std::span<const txn::Entry> sample = scan.next(kSampledEntries);
  if (sample.empty()) {
    return {};
  }
  double sampled_bytes = 0;
  for (const txn::Entry& entry : sample) {
    sampled_bytes += entry.key.size() + entry.value.size();
  }
  const double entries = view.of(tree).estimate_entries();
  return {entries, entries * sampled_bytes / sample.size()};
}

}  // namespace

TreeSize estimate_size(const txn::View& view, TreeId tree) {
  TreeSize size;
  const auto estimate = [&](txn::Direction direction) {
    return log::is_undamaged([&] { size = estimate_from_one_end(view, tree, direction); });
  };
  if (tree != TreeId{} && !estimate(txn::Direction::kBackward)) {
    estimate(txn::Direction::kForward);
  }
  return size;
}

}  // namespace baton::sql::system

#include "txn/key_batch.h"

#include <algorithm>
#include <ranges>

#include "runtime/task.h"
#include "tree/descent.h"

namespace baton::txn {
namespace {

constexpr std::size_t kMostLeavesAtOnce = 128;
// A new page is safe until an eighth of the pool has come after it, and others read pages too.
constexpr std::size_t kFetchesInPool = 32;
constexpr std::size_t kComparisonsBetweenYields = 4096;
// Where leaves have many keys each, fetching for a few of them is enough.
constexpr std::size_t kSamplesInLeaf = 8;

void sort(std::vector<KeyBatch::Item>& items) {
  std::size_t comparisons = 0;
  const auto precedes = [&](const KeyBatch::Item& left, const KeyBatch::Item& right) {
    if (++comparisons % kComparisonsBetweenYields == 0) {
      runtime::yield_if_due();
    }
    const int order = left.key.compare(right.key);
    return order != 0 ? order < 0 : left.number < right.number;
  };
  if (std::ranges::is_sorted(items | std::views::reverse, precedes)) {
    std::ranges::reverse(items);
  } else if (!std::ranges::is_sorted(items, precedes)) {
    std::ranges::sort(items, precedes);
  }
}

}  // namespace

void KeyBatch::add(TreeId tree, std::string_view key) {
  trees_[tree].push_back({keys_.copy(key), added_++});
  bytes_ += key.size() + sizeof(Item);
}

// Returns how many items the leaves were fetched for.
std::size_t KeyBatch::fetch_leaves(tree::Forest& forest, TreeId tree,
                                   std::span<const Item> items) const {
  const std::size_t stride = 1 + items_in_leaf_ / kSamplesInLeaf;
  const std::size_t most = std::min(kMostLeavesAtOnce, forest.pool.capacity() / kFetchesInPool + 1);
  std::vector<std::string_view> keys;
  for (std::size_t index = 0; index < items.size() && keys.size() < most; index += stride) {
    keys.push_back(items[index].key);
  }
  std::vector<std::optional<pages::ReadGuard>> leaves(keys.size());
  try {
    tree::find_leaves(forest, tree, keys, leaves);
  } catch (const SqlError& error) {
    if (error.state != sqlstate::kDataCorrupted) {  // The visit to that leaf will meet it.
      throw;
    }
  }
  return std::min(keys.size() * stride, items.size());
}

void KeyBatch::visit_some(tree::Forest& forest, Visit visit) {
  auto& [tree, all] = *trees_.begin();
  if (visited_ == 0) {
    sort(all);
    items_in_leaf_ = 1;
  }
  const std::span<const Item> items(all);
  const std::size_t first = visited_;
  const std::size_t end = first + fetch_leaves(forest, tree, items.subspan(first));
  std::size_t visits = 0;
  do {
    visited_ += visit(tree, items.subspan(visited_));
    ++visits;
    runtime::yield_if_due();
  } while (visited_ < end);
  items_in_leaf_ = (visited_ - first) / visits;
  if (visited_ == items.size()) {
    visited_ = 0;
    trees_.erase(trees_.begin());
  }
  if (empty()) {
    keys_.reset();
    added_ = 0;
    bytes_ = 0;
  }
}

}  // namespace baton::txn

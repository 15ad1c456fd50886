#include "catalog/insert_leaves.h"

#include <algorithm>

#include "catalog/keys.h"
#include "catalog/side_choice.h"
#include "catalog/side_entry.h"
#include "runtime/interrupts.h"

namespace baton::catalog {

InsertLeaves::InsertLeaves(const Catalog& catalog, const Table& table) : table_(table) {
  if (table.partitioning || txn::is_private(table.tree)) {
    return;
  }
  const auto is_given = [&](const IndexPart& part) {
    return part.column && !table.columns[*part.column].is_generated();
  };
  for (const Index& index : table.indexes) {
    if (index.readable && index.fault == IndexFault::kNone && !index.is_inverted() &&
        !index.is_partial() && !index.is_exclusion() &&
        std::ranges::all_of(index.parts, is_given)) {
      indexes_.push_back(&index);
    }
  }
  for (const ForeignKey& key : table.foreign_keys) {
    parents_.emplace_back(&key, ParentFinder(catalog, key));
  }
}

txn::KeyInTree& InsertLeaves::next_key(TreeId tree) {
  txn::KeyInTree& next = count_ == keys_.size() ? keys_.emplace_back() : keys_[count_];
  ++count_;
  next.tree = tree;
  next.key.clear();
  next.is_unused = false;
  next.rows = {};
  return next;
}

// Among equal parts, the new row's own key is taken to come last.
bool InsertLeaves::add(std::span<const types::Value> row) try {
  constexpr std::size_t kMostKeys = 64;
  for (const Index* index : indexes_) {
    values_.clear();
    for (const IndexPart& part : index->parts) {
      values_.push_back(row[*part.column]);
    }
    if (std::ranges::any_of(values_, &types::Value::is_null)) {
      continue;
    }
    txn::KeyInTree& added = next_key(index->tree);
    append_key(*index, values_, added.key);
    added.key.resize(std::min(added.key.size(), txn::kMaxKeyBytes - 1));
    if (!index->unique) {
      added.is_unused = true;
      added.key.push_back('\xFF');
    } else if (index->is_primary() && may_get_side_entry(table_, row)) {
      const std::string key = side_key(added.key);
      txn::KeyInTree& side = next_key(table_.large_value_tree);
      side.key = key;
      side.is_unused = true;
    }
  }
  for (auto& [key, finder] : parents_) {
    if (gather_key(key->columns, row, values_) == 0) {
      if (const auto place = finder.locate(values_)) {
        txn::KeyInTree& added = next_key(place->first);
        added.key = place->second;
        added.rows = finder.parents_tree();
      }
    }
  }
  return count_ < kMostKeys;
} catch (const SqlError& error) {  // The insert will report it, in its turn.
  if (runtime::is_interrupt(error)) {
    throw;
  }
  return true;
}

void InsertLeaves::fetch(txn::Store& store) try {
  constexpr int kLongestRest = 64;
  const auto keys = std::span(keys_).first(std::exchange(count_, 0));
  const bool has_overlapped = keys.size() > 1 && store.fetch_leaves(keys) > 1;
  rest_left_ = rest_ = has_overlapped ? 0 : std::min(rest_ + 1, kLongestRest);
} catch (const SqlError& error) {
  if (runtime::is_interrupt(error)) {
    throw;
  }
}

}  // namespace baton::catalog

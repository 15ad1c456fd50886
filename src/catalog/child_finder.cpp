#include "catalog/child_finder.h"

#include <algorithm>
#include <utility>

#include "catalog/column_set.h"
#include "catalog/deferred_checks.h"
#include "catalog/keys.h"
#include "runtime/task.h"
#include "txn/scan.h"

namespace baton::catalog {
namespace {

constexpr std::size_t kScanBatch = 128;

// An index whose first parts are the key's columns, in any order.
const Index* index_over(const Table& table, Columns columns) {
  const auto found = std::ranges::find_if(table.indexes, [&](const Index& index) {
    if (!index.readable || index.is_partial() || index.parts.size() < columns.size()) {
      return false;
    }
    return std::ranges::all_of(
        std::span(index.parts).first(columns.size()),
        [&](const IndexPart& part) { return part.column && contains(columns, *part.column); });
  });
  return found != table.indexes.end() ? &*found : nullptr;
}

}  // namespace

ChildFinder::ChildFinder(const Table& child, const ForeignKey& key)
    : child_(child), foreign_key_(key), reader_(child, key.columns), values_(key.columns.size()) {}

std::string ChildFinder::identity(Key key) const {
  std::string bytes;
  for (std::size_t i = 0; i < key.size(); ++i) {
    types::KeyColumn(child_.columns[foreign_key_.columns[i]].type.id, {}).append(key[i], bytes);
  }
  return bytes;
}

bool ChildFinder::add(Key key) {
  const bool is_new = numbers_.try_emplace(identity(key), keys_.size()).second;
  if (is_new) {
    keys_.push_back(key);
  }
  return is_new;
}

std::optional<std::size_t> ChildFinder::number_of(const txn::Entry& child,
                                                  LargeValueSource source) {
  scratch_.reset();
  reader_.read(child, source, scratch_, values_.data());
  const auto found = numbers_.find(identity(values_));
  return found != numbers_.end() ? std::optional(found->second) : std::nullopt;
}

void ChildFinder::for_each(const txn::View& view, bool in_order, Visit visit) {
  if (const Index* index = index_over(child_, foreign_key_.columns)) {
    return search_index(view, *index, visit);
  }
  if (!in_order || keys_.size() == 1) {
    return search_table(view, visit);
  }
  std::vector<std::pair<std::size_t, std::string>> found;
  std::size_t bytes = 0;
  search_table(view, [&](std::size_t number, const std::string& row_key) {
    found.emplace_back(number, row_key);
    bytes += sizeof(number) + row_key.size();
    check_pending_size(foreign_key_.name, bytes);
  });
  std::ranges::sort(found);
  for (const auto& [number, row_key] : found) {
    visit(number, row_key);
    runtime::yield_point();
  }
}

void ChildFinder::search_index(const txn::View& view, const Index& index, Visit visit) const {
  const std::vector<ColumnPosition>& columns = foreign_key_.columns;
  RangeBuilder ranges;
  std::vector<types::Value> prefix(columns.size());
  txn::Scan scan(view, index.tree, {"", ""}, txn::Direction::kForward);
  for (std::size_t number = 0; number < keys_.size(); ++number) {
    for (std::size_t i = 0; i < prefix.size(); ++i) {
      prefix[i] =
          keys_[number][std::ranges::find(columns, *index.parts[i].column) - columns.begin()];
    }
    scan.restart(ranges.build(index, prefix, std::nullopt, std::nullopt));
    for (auto found = scan.next(kScanBatch); !found.empty(); found = scan.next(kScanBatch)) {
      for (const txn::Entry& entry : found) {
        visit(number, std::string(index.is_primary() ? entry.key : row_key_of(index, entry)));
      }
    }
  }
}

void ChildFinder::search_table(const txn::View& view, Visit visit) {
  txn::Scan scan(view, child_.tree, {}, txn::Direction::kForward);
  for (auto found = scan.next(kScanBatch); !found.empty(); found = scan.next(kScanBatch)) {
    for (const txn::Entry& entry : found) {
      if (const std::optional<std::size_t> number = number_of(entry, view)) {
        visit(*number, std::string(entry.key));
      }
    }
  }
}

}  // namespace baton::catalog

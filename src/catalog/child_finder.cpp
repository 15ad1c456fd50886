#include "catalog/child_finder.h"

#include <algorithm>
#include <utility>

#include "catalog/column_set.h"
#include "catalog/keys.h"
#include "catalog/postponed.h"
#include "runtime/task.h"
#include "txn/scan.h"

namespace baton::catalog {
namespace {

constexpr std::size_t kChildBatch = 128;
constexpr std::size_t kAlwaysSortedBytes = 1 << 20;

// An index whose first parts are the key's columns, in any order.
const Index* index_over(const Table& table, Columns columns, ExpressionCompiler* compiler) {
  const auto found = std::ranges::find_if(table.indexes, [&](const Index& index) {
    if (!index.readable || index.is_inverted() || is_postponed(table, index) ||
        index.parts.size() < columns.size()) {
      return false;
    }
    return std::ranges::all_of(std::span(index.parts).first(columns.size()),
                               [&](const IndexPart& part) {
                                 return part.column && contains(columns, *part.column);
                               }) &&
           (!index.is_partial() ||
            (compiler != nullptr && compiler->holds_rows_with_values(table, index, columns)));
  });
  return found != table.indexes.end() ? &*found : nullptr;
}

}  // namespace

ChildFinder::ChildFinder(const Table& child, const ForeignKey& key,
                         const MakeOverflow& make_overflow)
    : child_(child),
      foreign_key_(key),
      make_overflow_(make_overflow),
      reader_(child, key.columns),
      values_(key.columns.size()) {}

// A key's bytes are held twice, and its places here and with the caller take room too.
bool ChildFinder::may_hold(std::size_t more_bytes) {
  constexpr std::size_t kBytesPerKey = 256;
  const std::size_t bytes = 2 * arena_.reserved_bytes() + kBytesPerKey * keys_.size() + more_bytes;
  if (bytes <= KeyQueue::kBlockBytes) {
    return true;
  }
  if (!memory_) {
    memory_ = make_overflow_();
  }
  return memory_->allows(bytes);
}

bool ChildFinder::is_full() { return !may_hold(0); }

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
  return number_of(values_);
}

bool ChildFinder::has_index(ExpressionCompiler& compiler) const {
  return index_over(child_, foreign_key_.columns, &compiler) != nullptr;
}

std::optional<std::size_t> ChildFinder::number_of(Key key) const {
  const auto found = numbers_.find(identity(key));
  return found != numbers_.end() ? std::optional(found->second) : std::nullopt;
}

void ChildFinder::for_each(const txn::View& view, bool in_order, Visit visit,
                           ExpressionCompiler* compiler) {
  if (const Index* index = index_over(child_, foreign_key_.columns, compiler)) {
    return search_index(view, *index, visit);
  }
  if (!in_order) {
    return search_table(view, visit);
  }
  for (std::size_t first = 0; first < keys_.size();) {
    first = search_table_in_order(view, first, visit);
  }
}

// Visits the children of the key `first`, and of as many after it as memory can sort. Gives the
// number of the next.
std::size_t ChildFinder::search_table_in_order(const txn::View& view, std::size_t first,
                                               Visit visit) {
  using Child = std::pair<std::size_t, std::string>;
  const auto bytes_of = [](const Child& child) { return 2 * sizeof(Child) + child.second.size(); };
  std::vector<Child> found;
  std::size_t bytes = 0;
  std::size_t end = keys_.size();
  search_table(view, [&](std::size_t number, const std::string& row_key) {
    if (number == first) {
      visit(number, row_key);
    } else if (number > first && number < end) {
      bytes += bytes_of(found.emplace_back(number, row_key));
    }
    while (bytes > kAlwaysSortedBytes && !may_hold(bytes)) {
      end = first + (end - first + 1) / 2;
      const auto dropped =
          std::ranges::partition(found, [&](const Child& child) { return child.first < end; });
      for (const Child& child : dropped) {
        bytes -= bytes_of(child);
      }
      found.erase(dropped.begin(), dropped.end());
    }
  });
  std::ranges::sort(found);
  for (const auto& [number, row_key] : found) {
    visit(number, row_key);
    runtime::yield_point();
  }
  return end;
}

void ChildFinder::search_index(const txn::View& view, const Index& index, Visit visit) const {
  const std::vector<ColumnPosition>& columns = foreign_key_.columns;
  RangeBuilder ranges;
  std::vector<types::Value> prefix(columns.size());
  txn::Scan scan(view.of(index.tree), {"", ""}, txn::Direction::kForward);
  for (std::size_t number = 0; number < keys_.size(); ++number) {
    for (std::size_t i = 0; i < prefix.size(); ++i) {
      prefix[i] =
          keys_[number][std::ranges::find(columns, *index.parts[i].column) - columns.begin()];
    }
    scan.restart(ranges.build(index, prefix, std::nullopt, std::nullopt));
    for (auto found = scan.next(kChildBatch); !found.empty(); found = scan.next(kChildBatch)) {
      for (const txn::Entry& entry : found) {
        visit(number, std::string(index.is_primary() ? entry.key : row_key_of(index, entry)));
      }
    }
  }
}

void ChildFinder::search_table(const txn::View& view, Visit visit) {
  txn::Scan scan(view.of(child_.tree), {}, txn::Direction::kForward);
  for (auto found = scan.next(kChildBatch); !found.empty(); found = scan.next(kChildBatch)) {
    for (const txn::Entry& entry : found) {
      if (const std::optional<std::size_t> number = number_of(entry, view)) {
        visit(*number, std::string(entry.key));
      }
    }
  }
}

}  // namespace baton::catalog

// Works out which entries a row has in one index, running its expressions and predicate.
#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "catalog/keys.h"
#include "catalog/row_expression.h"
#include "runtime/pace.h"

namespace baton::catalog {

class IndexEntries {
 public:
  IndexEntries(const Table& table, const Index& index, ExpressionCompiler& compiler);

  const Index& index() const { return index_; }

  // Each lasts until the next, and they come in the order of their keys.
  template <typename Visit>
  void for_each_entry(std::span<const types::Value> row, std::string_view row_key, Arena& arena,
                      std::string& buffer, Visit visit) {
    if (is_inverted_) [[unlikely]] {
      for (const std::uint64_t token : tokens_of(row, arena)) {
        visit(entry_of(token, row_key, buffer));
      }
    } else if (const auto entry = entry_of(row, row_key, arena, buffer)) {
      visit(*entry);
    }
  }

  // These two are for an inverted index. The second is a point at which to yield.
  types::Tokens tokens_of(std::span<const types::Value> row, Arena& arena);
  txn::Entry entry_of(std::uint64_t token, std::string_view row_key, std::string& buffer);

  // For any other. Nothing if a partial index leaves the row out. The entry points into `buffer`.
  // Of `row`, only the columns that the index uses are read.
  std::optional<txn::Entry> entry_of(std::span<const types::Value> row, std::string_view row_key,
                                     Arena& arena, std::string& buffer);

  // The values of the index's parts, valid until the next call.
  std::span<const types::Value> parts_of(std::span<const types::Value> row, Arena& arena);

  // Whether the last entry's key has a NULL that sets it apart from every other row's.
  bool had_distinct_null() const {
    return index_.nulls_distinct && std::ranges::any_of(parts_, &types::Value::is_null);
  }

 private:
  const Index& index_;
  const bool is_inverted_ = index_.is_inverted();
  runtime::Pace pace_;
  IndexEntryBuilder builder_;
  std::unique_ptr<RowExpression> predicate_;
  std::vector<std::unique_ptr<RowExpression>> expressions_;  // Null for a plain column.
  std::vector<types::Value> parts_;
};

}  // namespace baton::catalog

// Works out which entry a row has in one index, running the index's expressions and predicate.
#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "catalog/keys.h"
#include "catalog/row_expression.h"

namespace baton::catalog {

class IndexEntries {
 public:
  IndexEntries(const Table& table, const Index& index, ExpressionCompiler& compiler);

  const Index& index() const { return index_; }

  // Nothing if a partial index leaves the row out. The entry points into `buffer`. Of `row`, only
  // the columns that the index uses are read.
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
  IndexEntryBuilder builder_;
  std::unique_ptr<RowExpression> predicate_;
  std::vector<std::unique_ptr<RowExpression>> expressions_;  // Null for a plain column.
  std::vector<types::Value> parts_;
};

}  // namespace baton::catalog

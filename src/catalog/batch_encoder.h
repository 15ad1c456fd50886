// Makes the entries of many new rows of a table with no primary key, a column at a time. They are
// byte for byte what RowEncoder makes. Not thread-safe.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "catalog/row_layout.h"
#include "catalog/write_context.h"
#include "types/function.h"

namespace baton::catalog {

class BatchEncoder {
 public:
  explicit BatchEncoder(const Table& table) : table_(table), layout_(table, table.layout_version) {}

  // There is a column for each position. The keys rise, and the entries last until the next call.
  // Gives none if a row is so large that RowEncoder must look at it.
  std::span<const txn::Entry> encode(const WriteContext& context,
                                     std::span<const types::Argument> columns, std::size_t rows);

 private:
  const Table& table_;
  const RowLayout layout_;
  std::vector<std::string_view> cells_;  // By variable column, then by row.
  std::vector<std::size_t> sizes_;
  std::vector<char*> starts_;
  std::string bytes_;
  std::vector<txn::Entry> entries_;
};

}  // namespace baton::catalog

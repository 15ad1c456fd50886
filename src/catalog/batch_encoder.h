// Makes the entries of many new rows of a table with no primary key, a column at a time. They are
// joined rows (side_entry.h), byte for byte as RowEncoder makes them. Not thread-safe.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "catalog/row_layout.h"
#include "catalog/side_choice.h"
#include "catalog/write_context.h"
#include "types/function.h"

namespace baton::catalog {

class BatchEncoder {
 public:
  explicit BatchEncoder(const Table& table)
      : table_(table), layout_(table, table.layout_version), side_choice_(table, table) {}

  // There is a column for each position. The keys rise, and the entries last until the next call.
  // Gives none if a row is so large that RowEncoder must look at it.
  std::span<const txn::Entry> encode(const WriteContext& context,
                                     std::span<const types::Argument> columns, std::size_t rows);

 private:
  void choose_side_entries(const WriteContext& context, std::uint64_t first_number,
                           std::size_t rows);

  const Table& table_;
  const RowLayout layout_;
  SideChoice side_choice_;
  std::vector<Cell> cells_;              // By variable column, then by row.
  std::vector<std::string_view> sides_;  // By row, or empty if none has a side entry.
  std::vector<std::size_t> sizes_;
  std::vector<char*> starts_;
  std::string bytes_;
  std::vector<txn::Entry> entries_;
};

}  // namespace baton::catalog

// A RowReader for a table that may be partitioned: it decodes the entries of any of its partitions.
#pragma once

#include <absl/container/node_hash_map.h>

#include "catalog/partitions.h"
#include "catalog/row_reader.h"

namespace baton::catalog {

class PartitionReader {
 public:
  PartitionReader(const Table& table, Columns columns)
      : table_(&table), columns_(columns.begin(), columns.end()), own_(table, columns) {}

  // Reads the chosen columns, in their order.
  RowReader& of(const Table& holder) {
    if (&holder == table_) [[likely]] {
      return own_;
    }
    const auto found = others_.find(holder.oid);
    return found != others_.end()
               ? found->second
               : others_.try_emplace(holder.oid, holder, positions_in(holder, *table_, columns_))
                     .first->second;
  }

  // Writes each to the position that the table has for it.
  void read_row(const Table& holder, const txn::Entry& entry, LargeValueSource source, Arena& arena,
                std::span<types::Value> row) {
    if (&holder == table_) [[likely]] {
      return own_.read_row(entry, source, arena, row);
    }
    values_.resize(columns_.size());
    of(holder).read(entry, source, arena, values_.data());
    for (std::size_t i = 0; i < columns_.size(); ++i) {
      row[columns_[i]] = values_[i];
    }
  }

 private:
  const Table* table_;
  std::vector<ColumnPosition> columns_;
  RowReader own_;
  absl::node_hash_map<Oid, RowReader> others_;
  std::vector<types::Value> values_;
};

}  // namespace baton::catalog

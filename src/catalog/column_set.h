// Small helpers for lists of column positions.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "catalog/shape.h"

namespace baton::catalog {

using Columns = std::span<const ColumnPosition>;

inline bool contains(Columns columns, ColumnPosition column) {
  return std::ranges::find(columns, column) != columns.end();
}

inline bool overlap(Columns left, Columns right) {
  return std::ranges::find_first_of(left, right) != left.end();
}

// Adds those that `into` lacks.
inline void merge_columns(std::vector<ColumnPosition>& into, Columns columns) {
  for (const ColumnPosition column : columns) {
    if (!contains(into, column)) {
      into.push_back(column);
    }
  }
}

// Those that a foreign key could name, or could if their key were not deferrable.
inline std::vector<ColumnPosition> key_columns(const Table& table) {
  std::vector<ColumnPosition> columns;
  for (const Index& index : table.indexes) {
    if (index.is_declared_unique() && !index.is_partial() &&
        std::ranges::all_of(index.parts,
                            [](const IndexPart& part) { return part.column.has_value(); })) {
      merge_columns(columns, index.uses);
    }
  }
  return columns;
}

}  // namespace baton::catalog

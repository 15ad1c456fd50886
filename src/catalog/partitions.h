// The tree of a partitioned table, and which partition a key belongs to.
//
// Invariant: DDL locks a partition's ancestors before it. So a writer that goes through a
// partitioned table needs that one lock, however many partitions there are.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/error.h"
#include "catalog/catalog.h"
#include "catalog/column_set.h"
#include "catalog/row_expression.h"
#include "txn/types.h"

namespace baton::catalog {

// In the order of their bounds, with the default last. None for a table that is not partitioned.
std::vector<Oid> partitions_of(const Table& table);
// The table, then its parent, and so on.
std::vector<const Table*> lineage_of(const Catalog& catalog, const Table& table);
// The table and all below it, each before its own partitions.
std::vector<const Table*> family_of(const Catalog& catalog, const Table& table);

// Where `to` has these columns of `from`, which is in its tree.
std::vector<ColumnPosition> positions_in(const Table& to, const Table& from, Columns columns);
// The part of an ancestor's index that the table has, or null.
const Index* part_of_index(const Catalog& catalog, const Table& table, Oid index);
// Whether some rows may lie in another of its own partitions than their key names. Then the key
// must not be used to find rows, and no partition alone can tell that a unique key is free.
inline bool has_stray_rows(const Table& table) {
  return table.partitioning && !table.partitioning->key.readable;
}
// For what would have to find a row by its key in such a table.
SqlError stray_rows_error(const Table& table);
// As Table::has_doubtful_key, but also if a partition's part of the key is missing or not valid,
// or if there are stray rows.
bool has_doubtful_key(const Catalog& catalog, const Table& table);

// Whether an update of these columns can take a row from one partition to another.
bool can_move_rows(const Catalog& catalog, const Table& table, Columns assigned);

std::vector<PartitionSlot> slots_for(const Partitioning& partitioning, const PartitionBound& bound,
                                     Oid table);

// No OID if the key belongs nowhere.
Oid find_partition(const Partitioning& partitioning, std::span<const types::Value> key,
                   std::string& buffer);

// Adds each partition that may have a key in the range, which RangeBuilder made from `prefix`.
void select_partitions(const Partitioning& partitioning, std::span<const types::Value> prefix,
                       const txn::KeyRange& range, std::vector<Oid>& selected);

// Finds partitions of `parent` for rows that have the positions of `rows`. Not thread-safe.
class PartitionFinder {
 public:
  // A key of plain columns needs no compiler.
  PartitionFinder(const Table& parent, const Table& rows, ExpressionCompiler* compiler);

  Oid find(std::span<const types::Value> row, Arena& arena);
  std::span<const types::Value> last_key() const { return key_; }
  Columns columns() const { return uses_; }

 private:
  struct Part {
    ColumnPosition column = 0;
    std::unique_ptr<RowExpression> expression;
  };

  const Partitioning& partitioning_;
  std::vector<ColumnPosition> uses_;
  std::vector<Part> parts_;
  std::vector<types::Value> key_;
  std::string buffer_;
};

// Whether a row, with the positions of `rows`, is within the bounds of `member` and its ancestors.
class PartitionCheck {
 public:
  PartitionCheck(const Catalog& catalog, const Table& member, const Table& rows,
                 ExpressionCompiler& compiler);

  // Throws 55000 if a stray row may have one of the row's unique keys.
  bool passes(std::span<const types::Value> row, Arena& arena);
  // A change to any of these needs the check.
  Columns columns() const { return uses_; }

 private:
  std::vector<std::pair<PartitionFinder, Oid>> levels_;
  const Table* with_stray_keys_ = nullptr;
  std::vector<ColumnPosition> uses_;
};

}  // namespace baton::catalog

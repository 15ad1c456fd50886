// The tree of a partitioned table, and which partition a key belongs to.
//
// Invariant: DDL locks a partition's ancestors before it. So a writer that goes through a
// partitioned table needs that one lock, however many partitions there are.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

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
// As Table::has_doubtful_key, but also if a partition's part of the key is missing or not valid.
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

  bool passes(std::span<const types::Value> row, Arena& arena);
  Columns columns() const { return uses_; }

 private:
  std::vector<std::pair<PartitionFinder, Oid>> levels_;
  std::vector<ColumnPosition> uses_;
};

}  // namespace baton::catalog

// The parts of DDL that read or write a table's rows. The caller holds the table's exclusive lock,
// and saves its shape afterwards.
//
// Rows are read at the log's appended end, because a writer gives up its lock before its commit is
// saved. Nothing is changed in place: older snapshots keep the old trees.
#pragma once

#include "catalog/row_expression.h"
#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

// False while CREATE TABLE is still putting the shape together. Then there is nothing to do here.
inline bool has_storage(const Table& table) { return table.tree != TreeId{}; }

// Gives the table and its indexes empty trees, and drops any that they had.
void renew_storage(Edit& edit, Table& table);
void drop_storage(Edit& edit, const Table& table);

// Gives the index a tree with every row's entry. Throws 23505.
void build_index(Edit& edit, const Table& table, Index& index);
// The same for the rows that a view sees, which needs no lock.
void build_index(Edit& edit, const txn::View& view, const Table& table, Index& index);

// A column's new value, from a row of the old shape.
struct ColumnChange {
  ColumnPosition column;
  catalog::RowExpression& value;
};

// Copies the rows of `old` into new trees for `table`, and builds its indexes. It checks NOT NULL
// and uniqueness.
void rewrite_table(Edit& edit, const Table& old, Table& table,
                   const ColumnChange* change = nullptr);

// These throw if a row breaks the constraint.
void validate_not_null(Edit& edit, const Table& table, ColumnPosition column);
void validate_check(Edit& edit, const Table& table, const catalog::Check& check);
// The parent is locked, and its newest shape is saved.
void validate_foreign_key(Edit& edit, const Table& table, const catalog::ForeignKey& key);

}  // namespace baton::sql::ddl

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

// Gives the index a tree with every row's entry. Throws 23505, unless Context::as_stored is set.
void build_index(Edit& edit, const Table& table, Index& index);
// The same, but rows that do not fit only leave it not valid (catalog/misfit_index.h).
void build_index_despite_misfits(Edit& edit, const Table& table, Index& index);
// The same for the rows that a view sees, which needs no lock.
void build_index(Edit& edit, const txn::View& view, const Table& table, Index& index);

struct ColumnChange {
  ColumnPosition column;
  std::unique_ptr<catalog::RowExpression> value;  // Over a row of the source.
  bool reads_new_row = false;                     // Instead, after the changes before it.
};

// Where a rewrite gets its rows: a shape that the table has had in this statement, and the columns
// that it does not copy as they are.
struct RowSource {
  const Table& table;
  std::vector<ColumnChange> changes;
};

// Copies rows into new trees for `table`, builds its indexes, and drops the trees of `old`. It
// checks NOT NULL and uniqueness.
void rewrite_table(Edit& edit, const Table& old, Table& table, const RowSource& source);
inline void rewrite_table(Edit& edit, const Table& old, Table& table) {
  rewrite_table(edit, old, table, {old});
}

// Itself or in a partition. The caller has locked the table.
bool has_rows(Edit& edit, Oid table);

// For a rule that the newest rows obey, and those of a fixed snapshot do not.
SqlError rows_changed(const Table& table);

// These throw if a row breaks the constraint.
void validate_not_null(Edit& edit, const Table& table, ColumnPosition column);
void validate_check(Edit& edit, const Table& table, const catalog::Check& check);
// The parent is locked, and its newest shape is saved.
void validate_foreign_key(Edit& edit, const Table& table, const catalog::ForeignKey& key);

}  // namespace baton::sql::ddl

// Stored generated columns. The functions that change a table change the copy that they are given,
// and the caller saves it.
#pragma once

#include <vector>

#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

// Makes the column generated. Throws 42P17 if any generated column then reads another.
void set_generation(Edit& edit, Table& table, ColumnPosition position, const ast::Expr& expr);
void drop_generation(Edit& edit, Table& table, const ast::alter::DropExpression& action);

// For a restore's `SET (baton_postponed = 'column')`: makes the column wait as it did in the source
// (catalog/postponed.h). False for any other options.
bool postpone_as_restored(Edit& edit, Table& table, const ast::alter::SetStorage& action);

// The generated columns that read this one.
std::vector<ColumnPosition> generated_from(const Table& table, ColumnPosition position);

// Throws 42601 if the key's actions would set a generated column.
void require_settable(const Table& table, const catalog::ForeignKey& key);

}  // namespace baton::sql::ddl

// Defines and changes columns. Each function changes the copy of a locked table that it is given,
// and the caller saves it.
#pragma once

#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

// Throws 42701 if the name is taken, and 42P16 for a type that cannot be stored.
ColumnPosition append_column(Table& table, const std::string& name, types::Type type);

// With its default or identity, but without its constraints.
ColumnPosition define_column(Edit& edit, Table& table, const ast::ColumnDefinition& definition);

// The same for a table that may have rows. Only a volatile default rewrites them.
void add_column(Edit& edit, Table& table, const ast::ColumnDefinition& definition);

// A null expression drops the default.
void set_default(Edit& edit, Table& table, ColumnPosition position, const ast::Expr* expr);
void set_not_null(Edit& edit, Table& table, ColumnPosition position, bool not_null);
void add_identity(Edit& edit, Table& table, ColumnPosition position, const ast::Identity& identity);
void set_type(Edit& edit, Table& table, const ast::alter::SetType& action);

void clear_default(Column& column);

}  // namespace baton::sql::ddl

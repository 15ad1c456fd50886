// Defines and changes columns. Each function changes the copy of a locked table that it is given,
// and the caller saves it.
#pragma once

#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

// Throws 42P16 for a type that cannot be stored.
void require_storable(const std::string& column, types::Type type);
std::string next_value_sql(Oid sequence);

// Throws 42701 if the name is taken.
ColumnPosition append_column(const Edit& edit, Table& table, const std::string& name,
                             types::Type type, bool is_copy = false);

// With its default or identity, but without its constraints or generation.
ColumnPosition define_column(Edit& edit, Table& table, const ast::ColumnDefinition& definition,
                             bool is_copy = false);

// A null expression drops the default.
void set_default(Edit& edit, Table& table, ColumnPosition position, const ast::Expr* expr);
void set_not_null(Edit& edit, Table& table, ColumnPosition position, bool not_null);
// Takes the word after SET STORAGE. Throws 55000 for any but the default, before cluster version 6.
void set_storage(Edit& edit, Table& table, ColumnPosition position, std::string_view storage);
void add_identity(Edit& edit, Table& table, ColumnPosition position, const ast::Identity& identity);

void clear_default(Column& column);

// Throws 42701 for the name of a system column. A dump of an earlier release may have one, and so
// may a copy of another table's column.
void require_free_name(const Edit& edit, const Table& table, std::string_view column);

}  // namespace baton::sql::ddl

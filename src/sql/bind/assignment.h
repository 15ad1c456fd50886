// The values that go into a table's columns: SET lists and defaults.
#pragma once

#include "sql/bind/scope.h"

namespace baton::sql::binding {

catalog::ColumnPosition find_assigned_column(const catalog::Table& table,
                                             const ast::ColumnName& name);

ExprPtr default_value(Binder& binder, const catalog::Column& column);

// Binds an expression, or the keyword DEFAULT, and casts it to the column's type.
ExprPtr bind_column_value(Scope& scope, const ast::Expr& value, const catalog::Column& column);

// `SET (a, b) = (SELECT ...)` adds its row to `input`, and is refused if that is null.
std::vector<bound::Assignment> bind_set_list(Scope& scope, const catalog::Table& table,
                                             std::string_view name,
                                             const std::vector<ast::Assignment>& list,
                                             RelPtr* input);

// Gives every other live column its default, and orders them all by position.
std::vector<bound::Assignment> with_defaults(Binder& binder, const catalog::Table& table,
                                             std::vector<bound::Assignment> given);

}  // namespace baton::sql::binding

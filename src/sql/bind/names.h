// Column references and stars.
#pragma once

#include "sql/bind/scope.h"

namespace baton::sql::binding {

// A column, or the whole row of a table.
NamedValue bind_column(Scope& scope, const ast::Expr& reference);
// For (t).a, which reads only that column of t. Null if it is a field of something else.
ExprPtr bind_column_of_row(Scope& scope, const ast::FieldSelection& selection);

// The columns that `*`, `t.*` or `(record).*` stands for, or nothing for another expression.
std::optional<std::vector<NamedValue>> expand_star(Scope& scope, const ast::Expr& expr);

// Whether this query's own FROM clause has such a column.
bool has_column(Scope& scope, std::string_view name);

// Notes that stored text depends on a column of `scope`.
void record_use(Scope& scope, const ScopeColumn& column);
// Whether the text is being rewritten because this column gets a new name.
bool is_being_renamed(const Scope& scope, const ScopeColumn& column);
// For a use of the column that the text cannot be rewritten to follow.
void refuse_renaming(const Scope& scope, const ScopeColumn& column);

}  // namespace baton::sql::binding

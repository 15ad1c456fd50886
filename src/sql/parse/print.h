// Turns syntax trees back into SQL text that parses to the same tree. The catalog stores defaults,
// checks, index expressions and views this way.
#pragma once

#include <functional>
#include <string>

#include "sql/ast/query.h"

namespace baton::sql {

std::string to_sql(const ast::Expr& expr);
std::string to_sql(const ast::Query& query);
std::string to_sql(const ast::TypeName& type);

// Prints an expression over one table, each column without a qualifier and under the name that
// `column_name` gives for it. That serves to rename a column, or to list the columns used.
std::string to_sql(const ast::Expr& expr,
                   const std::function<std::string(const std::string&)>& column_name);

}  // namespace baton::sql

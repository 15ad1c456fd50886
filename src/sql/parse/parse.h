// SQL text to syntax trees, with PostgreSQL 15's grammar. Thread-safe, and never yields.
//
// Throws SqlError: 42601 with an offset for bad syntax, 54001 for nesting beyond kMaxNestingDepth,
// and 0A000 naming any statement or clause that the syntax tree cannot carry.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "sql/ast/statement.h"

namespace baton::sql {

// Every later stage recurses over the tree on a fiber's stack, and relies on this.
inline constexpr int kMaxNestingDepth = 400;

// The text is valid UTF-8. Empty statements are left out.
std::vector<ast::Statement> parse(std::string_view text);

// These read back what to_sql (print.h) printed.
ast::ExprPtr parse_expression(std::string_view text);
ast::QueryPtr parse_query(std::string_view text);
ast::TypeName parse_type_name(std::string_view text);

// Adds double quotes if the name is a keyword or would not read back as itself.
std::string quote_identifier(std::string_view name);

}  // namespace baton::sql

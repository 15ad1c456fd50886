// SQL text to syntax trees, with PostgreSQL 15's grammar. Thread-safe, and never yields.
//
// Throws SqlError: 42601 with an offset for bad syntax, 54001 for nesting beyond kMaxNestingDepth,
// 54000 beyond kMaxTokens, and 0A000 naming any statement or clause that the syntax tree cannot
// carry.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "sql/ast/statement.h"

namespace baton::sql {

// Every later stage recurses over the tree on a fiber's stack, and relies on this.
// A nested query counts as four levels.
inline constexpr int kMaxNestingDepth = 400;
SqlError nested_too_deeply();

// In one text. It bounds the memory of the trees, and the time spent without yielding.
inline constexpr std::size_t kMaxTokens = 2'000'000;

// The text is valid UTF-8. Empty statements are left out.
std::vector<ast::Statement> parse(std::string_view text);

// As in PostgreSQL, only the grammar refuses a whole text. Any other error is that of one
// statement, and those before it run first.
struct Script {
  std::vector<ast::Statement> statements;
  std::optional<SqlError> refusal;  // Of the statement after them.
};
// Tells `admit`, which may throw, how many tokens there are before it builds anything. A name may
// start with `database`, which the tree then leaves out.
Script parse_script(std::string_view text, absl::FunctionRef<void(std::size_t)> admit,
                    std::string_view database = {});

// These read back what to_sql (print.h) printed.
ast::ExprPtr parse_expression(std::string_view text);
ast::QueryPtr parse_query(std::string_view text);

}  // namespace baton::sql

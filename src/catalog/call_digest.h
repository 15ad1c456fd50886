// Tells whether an expression calls the same code on two servers, or at two times.
#pragma once

#include <span>
#include <string>
#include <string_view>

namespace baton::catalog {

// A user's function, in a form that PostgreSQL and Baton both give.
struct FunctionText {
  std::string name;
  std::string arguments;  // These two as pg_get_function_arguments() and _result() print them.
  std::string result;
  std::string body;
  bool is_strict = false;
  std::string settings;  // With a space between them.
};

// Covers all the `functions` that `sql` may call, at any depth and in any schema, but not their
// spacing, comments or the case of their words. Empty if it calls none.
std::string digest_of_calls(std::string_view sql, std::span<const FunctionText> functions);

// A generated column's expression, with that digest as a comment at its end unless it is empty.
std::string with_digest_of_calls(std::string sql, std::span<const FunctionText> functions);

struct DigestedSql {
  std::string_view sql;
  std::string_view digest;
};
// Takes the result of with_digest_of_calls() apart.
DigestedSql split_digest(std::string_view text);

}  // namespace baton::catalog

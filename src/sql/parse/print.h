// Turns syntax trees back into SQL text that means the same, laid out much as PostgreSQL does it.
// The catalog stores defaults, checks, index expressions and views this way.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <optional>
#include <string>

#include "sql/ast/query.h"

namespace baton::sql {

// Text to print in place of some parts of a tree, by the address of: an Expr, a TypeName, a
// Target's alias, a FromTable's or FieldSelection's name, a FunctionCall's `arguments` (for its
// name), an InList's `items` or a Between's `argument` (for all of it), or a NATURAL Join's
// `natural` (for its USING list).
using Substitutions = absl::flat_hash_map<const void*, std::string>;
using Rename = std::function<std::string(const std::string&)>;

std::string to_sql(const ast::Expr& expr, const Substitutions& substitutions = {});
// Only for a query that changes nothing.
std::string to_sql(const ast::Query& query, const Substitutions& substitutions = {});

// Prints an expression over one table, each column without a qualifier and under the name that
// `column_name` gives for it. That serves to rename a column, or to list the columns used.
std::string to_sql(const ast::Expr& expr, const Rename& column_name);

// What a user calls a type or function of stored text, and what a literal holds that is stored by
// OIDs.
struct EnumNames {
  std::function<std::optional<std::string>(const std::string&)> type;
  std::function<std::optional<std::string>(const ast::Cast&)> labels;
  std::function<std::optional<std::string>(const std::string&)> function;
  // The type that an argument must be cast to, for the call's name to find the same function.
  std::function<std::optional<std::string>(const ast::FunctionCall&, std::size_t)> argument_type;
  // The key of the mark that a stored function's calls need (overload_marks.h), or nothing.
  Rename overload;
};

// These print each literal that is cast to regclass as `relation_name` gives it.
std::string to_sql_with_relation_names(const ast::Expr& expr, const Rename& relation_name,
                                       const EnumNames& enums);
std::string to_sql_with_relation_names(const ast::Query& query, const Rename& relation_name,
                                       const EnumNames& enums);

}  // namespace baton::sql

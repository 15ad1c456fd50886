// Takes the plain numbers and strings out of a statement's text, without parsing it. What is left
// is its pattern.
//
// This scanner is not PostgreSQL's, so a literal counts as a value only once liftable() has found
// it in the tree of a real parse. Another text with that pattern, and the same text for all other
// literals, then has the same tree but for those values.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/arena.h"
#include "sql/ast/query.h"
#include "types/type.h"

namespace baton::sql {

struct WrittenLiteral {
  // Without any quotes.
  std::string_view value(Arena& arena) const;

  std::string_view text;
  types::TypeId type;    // kUnknown for a string.
  std::uint32_t number;  // Among those of its statement.
};
using WrittenLiterals = absl::InlinedVector<WrittenLiteral, 8>;

struct PatternedStatement {
  std::string_view text;  // Without its semicolon.
  std::string_view pattern;
  WrittenLiterals literals;
};

// Returns false, part of the way through, at anything that is not plain. `visit` must not yield.
bool for_each_pattern(std::string_view text, absl::FunctionRef<void(PatternedStatement&)> visit);

// For each literal, whether a parameter in its place would mean the same. All point into `text`,
// which the query was parsed from.
std::vector<bool> liftable(const ast::Query& query, std::string_view text,
                           std::span<const WrittenLiteral> literals);

// With $1, $2 and so on for those literals.
std::string with_parameters(std::string_view statement, std::span<const WrittenLiteral> literals);

}  // namespace baton::sql

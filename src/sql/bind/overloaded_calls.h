// Stored text knows its routines, but whoever reads their names chooses among today's overloads.
// So a call of an overloaded routine is shown with the casts that choose it, and in a dump with a
// mark where those may not do.
#pragma once

#include <optional>
#include <string>

#include "catalog/catalog.h"
#include "sql/ast/expr.h"

namespace baton::sql {

// What a stored call's routine declares for an argument. Nothing for a built-in function, and for a
// parameter that takes several types.
std::optional<types::Type> parameter_type(const ast::FunctionCall& call, std::size_t argument,
                                          const catalog::Catalog& catalog);

// The type to cast an argument of a stored call to, if any. The argument may have it already.
std::optional<std::string> deciding_type(const ast::FunctionCall& call, std::size_t argument,
                                         const catalog::Catalog& catalog,
                                         catalog::SearchPath search_path);

// The key of that mark, for a call's stored name. Only an empty search path, as dumps have, gets
// one.
std::string deciding_key(const std::string& stored, const catalog::Catalog& catalog,
                         catalog::SearchPath search_path);

}  // namespace baton::sql

// Stored text knows its routines, but whoever reads their names chooses among today's overloads.
// So a call of an overloaded routine is shown with the casts that choose it, and in a dump with a
// mark where those may not do.
#pragma once

#include <optional>
#include <string>

#include "catalog/catalog.h"
#include "sql/ast/expr.h"

namespace baton::sql {

// The type to cast an argument of a stored call to, if any. The argument may have it already.
std::optional<std::string> deciding_type(const ast::FunctionCall& call, std::size_t argument,
                                         const catalog::Catalog& catalog,
                                         catalog::SearchPath search_path);

// The key of that mark, for a call's stored name. Only an empty search path, as dumps have, gets
// one.
std::string deciding_key(const std::string& stored, const catalog::Catalog& catalog,
                         catalog::SearchPath search_path);

// An index's expression with those calls as they are shown, and the rest as it is stored. It gets
// no needless cast, since ON CONFLICT finds an index by its text.
std::string name_overloaded_calls(std::string_view sql, const catalog::Table& table,
                                  const catalog::Catalog& catalog, catalog::SearchPath search_path);

}  // namespace baton::sql

// Literals in stored text that name a schema, a role, a routine or several relations. They are
// stored so that they mean the same under any search path.
#pragma once

#include <optional>
#include <string>

#include "catalog/catalog.h"
#include "sql/ast/statement.h"
#include "types/context.h"

namespace baton::sql {

bool is_object_literal(types::TypeId type);

// Needs no session, and checks no privilege. The text that release 0.2.0 stored has names.
types::Value read_object_literal(std::string_view text, types::Type type,
                                 const catalog::Catalog& catalog, Arena& arena);

// OIDs, which follow renames. But a routine may be dropped and made again, so it has its full name.
std::string stored_object_literal(types::Value value, types::TypeId type,
                                  const catalog::Catalog& catalog);

// The literal with names for its OIDs, if it is such a one.
std::optional<std::string> show_object_literal(const ast::Cast& cast,
                                               const catalog::Catalog& catalog,
                                               catalog::SearchPath search_path);

// For a regclass, a regnamespace or a regrole.
std::optional<std::string> name_of_object(types::TypeId kind, types::Oid oid,
                                          const catalog::Catalog& catalog,
                                          catalog::SearchPath search_path);

}  // namespace baton::sql

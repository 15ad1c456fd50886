// Literals in stored text that name objects, other than a lone regclass. They are stored so that
// they mean the same under any search path. Earlier releases stored some as they were written.
#pragma once

#include <optional>
#include <string>

#include "catalog/catalog.h"
#include "sql/ast/statement.h"
#include "types/context.h"

namespace baton::sql {

bool is_object_literal(types::TypeId type);

// Needs no session, and checks no privilege. Nothing if it has a name that is unknown, or that only
// a session can look up.
std::optional<types::Value> read_object_literal(std::string_view text, types::Type type,
                                                const catalog::Catalog& catalog, Arena& arena);

// With OIDs, which follow renames.
std::string stored_object_literal(types::Value value, types::TypeId type,
                                  const catalog::Catalog& catalog);

// Whether values of the type have such a part, however deep in their elements, bounds and fields.
bool has_part(types::TypeId type, const catalog::Catalog& catalog, bool (*is_such)(types::TypeId));
bool is_object_name(types::TypeId type);

// The literal with names for its OIDs, if it is such a one.
std::optional<std::string> show_object_literal(const ast::Cast& cast,
                                               const catalog::Catalog& catalog,
                                               catalog::SearchPath search_path);

// For a regclass, a regnamespace or a regrole.
std::optional<std::string> name_of_object(types::TypeId kind, types::Oid oid,
                                          const catalog::Catalog& catalog,
                                          catalog::SearchPath search_path);

}  // namespace baton::sql

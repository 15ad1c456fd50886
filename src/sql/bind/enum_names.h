// How enums are named to users, and in the SQL text that the catalog stores.
//
// Stored text names an enum by OID, as types::format_type() does: "enum#16390". A literal gives its
// labels' OIDs, and says so by one more sign: '16391'::"enum#16390#". So no renaming changes it.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "catalog/catalog.h"
#include "sql/ast/expr.h"
#include "sql/parse/print.h"
#include "types/enum.h"

namespace baton::sql {

// The enum, array of one, or row type that the name means. kInvalid if there is none.
types::TypeId find_enum_type(const ast::QualifiedName& name, const catalog::Catalog& catalog,
                             catalog::SearchPath search_path);

// Of any type. An enum has its schema unless the path finds it.
std::string type_display_name(types::Type type, const catalog::Catalog& catalog,
                              catalog::SearchPath search_path);

// Replaces the OIDs by which lower layers name enums in a message.
void name_enums(SqlError& error, const catalog::Catalog& catalog, catalog::SearchPath search_path);

// For these, `type` is an enum of the catalog or an array of one.
types::Value read_enum_literal(std::string_view text, types::TypeId type,
                               const catalog::Catalog& catalog, Arena& arena);
std::string stored_enum_literal(types::Value value, types::TypeId type,
                                const catalog::Catalog& catalog);

// The labels that a stored literal stands for. Nothing if `cast` is not one.
std::optional<std::string> labels_of_stored_literal(const ast::Cast& cast,
                                                    const catalog::Catalog& catalog);

// Gives the printer users' names for what stored text has.
EnumNames enum_names(const catalog::Catalog& catalog, catalog::SearchPath search_path);

// As types::format_type(), but a type with no length is not named as if it had a length of one.
std::string cast_name(types::Type type);
// The same, with a user's type as type_display_name() gives it.
std::string type_name_in_cast(types::Type type, const catalog::Catalog& catalog,
                              catalog::SearchPath search_path);

}  // namespace baton::sql

// How functions, procedures and row types are found by name, and named to users. Stored text names
// each by OID, as it does an enum (enum_names.h).
#pragma once

#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "sql/ast/routines.h"
#include "types/enum.h"

namespace baton::sql {

// Those that the name can mean, in the order of their schemas in the path.
std::vector<const catalog::Routine*> find_routines(const ast::QualifiedName& name,
                                                   const catalog::Catalog& catalog,
                                                   catalog::SearchPath search_path);
// Null if there is none. Throws 42725 for several, and 42809 for one of the other kind.
const catalog::Routine* find_routine(const ast::RoutineName& name, const catalog::Catalog& catalog,
                                     catalog::SearchPath search_path);
SqlError no_such_routine(const ast::RoutineName& name, const catalog::Catalog& catalog,
                         catalog::SearchPath search_path);
bool is_visible(const catalog::Routine& routine, const catalog::Catalog& catalog,
                catalog::SearchPath search_path);

// With its schema unless the path finds it. The second adds its input types.
std::string routine_name(const catalog::Routine& routine, const catalog::Catalog& catalog,
                         catalog::SearchPath search_path);
// What tells it from the others of its name in any database (parse/overload_marks.h).
std::string overload_key_of(const catalog::Routine& routine, const catalog::Catalog& catalog);
std::string routine_signature(const catalog::Routine& routine, const catalog::Catalog& catalog,
                              catalog::SearchPath search_path);

// Unlike resolve_type(), it takes polymorphic types and %TYPE, and drops any modifier.
types::Type resolve_parameter_type(const ast::ParameterType& type, const catalog::Catalog& catalog,
                                   catalog::SearchPath search_path);
// Of [schema.]table.column.
types::Type type_of_column(const ast::Names& path, const catalog::Catalog& catalog,
                           catalog::SearchPath search_path);

// The relation whose row type this is, or is an array of. Null if there is none.
const catalog::Table* relation_of_type(types::TypeId type, const catalog::Catalog& catalog);
bool is_row_of_partition(types::TypeId row, types::TypeId of_table,
                         const catalog::Catalog& catalog);
types::RowShape row_shape_of(const catalog::Table& table);

// What a polymorphic parameter or result stands for, given the types that a call passes.
types::Type actual_type(types::Type declared, const catalog::Routine& routine,
                        std::span<const types::Type> passed);

// The type that an OID names. A domain's, or its array's, gives the base type with that domain.
types::Type resolve_domain(types::TypeId id, const catalog::Catalog& catalog);

}  // namespace baton::sql

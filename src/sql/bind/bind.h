// Resolves the names and types in a syntax tree, by PostgreSQL's rules and with its errors.
//
// The result depends only on the text, the catalog, the search path and the parameter types, so it
// can be cached under those. A literal whose value depends on the clock or the time zone is read
// here, and Statement::reads_session then says that the result must not be shared.
#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "base/release.h"
#include "catalog/catalog.h"
#include "sql/ast/query.h"
#include "sql/bound/statement.h"
#include "types/context.h"

namespace baton::catalog {
struct Lookups;
}

namespace baton::sql {

class Variables;

struct BindContext {
  const catalog::Catalog& catalog;
  catalog::SearchPath search_path;
  const types::Context& session;   // For reading literals. Its arena is not used.
  Variables* variables = nullptr;  // Inside a function.
  // For text that no plan is authorized for, such as a definition: who must be able to use the
  // schemas that it names.
  const catalog::Authority* author = nullptr;
  // For a restore: a literal of regproc or its kin that names nothing stays as it is.
  bool keeps_unknown_names = false;
  bool is_of_restore = false;  // So it may be a definition that only an earlier release took.
  // For a new definition, which every release that can run at this version must be able to bind.
  std::optional<ClusterVersion> stored_at;
  catalog::Lookups* lookups = nullptr;  // Is told of the relations and the functions that it names.
};

// For a statement that cannot have parameters, as in the simple protocol.
bound::Statement bind_query(const ast::Query& query, const BindContext& context);

// Infers the type of each parameter that is declared as kInvalid or kUnknown, or not at all.
bound::Statement bind_query(const ast::Query& query, const BindContext& context,
                            std::span<const types::TypeId> parameter_types);

struct BoundScalar {
  bound::Statement statement;  // With no root.
  bound::ExprPtr expr;
};
// Nothing unless the query is the SELECT of one expression with no subquery, aggregate or set. It
// is cast to `wanted` if that is set and an assignment would allow it.
std::optional<BoundScalar> bind_scalar(const ast::Query& query, types::Type wanted,
                                       const BindContext& context);

// An insert of bound::ExternalRows, which have these columns in this order and in their own types.
// The other columns get their defaults.
bound::Statement bind_copy_from(const catalog::Table& table,
                                std::span<const catalog::ColumnPosition> columns,
                                const BindContext& context);

// The argument of EXECUTE for parameter `number`, cast as by assignment.
bound::RowExpr bind_argument(const ast::Expr& argument, int number, types::Type type,
                             const BindContext& context);

// Throws 42501 unless the role may write that schema before a name. It may be empty.
void require_may_name(const catalog::Authority& role, std::string_view schema,
                      const catalog::Catalog& catalog);

// Throws 42704 for an unknown type. `serial` and its kin are not types.
types::Type resolve_type(const ast::TypeName& name);
// The same, for a name that may also mean an enum or a row type.
types::Type resolve_type(const ast::TypeName& name, const catalog::Catalog& catalog,
                         catalog::SearchPath search_path);

// Reads the text of a regclass: an OID, or a name with an optional schema. Throws 42P01.
catalog::Oid resolve_regclass(std::string_view text, const catalog::Catalog& catalog,
                              catalog::SearchPath search_path);
// The same text without the database's name in front of the schema's.
std::string without_database(std::string_view text, std::string_view database);
std::string without_database(std::string_view text, types::Host* host);
// Whether such a text gives the OID itself, and so names nothing.
bool is_oid_text(std::string_view text);

// The relation's name as SQL text, with its schema unless the path finds it.
std::string regclass_name(catalog::Relation relation, const catalog::Catalog& catalog,
                          catalog::SearchPath search_path);

}  // namespace baton::sql

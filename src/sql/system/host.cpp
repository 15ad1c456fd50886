#include "sql/system/host.h"

#include <algorithm>
#include <tuple>

#include "base/error.h"
#include "sql/bind/bind.h"
#include "sql/bind/enum_names.h"
#include "sql/bind/object_literals.h"
#include "sql/bind/routine_names.h"
#include "sql/parse/parse.h"
#include "sql/system/functions.h"
#include "sql/system/well_known.h"
#include "types/io.h"

namespace baton::sql::system {
namespace {

using types::TypeId;

// Reads one identifier, quoted or not.
std::string identifier(std::string_view text) {
  const ast::ExprPtr expr = parse_expression(text);
  const ast::ColumnRef* name = expr->as<ast::ColumnRef>();
  if (name == nullptr || name->star || name->path.size() != 1) {
    throw SqlError(sqlstate::kInvalidName, "invalid name syntax");
  }
  return name->path.front();
}

bool extends(const types::EnumType& newer, const types::EnumType& older) {
  return std::ranges::includes(newer.labels, older.labels, [](const auto& a, const auto& b) {
    return std::tie(a.rank, a.text) < std::tie(b.rank, b.text);
  });
}

ast::TypeName type_named(std::string_view text) {
  const ast::ExprPtr expr = parse_expression(fmt::format("NULL::{}", text));
  const auto* cast = expr->as<ast::Cast>();
  if (cast == nullptr || cast->argument->as<ast::Literal>() == nullptr) {
    throw SqlError(sqlstate::kSyntaxError, "invalid type name \"{}\"", text);
  }
  ast::TypeName type = cast->type;
  type.name.offset = -1;
  return type;
}

ast::RoutineName routine_named(std::string_view text) try {
  const std::vector<ast::Statement> parsed = parse(fmt::format("DROP ROUTINE {}", text));
  const auto& names = std::get<ast::DropRoutine>(*parsed.at(0).as<ast::Ddl>()).names;
  if (parsed.size() != 1 || names.size() != 1) {
    throw SqlError(sqlstate::kInvalidName, "invalid name syntax");
  }
  return names.front();
} catch (SqlError& error) {
  error.offset = -1;
  throw;
}

}  // namespace

// Text means what the statement prints it as. Under READ COMMITTED, a long statement such as COPY
// may also use labels that have been added since it began.
const types::EnumType* Host::find_enum(TypeId id, types::EnumUse use) {
  const txn::Transaction& transaction = catalog_session().transaction();
  const bool keeps_catalog =
      transaction.isolation() == txn::Isolation::kRepeatableRead && transaction.has_snapshot();
  if (use == types::EnumUse::kPrintNewest) {
    return catalog_session().newest_catalog()->find_enum(raw(id));
  }
  const types::EnumType* seen = statement_catalog().find_enum(raw(id));
  if (use == types::EnumUse::kPrint || keeps_catalog) {
    return seen;
  }
  const types::EnumType* newest = catalog_session().newest_catalog()->find_enum(raw(id));
  return seen == nullptr || newest == seen || (newest != nullptr && extends(*newest, *seen))
             ? newest
             : seen;
}

std::optional<types::RowShape> Host::find_row_shape(TypeId id) {
  const catalog::Table* table = relation_of_type(id, statement_catalog());
  return table != nullptr ? std::optional(row_shape_of(*table)) : std::nullopt;
}

std::optional<std::string> Host::object_name(TypeId kind, types::Oid oid) {
  const catalog::Catalog& catalog = catalog_of_names();
  if (kind == TypeId::kRegType && (catalog.find_enum(raw(types::enum_of(TypeId{oid}))) != nullptr ||
                                   relation_of_type(TypeId{oid}, catalog) != nullptr)) {
    return type_display_name(TypeId{oid}, catalog, facts().search_path());
  }
  if (const catalog::Routine* routine = catalog.find_routine(oid);
      routine != nullptr && (kind == TypeId::kRegProc || kind == TypeId::kRegProcedure)) {
    const auto is_of_dump = [](const catalog::SettingRow& each) {
      return each.name == "baton.as_stored" && each.value == "on";
    };
    // A restore could not read a name that is overloaded.
    const bool is_exact =
        kind == TypeId::kRegProcedure || (catalog.routines_named(routine->name).size() > 1 &&
                                          std::ranges::any_of(facts().all_settings(), is_of_dump));
    return (is_exact ? routine_signature : routine_name)(*routine, catalog, facts().search_path());
  }
  if (kind == TypeId::kRegProc && oid == kArrayInFunction) {
    return "array_in";
  }
  return name_of_object(kind, oid, catalog, facts().search_path());
}

types::Oid Host::object_oid(TypeId kind, std::string_view name) {
  if (kind == TypeId::kRegClass) {
    const catalog::Catalog& catalog = catalog_of_names();
    const types::Oid oid = resolve_regclass(without_database(name, facts().database_name()),
                                            catalog, facts().search_path());
    if (!is_oid_text(name) && !facts().may_name_any_relation()) {
      const types::Oid schema = catalog.find_relation(oid).table->schema;
      facts().authority().require(*catalog.find_schema(schema), catalog::kUsage);
    }
    return oid;
  }
  if (kind == TypeId::kRegNamespace) {
    const catalog::Schema* schema = catalog_of_names().find_schema(identifier(name));
    if (schema == nullptr) {
      throw SqlError(sqlstate::kInvalidSchemaName, "schema \"{}\" does not exist",
                     identifier(name));
    }
    return schema->oid;
  }
  if (kind == TypeId::kRegType) {
    const ast::TypeName type = type_named(name);
    if (!facts().may_name_any_relation()) {
      require_may_name(facts().authority(), type.name.schema, catalog_of_names());
    }
    return raw(resolve_type(type, catalog_of_names(), facts().search_path()).declared().id);
  }
  if (kind == TypeId::kRegRole) {
    return catalog_of_names().rights().get(identifier(name)).role().oid;
  }
  // Drivers tell array types by this function. No other built-in one has an OID.
  if (kind == TypeId::kRegProc && (name == "array_in" || name == "pg_catalog.array_in")) {
    return kArrayInFunction;
  }
  if (kind == TypeId::kRegProc || kind == TypeId::kRegProcedure) {
    const ast::RoutineName wanted = routine_named(name);
    if (const auto* routine = find_routine(wanted, catalog_of_names(), facts().search_path())) {
      return routine->oid;
    }
    if (catalog_of_names().functions().overloads(wanted.name.name).empty()) {
      throw no_such_routine(wanted, catalog_of_names(), facts().search_path());
    }
  }
  throw unsupported(fmt::format("naming a {}", types::format_type(kind)));
}

void add_functions(types::Registry& registry) {
  add_sequence_functions(registry);
  add_definition_functions(registry);
  add_object_functions(registry);
  add_partition_functions(registry);
  add_routine_functions(registry);
  add_privilege_functions(registry);
  add_publication_functions(registry);
}

}  // namespace baton::sql::system

#include "sql/bind/routine_names.h"

#include <fmt/format.h>
#include <algorithm>

#include "catalog/named_objects.h"
#include "catalog/partitions.h"
#include "sql/bind/bind.h"
#include "sql/bind/enum_names.h"
#include "sql/parse/overload_marks.h"
#include "types/io.h"

namespace baton::sql {
namespace {

std::vector<types::TypeId> listed_types(const ast::RoutineName& name,
                                        const catalog::Catalog& catalog,
                                        catalog::SearchPath search_path) {
  std::vector<types::TypeId> listed;
  for (const ast::ParameterType& type : name.inputs.value_or(std::vector<ast::ParameterType>())) {
    listed.push_back(resolve_parameter_type(type, catalog, search_path).declared().id);
  }
  return listed;
}

std::string type_list(std::span<const types::TypeId> list, std::string_view separator,
                      const catalog::Catalog& catalog, catalog::SearchPath search_path) {
  std::vector<std::string> names;
  for (const types::TypeId type : list) {
    names.push_back(type_display_name(type, catalog, search_path));
  }
  return fmt::format("({})", fmt::join(names, separator));
}

std::string_view noun_of(ast::RoutineKind kind) {
  return kind == ast::RoutineKind::kProcedure ? "procedure"
         : kind == ast::RoutineKind::kEither  ? "routine"
                                              : "function";
}

}  // namespace

std::vector<const catalog::Routine*> find_routines(const ast::QualifiedName& name,
                                                   const catalog::Catalog& catalog,
                                                   catalog::SearchPath search_path) {
  if (const catalog::Routine* stored =
          catalog.find_routine(catalog::stored_oid(name.name, catalog::kRoutineNamePrefix))) {
    return {stored};
  }
  const std::vector<const catalog::Routine*> named = catalog.routines_named(name.name);
  std::vector<const catalog::Routine*> found;
  if (named.empty()) {
    return found;
  }
  for (const catalog::Schema* schema : name.schema.empty()
                                           ? catalog.searched_schemas(search_path, false)
                                           : std::vector{catalog.find_schema(name.schema)}) {
    std::ranges::copy_if(named, std::back_inserter(found), [&](const catalog::Routine* routine) {
      return schema != nullptr && routine->schema == schema->oid &&
             (!name.schema.empty() || schema->oid != catalog::kTemporarySchema);
    });
  }
  if (!name.overload.empty()) {
    for (const catalog::Routine* routine : found) {
      if (overload_key_of(*routine, catalog) == name.overload) {
        return {routine};
      }
    }
  }
  return found;
}

std::string overload_key_of(const catalog::Routine& routine, const catalog::Catalog& catalog) {
  const std::string list = type_list(routine.input_types(), ",", catalog, {});
  return overload_key(list.substr(1, list.size() - 2));
}

const catalog::Routine* find_routine(const ast::RoutineName& name, const catalog::Catalog& catalog,
                                     catalog::SearchPath search_path) {
  const std::vector<types::TypeId> wanted = listed_types(name, catalog, search_path);
  const auto is_of_kind = [&](const catalog::Routine& routine) {
    return name.kind == ast::RoutineKind::kEither ||
           routine.is_procedure == (name.kind == ast::RoutineKind::kProcedure);
  };
  const auto has_types = [&](const catalog::Routine& routine) {
    return routine.input_types() == wanted ||
           std::ranges::equal(routine.passed_parameters(), wanted, {},
                              [](const auto* parameter) { return parameter->type.declared().id; });
  };
  const catalog::Routine* found = nullptr;
  for (const catalog::Routine* routine : find_routines(name.name, catalog, search_path)) {
    if (name.inputs ? !has_types(*routine) : !is_of_kind(*routine)) {
      continue;
    }
    if (found != nullptr && !name.inputs && found->input_types() != routine->input_types()) {
      throw SqlError(sqlstate::kAmbiguousFunction, "{} name \"{}\" is not unique",
                     noun_of(name.kind), name.name.name)
          .with_hint("Specify the argument list to select it unambiguously.");
    }
    found = found != nullptr ? found : routine;
  }
  if (found != nullptr && !is_of_kind(*found)) {
    throw SqlError(sqlstate::kWrongObjectType, "{} is not a {}",
                   routine_signature(*found, catalog, search_path), noun_of(name.kind));
  }
  return found;
}

SqlError no_such_routine(const ast::RoutineName& name, const catalog::Catalog& catalog,
                         catalog::SearchPath search_path) {
  const std::string text =
      name.name.schema + (name.name.schema.empty() ? "" : ".") + name.name.name;
  if (!name.inputs) {
    return {sqlstate::kUndefinedFunction, "could not find a {} named \"{}\"", noun_of(name.kind),
            text};
  }
  return {sqlstate::kUndefinedFunction, "{} {}{} does not exist", noun_of(name.kind), text,
          type_list(listed_types(name, catalog, search_path), ", ", catalog, search_path)};
}

bool is_visible(const catalog::Routine& routine, const catalog::Catalog& catalog,
                catalog::SearchPath search_path) {
  const auto found = find_routines({.name = routine.name}, catalog, search_path);
  const auto first =
      std::ranges::find(found, routine.input_types(), &catalog::Routine::input_types);
  return first != found.end() && (*first)->oid == routine.oid;
}

std::string routine_name(const catalog::Routine& routine, const catalog::Catalog& catalog,
                         catalog::SearchPath search_path) {
  return (is_visible(routine, catalog, search_path)
              ? ""
              : types::quote_identifier(catalog.schema_name(routine.schema)) + ".") +
         types::quote_identifier(routine.name);
}

std::string routine_signature(const catalog::Routine& routine, const catalog::Catalog& catalog,
                              catalog::SearchPath search_path) {
  return routine_name(routine, catalog, search_path) +
         type_list(routine.input_types(), ",", catalog, search_path);
}

types::Type resolve_parameter_type(const ast::ParameterType& type, const catalog::Catalog& catalog,
                                   catalog::SearchPath search_path) {
  const types::TypeInfo* info = types::find_type(type.name.name.name);
  types::Type found = !type.column.empty() ? type_of_column(type.column, catalog, search_path)
                      : info != nullptr && types::is_polymorphic(info->id) && !type.name.is_array
                          ? info->id
                          : resolve_type(type.name, catalog, search_path);
  found.typmod = -1;
  return found;
}

types::Type type_of_column(const ast::Names& path, const catalog::Catalog& catalog,
                           catalog::SearchPath search_path) {
  if (path.size() != 2 && path.size() != 3) {
    throw SqlError(sqlstate::kSyntaxError, "improper %TYPE reference: {}", fmt::join(path, "."));
  }
  const catalog::Table& table =
      catalog.resolve_table(path.size() == 3 ? path[0] : "", path[path.size() - 2], search_path);
  const std::optional<catalog::ColumnPosition> position = table.find_column(path.back());
  if (!position) {
    throw SqlError(sqlstate::kUndefinedColumn, R"(column "{}" of relation "{}" does not exist)",
                   path.back(), table.name);
  }
  return table.columns[*position].type;
}

const catalog::Table* relation_of_type(types::TypeId type, const catalog::Catalog& catalog) {
  return types::holds_rows(type) ? catalog.find_table(types::object_of(type)) : nullptr;
}

types::Type resolve_domain(types::TypeId id, const catalog::Catalog& catalog) {
  const catalog::Table* domain = relation_of_type(id, catalog);
  if (domain == nullptr || domain->kind != catalog::TableKind::kDomain) {
    return id;
  }
  types::Type type = domain->columns[0].type;
  if (types::is_array(id) && types::is_array(type.id)) {
    throw unsupported("an array of a domain over an array");
  }
  type.id = types::is_array(id) ? types::array_of(type.id) : type.id;
  type.domain = id;
  return type;
}

bool is_row_of_partition(types::TypeId row, types::TypeId of_table,
                         const catalog::Catalog& catalog) {
  const catalog::Table* table = types::is_row_type(row) ? relation_of_type(row, catalog) : nullptr;
  return table != nullptr && row != of_table &&
         std::ranges::any_of(catalog::lineage_of(catalog, *table), [&](const catalog::Table* each) {
           return types::row_type_of(each->oid) == of_table;
         });
}

types::RowShape row_shape_of(const catalog::Table& table) {
  types::RowShape shape;
  for (const catalog::ColumnPosition position : table.live_columns()) {
    shape.push_back({table.columns[position].name, table.columns[position].type});
  }
  return shape;
}

types::Type actual_type(types::Type declared, const catalog::Routine& routine,
                        std::span<const types::Type> passed) {
  using enum types::TypeId;
  const auto is_compatible = [](auto id) {
    return id == kAnyCompatible || id == kAnyCompatibleArray;
  };
  const auto is_of_array = [](auto id) { return id == kAnyArray || id == kAnyCompatibleArray; };
  if (!types::is_polymorphic(declared.id)) {
    return declared;
  }
  std::optional<types::Type> found;
  for (std::size_t i = 0;
       const catalog::RoutineParameter* parameter : routine.passed_parameters()) {
    const types::TypeId id = parameter->type.id;
    const types::Type given = passed[i++];
    if (types::is_polymorphic(id) && is_compatible(id) == is_compatible(declared.id) &&
        given.id != kUnknown) {
      types::Type element = is_of_array(id) ? types::element_type_of(given) : given;
      element.typmod = -1;
      found = !found || found == element ? element : found->base();
    }
  }
  if (!found && !is_compatible(declared.id)) {
    throw SqlError(sqlstate::kDatatypeMismatch, "could not determine polymorphic type");
  }
  types::Type type = found.value_or(kText);
  if (is_of_array(declared.id)) {
    type.id = types::array_of(type.id);
    type.domain = type.has_domain() ? types::array_of(type.domain) : kInvalid;
  }
  return type;
}

}  // namespace baton::sql

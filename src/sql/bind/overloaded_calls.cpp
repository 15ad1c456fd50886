#include "sql/bind/overloaded_calls.h"

#include <fmt/format.h>

#include <algorithm>

#include "catalog/named_objects.h"
#include "sql/bind/bind.h"
#include "sql/bind/definition.h"
#include "sql/bind/enum_names.h"
#include "sql/bind/routine_names.h"
#include "sql/parse/parse.h"

namespace baton::sql {
namespace {

// An extension's routines were all there when the text was stored.
const catalog::Routine* overloaded_routine(const std::string& stored,
                                           const catalog::Catalog& catalog) {
  const catalog::Routine* routine =
      catalog.find_routine(catalog::stored_oid(stored, catalog::kRoutineNamePrefix));
  const auto is_rival = [&](const catalog::Routine* other) {
    return other != routine &&
           (other->extension == catalog::kNoOid || other->extension != routine->extension);
  };
  return routine != nullptr && std::ranges::any_of(catalog.routines_named(routine->name), is_rival)
             ? routine
             : nullptr;
}

// Arguments of exactly another routine's types may suit it too, or no cast says its own.
bool is_elastic(const catalog::Routine* routine) {
  return routine->aggregation ||
         std::ranges::any_of(routine->passed_parameters(),
                             [](const catalog::RoutineParameter* each) {
                               const types::TypeId type = each->type.id;
                               return !each->default_sql.empty() ||
                                      each->mode == catalog::RoutineParameter::Mode::kVariadic ||
                                      types::is_polymorphic(type) ||
                                      type == types::TypeId::kRecord || types::holds_rows(type);
                             });
}

}  // namespace

std::string deciding_key(const std::string& stored, const catalog::Catalog& catalog,
                         catalog::SearchPath search_path) {
  const catalog::Routine* routine = overloaded_routine(stored, catalog);
  return routine != nullptr && std::ranges::all_of(search_path, &std::string::empty) &&
                 std::ranges::any_of(catalog.routines_named(routine->name), is_elastic)
             ? overload_key_of(*routine, catalog)
             : "";
}

std::optional<types::Type> parameter_type(const ast::FunctionCall& call, std::size_t argument,
                                          const catalog::Catalog& catalog) {
  using catalog::RoutineParameter;
  const catalog::Routine* routine =
      catalog.find_routine(catalog::stored_oid(call.name.name, catalog::kRoutineNamePrefix));
  if (routine == nullptr) {
    return std::nullopt;
  }
  const std::vector<const RoutineParameter*> passed = routine->passed_parameters();
  const std::size_t positional = call.arguments.size() - call.argument_names.size();
  const auto parameter =
      argument < positional
          ? passed.begin() + std::min<std::ptrdiff_t>(argument, std::ssize(passed) - 1)
          : std::ranges::find(passed, call.argument_names[argument - positional],
                              &RoutineParameter::name);
  if (parameter == passed.end()) {
    return std::nullopt;
  }
  types::Type type = (*parameter)->type;
  if (types::is_polymorphic(type.id) || type.id == types::TypeId::kRecord) {
    return std::nullopt;
  }
  if ((*parameter)->mode == RoutineParameter::Mode::kVariadic && !call.variadic) {
    type.id = types::element_of(type.id);
    type.domain = type.has_domain() ? types::element_of(type.domain) : type.domain;
  }
  return type;
}

std::optional<std::string> deciding_type(const ast::FunctionCall& call, std::size_t argument,
                                         const catalog::Catalog& catalog,
                                         catalog::SearchPath search_path) {
  const std::optional<types::Type> parameter = parameter_type(call, argument, catalog);
  if (!parameter || overloaded_routine(call.name.name, catalog) == nullptr) {
    return std::nullopt;
  }
  const types::TypeId type = parameter->declared().id;
  if (const auto* cast = call.arguments[argument]->as<ast::Cast>();
      cast != nullptr && resolve_type(cast->type, catalog, {}).declared().id == type) {
    return std::nullopt;
  }
  // No index can have a cast to a composite, even of a value that has the type.
  if (types::holds_rows(type) && types::holds_rows(parameter->id) &&
      call.arguments[argument]->as<ast::Literal>() == nullptr) {
    return std::nullopt;
  }
  return type_name_in_cast(type, catalog, search_path);
}

}  // namespace baton::sql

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

std::optional<std::string> deciding_type(const ast::FunctionCall& call, std::size_t argument,
                                         const catalog::Catalog& catalog,
                                         catalog::SearchPath search_path) {
  using catalog::RoutineParameter;
  using types::TypeId;
  const catalog::Routine* routine = overloaded_routine(call.name.name, catalog);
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
  TypeId type = (*parameter)->type.declared().id;
  if (types::is_polymorphic(type) || type == TypeId::kRecord) {
    return std::nullopt;
  }
  if ((*parameter)->mode == RoutineParameter::Mode::kVariadic && !call.variadic) {
    type = types::element_of(type);
  }
  if (const auto* cast = call.arguments[argument]->as<ast::Cast>();
      cast != nullptr && resolve_type(cast->type, catalog, {}).declared().id == type) {
    return std::nullopt;
  }
  // No index can have a cast to a composite, even of a value that has the type.
  if (types::holds_rows(type) && types::holds_rows((*parameter)->type.id) &&
      call.arguments[argument]->as<ast::Literal>() == nullptr) {
    return std::nullopt;
  }
  // Without a length, the usual names of these two mean a length of one.
  if (const TypeId element = types::is_array(type) ? types::element_of(type) : type;
      element == TypeId::kBpchar || element == TypeId::kBit) {
    return fmt::format("{}{}", element == TypeId::kBit ? "\"bit\"" : "bpchar",
                       element == type ? "" : "[]");
  }
  return type_display_name(type, catalog, search_path);
}

std::string name_overloaded_calls(std::string_view sql, const catalog::Table& table,
                                  const catalog::Catalog& catalog,
                                  catalog::SearchPath search_path) {
  if (sql.find(catalog::kRoutineNamePrefix) == sql.npos) {
    return std::string(sql);
  }
  const auto as_stored = [](const auto& /*text*/) { return std::optional<std::string>(); };
  const auto name = [&](const std::string& stored) {
    const catalog::Routine* routine = overloaded_routine(stored, catalog);
    return routine ? std::optional(routine_name(*routine, catalog, search_path)) : std::nullopt;
  };
  const auto needed_type = [&](const ast::FunctionCall& call, std::size_t argument) {
    std::optional<std::string> type = deciding_type(call, argument, catalog, search_path);
    if (const ast::Expr& value = *call.arguments[argument]; type && !value.as<ast::Literal>()) {
      const types::Context any_session;
      const auto type_of = [&](const ast::Expr& expr) {
        return define_expression(expr, ExpressionUse::kConversion, table,
                                 {catalog, search_path, any_session})
            .type.declared()
            .id;
      };
      if (type_of(value) == type_of(*parse_expression("NULL::" + *type))) {
        type.reset();
      }
    }
    if (type) {  // The text is read again as if stored, where a user's type goes by its OID.
      const ast::ExprPtr cast = parse_expression("NULL::" + *type);
      const types::TypeId id =
          resolve_type(cast->as<ast::Cast>()->type, catalog, search_path).declared().id;
      if (types::object_of(id) != catalog::kNoOid) {
        type = types::format_type(id);
      }
    }
    return type;
  };
  const auto key = [&](const std::string& stored) {
    return deciding_key(stored, catalog, search_path);
  };
  return to_sql_with_relation_names(*parse_expression(sql), std::identity(),
                                    {as_stored, as_stored, name, needed_type, key});
}

}  // namespace baton::sql

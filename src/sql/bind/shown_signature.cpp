#include "sql/bind/shown_signature.h"

#include <fmt/format.h>

#include "sql/bind/bind.h"
#include "sql/bind/enum_names.h"
#include "sql/bind/shown_expression.h"
#include "types/io.h"

namespace baton::sql {
namespace {

using catalog::RoutineParameter;
using Mode = RoutineParameter::Mode;

std::string named_type(const RoutineParameter& parameter, const catalog::Catalog& catalog,
                       catalog::SearchPath path) {
  return (parameter.name.empty() ? "" : types::quote_identifier(parameter.name) + " ") +
         type_display_name(parameter.type, catalog, path);
}

std::string shown_default(const RoutineParameter& parameter, const catalog::Catalog& catalog,
                          catalog::SearchPath path) {
  const std::string shown = show_expression(
      with_literals_type(parameter.default_sql, parameter.type), nullptr, catalog, path);
  return shown == "NULL" && !types::is_polymorphic(parameter.type.id)
             ? "NULL::" + type_display_name(parameter.type.base().id, catalog, path)
             : shown;
}

}  // namespace

std::string routine_arguments(const catalog::Routine& routine, bool for_identity,
                              const catalog::Catalog& catalog, catalog::SearchPath path) {
  std::vector<std::string> list;
  for (const RoutineParameter& parameter : routine.parameters) {
    if (parameter.mode == Mode::kTable) {
      continue;
    }
    list.push_back((parameter.mode == Mode::kOut        ? "OUT "
                    : parameter.mode == Mode::kInOut    ? "INOUT "
                    : parameter.mode == Mode::kVariadic ? "VARIADIC "
                    : routine.is_procedure              ? "IN "
                                                        : "") +
                   named_type(parameter, catalog, path));
    if (!for_identity && !parameter.default_sql.empty()) {
      list.back() += " DEFAULT " + shown_default(parameter, catalog, path);
    }
  }
  return fmt::to_string(fmt::join(list, ", "));
}

std::string routine_result(const catalog::Routine& routine, const catalog::Catalog& catalog,
                           catalog::SearchPath path) {
  std::vector<std::string> columns;
  for (const RoutineParameter& parameter : routine.parameters) {
    if (parameter.mode == Mode::kTable) {
      columns.push_back(named_type(parameter, catalog, path));
    }
  }
  return !columns.empty() ? fmt::format("TABLE({})", fmt::join(columns, ", "))
                          : (routine.returns_set ? "SETOF " : "") +
                                type_display_name(routine.result, catalog, path);
}

}  // namespace baton::sql

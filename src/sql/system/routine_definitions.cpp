#include "sql/system/routine_definitions.h"

#include <fmt/format.h>

#include "sql/bind/bind.h"
#include "sql/bind/enum_names.h"
#include "sql/bind/routine_names.h"
#include "sql/bind/shown_expression.h"
#include "sql/bind/shown_signature.h"
#include "sql/system/definitions.h"
#include "types/io.h"
#include "types/search_path.h"

namespace baton::sql::system {
namespace {

std::string name_with_schema(catalog::Oid schema, const std::string& name,
                             const catalog::Catalog& catalog) {
  return types::quote_identifier(catalog.schema_name(schema)) + "." + types::quote_identifier(name);
}

std::string setting_clause(const std::string& setting) {
  const std::string name = setting.substr(0, setting.find('='));
  const std::string text = setting.substr(name.size() + 1);
  std::vector<std::string> values{text};
  if (name == "search_path") {
    values = types::split_search_path(text).value_or(values);
  }
  values.resize(std::max<std::size_t>(values.size(), 1));
  std::ranges::transform(values, values.begin(), types::quote_literal);
  return fmt::format(" SET {} TO {}\n", types::quote_identifier(name), fmt::join(values, ", "));
}

std::string trigger_events(const catalog::Table& table, const catalog::Trigger& trigger) {
  std::vector<std::string> columns;
  columns.reserve(trigger.columns.size());
  for (const catalog::ColumnPosition position : trigger.columns) {
    columns.push_back(types::quote_identifier(table.columns[position].name));
  }
  const std::string update =
      fmt::format("UPDATE{}{}", columns.empty() ? "" : " OF ", fmt::join(columns, ", "));
  std::vector<std::string> events;
  for (const auto& [kind, word] : {std::pair<int, std::string>(catalog::kInsertChange, "INSERT"),
                                   {catalog::kDeleteChange, "DELETE"},
                                   {catalog::kUpdateChange, update},
                                   {catalog::kTruncateChange, "TRUNCATE"}}) {
    if ((trigger.events & kind) != 0) {
      events.push_back(word);
    }
  }
  return fmt::to_string(fmt::join(events, " OR "));
}

}  // namespace

int trigger_type(const catalog::Trigger& trigger) {
  const auto bit = [&](catalog::ChangeKind kind, int value) {
    return (trigger.events & kind) != 0 ? value : 0;
  };
  return (trigger.for_each_row ? 1 : 0) | (trigger.before ? 2 : 0) |
         bit(catalog::kInsertChange, 4) | bit(catalog::kDeleteChange, 8) |
         bit(catalog::kUpdateChange, 16) | bit(catalog::kTruncateChange, 32);
}

std::string routine_definition(const catalog::Routine& routine, const catalog::Catalog& catalog,
                               catalog::SearchPath path) {
  std::string options;
  const auto add_if = [&](bool applies, const std::string& words) {
    options += applies ? " " + words : "";
  };
  add_if(routine.volatility != 'v', routine.volatility == 'i' ? "IMMUTABLE" : "STABLE");
  add_if(routine.parallel != 'u',
         routine.parallel == 's' ? "PARALLEL SAFE" : "PARALLEL RESTRICTED");
  add_if(routine.strict, "STRICT");
  add_if(routine.security_definer, "SECURITY DEFINER");
  add_if(routine.leakproof, "LEAKPROOF");
  add_if(routine.cost != "100", "COST " + routine.cost);
  add_if(routine.returns_set && routine.rows != "1000", "ROWS " + routine.rows);
  options += options.empty() ? "" : "\n";
  for (const std::string& setting : routine.settings) {
    options += setting_clause(setting);
  }
  std::string quote = fmt::format("${}", routine.kind_name());
  while (routine.body.find(quote) != std::string::npos) {
    quote += 'x';
  }
  return fmt::format("CREATE OR REPLACE {} {}({})\n{} LANGUAGE {}\n{}AS {}${}{}$\n",
                     routine.is_procedure ? "PROCEDURE" : "FUNCTION",
                     name_with_schema(routine.schema, routine.name, catalog),
                     routine_arguments(routine, false, catalog, path),
                     routine.is_procedure
                         ? ""
                         : fmt::format(" RETURNS {}\n", routine_result(routine, catalog, path)),
                     routine.language == catalog::Routine::Language::kSql ? "sql" : "plpgsql",
                     options, quote, routine.body, quote);
}

std::string trigger_definition(const catalog::Table& table, const catalog::Trigger& trigger,
                               bool pretty, const catalog::Catalog& catalog,
                               catalog::SearchPath path) {
  const bool is_constraint = trigger.constraint_oid != catalog::kNoOid;
  std::string text =
      fmt::format("CREATE {}TRIGGER {} {} {} ON {} ", is_constraint ? "CONSTRAINT " : "",
                  types::quote_identifier(trigger.name), trigger.before ? "BEFORE" : "AFTER",
                  trigger_events(table, trigger),
                  pretty ? regclass_name({&table}, catalog, path)
                         : name_with_schema(table.schema, table.name, catalog));
  if (is_constraint) {
    text += fmt::format("{}DEFERRABLE INITIALLY {} ",
                        trigger.timing == catalog::Timing::kNotDeferrable ? "NOT " : "",
                        trigger.timing == catalog::Timing::kDeferred ? "DEFERRED" : "IMMEDIATE");
  }
  const auto transition = [](const char* which, const std::string& name) {
    return name.empty() ? "" : fmt::format("{} TABLE AS {} ", which, types::quote_identifier(name));
  };
  const std::string tables =
      transition("OLD", trigger.old_table) + transition("NEW", trigger.new_table);
  text += (tables.empty() ? "" : "REFERENCING " + tables) +
          (trigger.for_each_row ? "FOR EACH ROW " : "FOR EACH STATEMENT ");
  if (!trigger.when_sql.empty()) {
    text += fmt::format("WHEN ({}) ",
                        Definitions(catalog, path, pretty).trigger_condition(trigger.when_sql));
  }
  std::vector<std::string> arguments = trigger.arguments;
  std::ranges::transform(arguments, arguments.begin(), types::quote_literal);
  // A temporary table's may have been dropped.
  const catalog::Routine* routine = catalog.find_routine(trigger.routine);
  return fmt::format("{}EXECUTE FUNCTION {}({})", text,
                     routine != nullptr ? routine_name(*routine, catalog, path) : "???",
                     fmt::join(arguments, ", "));
}

}  // namespace baton::sql::system

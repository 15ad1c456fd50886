// The system tables and functions that describe routines and triggers.
#include <absl/strings/numbers.h>

#include <algorithm>

#include "catalog/named_objects.h"
#include "sql/bind/bind.h"
#include "sql/bind/enum_names.h"
#include "sql/bind/routine_names.h"
#include "sql/bind/shown_signature.h"
#include "sql/system/acl_text.h"
#include "sql/system/functions.h"
#include "sql/system/routine_definitions.h"
#include "sql/system/row_builder.h"
#include "sql/system/table_rows.h"
#include "sql/system/wanted_tables.h"
#include "sql/system/well_known.h"
#include "types/io.h"

namespace baton::sql::system {
namespace {

constexpr types::Oid kSqlLanguage = 14;
constexpr types::Oid kPlpgsqlLanguage = 13500;

types::Value number_in(const std::string& text) {
  float number = 0;
  return types::Value::of_double(absl::SimpleAtof(text, &number) ? number : 0);
}

void set_parameters(RowBuilder& rows, const catalog::Routine& routine) {
  using Parameter = catalog::RoutineParameter;
  const std::vector<Parameter>& all = routine.parameters;
  const auto type_of = [](const Parameter& each) { return types::oid_of(each.type.declared().id); };
  const auto variadic = std::ranges::find(all, Parameter::Mode::kVariadic, &Parameter::mode);
  std::vector<std::string> names(all.size());
  std::ranges::transform(all, names.begin(), &Parameter::name);
  rows.set(
      {{"pronargs", routine.input_types().size()},
       {"pronargdefaults", std::ssize(all) - std::ranges::count(all, "", &Parameter::default_sql)},
       {"provariadic", variadic != all.end() ? types::element_type_of(variadic->type).declared().id
                                             : types::TypeId{}},
       {"proargtypes",
        rows.numbers(types::TypeId::kOid, 0, routine.input_types(), types::oid_of)}});
  if (std::ranges::count(all, Parameter::Mode::kIn, &Parameter::mode) != std::ssize(all)) {
    rows.set({{"proallargtypes", rows.numbers(types::TypeId::kOid, 1, all, type_of)},
              {"proargmodes", rows.numbers(types::TypeId::kChar, 1, all,
                                           [](const Parameter& each) { return raw(each.mode); })}});
  }
  if (std::ranges::count(names, "") != std::ssize(names)) {
    rows.set({{"proargnames", rows.texts(names)}});
  }
}

template <typename Describe>
void add_routine_function(types::Registry& registry, std::string_view name, Describe /*describe*/) {
  registry
      .function(name, {types::TypeId::kOid}, types::TypeId::kText,
                [](const types::Call& call, types::Oid oid) -> std::optional<std::string> {
                  Host& host = host_of(call);
                  const catalog::Catalog& catalog = host.catalog_of_names();
                  const catalog::Routine* routine = catalog.find_routine(oid);
                  if (routine == nullptr) {
                    return std::nullopt;
                  }
                  return Describe{}(*routine, catalog, host.facts().search_path());
                })
      .stable();
}

std::optional<std::string> describe_rule(const types::Call& call, types::Oid oid, bool pretty) {
  Host& host = host_of(call);
  for (const catalog::TablePtr& table : host.catalog_of_names().tables()) {
    if (const auto rule = std::ranges::find(table->rules, oid, &catalog::Rule::oid);
        rule != table->rules.end()) {
      return fmt::format(
          "CREATE RULE {} AS\n    ON {} TO {} DO INSTEAD NOTHING;",
          types::quote_identifier(rule->name),
          rule->ignored == catalog::kUpdateChange   ? "UPDATE"
          : rule->ignored == catalog::kInsertChange ? "INSERT"
                                                    : "DELETE",
          regclass_name({table.get()}, host.catalog_of_names(),
                        pretty ? host.facts().search_path() : catalog::SearchPath()));
    }
  }
  return std::nullopt;
}

std::optional<std::string> describe_trigger(types::Row row) {
  Host& host = host_of(row.call);
  const catalog::Catalog& catalog = host.catalog_of_names();
  const catalog::Table* table =
      row.has_null() ? nullptr : catalog.table_with_trigger(row[0].as_int());
  if (table == nullptr) {
    return std::nullopt;
  }
  return trigger_definition(*table, *table->find_trigger(row[0].as_int()),
                            row.size() > 1 && row[1].as_bool(), catalog,
                            host.facts().search_path());
}

}  // namespace

void pg_language_rows(const catalog::VirtualContext& context, catalog::RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const auto& [oid, name] : {std::pair(kSqlLanguage, "sql"), {kPlpgsqlLanguage, "plpgsql"}}) {
    rows.add({{"oid", oid},
              {"lanname", name},
              {"lanowner", catalog::kBootstrapRole},
              {"lanispl", oid == kPlpgsqlLanguage},
              {"lanpltrusted", true}});
  }
}

void pg_proc_rows(const catalog::VirtualContext& context, catalog::RowSink& sink) {
  RowBuilder rows(context, sink);
  const catalog::Rights& rights = context.catalog.rights();
  for (const catalog::Routine& routine : context.catalog.routines()) {
    rows.start(
        {{"oid", routine.oid},
         {"proname", routine.name},
         {"pronamespace", routine.schema},
         {"proowner", rights.access(routine.oid).owner},
         {"prolang",
          routine.language == catalog::Routine::Language::kSql ? kSqlLanguage : kPlpgsqlLanguage},
         {"procost", number_in(routine.cost)},
         {"prorows", number_in(routine.rows)},
         {"prokind", routine.aggregation    ? 'a'
                     : routine.is_procedure ? 'p'
                                            : 'f'},
         {"prosecdef", routine.security_definer},
         {"proleakproof", routine.leakproof},
         {"proisstrict", routine.strict},
         {"proretset", routine.returns_set},
         {"provolatile", routine.volatility},
         {"proparallel", routine.parallel},
         {"prorettype", routine.result.id},
         {"prosrc", routine.body},
         {"proconfig", rows.texts(routine.settings)},
         {"proacl", acl_value(rights.access(routine.oid).acl, rights, context.arena)}});
    set_parameters(rows, routine);
    rows.finish();
  }
}

// Built-in functions have no OIDs, so its functions are given as text.
void pg_aggregate_rows(const catalog::VirtualContext& context, catalog::RowSink& sink) {
  RowBuilder rows(context, sink);
  const auto shown = [&](const std::string& name) {
    const catalog::Routine* own =
        context.catalog.find_routine(catalog::stored_oid(name, catalog::kRoutineNamePrefix));
    return own != nullptr ? routine_name(*own, context.catalog, context.facts.search_path())
           : name.empty() ? "-"
                          : name;
  };
  for (const catalog::Routine& routine : context.catalog.routines()) {
    if (const auto& parts = routine.aggregation) {
      rows.add({{"aggfnoid", routine.oid},
                {"aggkind", 'n'},
                {"aggtransfn", shown(parts->transition)},
                {"aggfinalfn", shown(parts->final)},
                {"aggfinalmodify", 'r'},
                {"aggmfinalmodify", 'r'},
                {"aggtranstype", parts->state.declared().id},
                {"agginitval",
                 parts->initial ? types::Value::of_bytes(*parts->initial) : types::Value()}});
    }
  }
}

void pg_event_trigger_rows(const catalog::VirtualContext& context, catalog::RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const catalog::Routine& function : context.catalog.routines_for_events()) {
    for (const catalog::EventTrigger& trigger : function.event_triggers) {
      rows.add({{"oid", trigger.oid},
                {"evtname", trigger.name},
                {"evtevent", trigger.event()},
                {"evtowner", catalog::kBootstrapRole},
                {"evtfoid", function.oid},
                {"evtenabled", trigger.state},
                {"evttags", rows.texts(trigger.tags)}});
    }
  }
}

void pg_trigger_rows(const catalog::VirtualContext& context, catalog::RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const catalog::TablePtr& table : context.catalog.tables()) {
    for (const catalog::Trigger& trigger : table->triggers) {
      std::string arguments;
      for (const std::string& argument : trigger.arguments) {
        arguments += argument + '\0';
      }
      rows.add({{"oid", trigger.oid},
                {"tgrelid", table->oid},
                {"tgparentid", trigger.inherits},
                {"tgname", trigger.name},
                {"tgfoid", trigger.routine},
                {"tgtype", trigger_type(trigger)},
                {"tgenabled", trigger.state},
                {"tgconstraint", trigger.constraint_oid},
                {"tgdeferrable", trigger.timing != catalog::Timing::kNotDeferrable},
                {"tginitdeferred", trigger.timing == catalog::Timing::kDeferred},
                {"tgnargs", trigger.arguments.size()},
                {"tgattr", rows.numbers(types::TypeId::kInt2, 0, trigger.columns,
                                        [](int position) { return position + 1; })},
                {"tgargs", arguments},
                {"tgqual", RowBuilder::text_or_null(trigger.when_sql)},
                {"tgoldtable", RowBuilder::text_or_null(trigger.old_table)},
                {"tgnewtable", RowBuilder::text_or_null(trigger.new_table)}});
    }
  }
}

void routines_rows(const catalog::VirtualContext& context, catalog::RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const catalog::Routine& routine : context.catalog.routines()) {
    if (context.facts.authority().held(routine.oid, catalog::Securable::kRoutine) == 0) {
      continue;
    }
    const std::string& schema = context.catalog.schema_name(routine.schema);
    rows.start({{"specific_schema", schema},
                {"specific_name", fmt::format("{}_{}", routine.name, routine.oid)},
                {"routine_catalog", context.facts.database_name()},
                {"routine_schema", schema},
                {"routine_name", routine.name},
                {"routine_type", routine.is_procedure ? "PROCEDURE" : "FUNCTION"},
                {"external_language",
                 routine.language == catalog::Routine::Language::kSql ? "SQL" : "PLPGSQL"},
                {"security_type", routine.security_definer ? "DEFINER" : "INVOKER"}});
    if (!routine.is_procedure) {
      rows.set({{"data_type", types::is_array(routine.result.id)
                                  ? "ARRAY"
                                  : types::type_info(routine.result.id).sql_name}});
    }
    if (context.facts.authority().owns(routine.oid)) {
      rows.set({{"routine_definition", routine.body}});
    }
    rows.finish();
  }
}

void triggers_rows(const catalog::VirtualContext& context, catalog::RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const catalog::TablePtr& table : context.catalog.tables()) {
    for (const catalog::Trigger& trigger : table->triggers) {
      const std::string& schema = context.catalog.schema_name(table->schema);
      const std::string text =
          trigger_definition(*table, trigger, false, context.catalog, context.facts.search_path());
      for (const auto& [kind, word] : {std::pair(catalog::kInsertChange, "INSERT"),
                                       {catalog::kDeleteChange, "DELETE"},
                                       {catalog::kUpdateChange, "UPDATE"}}) {
        if ((trigger.events & kind) != 0 &&
            (context.facts.authority().held(*table) & ~catalog::kSelect) != 0) {
          rows.add(
              {{"trigger_catalog", context.facts.database_name()},
               {"trigger_schema", schema},
               {"trigger_name", trigger.name},
               {"event_manipulation", word},
               {"event_object_schema", schema},
               {"event_object_table", table->name},
               {"action_statement", std::string_view(text).substr(text.find("EXECUTE FUNCTION"))},
               {"action_orientation", trigger.for_each_row ? "ROW" : "STATEMENT"},
               {"action_timing", trigger.before ? "BEFORE" : "AFTER"}});
        }
      }
    }
  }
}

// pg_dump orders its objects by these. It can put off a default or a check to break a circle.
void add_routine_dependencies(const catalog::VirtualContext& context, catalog::RowSink& sink) {
  const catalog::Catalog& catalog = context.catalog;
  RowBuilder rows(context, sink);
  const auto add = [&](types::Oid kind, types::Oid oid, char type, types::Oid other_kind,
                       types::Oid other) {
    rows.add({{"classid", kind},
              {"objid", oid},
              {"deptype", type},
              {"refclassid", other_kind},
              {"refobjid", other}});
  };
  const auto add_uses = [&](types::Oid kind, types::Oid oid, const std::vector<types::Oid>& uses) {
    for (const types::Oid used : uses) {
      if (catalog.find_routine(used) != nullptr) {
        add(kind, oid, 'n', kRoutineTable, used);
      } else if (catalog.find_table(used) != nullptr) {
        add(kind, oid, 'n', kTypeTable, types::oid_of(types::row_type_of(used)));
      } else if (kind == kRoutineTable || kind == kTypeTable) {
        add(kind, oid, 'n', kTypeTable, types::oid_of(types::TypeId{used}));
      }
    }
  };
  const auto add_named = [&](types::Oid kind, types::Oid oid,
                             const std::vector<types::Oid>& named) {
    for (const types::Oid relation : named) {
      if (relation != oid) {
        add(kind, oid, 'n', kClassTable, relation);
      }
    }
  };
  for (const catalog::Routine& routine : catalog.routines()) {
    add_named(kRoutineTable, routine.oid, catalog::relations_named_by(routine));
    add(kRoutineTable, routine.oid, 'n', kNamespaceTable, routine.schema);
    if (routine.extension != catalog::kNoOid) {
      add(kRoutineTable, routine.oid, 'e', kExtensionTable, routine.extension);
    }
    add_uses(kRoutineTable, routine.oid, catalog::objects_used_by(routine));
  }
  for (const catalog::Table* table : wanted_tables(context)) {
    const types::Oid row_type = types::oid_of(types::row_type_of(table->oid));
    if (table->kind == catalog::TableKind::kDomain) {
      add_named(kTypeTable, row_type, catalog::relations_in(table->columns.front().default_sql));
      add(kTypeTable, row_type, 'n', kNamespaceTable, table->schema);
      add_uses(kTypeTable, row_type, catalog::objects_used_by(*table));
      continue;
    }
    if (table->kind == catalog::TableKind::kComposite) {
      add(kClassTable, table->oid, 'i', kTypeTable, row_type);
      add(kTypeTable, row_type, 'n', kNamespaceTable, table->schema);
    } else if (table->kind != catalog::TableKind::kSequence &&
               !catalog.users_of(table->oid).empty()) {
      add(kTypeTable, row_type, 'i', kClassTable, table->oid);
    }
    add_uses(kRuleTable, table->oid, catalog::objects_in(table->view_sql));
    for (const catalog::Column& column : table->columns) {
      add_uses(kDefaultTable, column.default_oid, catalog::objects_in(column.default_sql));
      add_uses(kClassTable, table->oid, catalog::objects_in(column.generated_sql));
      add_named(kClassTable, table->oid, catalog::relations_in(column.generated_sql));
      if (!column.dropped && types::holds_rows(column.type.declared().id)) {
        add_uses(kClassTable, table->oid, {types::object_of(column.type.declared().id)});
      }
    }
    for (const catalog::Check& check : table->checks) {
      add_uses(kConstraintTable, check.oid, catalog::objects_in(check.sql));
    }
    for (const catalog::Index& index : table->indexes) {
      add_uses(kClassTable, index.oid, catalog::objects_used_by(index));
    }
    if (table->partitioning) {
      add_uses(kClassTable, table->oid, catalog::objects_used_by(table->partitioning->key));
      for (const catalog::IndexPart& part : table->partitioning->key.parts) {
        add_named(kClassTable, table->oid, catalog::relations_in(part.expression_sql));
      }
    }
    for (const catalog::Trigger& trigger : table->triggers) {
      add(kTriggerTable, trigger.oid, 'a', kClassTable, table->oid);
      if (trigger.inherits != catalog::kNoOid) {
        add(kTriggerTable, trigger.oid, 'P', kTriggerTable, trigger.inherits);
      }
      add_named(kTriggerTable, trigger.oid, catalog::relations_in(trigger.when_sql));
      add_uses(kTriggerTable, trigger.oid, catalog::objects_used_by(trigger));
    }
  }
}

void add_routine_functions(types::Registry& registry) {
  using enum types::TypeId;
  add_routine_function(registry, "pg_get_functiondef",
                       [](const auto&... each) { return routine_definition(each...); });
  add_routine_function(
      registry, "pg_get_function_result", [](const auto& routine, const auto&... rest) {
        return routine.is_procedure ? std::nullopt
                                    : std::optional(routine_result(routine, rest...));
      });
  add_routine_function(registry, "pg_get_function_arguments",
                       [](const auto& routine, const auto&... rest) {
                         return routine_arguments(routine, false, rest...);
                       });
  add_routine_function(registry, "pg_get_function_identity_arguments",
                       [](const auto& routine, const auto&... rest) {
                         return routine_arguments(routine, true, rest...);
                       });
  add_routine_function(registry, "pg_get_function_sqlbody",
                       [](const auto&... /*each*/) { return std::optional<std::string>(); });
  registry
      .function(
          "pg_get_ruledef", {kOid}, kText,
          [](const types::Call& call, types::Oid oid) { return describe_rule(call, oid, false); })
      .stable();
  registry
      .function("pg_get_ruledef", {kOid, kBool}, kText,
                [](const types::Call& call, types::Oid oid, bool pretty) {
                  return describe_rule(call, oid, pretty);
                })
      .stable();
  const auto describe = [](types::Row row) { return describe_trigger(row); };
  registry.function("pg_get_triggerdef", {kOid}, kText, describe).stable();
  registry.function("pg_get_triggerdef", {kOid, kBool}, kText, describe).stable();
  registry
      .function("pg_function_is_visible", {kOid}, kBool,
                [](const types::Call& call, types::Oid oid) {
                  Host& host = host_of(call);
                  const catalog::Routine* routine = host.catalog_of_names().find_routine(oid);
                  return routine == nullptr ||
                         is_visible(*routine, host.catalog_of_names(), host.facts().search_path());
                })
      .stable();
}

}  // namespace baton::sql::system

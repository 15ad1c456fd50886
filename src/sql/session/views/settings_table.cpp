#include "sql/session/views/settings_table.h"

#include "sql/session/environment.h"
#include "sql/system/row_builder.h"
#include "sql/system/system_tables.h"
#include "types/scan.h"

namespace baton::sql {
namespace {

std::string_view type_of(std::string_view value) {
  std::int64_t number = 0;
  const bool is_integer = types::parse_whole(value, &number) && std::to_string(number) == value;
  return value == "on" || value == "off" ? "bool" : is_integer ? "integer" : "string";
}

// Unlike SHOW, it gives a time as a number of milliseconds.
void setting_rows(const catalog::VirtualContext& context, catalog::RowSink& sink) {
  const Settings& at_login = dynamic_cast<const Environment&>(context.facts).settings.at_login();
  system::RowBuilder rows(context, sink);
  for (const auto& [name, value] : context.facts.all_settings()) {
    const SettingDefinition& definition = *find_setting(name);
    const bool is_time = (name.ends_with("_timeout") || name == "log_min_duration_statement") &&
                         parse_milliseconds(value);
    const auto shown = [&](std::string_view text) {
      const auto time = is_time ? parse_milliseconds(text) : std::nullopt;
      return time ? std::to_string(time->count()) : std::string(text);
    };
    const bool can_be_set = definition.apply != nullptr;
    const bool is_text = can_be_set && type_of(definition.initial) == "string";
    rows.start({{"name", name},
                {"setting", shown(value)},
                {"unit", system::RowBuilder::text_or_null(is_time ? "ms" : "")},
                {"short_desc", ""},  // Monitors refuse a NULL here.
                {"vartype", is_text ? "string" : type_of(shown(value))},
                {"sourceline", types::Value::null()}});
    if (can_be_set) {
      rows.set({{"context", definition.for_superusers ? "superuser" : "user"},
                {"boot_val", shown(definition.initial)},
                {"reset_val", shown(at_login.find(name).value_or(definition.initial))}});
    }
    rows.finish();
  }
}

}  // namespace

catalog::Table settings_table() {
  return system::make_table(
      {12104, "pg_settings", setting_rows,
       "name:text setting:text unit:text category:text short_desc:text extra_desc:text "
       "context:text vartype:text source:text min_val:text max_val:text enumvals:_text "
       "boot_val:text reset_val:text sourcefile:text sourceline:int4 pending_restart:bool"});
}

}  // namespace baton::sql

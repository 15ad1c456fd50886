// SET, RESET and SHOW.
#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>

#include "sql/session/commands/commands.h"
#include "sql/session/old_releases/table_upgrade.h"
#include "sql/session/queries/stored_rows.h"

namespace baton::sql {
namespace {

void set_session_modes(Environment& env, const ast::TransactionModes& modes) {
  if (modes.isolation) {
    env.set("default_transaction_isolation", isolation_name(*modes.isolation), false);
  }
  if (modes.read_only) {
    env.set("default_transaction_read_only", *modes.read_only ? "on" : "off", false);
  }
  if (modes.deferrable) {
    env.set("default_transaction_deferrable", *modes.deferrable ? "on" : "off", false);
  }
}

}  // namespace

std::optional<std::string> joined_values(const ast::Set& set) {
  if (set.values.empty()) {
    return std::nullopt;
  }
  const std::string name = absl::AsciiStrToLower(set.name);
  std::vector<std::string> values = set.values;
  if (name == "search_path") {
    std::ranges::transform(values, values.begin(), types::quote_identifier);
  } else if (name != "datestyle" && values.size() > 1) {
    throw SqlError(sqlstate::kInvalidParameterValue, "SET {} takes only one argument", set.name);
  }
  return fmt::to_string(fmt::join(values, ", "));
}

ColumnsPtr columns_of(const ast::Show& show) {
  if (show.name == "all") {
    return text_columns({"name", "setting", "description"});
  }
  const SettingDefinition* definition = find_setting(show.name);
  return text_columns({definition != nullptr ? definition->name : std::string_view(show.name)});
}

void start(Environment& env, Portal& portal, const ast::Show& show) {
  auto rows = std::make_unique<StoredRows>(env.engine.workspace, columns_of(show)->size());
  if (show.name == "all") {
    for (const catalog::SettingRow& setting : env.all_settings()) {
      rows->add_texts({setting.name, setting.value, ""});
    }
  } else if (const std::optional<std::string> value = env.show(show.name)) {
    rows->add_texts({*value});
  } else {
    throw unknown_setting(show.name);
  }
  portal.start_command("SHOW", std::move(rows));
}

void start(Environment& env, Portal& portal, const ast::Set& set) {
  if (set.local) {
    env.block.warn_unless_block("SET LOCAL");
  }
  if (env.frame().depth() > 0) {  // As in set_config(), the value may be an unsaved commit's.
    env.transaction.await_saved(txn::Reveals::kContents);
  }
  env.set(set.name, joined_values(set), set.local);
  portal.start_command("SET");
}

void start(Environment& env, Portal& portal, const ast::Reset& reset) {
  if (reset.name.empty()) {
    env.reset_settings();
  } else {
    env.set(reset.name, std::nullopt, false);
  }
  portal.start_command("RESET");
}

void start(Environment& env, Portal& portal, const ast::SetTransaction& set) {
  if (set.session) {
    set_session_modes(env, set.modes);
  } else {
    env.block.warn_unless_block("SET TRANSACTION");
    env.block.set_modes(set.modes);
  }
  portal.start_command("SET");
}

void start(Environment& env, Portal& portal, const ast::SetSnapshot& set) {
  env.block.warn_unless_block("SET TRANSACTION");
  env.block.import_snapshot(set.token);
  const txn::View view = env.open_view(txn::Transaction::Intent::kRead);
  if (!ddl::awaited_tables(*env.catalogs.catalog(view), env.engine.store).empty()) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   "the snapshot is from before an upgrade that rebuilt its indexes");
  }
  portal.start_command("SET");
}

}  // namespace baton::sql

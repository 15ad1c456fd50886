#include "sql/session/environment.h"

#include <algorithm>

namespace baton::sql {
namespace {

SqlError statement_timed_out() {
  return {sqlstate::kQueryCanceled, "canceling statement due to statement timeout"};
}

SettingsPtr login_settings(const Login& login) {
  SettingsPtr settings = Settings::defaults();
  for (const auto& [name, text] : login.settings) {
    settings = settings->with(name, text);
  }
  return settings;
}

std::string_view canonical_name(std::string_view name) {
  const SettingDefinition* definition = find_setting(name);
  return definition != nullptr ? definition->name : name;
}

std::string on_or_off(bool value) { return value ? "on" : "off"; }

}  // namespace

std::string to_text(Lsn position) {
  return fmt::format("{:X}/{:X}", raw(position) >> 32, raw(position) & 0xFFFFFFFF);
}

Environment::Environment(Engine& shared, Client& own_client, const Login& login)
    : engine(shared),
      client(own_client),
      transaction(engine.store, fmt::format("session {}", login.pid)),
      activity(
          engine.activities, transaction,
          {.pid = login.pid, .client = login.client, .session_start = types::current_timestamp()}),
      catalogs(engine.catalogs, transaction),
      functions{.host = this},
      settings(login_settings(login), [this] { apply_settings(); }),
      portals(*this),
      block(*this),
      statement_timeout(statement_timed_out) {
  apply_settings();
}

void Environment::apply_settings() {
  const SettingValues& values = settings.values();
  functions.zone = values.zone;
  functions.extra_float_digits = values.extra_float_digits;
  transaction.set_lock_timeout(values.lock_timeout);
  std::vector<std::string> path = values.search_path;
  std::ranges::replace(path, std::string("$user"), engine.options.user);
  if (path != search_path_) {
    search_path_ = std::move(path);
  }
  activity.update([&](ActivityReport& report) { report.settings = settings.current(); });
}

BindContext Environment::bind_context(const catalog::CatalogPtr& catalog) {
  use_catalog(catalog);
  return {*catalog_, search_path_, functions};
}

exec::Context Environment::execution_context(const txn::View& view,
                                             std::span<const types::Value> parameters) {
  return {catalogs,
          view,
          *this,
          functions,
          engine.workspace,
          parameters,
          settings.values().parallelism};
}

const catalog::Catalog& Environment::statement_catalog() {
  if (follows_newest_) {
    catalog_ = catalogs.newest_catalog();
  }
  return *catalog_;
}

std::optional<std::string> Environment::show(std::string_view name) const {
  name = canonical_name(name);
  if (name == "transaction_isolation") {
    return std::string(isolation_name(block.isolation()));
  }
  if (name == "transaction_read_only") {
    return on_or_off(block.is_read_only());
  }
  if (name == "transaction_deferrable") {
    return on_or_off(block.is_deferrable());
  }
  if (name == "in_hot_standby") {
    return on_or_off(!engine.store.is_primary());
  }
  if (name == "session_authorization") {
    return engine.options.user;
  }
  if (name == "baton.commit_lsn") {
    return to_text(block.last_commit());
  }
  return std::optional<std::string>(settings.current()->find(name));
}

void Environment::set(std::string_view name, std::optional<std::string_view> text, bool local) {
  name = canonical_name(name);
  if (name == "transaction_isolation" && text) {
    block.set_modes({.isolation = parse_isolation(name, *text)});
  } else if (name == "transaction_read_only" && text) {
    block.set_modes({.read_only = parse_boolean_setting(name, *text)});
  } else if (name == "transaction_deferrable" && text) {
    block.set_modes({.deferrable = parse_boolean_setting(name, *text)});
  } else if (name != "session_authorization") {
    settings.set(name, text, local);
  } else if (text && *text != user_name()) {
    throw SqlError(sqlstate::kInvalidParameterValue, "role \"{}\" does not exist", *text);
  }
}

std::vector<catalog::SettingRow> Environment::all_settings() const {
  std::vector<catalog::SettingRow> rows;
  for (const SettingDefinition& definition : setting_definitions()) {
    rows.push_back({std::string(definition.name), *show(definition.name)});
  }
  std::ranges::sort(rows, {}, &catalog::SettingRow::name);
  return rows;
}

const catalog::Role& Environment::role() { return engine.bootstrap_role; }

void Environment::require_superuser(std::string_view action) {
  if (!role().superuser) {
    throw SqlError(sqlstate::kInsufficientPrivilege, "permission denied to {}", action)
        .with_detail("Only roles with the SUPERUSER attribute may do this.");
  }
}

void Environment::require_replication(std::string_view action) {
  if (!role().superuser && !role().replication) {
    throw SqlError(sqlstate::kInsufficientPrivilege, "permission denied to {}", action)
        .with_detail("Only roles with the REPLICATION attribute may do this.");
  }
}

void Environment::warn(const SqlError& warning) {
  if (settings.values().show_warnings) {
    client.notify(Severity::kWarning, warning);
  }
}

void Environment::notice(const SqlError& notice) {
  if (settings.values().show_notices) {
    client.notify(Severity::kNotice, notice);
  }
}

}  // namespace baton::sql

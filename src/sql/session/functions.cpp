#include "sql/session/functions.h"

#include <algorithm>
#include <cmath>

#include "sql/session/environment.h"
#include "types/array.h"

namespace baton::sql {
namespace {

using types::Call;
using types::Row;
using types::Value;
using enum types::TypeId;

Environment& env_of(const Call& call) { return call.context.host_as<Environment>(); }

Value void_value() { return Value::of_bytes(""); }

std::vector<const catalog::Schema*> schemas_of(const Call& call, bool include_implicit) {
  Environment& env = env_of(call);
  return env.statement_catalog().searched_schemas(env.search_path(), include_implicit);
}

std::uint64_t database_size(const Call& call, std::string_view name) {
  const Environment& env = env_of(call);
  if (name != env.database_name()) {
    throw SqlError(sqlstate::kInvalidCatalogName, "database \"{}\" does not exist", name);
  }
  return env.engine.store.stored_bytes();
}

void add_identity_functions(types::Registry& registry) {
  registry
      .function("pg_database_size", {kName}, kInt8,
                [](const Call& call, std::string_view name) { return database_size(call, name); })
      .varying();
  registry
      .function("version", {}, kText,
                [] {
                  return fmt::format("PostgreSQL {}, 64-bit",
                                     find_setting("server_version")->initial);
                })
      .stable();
  for (const char* name : {"current_user", "session_user"}) {
    registry.function(name, {}, kName, [](const Call& call) { return env_of(call).user_name(); })
        .stable();
  }
  registry
      .function("current_database", {}, kName,
                [](const Call& call) { return env_of(call).database_name(); })
      .stable();
  registry
      .function("current_schema", {}, kName,
                [](const Call& call) {
                  const auto schemas = schemas_of(call, false);
                  return schemas.empty() ? std::nullopt : std::optional(schemas.front()->name);
                })
      .stable();
  registry
      .function("current_schemas", {kBool}, kNameArray,
                [](const Call& call, bool implicit) {
                  std::vector<Value> names;
                  for (const catalog::Schema* schema : schemas_of(call, implicit)) {
                    names.push_back(Value::of_bytes(schema->name));
                  }
                  return types::make_array(kName, names, call.arena());
                })
      .stable();
  registry
      .function("pg_backend_pid", {}, kInt4,
                [](const Call& call) { return env_of(call).activity.report().pid; })
      .stable();
  registry
      .function("pg_postmaster_start_time", {}, kTimestampTz,
                [](const Call& call) { return env_of(call).engine.started; })
      .stable();
}

std::optional<std::string> current_setting(const Call& call, std::string_view name,
                                           bool missing_ok) {
  std::optional<std::string> value = env_of(call).show(name);
  if (!value && !missing_ok) {
    throw unknown_setting(name);
  }
  return value;
}

void add_setting_functions(types::Registry& registry) {
  registry
      .function("current_setting", {kText}, kText,
                [](const Call& call, std::string_view name) {
                  return current_setting(call, name, false);
                })
      .stable();
  registry
      .function("current_setting", {kText, kBool}, kText,
                [](const Call& call, std::string_view name, bool missing_ok) {
                  return current_setting(call, name, missing_ok);
                })
      .stable();
  registry
      .function("set_config", {kText, kText, kBool}, kText,
                [](Row row) {
                  if (row[0].is_null()) {
                    throw SqlError(sqlstate::kNullValueNotAllowed, "SET requires parameter name");
                  }
                  const auto text =
                      row[1].is_null() ? std::nullopt : std::optional(row[1].as_bytes());
                  env_of(row.call).set(row[0].as_bytes(), text, row[2].is_true());
                  return current_setting(row.call, row[0].as_bytes(), false);
                })
      .varying();
}

Value sleep_seconds(double seconds) {
  constexpr double kLongestSeconds = 1e9;
  if (seconds > 0) {
    const std::chrono::duration<double> time(std::min(seconds, kLongestSeconds));
    runtime::sleep_for(std::chrono::ceil<Duration>(time), runtime::Interruptible::kYes);
  }
  return void_value();
}

bool interrupt_session(const Call& call, std::int32_t pid, SqlError error) {
  Environment& env = env_of(call);
  if (!env.engine.activities.interrupt(pid, std::move(error))) {
    env.warn(SqlError(sqlstate::kWarning, "PID {} is not a PostgreSQL backend process", pid));
    return false;
  }
  runtime::Task::current().check_interrupt();
  return true;
}

void add_control_functions(types::Registry& registry) {
  registry
      .function("pg_sleep", {kFloat8}, kVoid, [](double seconds) { return sleep_seconds(seconds); })
      .varying();
  registry
      .function("pg_cancel_backend", {kInt4}, kBool,
                [](const Call& call, std::int32_t pid) {
                  return interrupt_session(call, pid, cancelled_by_user());
                })
      .varying();
  registry
      .function("pg_terminate_backend", {kInt4}, kBool,
                [](const Call& call, std::int32_t pid) {
                  return interrupt_session(call, pid, terminated_by_administrator());
                })
      .varying();
  // No advisory lock can be taken, so none is ever held. Connection pools call this anyway.
  registry.function("pg_advisory_unlock_all", {}, kVoid, [] { return void_value(); }).varying();
}

// Every position shown is saved, so it means the same after any failover.
void add_position_functions(types::Registry& registry) {
  registry
      .function("pg_is_in_recovery", {}, kBool,
                [](const Call& call) { return !env_of(call).engine.store.is_primary(); })
      .varying();
  for (const char* name :
       {"pg_current_wal_lsn", "pg_current_wal_flush_lsn", "pg_current_wal_insert_lsn"}) {
    registry
        .function(name, {}, kLsn,
                  [](const Call& call) {
                    txn::Store& store = env_of(call).engine.store;
                    if (!store.is_primary()) {
                      throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                                     "recovery is in progress")
                          .with_hint("Use pg_last_wal_replay_lsn() on a replica.");
                    }
                    return raw(store.published());
                  })
        .varying();
  }
  registry
      .function("pg_last_wal_replay_lsn", {}, kLsn,
                [](const Call& call) {
                  txn::Store& store = env_of(call).engine.store;
                  return store.is_primary() ? std::nullopt : std::optional(raw(store.published()));
                })
      .varying();
  registry
      .function("pg_last_wal_receive_lsn", {}, kLsn,
                [](const Call& call) {
                  txn::Store& store = env_of(call).engine.store;
                  return store.is_primary() ? std::nullopt
                                            : std::optional(raw(store.log().saved()));
                })
      .varying();
  registry
      .function("pg_export_snapshot", {}, kText,
                [](const Call& call) {
                  Environment& env = env_of(call);
                  if (env.running_view() == nullptr) {
                    throw unsupported("pg_export_snapshot() outside a query");
                  }
                  return env.block.export_snapshot(*env.running_view());
                })
      .varying();
}

}  // namespace

void add_session_functions(types::Registry& registry) {
  add_identity_functions(registry);
  add_setting_functions(registry);
  add_control_functions(registry);
  add_position_functions(registry);
}

}  // namespace baton::sql

#include "sql/session/functions/functions.h"

#include <algorithm>

#include "runtime/wait_event.h"
#include "sql/session/access/row_security.h"
#include "sql/session/commands/replication.h"
#include "sql/session/environment.h"
#include "types/array.h"
#include "types/io.h"
#include "types/row_list.h"

namespace baton::sql {
namespace {

using types::Call;
using types::Value;
using enum types::TypeId;

Value void_value() { return Value::of_bytes(""); }

// ---- Who and where ----

std::string version(const Call& /*call*/) {
  return fmt::format("PostgreSQL {}, 64-bit", find_setting("server_version")->initial);
}

template <runtime::Address ActivityReport::* kEnd>
Value host_at(const Call& call) {
  const std::string& host = (env_of(call).activity.report().*kEnd).host;
  return types::from_text(host.substr(0, host.find('%')), kInet, call.context);
}

template <runtime::Address ActivityReport::* kEnd>
int port_at(const Call& call) {
  return (env_of(call).activity.report().*kEnd).port;
}

Value send_notification(types::Row row) {
  env_of(row.call).notifications.notify(row[0].as_bytes(),
                                        row[1].is_null() ? "" : row[1].as_bytes());
  return void_value();
}

double notification_usage(const Call& call) {
  return env_of(call).engine.notifications.share_used();
}

std::unique_ptr<types::RowSource> list_channels(const Call& call) {
  auto rows = std::make_unique<types::RowList>();
  for (const auto& [channel, from] : env_of(call).notifications.channels()) {
    rows->add(Value::of_bytes(channel));
  }
  return rows;
}

std::optional<std::string> current_query(const Call& call) {
  const SqlText& text = env_of(call).activity.report().query;
  return text ? std::optional(*text) : std::nullopt;
}

template <catalog::Oid (Identity::*kRole)() const>
std::string user(const Call& call) {
  const Identity& identity = env_of(call).identity;
  return identity.rights().name_of((identity.*kRole)());
}

std::string_view database(const Call& call) { return env_of(call).database_name(); }
std::int32_t pid(const Call& call) { return env_of(call).activity.report().pid; }
std::int64_t start_time(const Call& call) { return env_of(call).engine.started; }

std::vector<const catalog::Schema*> schemas_of(const Call& call, bool include_implicit) {
  Environment& env = env_of(call);
  return env.statement_catalog().searched_schemas(env.search_path(), include_implicit);
}

std::optional<std::string> first_schema(const Call& call) {
  const auto schemas = schemas_of(call, false);
  return schemas.empty() ? std::nullopt : std::optional(schemas.front()->name);
}

Value all_schemas(const Call& call, bool include_implicit) {
  std::vector<Value> names;
  for (const catalog::Schema* schema : schemas_of(call, include_implicit)) {
    names.push_back(Value::of_bytes(schema->name));
  }
  return types::make_array(kName, names, call.arena());
}

std::uint64_t database_size(const Call& call, std::string_view name) {
  if (name != database(call)) {
    throw SqlError(sqlstate::kInvalidCatalogName, "database \"{}\" does not exist", name);
  }
  return env_of(call).engine.store.stored_bytes();
}

// ---- Settings ----

std::optional<std::string> find_value(const Call& call, std::string_view name, bool missing_ok) {
  std::optional<std::string> value = env_of(call).show(name);
  if (!value && !missing_ok) {
    throw unknown_setting(name);
  }
  return value;
}

std::string value_of(const Call& call, std::string_view name) {
  return *find_value(call, name, false);
}

std::string set_config(types::Row row) {
  if (row[0].is_null()) {
    throw SqlError(sqlstate::kNullValueNotAllowed, "SET requires parameter name");
  }
  const auto text = row[1].is_null() ? std::nullopt : std::optional(row[1].as_bytes());
  // The value may come from an unsaved commit, and a setting is shown in many ways.
  env_of(row.call).transaction.await_saved(txn::Reveals::kContents);
  env_of(row.call).set(row[0].as_bytes(), text, row[2].is_true());
  env_of(row.call).put_settings_in(row.call.context);
  return value_of(row.call, row[0].as_bytes());
}

// ---- Control ----

Value sleep_seconds(const Call& call, double seconds) {
  constexpr double kLongestSeconds = 1e9;
  if (seconds > 0) {
    const std::chrono::duration<double> time(std::min(seconds, kLongestSeconds));
    static constexpr runtime::WaitEvent kWait{"Timeout", "PgSleep"};
    const runtime::Waiting waiting(kWait);
    runtime::sleep_for(std::chrono::ceil<Duration>(time), runtime::Interruptible::kYes);
  }
  if (Environment& env = env_of(call); env.is_on_own_task()) {
    env.forget_freshness();
  }
  return void_value();
}

// ---- Positions. Each is saved, so it means the same after any failover. ----

bool is_replica(const Call& call) { return !env_of(call).engine.store.is_primary(); }

// A replica shows the primary's slots, so a statement that reads them may measure their lag too.
std::uint64_t current_position(const Call& call) {
  if (is_replica(call) && env_of(call).read_slots_at != call.context.statement_start) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState, "recovery is in progress")
        .with_hint("Use pg_last_wal_replay_lsn() on a replica.");
  }
  txn::Store& store = env_of(call).engine.store;
  return raw(store.log().numbering().number_of(store.published()));
}

std::optional<std::uint64_t> replayed_position(const Call& call) {
  txn::Store& store = env_of(call).engine.store;
  return store.is_primary()
             ? std::nullopt
             : std::optional(raw(store.log().numbering().number_of(store.published())));
}

std::optional<std::uint64_t> received_position(const Call& call) {
  txn::Store& store = env_of(call).engine.store;
  return store.is_primary()
             ? std::nullopt
             : std::optional(raw(store.log().numbering().number_of(store.log().saved())));
}

std::string export_snapshot(const Call& call) {
  Environment& env = env_of(call);
  if (env.running_view() == nullptr) {
    throw unsupported("pg_export_snapshot() outside a query");
  }
  return env.block.export_snapshot(*env.running_view());
}

template <auto kFunction, typename Result, typename... Params>
auto lambda_for(Result (* /*signature*/)(Params...)) {
  return [](Params... params) { return kFunction(params...); };
}

template <auto kFunction>
types::Function& add(types::Registry& registry, std::string_view name,
                     types::Registry::Params params, types::TypeId result) {
  return registry.function(name, params, result, lambda_for<kFunction>(kFunction)).varying();
}

}  // namespace

void add_session_functions(types::Registry& registry) {
  add<version>(registry, "version", {}, kText).stable();
  add<user<&Identity::current_role>>(registry, "current_user", {}, kName).stable();
  add<user<&Identity::session_role>>(registry, "session_user", {}, kName).stable();
  add<database>(registry, "current_database", {}, kName).stable();
  add<first_schema>(registry, "current_schema", {}, kName).stable();
  add<all_schemas>(registry, "current_schemas", {kBool}, kNameArray).stable();
  add<pid>(registry, "pg_backend_pid", {}, kInt4).stable();
  add<host_at<&ActivityReport::client>>(registry, "inet_client_addr", {}, kInet).stable();
  add<port_at<&ActivityReport::client>>(registry, "inet_client_port", {}, kInt4).stable();
  add<host_at<&ActivityReport::server>>(registry, "inet_server_addr", {}, kInet).stable();
  add<port_at<&ActivityReport::server>>(registry, "inet_server_port", {}, kInt4).stable();
  add<current_query>(registry, "current_query", {}, kText);
  add<start_time>(registry, "pg_postmaster_start_time", {}, kTimestampTz).stable();
  add<database_size>(registry, "pg_database_size", {kName}, kInt8);

  add<value_of>(registry, "current_setting", {kText}, kText).stable();
  add<find_value>(registry, "current_setting", {kText, kBool}, kText).stable();
  add<set_config>(registry, "set_config", {kText, kText, kBool}, kText);

  add<sleep_seconds>(registry, "pg_sleep", {kFloat8}, kVoid);
  add_advisory_functions(registry);

  registry
      .function("pg_notify", {kText, kText}, kVoid,
                [](types::Row row) { return send_notification(row); })
      .varying();
  registry.set_function("pg_listening_channels", {}, kText, list_channels).stable();
  add<notification_usage>(registry, "pg_notification_queue_usage", {}, kFloat8);

  add<is_replica>(registry, "pg_is_in_recovery", {}, kBool);
  add<current_position>(registry, "pg_current_wal_lsn", {}, kLsn);
  add<current_position>(registry, "pg_current_wal_flush_lsn", {}, kLsn);
  add<current_position>(registry, "pg_current_wal_insert_lsn", {}, kLsn);
  add<replayed_position>(registry, "pg_last_wal_replay_lsn", {}, kLsn);
  add<received_position>(registry, "pg_last_wal_receive_lsn", {}, kLsn);
  add<export_snapshot>(registry, "pg_export_snapshot", {}, kText);
  add_slot_functions(registry);
  add_row_security_functions(registry);
}

}  // namespace baton::sql

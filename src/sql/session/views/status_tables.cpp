#include "sql/session/views/status_tables.h"

#include <array>

#include "sql/session/environment.h"
#include "sql/session/functions/snapshot_functions.h"
#include "types/array.h"
#include "types/datetime/interval.h"

namespace baton::sql {
namespace {

using catalog::RowSink;
using catalog::VirtualContext;
using types::Value;
using enum types::TypeId;

constexpr catalog::Oid kFirstStatusOid = 12900;

const Environment& table_env_of(const VirtualContext& context) {
  return dynamic_cast<const Environment&>(context.facts);
}

Value text(const VirtualContext& context, std::string_view value) {
  return Value::of_bytes(context.arena.copy(value));
}

void horizon_rows(const VirtualContext& context, RowSink& sink) {
  for (const txn::HorizonHolder& holder : table_env_of(context).engine.store.horizon_holders()) {
    sink.add(std::array{
        text(context, holder.owner),
        Value::of_int(raw(holder.xmin)),
        Value::of_double(std::chrono::duration<double>(holder.age).count()),
        Value::of_int(holder.retained_bytes),
    });
  }
}

void counter_rows(const VirtualContext& context, RowSink& sink) {
  const Engine& engine = table_env_of(context).engine;
  Engine::Counts counts = engine.store.counters();
  counts["rows_moved_apart"] = engine.rows_moved_apart;
  for (const auto& [name, value] : counts) {
    sink.add(std::array{text(context, name), Value::of_int(value)});
  }
}

void node_rows(const VirtualContext& context, RowSink& sink) {
  for (const NodeRow& node : table_env_of(context).engine.options.list_nodes()) {
    sink.add(std::array{text(context, node.name), text(context, node.role),
                        text(context, node.host), Value::of_int(node.port)});
  }
}

void replica_rows(const VirtualContext& context, RowSink& sink) {
  const log::Numbering& numbering = table_env_of(context).engine.store.log().numbering();
  const auto lag = [&](Lsn position) {
    const Duration time = table_env_of(context).engine.log_clock.lag_of(position);
    return types::to_value(types::Interval{time / std::chrono::microseconds(1)}, &context.arena);
  };
  for (const ReplicaRow& replica : table_env_of(context).engine.options.list_replicas()) {
    sink.add(std::array{
        text(context, replica.name),
        text(context, replica.host),
        Value::of_int(raw(replica.xmin)),
        text(context, replica.level ? "streaming" : "catchup"),
        Value::of_int(raw(numbering.number_of(replica.appended))),
        Value::of_int(raw(numbering.number_of(replica.durable))),
        Value::of_int(raw(numbering.number_of(replica.replayed))),
        lag(replica.appended),
        lag(replica.durable),
        lag(replica.replayed),
        text(context, replica.synchronous ? "quorum" : "async"),
        text(context, replica.upstream),
    });
  }
}

void prepared_rows(const VirtualContext& context, RowSink& sink) {
  for (const auto& [name, statement] : table_env_of(context).statements.named()) {
    std::vector<Value> parameters;
    for (const types::Type type : statement->parameter_types()) {
      parameters.push_back(Value::of_int(raw(type.declared().id)));
    }
    sink.add(std::array{text(context, name), text(context, *statement->text()),
                        types::make_array(kRegType, parameters, context.arena)});
  }
}

void cursor_rows(const VirtualContext& context, RowSink& sink) {
  for (const auto& [name, portal] : table_env_of(context).portals.named()) {
    sink.add(std::array{text(context, name), text(context, *portal->statement()->text()),
                        Value::of_bool(portal->outlives_transaction),
                        Value::of_bool(format_at(portal->formats, 0) == Format::kBinary),
                        Value::of_bool(portal->scrollable_rows != nullptr)});
  }
}

}  // namespace

void add_status_tables(std::vector<catalog::Table>& tables) {
  catalog::Oid oid = kFirstStatusOid;
  const auto add = [&](std::string name, catalog::VirtualRows rows,
                       std::vector<catalog::Column> columns) {
    tables.push_back({.oid = oid++,
                      .schema = catalog::kSystemSchema,
                      .name = std::move(name),
                      .kind = catalog::TableKind::kSystem,
                      .columns = std::move(columns),
                      .virtual_rows = rows});
  };
  add("baton_horizon", horizon_rows,
      {{"holder", kText}, {"xmin", kInt8}, {"age_seconds", kFloat8}, {"retained_bytes", kInt8}});
  add("baton_nodes", node_rows,
      {{"name", kText}, {"role", kText}, {"host", kText}, {"port", kInt4}});
  add("pg_stat_replication", replica_rows,
      {{"application_name", kText},
       {"client_addr", kText},
       {"backend_xmin", kInt8},
       {"state", kText},
       {"write_lsn", kLsn},
       {"flush_lsn", kLsn},
       {"replay_lsn", kLsn},
       {"write_lag", kInterval},
       {"flush_lag", kInterval},
       {"replay_lag", kInterval},
       {"sync_state", kText},
       {"upstream", kText}});
  add("baton_counters", counter_rows, {{"name", kText}, {"value", kInt8}});
  add("pg_prepared_statements", prepared_rows,
      {{"name", kText}, {"statement", kText}, {"parameter_types", types::array_of(kRegType)}});
  add("pg_cursors", cursor_rows,
      {{"name", kText},
       {"statement", kText},
       {"is_holdable", kBool},
       {"is_binary", kBool},
       {"is_scrollable", kBool}});
  add("baton_snapshots", kept_snapshot_rows,
      {{"name", kText},
       {"owner", kName},
       {"state", kText},
       {"position", kLsn},
       {"last_commit", kTimestampTz},
       {"kept_at", kTimestampTz},
       {"expires_at", kTimestampTz},
       {"retained_bytes", kInt8},
       {"token", kText}});
}

}  // namespace baton::sql

#include "sql/session/views/usage_tables.h"

#include <algorithm>
#include <cmath>

#include "sql/session/environment.h"
#include "sql/system/row_builder.h"
#include "sql/system/system_tables.h"
#include "sql/system/wanted_tables.h"
#include "types/datetime/calendar.h"

namespace baton::sql {
namespace {

using catalog::RowSink;
using catalog::VirtualContext;
using exec::Usage;
using system::RowBuilder;
using types::Call;
using types::Value;

Engine& engine_of(const VirtualContext& context) {
  return dynamic_cast<const Environment&>(context.facts).engine;
}

// Unlike RowBuilder, which would make them zero.
RowBuilder& start_with_nulls(RowBuilder& rows, const VirtualContext& context) {
  rows.start({});
  for (const catalog::Column& column : context.table.columns) {
    rows.set({{column.name, Value::null()}});
  }
  return rows;
}

class NodeCounts {
 public:
  explicit NodeCounts(Engine& engine)
      : base_(engine.counts_at_reset()), now_(engine.node_counts()) {}

  std::uint64_t operator[](std::string_view name) { return now_[name] - base_[name]; }
  Value or_null(std::string_view name) {
    return now_.contains(name) ? Value::of_int((*this)[name]) : Value::null();
  }

 private:
  Engine::Counts base_;
  Engine::Counts now_;
};

void database_rows(const VirtualContext& context, RowSink& sink) {
  Engine& engine = engine_of(context);
  const Usage::Totals usage = engine.usage.totals();
  NodeCounts counts(engine);
  RowBuilder rows(context, sink);
  start_with_nulls(rows, context)
      .set(
          {{"datid", catalog::kDatabase},
           {"datname", context.facts.database_name()},
           {"numbackends", engine.activities.list().size()},
           {"xact_commit", usage.events[Usage::kCommit]},
           {"xact_rollback", usage.events[Usage::kRollback]},
           {"blks_read", counts.or_null("page_misses")},
           {"blks_hit", counts.or_null("page_hits")},
           {"tup_returned", usage.by_tables[Usage::kRowsRead] + usage.by_indexes[Usage::kRowsRead]},
           {"tup_fetched", usage.by_indexes[Usage::kRowsRead]},
           {"tup_inserted", usage.by_tables[Usage::kInserted]},
           {"tup_updated", usage.by_tables[Usage::kUpdated]},
           {"tup_deleted", usage.by_tables[Usage::kDeleted]},
           {"conflicts", usage.events[Usage::kLostSnapshot]},
           {"temp_files", counts["temp_files"]},
           {"temp_bytes", counts["temp_bytes"]},
           {"deadlocks", usage.events[Usage::kDeadlock]},
           {"stats_reset", engine.reset_time()}})
      .finish();
}

// Replay waits for no query, so there is only the one kind.
void conflict_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder(context, sink)
      .add({{"datid", catalog::kDatabase},
            {"datname", context.facts.database_name()},
            {"confl_snapshot", engine_of(context).usage.totals().events[Usage::kLostSnapshot]}});
}

// Sessions never sync pages, and nothing limits how many are cleaned at once, so those two are
// zero.
void writer_rows(const VirtualContext& context, RowSink& sink) {
  Engine& engine = engine_of(context);
  Engine::Counts counts = engine.node_counts();
  // The counts are not read at one moment.
  const auto less = [&](std::string_view whole, std::uint64_t part) {
    return std::max(counts[whole], part) - part;
  };
  const auto milliseconds = [&](std::string_view name) {
    return Value::of_double(static_cast<double>(counts[name]) / 1e3);
  };
  RowBuilder(context, sink)
      .add({{"checkpoints_timed", less("checkpoints", counts["checkpoints_requested"])},
            {"checkpoints_req", counts["checkpoints_requested"]},
            {"checkpoint_write_time", milliseconds("checkpoint_write_microseconds")},
            {"checkpoint_sync_time", milliseconds("checkpoint_sync_microseconds")},
            {"buffers_checkpoint", counts["checkpoint_pages_written"]},
            {"buffers_clean", less("pages_written", counts["checkpoint_pages_written"] +
                                                        counts["foreground_pages_written"])},
            {"buffers_backend", counts["foreground_pages_written"]},
            {"buffers_alloc", counts["page_misses"]},
            {"stats_reset", engine.started}});
}

void archiver_rows(const VirtualContext& context, RowSink& sink) {
  const Engine& engine = engine_of(context);
  const ArchiverRow done = engine.options.describe_archiver();
  RowBuilder rows(context, sink);
  rows.start({{"archived_count", done.pieces},
              {"failed_count", done.failures},
              {"stats_reset", engine.started}});
  if (done.pieces != 0) {
    rows.set(
        {{"last_archived_wal", done.last_piece}, {"last_archived_time", done.last_piece_time}});
  }
  if (done.failures != 0) {
    rows.set({{"last_failed_time", done.last_failure_time}});
  }
  rows.finish();
}

void receiver_rows(const VirtualContext& context, RowSink& sink) {
  Engine& engine = engine_of(context);
  const Upstream upstream = engine.store.is_primary() ? Upstream() : engine.options.find_upstream();
  if (!upstream) {
    return;
  }
  log::Log& log = engine.store.log();
  RowBuilder rows(context, sink);
  start_with_nulls(rows, context)
      .set({{"status", "streaming"},
            {"written_lsn", log.numbering().number_of(log.appended())},
            {"flushed_lsn", log.numbering().number_of(log.durable())},
            {"latest_end_lsn", log.numbering().number_of(log.saved())},
            {"upstream", *upstream}});
  for (const NodeRow& node : engine.options.list_nodes()) {
    if (node.name == *upstream) {
      rows.set({{"sender_host", node.host}, {"sender_port", node.port}});
    }
  }
  rows.finish();
}

template <typename Visit>
void for_each_table(const VirtualContext& context, RowSink& sink, Visit visit) {
  Usage::Totals usage = engine_of(context).usage.totals();
  RowBuilder rows(context, sink);
  for (const catalog::Table* table : system::wanted_tables(context)) {
    const auto start = [&]() -> RowBuilder& {
      return start_with_nulls(rows, context)
          .set({{"relid", table->oid},
                {"schemaname", context.catalog.find_schema(table->schema)->name},
                {"relname", table->name}});
    };
    if (table->tree != TreeId{} && table->kind == catalog::TableKind::kTable) {
      visit(*table, usage.relations, start);
    }
  }
}

void table_rows(const VirtualContext& context, RowSink& sink) {
  for_each_table(context, sink, [&](const catalog::Table& table, auto& uses, auto start) {
    const auto by_indexes = [&](Usage::Use use) {
      std::uint64_t sum = 0;
      for (const catalog::Index& index : table.indexes) {
        sum += uses[{table.oid, index.oid}][use];
      }
      return table.indexes.empty() ? Value::null() : Value::of_int(sum);
    };
    const Usage::Uses own = uses[{table.oid, catalog::kNoOid}];
    start()
        .set({{"seq_scan", own[Usage::kScans]},
              {"seq_tup_read", own[Usage::kRowsRead]},
              {"idx_scan", by_indexes(Usage::kScans)},
              {"idx_tup_fetch", by_indexes(Usage::kRowsRead)},
              {"n_tup_ins", own[Usage::kInserted]},
              {"n_tup_upd", own[Usage::kUpdated]},
              {"n_tup_del", own[Usage::kDeleted]},
              {"n_live_tup", std::llround(context.view.of(table.tree).estimate_entries())},
              {"vacuum_count", 0},
              {"autovacuum_count", 0},
              {"autoanalyze_count", 0}})
        .finish();
  });
}

void index_rows(const VirtualContext& context, RowSink& sink) {
  for_each_table(context, sink, [&](const catalog::Table& table, auto& uses, auto start) {
    for (const catalog::Index& index : table.indexes) {
      const Usage::Uses own = uses[{table.oid, index.oid}];
      start()
          .set({{"indexrelid", index.oid},
                {"indexrelname", index.name},
                {"idx_scan", own[Usage::kScans]},
                {"idx_tup_read", own[Usage::kRowsRead]},
                {"idx_tup_fetch", own[Usage::kRowsRead]}})
          .finish();
    }
  });
}

void table_io_rows(const VirtualContext& context, RowSink& sink) {
  for_each_table(context, sink,
                 [](auto& /*table*/, auto& /*uses*/, auto start) { start().finish(); });
}

void statement_rows(const VirtualContext& context, RowSink& sink) {
  const catalog::Authority& viewer = context.facts.authority();
  const auto milliseconds = [](double microseconds) {
    return Value::of_double(microseconds / 1e3);
  };
  RowBuilder rows(context, sink);
  for (const auto& [key, row] : engine_of(context).statement_log.rows()) {
    const auto& [calls, count, time, squares, least, most] = row.figures;
    const double mean = time / calls;
    start_with_nulls(rows, context)
        .set({{"userid", key.first},
              {"dbid", catalog::kDatabase},
              {"toplevel", true},
              {"query", "<insufficient privilege>"},
              {"calls", std::llround(calls)},
              {"total_exec_time", milliseconds(time)},
              {"min_exec_time", milliseconds(least)},
              {"max_exec_time", milliseconds(most)},
              {"mean_exec_time", milliseconds(mean)},
              {"stddev_exec_time",
               milliseconds(std::sqrt(std::max(squares / calls - mean * mean, 0.0)))},
              {"rows", std::llround(count)}});
    if (viewer.has_privileges_of(key.first) ||
        viewer.has_privileges_of(catalog::kReadAllStatsRole)) {
      rows.set({{"queryid", key.second}, {"query", row.text}});
    }
    rows.finish();
  }
}

constexpr std::string_view kTableColumns =
    "relid:oid schemaname:name relname:name:name "
    "seq_scan:int8 seq_tup_read:int8 idx_scan:int8 "
    "idx_tup_fetch:int8 n_tup_ins:int8 n_tup_upd:int8 n_tup_del:int8 n_tup_hot_upd:int8 "
    "n_live_tup:int8 n_dead_tup:int8 n_mod_since_analyze:int8 n_ins_since_vacuum:int8 "
    "last_vacuum:timestamptz last_autovacuum:timestamptz last_analyze:timestamptz "
    "last_autoanalyze:timestamptz vacuum_count:int8 autovacuum_count:int8 analyze_count:int8 "
    "autoanalyze_count:int8";
constexpr std::string_view kIndexColumns =
    "relid:oid indexrelid:oid schemaname:name relname:name:name "
    "indexrelname:name idx_scan:int8 "
    "idx_tup_read:int8 idx_tup_fetch:int8";

constexpr auto kUsageDefinitions = std::to_array<system::Definition>({
    {12801, "pg_stat_database", database_rows,
     "datid:oid datname:name numbackends:int4 xact_commit:int8 xact_rollback:int8 blks_read:int8 "
     "blks_hit:int8 tup_returned:int8 tup_fetched:int8 tup_inserted:int8 tup_updated:int8 "
     "tup_deleted:int8 conflicts:int8 temp_files:int8 temp_bytes:int8 deadlocks:int8 "
     "checksum_failures:int8 checksum_last_failure:timestamptz blk_read_time:float8 "
     "blk_write_time:float8 session_time:float8 active_time:float8 idle_in_transaction_time:float8 "
     "sessions:int8 sessions_abandoned:int8 sessions_fatal:int8 sessions_killed:int8 "
     "stats_reset:timestamptz"},
    {12802, "pg_stat_database_conflicts", conflict_rows,
     "datid:oid datname:name confl_tablespace:int8 confl_lock:int8 confl_snapshot:int8 "
     "confl_bufferpin:int8 confl_deadlock:int8"},
    {12803, "pg_stat_bgwriter", writer_rows,
     "checkpoints_timed:int8 checkpoints_req:int8 checkpoint_write_time:float8 "
     "checkpoint_sync_time:float8 buffers_checkpoint:int8 buffers_clean:int8 maxwritten_clean:int8 "
     "buffers_backend:int8 buffers_backend_fsync:int8 buffers_alloc:int8 stats_reset:timestamptz"},
    {12804, "pg_stat_archiver", archiver_rows,
     "archived_count:int8 last_archived_wal:text last_archived_time:timestamptz failed_count:int8 "
     "last_failed_wal:text last_failed_time:timestamptz stats_reset:timestamptz"},
    {12811, "pg_stat_wal_receiver", receiver_rows,
     "pid:int4 status:text receive_start_lsn:pg_lsn receive_start_tli:int4 written_lsn:pg_lsn "
     "flushed_lsn:pg_lsn received_tli:int4 last_msg_send_time:timestamptz "
     "last_msg_receipt_time:timestamptz latest_end_lsn:pg_lsn latest_end_time:timestamptz "
     "slot_name:text sender_host:text sender_port:int4 conninfo:text upstream:text"},
    {12805, "pg_stat_all_tables", table_rows, kTableColumns},
    {12806, "pg_stat_user_tables", table_rows, kTableColumns},
    {12807, "pg_stat_all_indexes", index_rows, kIndexColumns},
    {12808, "pg_stat_user_indexes", index_rows, kIndexColumns},
    {12809, "pg_statio_user_tables", table_io_rows,
     "relid:oid schemaname:name relname:name heap_blks_read:int8 heap_blks_hit:int8 "
     "idx_blks_read:int8 idx_blks_hit:int8 toast_blks_read:int8 toast_blks_hit:int8 "
     "tidx_blks_read:int8 tidx_blks_hit:int8"},
    {12810, "pg_stat_statements", statement_rows,
     "userid:oid dbid:oid toplevel:bool queryid:int8 query:text plans:int8 total_plan_time:float8 "
     "min_plan_time:float8 max_plan_time:float8 mean_plan_time:float8 stddev_plan_time:float8 "
     "calls:int8 total_exec_time:float8 min_exec_time:float8 max_exec_time:float8 "
     "mean_exec_time:float8 stddev_exec_time:float8 rows:int8 shared_blks_hit:int8 "
     "shared_blks_read:int8 shared_blks_dirtied:int8 shared_blks_written:int8 local_blks_hit:int8 "
     "local_blks_read:int8 local_blks_dirtied:int8 local_blks_written:int8 temp_blks_read:int8 "
     "temp_blks_written:int8 blk_read_time:float8 blk_write_time:float8 wal_records:int8 "
     "wal_fpi:int8 wal_bytes:numeric"},
});

Engine& engine_to_reset(const Call& call) {
  env_of(call).require_superuser("reset statistics");
  return env_of(call).engine;
}

std::optional<std::int64_t> last_replayed_commit(const Call& call) {
  txn::Store& store = env_of(call).engine.store;
  const std::int64_t time = store.is_primary() ? 0 : store.last_commit_time();
  return time == 0 ? std::nullopt
                   : std::optional(time - types::kUnixSecondsAtEpoch * types::kMicrosPerSecond);
}

}  // namespace

void add_usage_tables(std::vector<catalog::Table>& tables) {
  for (const system::Definition& definition : kUsageDefinitions) {
    tables.push_back(system::make_table(definition));
  }
}

void add_usage_functions(types::Registry& registry) {
  using enum types::TypeId;
  registry
      .function("pg_stat_reset", {}, kVoid,
                [](const Call& call) {
                  engine_to_reset(call).reset_usage();
                  return Value::of_bytes("");
                })
      .varying();
  registry
      .function("pg_stat_statements_reset", {}, kVoid,
                [](const Call& call) {
                  engine_to_reset(call).statement_log.reset();
                  return Value::of_bytes("");
                })
      .varying();
  registry
      .function("pg_last_xact_replay_timestamp", {}, kTimestampTz,
                [](const Call& call) { return last_replayed_commit(call); })
      .varying();
}

}  // namespace baton::sql

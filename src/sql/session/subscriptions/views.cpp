#include "sql/session/subscriptions/views.h"

#include "sql/session/subscriptions/doubts.h"
#include "sql/session/subscriptions/roster.h"
#include "sql/session/subscriptions/standing.h"
#include "sql/system/row_builder.h"
#include "sql/system/system_tables.h"

namespace baton::sql::subscriptions {
namespace {

using catalog::RowSink;
using catalog::VirtualContext;
using system::RowBuilder;

// What the rows about one subscription are made from.
struct Shown {
  const VirtualContext& context;
  const catalog::Subscription& subscription;
  Engine& engine = dynamic_cast<const Environment&>(context.facts).engine;
  const Status status = engine.subscribers->status_of(subscription.oid);
  const stream::Progress progress = stream::read_progress(context.view, subscription);
  const bool is_enabled = subscription.is_enabled_in(engine.store.identifier());

  // A password, or an error that may quote a row.
  types::Value secret(std::string_view text) const {
    return RowBuilder::text_or_null(context.facts.authority().is_superuser() ? text : "");
  }

  stream::TableStarts starts() const {
    stream::TableStarts found = stream::read_table_starts(context.view, subscription);
    std::erase_if(
        found, [&](const auto& each) { return context.catalog.find_table(each.first) == nullptr; });
    return found;
  }

  char state_of(Oid table, Lsn start) const {
    if (start != stream::kAwaitsCopy) {
      return start == stream::kWithoutCopy || start <= progress.passed ? 'r' : 's';
    }
    return std::ranges::any_of(status.sessions,
                               [&](const auto& session) { return session.second == table; })
               ? 'd'
               : 'i';
  }
};

template <void (*kAdd)(const Shown&, RowBuilder&)>
void for_each_subscription(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const catalog::Subscription& subscription : context.catalog.subscriptions()) {
    kAdd({context, subscription}, rows);
  }
}

template <typename Number>
types::Value unless_zero(Number number) {
  return number == Number{} ? types::Value::null()
                            : types::Value::of_int(static_cast<std::int64_t>(number));
}

void add_settings_row(const Shown& shown, RowBuilder& rows) {
  const catalog::Subscription& each = shown.subscription;
  rows.add({{"oid", each.oid},
            {"subdbid", catalog::kDatabase},
            {"subskiplsn", each.skipped < shown.progress.applied ? Lsn{} : each.skipped},
            {"subname", each.name},
            {"subowner", catalog::kBootstrapRole},
            {"subenabled", shown.is_enabled},
            {"subbinary", each.binary},
            {"substream", each.streaming},
            {"subtwophasestate", 'd'},
            {"subdisableonerr", each.disable_on_error},
            {"subconninfo", shown.secret(each.connection)},
            {"subslotname", RowBuilder::text_or_null(each.slot)},
            {"subsynccommit", each.synchronous_commit},
            {"subpublications", rows.texts(each.publications)},
            {"subrunasowner", each.run_as_owner},
            {"subfailover", each.failover},
            {"suborigin", each.any_origin ? "any" : "none"}});
}

void add_table_rows(const Shown& shown, RowBuilder& rows) {
  for (const auto& [table, start] : shown.starts()) {
    rows.add({{"srsubid", shown.subscription.oid},
              {"srrelid", table},
              {"srsubstate", shown.state_of(table, start)},
              {"srsublsn", unless_zero(start == stream::kWithoutCopy ? Lsn{} : start)}});
  }
}

void add_session_rows(const Shown& shown, RowBuilder& rows) {
  const Status& status = shown.status;
  using Sessions = decltype(status.sessions);
  for (const auto& [pid, table] : status.sessions.empty() ? Sessions{{0, 0}} : status.sessions) {
    rows.start({{"subid", shown.subscription.oid},
                {"subname", shown.subscription.name},
                {"pid", unless_zero(pid)},
                {"relid", unless_zero(table)}});
    if (pid != 0 && table == catalog::kNoOid) {
      rows.set({{"received_lsn", unless_zero(status.received)},
                {"last_msg_send_time", unless_zero(status.sent_at)},
                {"last_msg_receipt_time", unless_zero(status.received_at)},
                {"latest_end_lsn", unless_zero(status.confirmed)},
                {"latest_end_time", unless_zero(status.confirmed_at)}});
    }
    rows.finish();
  }
}

void add_counts_row(const Shown& shown, RowBuilder& rows) {
  rows.start({{"subid", shown.subscription.oid}, {"subname", shown.subscription.name}});
  for (const auto& [column, count] : shown.status.counts) {
    rows.set({{column, count}});
  }
  rows.finish();
}

void add_origin_row(const Shown& shown, RowBuilder& rows) {
  rows.add({{"local_id", shown.subscription.oid},
            {"external_id", fmt::format("pg_{}", shown.subscription.oid)},
            {"remote_lsn", shown.progress.applied}});
}

void add_summary_row(const Shown& shown, RowBuilder& rows) {
  std::optional<SqlError> error = shown.status.error;
  if (error && asks_for_refresh(*error) && shown.is_enabled &&
      shown.status.failed_revision != shown.subscription.revision) {
    error.reset();
  }
  if (const stream::Doubts doubts =
          find_doubts(shown.context.view, shown.context.catalog, shown.subscription);
      !doubts.empty() && (!error || is_stop_for_doubts(*error))) {
    error = stop_for(doubts, shown.context.catalog, shown.subscription);
  } else if (error && is_stop_for_doubts(*error)) {  // They have been lifted since.
    error.reset();
  }
  const bool is_ready = std::ranges::all_of(shown.starts(), [&](const auto& each) {
    return shown.state_of(each.first, each.second) == 'r';
  });
  rows.start({{"name", shown.subscription.name},
              {"state",
               !shown.is_enabled ? "disabled"
               : error           ? "stopped"
                                 : state_without_error(shown.engine, shown.context.view,
                                                       shown.context.catalog, shown.subscription, !is_ready)},
              {"applied_lsn", unless_zero(shown.progress.passed)},
              {"applied_commit_time", unless_zero(shown.progress.applied_time)}});
  if (error) {
    rows.set({{"error_time",
               shown.status.failed_at != 0 ? shown.status.failed_at : types::current_timestamp()},
              {"error_lsn", unless_zero(shown.status.failed_commit)},
              {"error_code", std::string_view(error->state.code)},
              {"error_message", shown.secret(error->message)},
              {"error_detail", shown.secret(error->detail)},
              {"error_hint", shown.secret(error->hint)},
              {"error_context", shown.secret(error->context)}});
  }
  rows.finish();
}

}  // namespace

void add_subscription_tables(std::vector<catalog::Table>& tables) {
  for (const system::Definition& definition : std::initializer_list<system::Definition>{
           {catalog::kSubscriptionTable, "pg_subscription", for_each_subscription<add_settings_row>,
            "oid:oid subdbid:oid subskiplsn:pg_lsn subname:name subowner:oid subenabled:bool "
            "subbinary:bool substream:bool subtwophasestate:char subdisableonerr:bool "
            "subconninfo:text subslotname:name subsynccommit:text subpublications:_text "
            "subrunasowner:bool subfailover:bool suborigin:text"},
           {6102, "pg_subscription_rel", for_each_subscription<add_table_rows>,
            "srsubid:oid srrelid:oid srsubstate:char srsublsn:pg_lsn"},
           {12880, "pg_stat_subscription", for_each_subscription<add_session_rows>,
            "subid:oid subname:name pid:int4 relid:oid received_lsn:pg_lsn "
            "last_msg_send_time:timestamptz last_msg_receipt_time:timestamptz "
            "latest_end_lsn:pg_lsn latest_end_time:timestamptz"},
           {12881, "pg_stat_subscription_stats", for_each_subscription<add_counts_row>,
            "subid:oid subname:name apply_error_count:int8 sync_error_count:int8 "
            "confl_insert_exists:int8 confl_update_exists:int8 confl_update_missing:int8 "
            "confl_delete_missing:int8 stats_reset:timestamptz"},
           {12882, "pg_replication_origin_status", for_each_subscription<add_origin_row>,
            "local_id:oid external_id:text remote_lsn:pg_lsn local_lsn:pg_lsn"},
           {12883, "baton_subscriptions", for_each_subscription<add_summary_row>,
            "name:name state:text applied_lsn:pg_lsn applied_commit_time:timestamptz "
            "error_time:timestamptz error_lsn:pg_lsn error_code:text error_message:text "
            "error_detail:text error_hint:text error_context:text"}}) {
    tables.push_back(system::make_table(definition));
  }
}

}  // namespace baton::sql::subscriptions

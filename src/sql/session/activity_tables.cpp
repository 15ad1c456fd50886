#include "sql/session/activity_tables.h"

#include "sql/parse/redact.h"
#include "sql/session/environment.h"
#include "sql/session/replication.h"
#include "sql/system/row_builder.h"
#include "sql/system/system_tables.h"

namespace baton::sql {
namespace {

using catalog::RowSink;
using catalog::VirtualContext;
using system::RowBuilder;
using types::Value;

constexpr std::size_t kShownQueryBytes = 1024;

std::vector<ActivityReport> sessions_of(const VirtualContext& context) {
  return dynamic_cast<const Environment&>(context.facts).engine.activities.list();
}

Value time_or_null(std::int64_t time) { return time == 0 ? Value::null() : Value::of_int(time); }

void set_progress(RowBuilder& rows, const ActivityReport& session) {
  const bool is_idle = !session.is_active();
  rows.set({{"client_addr", session.client.host},
            {"client_port", session.client.port},
            {"backend_start", time_or_null(session.session_start)},
            {"xact_start", time_or_null(session.transaction_start)},
            {"query_start", time_or_null(session.query_start)},
            {"state_change", time_or_null(session.state_change)},
            {"state", session.state},
            {"query", session.query ? shown_text(*session.query, kShownQueryBytes) : ""},
            {"backend_type", "client backend"}});
  if (session.waits_for_lock || is_idle) {
    rows.set({{"wait_event_type", is_idle ? "Client" : "Lock"}});
  }
}

void activity_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  const catalog::Authority& viewer = context.facts.authority();
  for (const ActivityReport& session : sessions_of(context)) {
    const Settings& settings = session.settings ? *session.settings : *Settings::defaults();
    rows.start({{"datid", catalog::kDatabase},
                {"datname", context.facts.database_name()},
                {"pid", session.pid},
                {"leader_pid", Value::null()},
                {"usesysid", session.role},
                {"usename", viewer.rights().name_of(session.role)},
                {"application_name", *settings.find("application_name")},
                {"client_port", Value::null()},
                {"backend_xid", Value::null()},
                {"backend_xmin", Value::null()},
                {"query_id", Value::null()},
                {"query", "<insufficient privilege>"}});
    if (viewer.has_privileges_of(session.role) ||
        viewer.has_privileges_of(catalog::kReadAllStatsRole)) {
      set_progress(rows, session);
    }
    rows.finish();
  }
}

}  // namespace

void add_activity_tables(std::vector<catalog::Table>& tables) {
  tables.push_back(system::make_table(
      {12222, "pg_stat_activity", activity_rows,
       "datid:oid datname:name pid:int4 leader_pid:int4 usesysid:oid usename:name "
       "application_name:text client_addr:text client_hostname:text client_port:int4 "
       "backend_start:timestamptz xact_start:timestamptz query_start:timestamptz "
       "state_change:timestamptz wait_event_type:text wait_event:text state:text backend_xid:xid "
       "backend_xmin:xid query_id:int8 query:text backend_type:text"}));
  tables.push_back(system::make_table(
      {12261, "pg_replication_slots", slot_rows,
       "slot_name:name plugin:name slot_type:text datoid:oid database:name temporary:bool "
       "active:bool active_pid:int4 xmin:xid catalog_xmin:xid restart_lsn:pg_lsn "
       "confirmed_flush_lsn:pg_lsn wal_status:text safe_wal_size:int8 two_phase:bool"}));
}

}  // namespace baton::sql

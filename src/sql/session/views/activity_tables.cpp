#include "sql/session/views/activity_tables.h"

#include <algorithm>
#include <array>

#include "sql/parse/redact.h"
#include "sql/session/commands/replication.h"
#include "sql/session/environment.h"
#include "sql/system/row_builder.h"
#include "sql/system/system_tables.h"
#include "txn/pins.h"
#include "txn/store.h"

namespace baton::sql {
namespace {

using catalog::RowSink;
using catalog::VirtualContext;
using system::RowBuilder;
using types::Value;

constexpr std::size_t kShownQueryBytes = 1024;

Activities& activities_of(const VirtualContext& context) {
  return dynamic_cast<const Environment&>(context.facts).engine.activities;
}

std::vector<LockRow> locks_of(const VirtualContext& context) {
  return activities_of(context).list_locks(context.session.transaction());
}

catalog::Oid relation_with(const catalog::Catalog& catalog, TreeId tree) {
  for (const catalog::TablePtr& table : catalog.tables()) {
    if (table->tree == tree) {
      return table->oid;
    }
    const auto index = std::ranges::find(table->indexes, tree, &catalog::Index::tree);
    if (index != table->indexes.end()) {
      return index->oid;
    }
  }
  return catalog::kNoOid;
}

// PostgreSQL's name for the kind of thing that is locked. An "object" is a schema, a role, a name,
// a list of grants, or a table that the catalog does not show yet.
std::string_view lock_type(const catalog::Catalog& catalog, const LockRow& lock) {
  if (lock.tree != TreeId{}) {
    return "tuple";
  }
  if (lock.advisory) {
    return "advisory";
  }
  const bool is_oid = lock.object == static_cast<catalog::Oid>(lock.object);
  return is_oid && catalog.find_table(lock.object) != nullptr ? "relation" : "object";
}

std::string_view mode_name(const LockRow& lock) {
  constexpr std::array kModes{"AccessShareLock",  "RowShareLock",
                              "ExclusiveLock",    "AccessExclusiveLock",
                              "RowExclusiveLock", "ShareUpdateExclusiveLock",
                              "ShareLock",        "ShareRowExclusiveLock"};
  if (lock.advisory) {
    return lock.advisory->shared ? "ShareLock" : "ExclusiveLock";
  }
  return kModes.at(raw(lock.mode));
}

// A row has no address, so `page` only tells the listed rows apart.
void lock_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const LockRow& lock : locks_of(context)) {
    const std::string_view type = lock_type(context.catalog, lock);
    const auto only = [&](std::string_view wanted, std::int64_t value) {
      return type == wanted ? Value::of_int(value) : Value::null();
    };
    const std::string_view numbered = lock.advisory ? type : "object";
    rows.add(
        {{"locktype", type},
         {"database", catalog::kDatabase},
         {"relation", type == "tuple" ? Value::of_int(relation_with(context.catalog, lock.tree))
                                      : only("relation", lock.object)},
         {"page", only("tuple", lock.object)},
         {"tuple", only("tuple", 0)},
         {"transactionid", Value::null()},
         {"classid", only(numbered, lock.object >> 32)},
         {"objid", only(numbered, lock.object & UINT32_MAX)},
         {"objsubid",
          only(numbered, lock.advisory ? 1 + static_cast<int>(lock.advisory->is_pair) : 0)},
         {"pid", lock.pid},
         {"mode", mode_name(lock)},
         {"granted", lock.granted}});
  }
}

Value time_or_null(std::int64_t time) { return time == 0 ? Value::null() : Value::of_int(time); }

void set_progress(RowBuilder& rows, const ActivityReport& session) {
  rows.set({{"client_addr", session.client.host},
            {"client_port", session.client.port},
            {"backend_start", time_or_null(session.session_start)},
            {"xact_start", time_or_null(session.transaction_start)},
            {"query_start", time_or_null(session.query_start)},
            {"state_change", time_or_null(session.state_change)},
            {"state", session.state},
            {"query", session.query ? shown_text(*session.query, kShownQueryBytes) : ""},
            {"backend_type", "client backend"}});
  if (session.waits_for != nullptr) {
    rows.set(
        {{"wait_event_type", session.waits_for->type}, {"wait_event", session.waits_for->name}});
  } else if (!session.is_active()) {
    rows.set({{"wait_event_type", "Client"}, {"wait_event", "ClientRead"}});
  }
}

// Each session's oldest ID in one of the lists of who holds the horizon.
class HeldIds {
 public:
  explicit HeldIds(std::vector<txn::PinRegistry::Holder> holders) {
    std::ranges::sort(holders, {}, &txn::PinRegistry::Holder::xmin);
    for (txn::PinRegistry::Holder& holder : holders) {
      ids_.try_emplace(std::move(holder.owner), holder.xmin);
    }
  }

  Value of(std::int32_t pid) const {
    const auto found = ids_.find(holder_name(pid));
    return found == ids_.end() ? Value::null() : Value::of_int(raw(found->second) & UINT32_MAX);
  }

 private:
  absl::flat_hash_map<std::string, TxnId> ids_;
};

bool may_watch(const catalog::Authority& viewer, types::Oid role) {
  return viewer.has_privileges_of(role) || viewer.has_privileges_of(catalog::kReadAllStatsRole);
}

void progress_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const auto& [pid, role, progress] : activities_of(context).list_progress()) {
    if (may_watch(context.facts.authority(), role)) {
      rows.add({{"pid", pid},
                {"relid", progress.subject != 0 ? Value::of_int(progress.subject) : Value::null()},
                {"phase", progress.name},
                {"unit", progress.unit},
                {"done", Value::of_int(progress.done)},
                {"total", Value::of_int(progress.total)},
                {"seconds_left", progress.time_left
                                     ? Value::of_int(*progress.time_left / std::chrono::seconds(1))
                                     : Value::null()}});
    }
  }
}

void activity_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  const catalog::Authority& viewer = context.facts.authority();
  absl::flat_hash_map<std::int32_t, std::string_view> awaited;
  for (const LockRow& lock : locks_of(context)) {
    if (!lock.granted) {
      awaited[lock.pid] = lock_type(context.catalog, lock);
    }
  }
  txn::Store& store = context.session.transaction().store();
  const HeldIds writers(store.open_writers());
  const HeldIds snapshots(store.snapshot_holders());
  for (const ActivityReport& session : activities_of(context).list()) {
    const Settings& settings = session.settings ? *session.settings : *Settings::defaults();
    rows.start({{"datid", catalog::kDatabase},
                {"datname", context.facts.database_name()},
                {"pid", session.pid},
                {"leader_pid", Value::null()},
                {"usesysid", session.role},
                {"usename", viewer.rights().name_of(session.role)},
                {"application_name", *settings.find("application_name")},
                {"client_port", Value::null()},
                {"backend_xid", writers.of(session.pid)},
                {"backend_xmin", snapshots.of(session.pid)},
                {"query_id", Value::null()},
                {"query", "<insufficient privilege>"}});
    if (may_watch(viewer, session.role)) {
      set_progress(rows, session);
      if (session.waits_for_lock && awaited.contains(session.pid)) {
        rows.set({{"wait_event_type", "Lock"}, {"wait_event", awaited[session.pid]}});
      }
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
      {13900, "baton_progress", progress_rows,
       "pid:int4 relid:regclass phase:text unit:text done:int8 total:int8 seconds_left:int8"}));
  tables.push_back(system::make_table(
      {12073, "pg_locks", lock_rows,
       "locktype:text database:oid relation:oid page:int4 tuple:int2 virtualxid:text "
       "transactionid:xid classid:oid objid:oid objsubid:int2 virtualtransaction:text pid:int4 "
       "mode:text granted:bool fastpath:bool waitstart:timestamptz"}));
  tables.push_back(system::make_table(
      {12261, "pg_replication_slots", slot_rows,
       "slot_name:name plugin:name slot_type:text datoid:oid database:name temporary:bool "
       "active:bool active_pid:int4 xmin:xid catalog_xmin:xid restart_lsn:pg_lsn "
       "confirmed_flush_lsn:pg_lsn wal_status:text safe_wal_size:int8 two_phase:bool"}));
}

}  // namespace baton::sql

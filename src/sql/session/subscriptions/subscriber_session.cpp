#include "sql/session/subscriptions/subscriber_session.h"

#include <absl/cleanup/cleanup.h>

#include <set>

#include "base/check.h"
#include "catalog/named_objects.h"
#include "catalog/partitions.h"
#include "sql/ddl/truncate.h"
#include "sql/session/commands/commands.h"
#include "stream/pgoutput.h"

namespace baton::sql::subscriptions {
namespace {

// These overrule any that the first superuser has been given.
Login subscriber_login(std::int32_t pid, const std::string& name) {
  return {.pid = pid,
          .client = {.host = ""},
          .settings = {{"application_name", name},
                       {"role", "none"},
                       {"search_path", ""},
                       {"client_min_messages", "warning"},
                       {"default_transaction_isolation", "read committed"},
                       {"default_transaction_read_only", "off"},
                       {"extra_float_digits", "1"},
                       {"lock_timeout", "0"},
                       {"transaction_timeout", "0"}}};
}

}  // namespace

SubscriberSession::SubscriberSession(Engine& engine, catalog::Subscription subscription)
    : subscription_(std::move(subscription)),
      pid_(engine.subscribers->new_pid()),
      env_(engine, client_, subscriber_login(pid_, subscription_.name)) {
  env_.settings.change([](const Settings& settings) { return settings.for_subscription(); }, false);
  env_.settings.end_transaction(true);
  describe("connecting to the publisher");
}

SubscriberSession::~SubscriberSession() {
  update_status([&](Status& status) { status.sessions.erase(pid_); });
}

void SubscriberSession::update_status(absl::FunctionRef<void(Status&)> change) {
  env_.engine.subscribers->update(subscription_.oid, change);
}

void SubscriberSession::describe(const std::string& work, Oid copied_table) {
  update_status([&](Status& status) { status.sessions[pid_] = copied_table; });
  const auto text = std::make_shared<const std::string>(
      fmt::format("subscription \"{}\": {}", subscription_.name, work));
  env_.activity.update([&](ActivityReport& report) {
    report.state = "active";
    report.query = text;
    report.query_start = report.state_change = types::current_timestamp();
  });
}

void SubscriberSession::begin() {
  if (!env_.block.is_active()) {
    env_.functions.statement_start = types::current_timestamp();
    env_.use_newest_catalog();
    env_.block.ensure_started();
    has_origin_ = false;
  }
}

void SubscriberSession::mark_origin(const catalog::Catalog& catalog) {
  if (!has_origin_ && catalog.has_publications()) {
    env_.transaction.log_message({&stream::kOriginMark, 1});
    has_origin_ = true;
  }
}

void SubscriberSession::work_on(Oid table, absl::FunctionRef<void()> work) {
  env_.refresh_identity();
  is_at_work_ = true;
  const absl::Cleanup end = [this] { is_at_work_ = false; };
  subscription_.run_as_owner ? work() : env_.run_as_owner(table, work);
}

const types::Context& SubscriberSession::parsing() const {
  CHECK(is_at_work_, "a publisher's values would be read with the superuser's rights");
  return env_.functions;
}

void SubscriberSession::commit(absl::FunctionRef<void()> record) try {
  begin();
  env_.transaction.lock_table(subscription_.oid, txn::TableLock::kWrite);
  const catalog::Subscription* newest =
      env_.catalogs.newest_catalog()->find_subscription(subscription_.oid);
  if (newest == nullptr || newest->revision != subscription_.revision) {
    throw subscription_changed();
  }
  record();
  env_.portals.close_opened_after(0);  // A trigger's cursor would run on with our rights.
  env_.block.commit_if_implicit();
} catch (const SqlError& error) {
  if (!error.ends_session) {
    env_.block.fail();
  }
  throw;
}

void SubscriberSession::change_progress(absl::FunctionRef<void(stream::Progress&)> change) {
  commit([&] {
    stream::Progress progress =
        stream::read_progress(env_.transaction.newest_view(), subscription_);
    change(progress);
    stream::write_progress(env_.transaction, subscription_, progress);
  });
}

const catalog::Table& SubscriberSession::find_target(const catalog::Catalog& catalog,
                                                     std::string_view schema,
                                                     std::string_view name) {
  const catalog::Relation found = catalog.find_relation(schema, name, {});
  if (!found) {
    throw SqlError(sqlstate::kUndefinedTable,
                   "logical replication target relation \"{}.{}\" does not exist", schema, name);
  }
  if (found.index != nullptr || !found.table->is_base_table()) {
    throw SqlError(sqlstate::kWrongObjectType,
                   "cannot use relation \"{}.{}\" as logical replication target", schema, name);
  }
  return *found.table;
}

SqlError subscription_changed() {
  return SqlError(sqlstate::kAdminShutdown, "the subscription has been changed").fatal();
}

SqlError table_was_replaced(const catalog::Catalog& catalog, const catalog::Table& table) {
  return {sqlstate::kObjectNotInPrerequisiteState,
          "on the publisher, another table has taken the name \"{}.{}\"",
          catalog.schema_name(table.schema), table.name};
}

bool may_pass_by_itself(const SqlError& error) {
  if (error.is_raised) {
    return false;
  }
  const std::string_view kind = std::string_view(error.state.code).substr(0, 2);
  return (kind == "08" && error.state != sqlstate::kProtocolViolation) || kind == "40" ||
         kind == "53" || kind == "57" || error.state == sqlstate::kObjectInUse;
}

catalog::CatalogPtr for_replica_writes(catalog::CatalogPtr catalog, Oid table) {
  std::vector<const catalog::Table*> tree = catalog::family_of(*catalog, catalog->table(table));
  const std::vector<const catalog::Table*> lineage = catalog::lineage_of(*catalog, *tree.front());
  tree.insert(tree.end(), lineage.begin() + 1, lineage.end());
  std::vector<catalog::ShapeRow> changed;
  for (const catalog::Table* member : tree) {
    if (member->foreign_keys.empty() && member->referenced_by.empty() && member->triggers.empty()) {
      continue;
    }
    const auto shape = std::make_shared<catalog::Table>(*member);
    shape->foreign_keys.clear();
    shape->referenced_by.clear();
    std::erase_if(shape->triggers, [](const catalog::Trigger& trigger) {
      return !trigger.for_each_row || (trigger.state != 'R' && trigger.state != 'A');
    });
    for (catalog::Trigger& trigger : shape->triggers) {
      trigger.state = 'A';
    }
    changed.push_back({shape->oid, catalog::TablePtr(shape)});
  }
  return changed.empty() ? std::move(catalog) : catalog->with(changed);
}

// A stable function may call one that writes.
bool may_write_elsewhere(const catalog::Catalog& catalog, catalog::Table table) {
  table.row_security.policies.clear();
  std::set<Oid> seen{table.oid};
  for (std::vector<Oid> left = catalog::objects_used_by(table); !left.empty();) {
    const Oid used = left.back();
    left.pop_back();
    if (const catalog::Routine* routine = catalog.find_routine(used);
        routine != nullptr && routine->volatility != 'i') {
      return true;
    }
    if (const catalog::Table* type = catalog.find_table(used);
        type != nullptr && seen.insert(used).second) {
      std::ranges::copy(catalog::objects_used_by(*type), std::back_inserter(left));
    }
  }
  return !table.triggers.empty();
}

void truncate_as_replica(Environment& env, std::vector<Oid> tables, const ast::Truncate& options) {
  const ddl::Context context = ddl_context(env);
  ddl::Edit edit(context);
  edit.lock_together(tables);
  std::vector<catalog::Table> shapes;
  for (const Oid table : tables) {
    if (!edit.lock(table)) {
      continue;
    }
    edit.lock_family(table);
    for (const catalog::CatalogPtr newest = edit.catalog();
         const catalog::Table* member : catalog::family_of(*newest, newest->table(table))) {
      if (std::ranges::count(shapes, member->oid, &catalog::Table::oid) == 0) {
        shapes.push_back(*member);
      }
    }
  }
  ddl::empty_tables(edit, std::move(shapes), options);
}

}  // namespace baton::sql::subscriptions

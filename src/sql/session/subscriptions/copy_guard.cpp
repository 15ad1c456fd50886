#include "sql/session/subscriptions/copy_guard.h"

#include "catalog/partitions.h"
#include "runtime/task.h"
#include "sql/ddl/edit.h"
#include "sql/session/commands/commands.h"
#include "sql/session/subscriptions/shared_rows.h"
#include "sql/session/subscriptions/subscriber_session.h"
#include "stream/remote_slot.h"
#include "stream/remote_tables.h"
#include "txn/archive_slot.h"
#include "txn/slots.h"
#include "txn/store.h"

namespace baton::sql::subscriptions {
namespace {

// PostgreSQL's subscribers report every ten seconds at least.
constexpr Duration kLongestWaitForFollowers = std::chrono::seconds(15);

// Its waiting changes are older than the copy, and would overwrite that.
void require_no_backlog_elsewhere(Environment& env, const catalog::Catalog& catalog,
                                  const catalog::Subscription& subscription,
                                  const catalog::Table& table) {
  const txn::View view = env.transaction.newest_view();
  for (const catalog::Subscription& other : catalog.subscriptions()) {
    const stream::TableHistory history = stream::read_history(view, other);
    const auto departure = history.departures.find(table.oid);
    if (other.oid != subscription.oid && departure != history.departures.end() &&
        stream::read_progress(view, other).passed < departure->second.noticed_at) {
      throw SqlError(sqlstate::kObjectInUse,
                     R"(subscription "{}" may still have changes for table "{}")", other.name,
                     table.name)
          .with_hint("Let it catch up first, or drop it.");
    }
  }
}

void require_copy_can_follow(const catalog::Catalog& catalog,
                             const catalog::Subscription& subscription,
                             stream::Publisher& publisher, const std::set<Oid>& tables) {
  stream::confirmed_position(publisher, subscription.slot);  // Throws if the slot is gone.
  for (const stream::RemoteTable& remote :
       stream::list_remote_tables(publisher, subscription.publications)) {
    const catalog::Table& table =
        SubscriberSession::find_target(catalog, remote.schema, remote.name);
    for (const std::string& column : remote.columns) {
      if (tables.contains(table.oid) && !table.find_column(column)) {
        throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                       R"(table "{}" cannot be copied, since it lacks the column "{}")", table.name,
                       column);
      }
    }
  }
}

}  // namespace

bool may_get_own_rows(const catalog::Catalog& catalog, const catalog::Subscription& subscription,
                      Oid oid) {
  const catalog::Table* table = catalog.find_table(oid);
  const auto is_published = [](const catalog::Table* each) { return !each->listings.empty(); };
  return !subscription.any_origin && table != nullptr &&
         std::ranges::any_of(relatives_of(catalog, *table), is_published);
}

void require_only_feed(Environment& env, const catalog::Subscription& subscription,
                       const catalog::Table& table) {
  require_no_other_feed(env, subscription, table, sqlstate::kObjectInUse,
                        "Mend its rows by hand, and use keep_rows.");
}

void prepare_to_copy_again(Environment& env, const catalog::Subscription& subscription,
                           stream::Publisher& publisher, const stream::TableSources& listed,
                           Wishes& wishes) {
  const ddl::Context context = ddl_context(env);
  ddl::Edit edit(context);
  const catalog::CatalogPtr newest = edit.catalog();
  const auto starts = stream::read_table_starts(env.transaction.newest_view(), subscription);
  std::set<Oid> copied;
  for (const ast::QualifiedName& name : wishes.copy_again) {
    copied.insert(edit.resolve_table(*newest, name).oid);
  }
  for (std::size_t next = 0; next < wishes.copy_again.size(); ++next) {
    const catalog::Table& table = edit.resolve_table(*newest, wishes.copy_again[next]);
    for (const catalog::Table* relative : relatives_of(*newest, table)) {
      // Of a table that has left, only the relatives that take its place are copied.
      if (!listed.contains(table.oid) &&
          (!listed.contains(relative->oid) || starts.contains(relative->oid))) {
        continue;
      }
      require_no_backlog_elsewhere(env, *newest, subscription, *relative);
      if (listed.contains(relative->oid) && copied.insert(relative->oid).second) {
        wishes.copy_again.push_back(
            {.schema = newest->schema_name(relative->schema), .name = relative->name});
        edit.notice(R"(table "{}" shares rows with "{}", and is copied again too)", relative->name,
                    table.name);
      }
    }
  }
  require_copy_can_follow(*newest, subscription, publisher, copied);
}

void await_own_rows_delivered(Environment& env, const catalog::Subscription& subscription) {
  if (subscription.any_origin || !env.catalogs.newest_catalog()->has_publications()) {
    return;
  }
  txn::Store& store = env.engine.store;
  const Lsn last_commit = env.transaction.newest_view().position();
  for (const Deadline end = after(kLongestWaitForFollowers);;
       runtime::sleep_for(std::chrono::milliseconds(20), runtime::Interruptible::kYes)) {
    const auto slots = store.slots().list();
    const auto behind = std::ranges::find_if(slots, [&](const auto& each) {
      return each.slot.name != txn::kArchiveSlot && each.slot.confirmed < last_commit;
    });
    if (behind == slots.end()) {
      return;
    }
    if (Clock::now() > end) {
      throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                     R"(slot "{}" has yet to deliver rows that were written here)",
                     behind->slot.name)
          .with_detail("With origin = none, they would be emptied here and never come back.")
          .with_hint("Let its consumer catch up first.");
    }
  }
}

bool hold_own_rows(Environment& env, const catalog::Subscription& subscription,
                   const std::set<Oid>& tables) {
  const catalog::CatalogPtr newest = env.catalogs.newest_catalog();
  std::vector<const catalog::Table*> held;
  for (const Oid table : tables) {
    if (may_get_own_rows(*newest, subscription, table)) {
      std::ranges::copy(catalog::family_of(*newest, newest->table(table)),
                        std::back_inserter(held));
    }
  }
  if (held.empty()) {
    return false;
  }
  await_own_rows_delivered(env, subscription);  // So a consumer that is away holds up no writer.
  for (const catalog::Table* table : held) {
    env.transaction.lock_table(table->oid, txn::TableLock::kShare);
  }
  await_own_rows_delivered(env, subscription);
  return true;
}

OwnRowsGuard::OwnRowsGuard(Environment& env, const catalog::Subscription& subscription,
                           const stream::TableSources& tables,
                           absl::FunctionRef<void()> take_snapshot) {
  const catalog::CatalogPtr newest = env.catalogs.newest_catalog();
  std::set<Oid> emptied;
  for (const auto& [oid, source] : tables) {
    if (!may_get_own_rows(*newest, subscription, oid)) {
      continue;
    }
    const catalog::Table& table = newest->table(oid);
    // A table that is only listed has not been emptied, and its source is assumed.
    const bool was_emptied = source.basis == stream::TableSource::Basis::kKnown;
    if (was_emptied) {
      emptied.insert(oid);
    } else {
      std::ranges::transform(relatives_of(*newest, table), std::back_inserter(watched_[oid]),
                             &catalog::Table::oid);
    }
    if (was_emptied || table.declared_primary_key() == nullptr) {
      exposed_.insert(oid);
    }
  }
  if (!watched_.empty()) {
    removals_.emplace(env.engine.store);
  }
  hold_own_rows(env, subscription, emptied);
  take_snapshot();
  std::erase_if(exposed_, [&](Oid table) { return !has_rows_from(env, table, {table}); });
  // What is written to an empty table from here on is not in the snapshot.
  std::erase_if(watched_, [&](const auto& each) {
    const bool is_empty = !has_rows_from(env, each.first, {each.first});
    if (is_empty && may_have_come_back(each.first)) {
      exposed_.insert(each.first);
    }
    return is_empty;
  });
  if (watched_.empty()) {
    removals_.reset();
  }
}

bool OwnRowsGuard::may_have_come_back(Oid table) {
  const auto found = watched_.find(table);
  return exposed_.contains(table) ||
         (removals_ && found != watched_.end() && removals_->include_any(found->second));
}

}  // namespace baton::sql::subscriptions

#include "sql/session/subscriptions/shared_rows.h"

#include "catalog/partitions.h"
#include "sql/ddl/edit.h"
#include "sql/ddl/table_data.h"
#include "sql/session/commands/commands.h"
#include "sql/session/subscriptions/subscriber_session.h"

namespace baton::sql::subscriptions {

std::vector<const catalog::Table*> relatives_of(const catalog::Catalog& catalog,
                                                const catalog::Table& table) {
  std::vector<const catalog::Table*> relatives = catalog::family_of(catalog, table);
  std::ranges::copy(catalog::lineage_of(catalog, table), std::back_inserter(relatives));
  return relatives;
}

void require_no_other_feed(Environment& env, const catalog::Subscription& subscription,
                           const catalog::Table& table, SqlState state, std::string_view hint) {
  const catalog::CatalogPtr newest = env.catalogs.newest_catalog();
  const std::vector<const catalog::Table*> relatives = relatives_of(*newest, table);
  for (const catalog::Subscription& other : newest->subscriptions()) {
    if (other.oid == subscription.oid) {
      continue;
    }
    const auto starts = stream::read_table_starts(env.transaction.newest_view(), other);
    if (std::ranges::any_of(relatives, [&](auto* each) { return starts.contains(each->oid); })) {
      throw SqlError(state, R"(table "{}" also has rows of subscription "{}")", table.name,
                     other.name)
          .with_hint(std::string(hint));
    }
  }
}

TruncationReach reach_of_truncation(Environment& env, const catalog::Subscription& subscription,
                                    const stream::TableStarts& starts, std::vector<Oid> named,
                                    absl::FunctionRef<bool(Oid above, Oid named)> has_other_rows) {
  const ddl::Context context = ddl_context(env);
  ddl::Edit edit(context);
  edit.lock_together(named);
  TruncationReach reach;
  for (const Oid oid : named) {
    if (!edit.lock(oid)) {
      continue;
    }
    edit.lock_family(oid);
    const catalog::CatalogPtr newest = edit.catalog();
    const auto family = catalog::family_of(*newest, newest->table(oid));
    const auto is_filled = [&](const catalog::Table* member) {
      return !member->partitioning && ddl::has_rows(edit, member->oid);
    };
    const auto shares_it = [&](const catalog::Table* above) {
      return starts.contains(above->oid) && std::ranges::count(named, above->oid) == 0 &&
             std::ranges::any_of(family, is_filled) && has_other_rows(above->oid, oid);
    };
    if (std::ranges::any_of(catalog::lineage_of(*newest, newest->table(oid)), shares_it)) {
      reach.shared.push_back(oid);
      continue;
    }
    std::set<Oid> kept;  // Emptying one of these would take a spared row.
    for (const catalog::Table* member : family) {
      if (starts.contains(member->oid) && std::ranges::count(named, member->oid) == 0 &&
          ddl::has_rows(edit, member->oid)) {
        reach.spared.emplace(oid, member->oid);
        for (const catalog::Table* relative : relatives_of(*newest, *member)) {
          kept.insert(relative->oid);
        }
      }
    }
    for (const catalog::Table* member : family) {
      if (kept.contains(member->oid)) {
        continue;
      }
      reach.emptied.push_back(member->oid);
      if (is_filled(member)) {
        require_no_other_feed(env, subscription, *member, sqlstate::kObjectNotInPrerequisiteState,
                              "The publisher has truncated it. Delete that publisher's rows here, "
                              "make the other changes of its transaction, and then SKIP it. "
                              "If the table is then said to differ, refresh with keep_rows.");
      }
    }
  }
  return reach;
}

bool has_rows_from(Environment& env, Oid table, const std::set<Oid>& names) {
  const ddl::Context context = ddl_context(env);
  ddl::Edit edit(context);
  const catalog::CatalogPtr newest = edit.catalog();
  const catalog::Table* own = newest->find_table(table);
  const auto is_named = [&](const catalog::Table* each) { return names.contains(each->oid); };
  return own != nullptr &&
         std::ranges::any_of(catalog::family_of(*newest, *own), [&](const catalog::Table* member) {
           if (std::ranges::none_of(catalog::lineage_of(*newest, *member), is_named)) {
             return false;
           }
           env.transaction.lock_table(member->oid, txn::TableLock::kWrite);
           return edit.catalog()->find_table(member->oid) != nullptr &&
                  ddl::has_rows(edit, member->oid);
         });
}

}  // namespace baton::sql::subscriptions

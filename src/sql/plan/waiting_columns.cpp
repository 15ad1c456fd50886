#include "sql/plan/waiting_columns.h"

#include <algorithm>

#include "catalog/column_set.h"
#include "catalog/partitions.h"

namespace baton::sql::plan {
namespace {

bool is_read_by_policy(const catalog::Table& table, catalog::ColumnPosition column) {
  const auto reads = [&](const catalog::Dependency& use) {
    return use.relation == table.oid && catalog::contains(use.columns, column);
  };
  return table.row_security.enabled &&
         std::ranges::any_of(table.row_security.policies, [&](const catalog::Policy& policy) {
           return std::ranges::any_of(policy.of_old_rows.uses, reads) ||
                  std::ranges::any_of(policy.of_new_rows.uses, reads);
         });
}

bool gives_stored_rows_to_trigger(const catalog::Table& table) {
  return std::ranges::any_of(table.triggers, [](const catalog::Trigger& trigger) {
    return (trigger.events & (catalog::kUpdateChange | catalog::kDeleteChange)) != 0;
  });
}

// Those of its partitions too.
std::vector<WaitingColumn> waiting_in(const catalog::Catalog& catalog,
                                      const catalog::Table& table) {
  std::vector<WaitingColumn> found;
  for (const catalog::Table* member : catalog::family_of(catalog, table)) {
    for (std::size_t at = 0; at < member->columns.size(); ++at) {
      if (member->columns[at].postponed) {
        found.push_back({member, static_cast<catalog::ColumnPosition>(at)});
      }
    }
  }
  return found;
}

}  // namespace

std::vector<WaitingColumn> find_waiting_columns(const Plan& plan) {
  std::vector<WaitingColumn> found;
  for (const catalog::Need& need : plan.statement.needs) {
    for (WaitingColumn& waiting : waiting_in(*plan.catalog, *need.table)) {
      const auto named = need.table->find_column(waiting.table->columns[waiting.column].name);
      const bool is_read = named && need.privilege == catalog::kSelect &&
                           std::ranges::count(need.columns, *named) != 0;
      if (is_read || (named && is_read_by_policy(*need.table, *named))) {
        waiting.only_for_policy = !is_read && need.through_view == catalog::kNoOid;
        found.push_back(waiting);
      }
    }
  }
  for (const catalog::Oid oid : plan.written_tables) {
    const catalog::Table& table = plan.catalog->table(oid);
    std::ranges::copy_if(waiting_in(*plan.catalog, table), std::back_inserter(found),
                         [&](const WaitingColumn& waiting) {
                           return gives_stored_rows_to_trigger(table) ||
                                  gives_stored_rows_to_trigger(*waiting.table);
                         });
  }
  return found;
}

}  // namespace baton::sql::plan

// Whose rows lie in a table. A row does not say where it came from, so this goes by the names that
// subscriptions follow, and by the partitions here.
#pragma once

#include <absl/functional/function_ref.h>

#include <set>

#include "sql/session/environment.h"
#include "stream/progress.h"

namespace baton::sql::subscriptions {

// The table, and all above and below it. A row that is sent under the name of any of these may lie
// in the table, or is emptied with it.
std::vector<const catalog::Table*> relatives_of(const catalog::Catalog& catalog,
                                                const catalog::Table& table);

// Throws, with that state and hint, if another subscription follows one of the table's relatives.
void require_no_other_feed(Environment& env, const catalog::Subscription& subscription,
                           const catalog::Table& table, SqlState state, std::string_view hint);

struct TruncationReach {
  std::vector<catalog::Oid> emptied;
  // For a named table, a partition with rows that is followed under its own name, and not named.
  std::multimap<catalog::Oid, catalog::Oid> spared;
  // Named tables that are not emptied, since rows that came under the name of one above may be
  // there.
  std::vector<catalog::Oid> shared;
};

// Locks the tables that a streamed TRUNCATE names, and finds what it is sure to cover. Throws 55000
// if that may hold another subscription's rows. `has_other_rows` says whether a followed table
// above a named one may have rows that are not that one's.
TruncationReach reach_of_truncation(
    Environment& env, const catalog::Subscription& subscription, const stream::TableStarts& starts,
    std::vector<catalog::Oid> named,
    absl::FunctionRef<bool(catalog::Oid above, catalog::Oid named)> has_other_rows);

// Whether the table holds rows that may have come under one of those names. It may lock the table.
bool has_rows_from(Environment& env, catalog::Oid table, const std::set<catalog::Oid>& names);

}  // namespace baton::sql::subscriptions

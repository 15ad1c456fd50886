// Makes sure that copy_again empties only what the copy will bring back.
//
// The caller of the first two holds the lock on the subscription's OID. After an error it rolls
// back.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "sql/session/environment.h"
#include "sql/session/subscriptions/options.h"
#include "stream/progress.h"
#include "stream/publisher.h"
#include "stream/removals.h"

namespace baton::sql::subscriptions {

// Call before the tables are emptied. Adds to `wishes.copy_again` every `listed` table whose rows
// may lie in one of them, or that takes the place of one.
// Throws 55000 if no copy could follow, and 55006 if another subscription
// still has changes for one.
void prepare_to_copy_again(Environment& env, const catalog::Subscription& subscription,
                           stream::Publisher& publisher, const stream::TableSources& listed,
                           Wishes& wishes);

// Throws 55006 if emptying the table would take another subscription's rows.
void require_only_feed(Environment& env, const catalog::Subscription& subscription,
                       const catalog::Table& table);

// Whether the publisher may have rows of the table from here, whose changes it does not send back.
bool may_get_own_rows(const catalog::Catalog& catalog, const catalog::Subscription& subscription,
                      catalog::Oid oid);

// With origin = none, rows that were written here come back only in the copy, so the publisher must
// have them by then. This waits some seconds for every slot here to pass them, and otherwise throws
// 55000. It proves that only while the tables are locked.
void await_own_rows_delivered(Environment& env, const catalog::Subscription& subscription);

// Call before the snapshot for a copy that takes the place of the tables' rows. Returns whether
// rows that are written here come back in it. They have then been delivered, and the tables take no
// more until the caller's transaction ends, which must be the one that copies.
bool hold_own_rows(Environment& env, const catalog::Subscription& subscription,
                   const std::set<catalog::Oid>& tables);

// With origin = none, the publisher may have rows from here, whose later changes it never sends
// back. This tells whether a copy may bring such rows back unnoticed.
class OwnRowsGuard {
 public:
  // Runs `take_snapshot` for a copy of the `tables`, in the caller's transaction. A table that is
  // copied again takes no write until this side's have been delivered and the snapshot is taken.
  OwnRowsGuard(Environment& env, const catalog::Subscription& subscription,
               const stream::TableSources& tables, absl::FunctionRef<void()> take_snapshot);

  // Call once all of the table's copy has been inserted. Thread-safe.
  bool may_have_come_back(catalog::Oid table);

 private:
  std::set<catalog::Oid> exposed_;
  // Tables that had rows and a key, each with its relatives. A row that is still here when the copy
  // brings it is a duplicate, so only those that go meanwhile matter.
  std::map<catalog::Oid, std::vector<catalog::Oid>> watched_;
  std::optional<stream::Removals> removals_;
};

}  // namespace baton::sql::subscriptions

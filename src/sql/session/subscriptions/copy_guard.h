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

// Call once they are emptied, and so locked. With origin = none, rows that were written here come
// back only in the copy, so the publisher must have them by then. This waits some seconds for every
// slot here to pass them, and otherwise throws 55000.
void await_own_rows_delivered(Environment& env, const catalog::Subscription& subscription);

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

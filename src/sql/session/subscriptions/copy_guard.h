// Makes sure that copy_again empties only what the copy will bring back.
//
// The caller of the first two holds the lock on the subscription's OID. After an error it rolls
// back.
#pragma once

#include <set>

#include "sql/session/environment.h"
#include "sql/session/subscriptions/options.h"
#include "stream/progress.h"
#include "stream/publisher.h"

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

// Runs `take_snapshot` for a copy of the `tables`, in the caller's transaction. With origin = none,
// the publisher may have rows from here, whose later changes it never sends back. So a table that
// is copied again takes no write until those have been delivered and the snapshot is taken. Returns
// the tables with rows that the copy may bring back unnoticed.
std::set<catalog::Oid> take_snapshot_for_copy(Environment& env,
                                              const catalog::Subscription& subscription,
                                              const stream::TableSources& tables,
                                              absl::FunctionRef<void()> take_snapshot);

}  // namespace baton::sql::subscriptions

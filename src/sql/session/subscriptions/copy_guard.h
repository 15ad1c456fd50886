// Makes sure that copy_again empties only what the copy will bring back.
//
// The caller holds the lock on the subscription's OID. After an error it rolls back.
#pragma once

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

}  // namespace baton::sql::subscriptions

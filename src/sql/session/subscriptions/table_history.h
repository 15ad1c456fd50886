// Reads and writes a subscription's stream::TableHistory in a session's transaction.
#pragma once

#include "sql/session/environment.h"
#include "stream/progress.h"

namespace baton::sql::subscriptions {

stream::TableHistory find_history(Environment& env, const catalog::Subscription& subscription);
// The caller holds a lock on the subscription's OID.
void keep_history(Environment& env, const catalog::Subscription& subscription,
                  const stream::TableHistory& history);

}  // namespace baton::sql::subscriptions

// Keeps a subscription's stream::TableHistory: in its tree, or before cluster version 5 only in the
// primary's memory. A new primary then knows none, and stops where it would need one.
#pragma once

#include "sql/session/environment.h"
#include "stream/progress.h"

namespace baton::sql::subscriptions {

stream::TableHistory find_history(Environment& env, const catalog::Subscription& subscription);
// The caller holds a lock on the subscription's OID. What is in memory outlasts a rollback.
void keep_history(Environment& env, const catalog::Subscription& subscription,
                  const stream::TableHistory& history);

}  // namespace baton::sql::subscriptions

// One connection's worth of a subscription: it checks the slot, copies new tables, and then follows
// the stream until something fails.
#pragma once

#include "sql/session/subscriptions/subscriber_session.h"

namespace baton::sql::subscriptions {

// Returns the pause before the next attempt, or nothing if the subscription is disabled or gone.
// It reports failures, and throws only one that ends its session or keeps it from having one.
std::optional<Duration> attempt_to_follow(Engine& engine, Oid oid);

}  // namespace baton::sql::subscriptions

// A subscription's state, as every node tells it.
//
// Invariant: it is `following` only if, as of the asking snapshot, it has not stopped and no table
// is in doubt, unproven or awaiting a verdict. What that rests on is stored with the position that
// it holds for.
#pragma once

#include "sql/session/subscriptions/subscriber_session.h"

namespace baton::sql::subscriptions {

// For the first attempt on a new primary, which goes on from where the last had stopped.
void resume_standing(SubscriberSession& session);

// Stores what the subscription's Status says, if that is new. Call under the subscription's lock.
void keep_standing(SubscriberSession& session);

// For one that is enabled, and has no error to show.
std::string_view state_without_error(Engine& engine, const txn::View& view,
                                     const catalog::Catalog& catalog,
                                     const catalog::Subscription& subscription, bool is_copying);

}  // namespace baton::sql::subscriptions

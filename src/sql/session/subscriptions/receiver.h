// Feeds an Applier from a stream that has been started, decides when it commits, and tells the
// publisher what is saved.
#pragma once

#include "sql/session/subscriptions/applier.h"
#include "stream/publisher.h"

namespace baton::sql::subscriptions {

[[noreturn]] void receive_changes(SubscriberSession& session, stream::Publisher& publisher,
                                  Applier& applier);

}  // namespace baton::sql::subscriptions

// Copies the tables that a subscription does not have yet, all from one snapshot of the publisher,
// on several cores.
//
// A table is copied in one transaction, which also records its start. A large one that is empty is
// copied in ranges instead, while Subscription::filling keeps other writers and publications out.
// So no change stream ever has a part of a copy, or the truncation that takes it back.
//
// A copy that takes the place of rows empties its table in that one transaction, together with the
// tables that share those rows. So they stay until the new ones are whole.
#pragma once

#include "sql/session/subscriptions/subscriber_session.h"
#include "stream/remote_slot.h"

namespace baton::sql::subscriptions {

// Takes the publisher's present tables as the sources of those that have none, as after an upgrade.
void record_missing_sources(SubscriberSession& session, stream::Publisher& publisher,
                            const stream::TableStarts& starts, const stream::TableSources& sources);

// Those whose start is kAwaitsCopy. If it throws, the tables that were finished stay so.
void copy_new_tables(SubscriberSession& session, stream::Publisher& publisher,
                     const stream::TableStarts& starts, const stream::TableSources& sources,
                     stream::TimelineWatch& timeline);

// Empties the tables of a copy that was cut short.
void empty_unfinished_tables(Environment& env, const catalog::Subscription& subscription);
// The same in a transaction of its own, which lets other writers in again.
void discard_unfinished_copies(SubscriberSession& session);

}  // namespace baton::sql::subscriptions

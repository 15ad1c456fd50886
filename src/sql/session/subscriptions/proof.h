// Compares unproven tables by itself, while they go on taking changes. One that is equal is proven
// again, and any other stops the subscription. journal/proven-tables.md has the design.
//
// Invariant: a verdict counts only if the table has had no unsafe change since before the
// comparison's snapshot. Status::being_proved has those that have not.
#pragma once

#include "sql/session/subscriptions/fingerprint.h"
#include "sql/session/subscriptions/subscriber_session.h"

namespace baton::sql::subscriptions {

// Empty if the table is proven. It sees a change here before the subscription has.
std::string reason_to_prove(const Fingerprint& fingerprint, const catalog::Catalog& catalog);

// Whether a doubt with that reason is a proof's. Its table has been watched all along.
bool is_from_proof(const std::string& reason);
// Takes the table to be right, without the partitions that had left it by that catalog. `earlier`
// is the fingerprint from before then.
void accept_as_proven(Fingerprint& fingerprint, const Fingerprint& earlier,
                      const catalog::Catalog& catalog, const catalog::Table& table);

// For an unsafe change. A comparison that is reading nothing else ends.
void void_proof(SubscriberSession& session, Oid table);

// One round, for a fiber of its own. It throws nothing: what is left is for the next.
void prove_tables(Engine& engine, Oid subscription);

// A table that a proof has stopped is compared again once either side's definition of it is
// another, since a migration may have been half done.
void reopen_changed_tables(SubscriberSession& session, stream::Publisher& publisher);

}  // namespace baton::sql::subscriptions

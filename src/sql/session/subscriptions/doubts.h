// Tables that a subscription cannot prove to be as the publisher has them.
//
// Invariant: while it has one, it applies nothing, except to bring a comparison to its snapshot. A
// doubt is stored, and only adopt_source() lifts it: for a new copy, a clean comparison, or the
// operator's word.
//
// Whoever calls a function that writes holds a lock on the subscription's OID.
#pragma once

#include "sql/session/environment.h"
#include "sql/session/subscriptions/fingerprint.h"
#include "sql/session/subscriptions/options.h"
#include "stream/progress.h"

namespace baton::sql::subscriptions {

// The `reason` completes: table "t" may differ from the publisher's: ... None lifts the doubt.
void doubt_table(Environment& env, const catalog::Subscription& subscription, catalog::Oid table,
                 std::string_view reason);

// Takes the table's rows to be those of that origin. Without a fingerprint, it is given the next
// that take_missing_fingerprints() finds.
void adopt_source(Environment& env, const catalog::Subscription& subscription, catalog::Oid table,
                  const Origin& origin);

// Leaves out tables that have been dropped here, or that await a copy. One that has left the
// subscription stays in doubt, since it may lack changes from before.
stream::Doubts find_doubts(const txn::View& view, const catalog::Catalog& catalog,
                           const catalog::Subscription& subscription);

// 55000, with the command that copies them again. There is at least one.
SqlError stop_for(const stream::Doubts& doubts, const catalog::Catalog& catalog,
                  const catalog::Subscription& subscription);
// Whether it came from there.
bool is_stop_for_doubts(const SqlError& error);

// 55000, for a Baton publisher's ALTER TABLE that has changed values. A SKIP passes it. So does a
// comparison, for which the table is doubted.
SqlError stop_for_rewrite(const std::string& schema, const std::string& table);
// Whether it came from there, or from stop_for().
bool lets_comparison_pass(const SqlError& error);

// Adds that command to the hint of any other stop at a table.
void offer_copy(SqlError& error, const catalog::Catalog& catalog,
                const catalog::Subscription& subscription, catalog::Oid table);

// Carries out a refresh's copy_again and keep_rows. A named table that is not `listed` any more is
// given up, with its waiting changes.
void settle_doubts(Environment& env, const catalog::Subscription& subscription,
                   const Wishes& wishes, const stream::TableSources& listed);

}  // namespace baton::sql::subscriptions

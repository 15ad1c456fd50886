// What each change to a table's source means for the table here. A change is known from two looks,
// or from a Baton publisher's marker.
//
// A change that is not known to be safe makes the table unproven. A function throws Doubt only
// where going on would store a wrong row.
#pragma once

#include "sql/session/subscriptions/counterparts.h"
#include "stream/lookout.h"
#include "stream/pginput.h"

namespace baton::sql::subscriptions {

// Throws 55000 if a published root has a partition whose changes are never sent.
void require_logged_parts(const stream::TableLook& look);

// Takes a later look, which differs from the fingerprint's. The caller has opened a window.
void take_look(Fingerprint& fingerprint, stream::TableLook look, bool goes_via_roots,
               const catalog::Catalog& catalog, stream::Lookout& lookout);

// For a change of the list of publications, with looks under both lists.
void take_other_list(Fingerprint& fingerprint, const stream::TableLook& before,
                     const stream::TableLook& after);

// Returns whether the same change is now owed here.
bool take_marker(Fingerprint& fingerprint, const stream::input::SourceMarker& marker, Lsn commit,
                 const catalog::Catalog& catalog);

// Call at the end of a PostgreSQL transaction that has truncated the table, and then `added` rows.
// Returns whether it has counted the rows there, which needs a window.
bool take_truncation(Fingerprint& fingerprint, Oid remote, std::int64_t added, bool gets_all_rows,
                     stream::Lookout& lookout);

// Call before PostgreSQL's first change to that partition in a stream is applied. Returns whether
// it has counted the rows there, which needs a longer window.
bool take_first_change(Fingerprint& fingerprint, Oid partition, stream::Xid transaction,
                       stream::Lookout& lookout);

// Call when the stream has reached the window's end.
void judge_window(Fingerprint& fingerprint);

// For a PostgreSQL relation. Columns may have had each other's names between two looks.
void judge_sent_columns(Fingerprint& fingerprint, const stream::input::Relation& remote);

struct NumberedColumns {
  // A name is left out if it was given and taken again between two looks.
  std::map<std::string, std::uint16_t> numbers;
  bool holds_for_all = true;  // Otherwise each transaction must be judged.
};
// For a PostgreSQL relation's columns, as they were for that transaction.
NumberedColumns number_columns(const Fingerprint& fingerprint,
                               const stream::input::Relation& remote, stream::Xid transaction);

}  // namespace baton::sql::subscriptions

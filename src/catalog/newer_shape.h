// Where a snapshot's catalog meets the newest one. README.md lists which of the two gives what, and
// these say whether the mixture is sound.
#pragma once

#include "catalog/catalog.h"

namespace baton::catalog {

// The newest shape of a table, fit to take its place in `snapshot`. Null if it is gone, if the rows
// have moved, if a name, a type, a key or its bounds have changed, or if it names what the snapshot
// lacks. Its list of partitions stays the snapshot's.
//
// An index that the snapshot lacks is kept but not read, since it has no entries for old versions.
// Nor are plans told of a newer CHECK or NOT NULL, which old versions need not obey.
// The revision stays the snapshot's, so that the transaction's own DDL still finds it outdated.
TablePtr adapt_newer_shape(const Catalog& snapshot, const Catalog& newest, Oid table);

// Whether a name that finds `seen` in the snapshot now finds another relation. A write to it would
// then be lost to everyone who uses that name.
bool has_lost_its_name(const Catalog& snapshot, const Catalog& newest, const Table& seen,
                       SearchPath path);

// Whether the routine still exists, and does what `seen` does with the same role's rights.
bool runs_as_before(const Routine& seen, const Catalog& newest);

// Whether a grant on the relation or routine as it is now gives away all that it shows in the
// snapshot, itself or through the partitions, relations and routines under it.
bool shows_no_more(Oid object, const Catalog& snapshot, const Catalog& newest);

// Whether the functions and views that the snapshot's policies of the table use are still the same.
bool policies_decide_as_before(const Table& table, const Catalog& snapshot, const Catalog& newest);

}  // namespace baton::catalog

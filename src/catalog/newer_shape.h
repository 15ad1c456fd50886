// A writer must keep a table's newest indexes and constraints, but under REPEATABLE READ it reads
// the rows of its snapshot. This says whether one shape can do both.
#pragma once

#include "catalog/catalog.h"

namespace baton::catalog {

// `newest`, fit to take the place of its table in `snapshot`. Null if the rows have moved, or a
// name, a type or a key has changed.
//
// An index that the snapshot lacks is kept but not read, since it has no entries for old versions.
// The revision stays the snapshot's, so that the transaction's own DDL still finds it outdated.
TablePtr adapt_newer_shape(const Catalog& snapshot, const Table& newest);

}  // namespace baton::catalog

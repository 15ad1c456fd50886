// Works out again whatever an earlier release derived from rows with something that has since been
// corrected (corrections.h): indexes, generated columns, and the validity of checks.
//
// Invariant: a shape in this release's format has nothing outdated but what it marks as postponed
// (catalog/postponed.h), and no rows outside their partitions unless it says so.
#pragma once

#include <vector>

#include "sql/ddl/ddl.h"

namespace baton::sql::ddl {

// The tables that a node waits for before it takes a client. They are the outdated ones, as far as
// the primary is sure to upgrade them and can store that it has.
std::vector<catalog::Oid> awaited_tables(const catalog::Catalog& catalog, txn::Store& store);

// No row is lost, and none makes this fail. An index or check that the rows no longer fit is marked
// as not valid, with a warning. A part that cannot be done now, as for lack of room, is postponed
// until this is called again.
void upgrade_table(catalog::Oid table, const Context& context);

}  // namespace baton::sql::ddl

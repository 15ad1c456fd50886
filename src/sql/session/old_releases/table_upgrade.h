// Works out again whatever an earlier release derived from rows with something that has since been
// corrected (corrections.h): indexes, generated columns, and the validity of checks.
//
// Invariant: a shape in this release's format has nothing outdated but what it marks as postponed
// (catalog/postponed.h). Saving a shape gives it at least kCommonShapeFormat, so no other statement
// may run until no table is outdated by that.
#pragma once

#include <vector>

#include "sql/ddl/ddl.h"

namespace baton::sql::ddl {

// By the corrections up to that format.
std::vector<catalog::Oid> outdated_tables(const catalog::Catalog& catalog, std::uint32_t up_to);

// No row is lost, and none makes this fail. An index or check that the rows no longer fit is marked
// as not valid, with a warning. A part that cannot be done now, as for lack of room, is postponed
// until this is called again.
void upgrade_table(catalog::Oid table, const Context& context);

}  // namespace baton::sql::ddl

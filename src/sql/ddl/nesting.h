// The limits on how deeply the catalog's objects nest.
//
// Invariant: no saved shape exceeds them. So whatever walks a type's fields or a table's partitions
// may recurse, and ends soon.
#pragma once

#include "catalog/catalog.h"

namespace baton::sql::ddl {

// Throws 54001 if the catalog would exceed a limit with this shape in it.
void require_shallow_nesting(const catalog::Catalog& catalog, const catalog::Table& shape);

}  // namespace baton::sql::ddl

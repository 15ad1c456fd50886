// Gives an extension's functions this release's bodies (catalog/extensions.h).
//
// Invariant: a snapshot has either the former body and all that was derived with it, or neither.
#pragma once

#include <vector>

#include "sql/ddl/ddl.h"

namespace baton::sql::ddl {

// Returns the tables that the same transaction must then upgrade (table_upgrade.h).
std::vector<catalog::Oid> replace_former_bodies(const Context& context);

}  // namespace baton::sql::ddl

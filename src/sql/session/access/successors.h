// No REVOKE can name what has been dropped. So where something else has taken its name, whoever
// goes back to it (past_access.h) needs the same privilege on that. Each of these throws 42501.
#pragma once

#include "catalog/catalog.h"

namespace baton::sql {

// For the table, and for each column. Throws 40001 if only the successor has policies for the role.
void require_of_successor(const catalog::Need& need, const catalog::Authority& role,
                          const catalog::Catalog& then, const catalog::Catalog& newest);
void require_of_successor(const catalog::Routine& routine, const catalog::Authority& role,
                          const catalog::Catalog& then, const catalog::Catalog& newest);
void require_of_successor(const catalog::Schema& schema, const catalog::Authority& role,
                          const catalog::Catalog& newest);

}  // namespace baton::sql

// Whom a table's policies bind. bind/row_security.h puts these questions into plans.
#pragma once

#include "sql/session/environment.h"

namespace baton::sql {

// For the current role, or the owner of the view that the table is read through.
bool is_bound_by_policies(const Environment& env, const catalog::Table& table,
                          catalog::Oid view = catalog::kNoOid);

// For whatever reads or writes rows without a plan that has the policies. Throws 0A000.
void require_no_policies(const Environment& env, const catalog::Table& table);

void add_row_security_functions(types::Registry& registry);

}  // namespace baton::sql

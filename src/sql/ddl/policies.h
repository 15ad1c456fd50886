// Row security's policies, and rules.
#pragma once

#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

void change_policy(Edit& edit, const ast::Policy& statement);
// For DROP OWNED. A policy that was for this role alone is dropped.
void remove_from_policies(Edit& edit, Oid role);
void change_rule(Edit& edit, const ast::Rule& statement);

// A policy's text names what it reads. Throws if saving this shape would change what that means.
void require_policies_hold(const catalog::Catalog& before, const Table& changed);
// Or if a new name for its schema would.
void require_no_policy_names(const catalog::Catalog& catalog, Oid relation);

}  // namespace baton::sql::ddl

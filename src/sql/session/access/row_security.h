// Whom a table's policies bind. bind/row_security.h puts these questions into plans.
#pragma once

#include "sql/session/environment.h"

namespace baton::sql {

bool applies_to(const catalog::Policy& policy, const catalog::Authority& reader);

// Throws unless the role may call the functions of the policies that decide its rows.
void require_policy_routines(const Identity& identity, std::span<const bound::PolicyCalls> policies,
                             const catalog::Catalog& bound_in, const catalog::Authority& role);

// Each answer about the role that lets the plan's policies show it more rows, in a fixed order.
std::vector<bool> policy_allowances(const Identity& identity, const plan::Plan& plan,
                                    const catalog::Authority& role);
// For a cursor. Throws 42501.
void require_no_fewer_allowances(const std::vector<bool>& before, const std::vector<bool>& now);

// For whatever reads or writes rows without a plan that has the policies. Throws 0A000.
void require_no_policies(const Environment& env, const catalog::Table& table);

void add_row_security_functions(types::Registry& registry);

}  // namespace baton::sql

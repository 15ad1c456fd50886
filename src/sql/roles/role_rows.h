// What the statements in this folder share.
#pragma once

#include <string>
#include <vector>

#include "sql/ddl/ownership.h"
#include "sql/roles/statements.h"

namespace baton::sql::roles {

using catalog::CatalogPtr;
using catalog::Role;

// roles.cpp. The newest row, which nobody else can then change. Refuses a predefined role.
Role lock_role(Edit& edit, Oid role);
void save_role(Edit& edit, const Role& role);
void require_database(const Edit& edit, std::string_view name);

// membership.cpp
void add_members(Edit& edit, Oid role, const ast::RoleSpecs& members, bool admin, Oid grantor);
void remove_members(Edit& edit, Oid role, const ast::RoleSpecs& members, bool only_admin);

// grant.cpp
catalog::Securable securable_of(const ast::Grant& statement);
// Throws unless an object of the kind can have it. ALL is whatever is `allowed`.
catalog::Privileges read_privilege(const ast::Grant::Privilege& privilege,
                                   catalog::Privileges allowed, std::string_view kind);
std::vector<Oid> read_grantees(Edit& edit, const ast::Grant& statement);
// Grants or revokes, as the statement says.
void apply(catalog::Acl& acl, const ast::Grant& statement, Oid grantee, Oid grantor,
           catalog::Privileges privileges);

// owned.cpp. Describes each thing that keeps the role from being dropped.
std::vector<std::string> dependents_of(const Edit& edit, Oid role);

// Takes the privileges from the role, on every dropped object that the current role owns.
void revoke_from_dropped(Edit& edit, Oid role, catalog::Privileges privileges);

}  // namespace baton::sql::roles

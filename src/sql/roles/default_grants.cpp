// ALTER DEFAULT PRIVILEGES. The lists are stored with the role whose new objects get them.
#include <algorithm>

#include "sql/roles/role_rows.h"

namespace baton::sql::roles {
namespace {

using catalog::DefaultGrants;
using catalog::Securable;

catalog::Privileges read_privileges(const ast::Grant& grant) {
  const Securable kind = securable_of(grant);
  const std::string_view noun = kind == Securable::kTable      ? "relation"
                                : kind == Securable::kSequence ? "sequence"
                                : kind == Securable::kRoutine  ? "function"
                                                               : "schema";
  catalog::Privileges privileges = 0;
  for (const ast::Grant::Privilege& privilege : grant.privileges) {
    if (!privilege.columns.empty()) {
      throw SqlError(sqlstate::kInvalidGrantOperation,
                     "default privileges cannot be set for columns");
    }
    privileges |= read_privilege(privilege, catalog::all_privileges(kind), noun);
  }
  return privileges;
}

std::vector<Oid> read_schemas(const Edit& edit, const ast::AlterDefaultPrivileges& statement) {
  if (statement.schemas.empty()) {
    return {catalog::kNoOid};
  }
  if (securable_of(statement.grant) == Securable::kSchema) {
    throw SqlError(sqlstate::kInvalidGrantOperation,
                   "cannot use IN SCHEMA clause when using GRANT/REVOKE ON SCHEMAS");
  }
  const CatalogPtr newest = edit.catalog();
  std::vector<Oid> schemas;
  for (const std::string& name : statement.schemas) {
    const catalog::Schema* schema = newest->find_schema(name);
    if (schema == nullptr) {
      throw ddl::no_such_schema(name);
    }
    schemas.push_back(schema->oid);
  }
  return schemas;
}

void change_defaults(Edit& edit, Role& role, Oid schema, const ast::Grant& grant) {
  const Securable kind = securable_of(grant);
  const catalog::Acl untouched =
      schema == catalog::kNoOid ? catalog::initial_acl(kind, role.oid) : catalog::Acl();
  auto entry = std::ranges::find_if(role.default_grants, [&](const DefaultGrants& each) {
    return each.schema == schema && each.kind == kind;
  });
  if (entry == role.default_grants.end()) {
    entry = role.default_grants.insert(entry, {edit.new_oid(), schema, kind, untouched});
  }
  for (const Oid grantee : read_grantees(edit, grant)) {
    apply(entry->acl, grant, grantee, role.oid, read_privileges(grant));
  }
  std::ranges::sort(entry->acl, {}, &catalog::Grant::grantee);
  if (entry->acl == untouched) {
    role.default_grants.erase(entry);
  }
}

}  // namespace

void run(Edit& edit, const ast::AlterDefaultPrivileges& statement) {
  for (const ast::RoleSpec& spec : statement.roles) {
    const Oid oid = ddl::find_role(edit, spec);
    ddl::require_membership(edit, oid);
    Role role = lock_role(edit, oid);
    for (const Oid schema : read_schemas(edit, statement)) {
      change_defaults(edit, role, schema, statement.grant);
    }
    save_role(edit, role);
  }
}

}  // namespace baton::sql::roles

#include "sql/roles/statements.h"

#include "sql/bound/walk.h"

namespace baton::sql::roles {

std::string_view command_name(const ast::AccessControl& statement) {
  return std::visit(
      bound::Overloaded{
          [](const ast::CreateRole&) { return "CREATE ROLE"; },
          [](const ast::AlterRole&) { return "ALTER ROLE"; },
          [](const ast::RenameRole&) { return "ALTER ROLE"; },
          [](const ast::AlterRoleSetting& each) {
            return each.alters_database ? "ALTER DATABASE" : "ALTER ROLE";
          },
          [](const ast::DropRole&) { return "DROP ROLE"; },
          [](const ast::GrantRole& each) { return each.revoke ? "REVOKE ROLE" : "GRANT ROLE"; },
          [](const ast::Grant& each) { return each.revoke ? "REVOKE" : "GRANT"; },
          [](const ast::AlterDefaultPrivileges&) { return "ALTER DEFAULT PRIVILEGES"; },
          [](const ast::ReassignOwned&) { return "REASSIGN OWNED"; },
          [](const ast::DropOwned&) { return "DROP OWNED"; },
      },
      statement);
}

}  // namespace baton::sql::roles

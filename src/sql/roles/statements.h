// Runs the statements about roles and privileges. All are transactional, like other DDL.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>

#include "sql/ast/roles.h"
#include "sql/ddl/edit.h"

namespace baton::sql::roles {

using catalog::Oid;
using ddl::Edit;

// The command tag.
std::string_view command_name(const ast::AccessControl& statement);

void run(Edit& edit, const ast::CreateRole& statement);
void run(Edit& edit, const ast::AlterRole& statement);
void run(Edit& edit, const ast::RenameRole& statement);
void run(Edit& edit, const ast::DropRole& statement);
void run(Edit& edit, const ast::GrantRole& statement);
void run(Edit& edit, const ast::Grant& statement);
void run(Edit& edit, const ast::AlterDefaultPrivileges& statement);
void run(Edit& edit, const ast::ReassignOwned& statement);
void run(Edit& edit, const ast::DropOwned& statement);

// Lets `change` edit the list of "name=value" that the statement is for. Only the session can judge
// those.
void change_settings(Edit& edit, const ast::AlterRoleSetting& statement,
                     absl::FunctionRef<void(std::vector<std::string>&)> change);

}  // namespace baton::sql::roles

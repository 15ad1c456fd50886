// CREATE and ALTER DOMAIN. The rest is as for a composite type.
#pragma once

#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

void create_domain(Edit& edit, const ast::CreateDomain& statement);
void alter_domain(Edit& edit, const ast::AlterDomain& statement);

}  // namespace baton::sql::ddl

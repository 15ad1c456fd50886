#pragma once

#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

void change_extensions(Edit& edit, const ast::Extension& statement);

}  // namespace baton::sql::ddl

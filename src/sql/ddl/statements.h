// The statements that act on objects that exist.
#pragma once

#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

void alter_table(Edit& edit, const ast::AlterTable& statement);
void rename(Edit& edit, const ast::Rename& statement);
void set_schema(Edit& edit, const ast::SetSchema& statement);
void comment(Edit& edit, const ast::Comment& statement);
void drop(Edit& edit, const ast::Drop& statement);
void truncate(Edit& edit, const ast::Truncate& statement);

}  // namespace baton::sql::ddl

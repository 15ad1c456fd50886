#pragma once

#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

// TRUNCATE without its triggers and its regard for foreign keys. The tables are locked, and include
// any partitions. Only the statement's options count.
void empty_tables(Edit& edit, std::vector<Table> tables, const ast::Truncate& statement);

}  // namespace baton::sql::ddl

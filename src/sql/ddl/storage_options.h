// WITH (...) and SET (...) options. They tune PostgreSQL's heap and its vacuum and never change an
// answer, so they are checked, recorded for dumps, and have no effect. But see row_order.h.
#pragma once

#include <string>
#include <vector>

#include "sql/ast/option.h"
#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

// Throws 22023 for a name that PostgreSQL does not know.
void set_options(std::vector<std::string>& recorded, const ast::Options& options);
// The same for a table, which also takes row_order.
void set_table_options(const Edit& edit, Table& table, const ast::Options& options);
void reset_options(std::vector<std::string>& recorded, const ast::Options& options);

}  // namespace baton::sql::ddl

// WITH (...) and SET (...) options. They tune PostgreSQL's heap and its vacuum and never change an
// answer, so they are checked, recorded for dumps, and have no effect.
#pragma once

#include <string>
#include <vector>

#include "sql/ast/option.h"

namespace baton::sql::ddl {

// Throws 22023 for a name that PostgreSQL does not know.
void set_options(std::vector<std::string>& recorded, const ast::Options& options);
void reset_options(std::vector<std::string>& recorded, const ast::Options& options);

}  // namespace baton::sql::ddl

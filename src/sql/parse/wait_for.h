// WAIT FOR LSN 'X/Y' [WITH (name [value], ...)], which PostgreSQL 15's grammar lacks.
#pragma once

#include <string>
#include <vector>

#include "sql/ast/statement.h"

namespace baton::sql {

// Parses every such statement in `text` and overwrites it with spaces, so that the grammar can
// read the other statements at their own offsets.
std::vector<ast::Statement> take_wait_statements(std::string& text);

}  // namespace baton::sql

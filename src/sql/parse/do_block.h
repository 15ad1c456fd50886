#pragma once

#include <string>

#include "sql/ast/ddl.h"

namespace baton::sql {

// Throws 0A000 for a body that would need PL/pgSQL.
ast::DoBlock parse_do_block(const std::string& body);

}  // namespace baton::sql

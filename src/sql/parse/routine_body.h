// Parses the bodies of functions, procedures and DO blocks. It yields between their statements.
//
// libpg_query's PL/pgSQL parser has no catalog, so it refuses the fields of a table-typed variable.
// This one leaves every type to whoever runs the body.
#pragma once

#include <string>
#include <vector>

#include "sql/ast/procedural.h"

namespace baton::sql {

struct BodySignature {
  enum class Returns { kNothing, kValue, kParameters };

  std::string name;
  std::vector<ast::Names> variables;  // That the caller gives, each with all its names.
  Returns returns = Returns::kNothing;
  bool returns_set = false;
};

// Throws 42601 for bad syntax. A statement that is not supported fails only when it is run.
ast::procedural::Program parse_plpgsql(const std::string& body, const BodySignature& signature);
ast::procedural::Program parse_sql_body(const std::string& body, const BodySignature& signature);

}  // namespace baton::sql

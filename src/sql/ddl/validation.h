// VALIDATE CONSTRAINT beside writers.
//
// A constraint binds every writer from the moment that it is added, valid or not. So if the rows of
// one later view obey it, they do for good. The scan only keeps out other changes of the shapes,
// and writers wait just while the result is saved.
#pragma once

#include "sql/ast/ddl.h"
#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

// Returns false, having changed nothing, unless all that the statement does is to validate checks
// and foreign keys that a table has.
bool try_validate_beside_writers(Edit& edit, const ast::AlterTable& statement);

}  // namespace baton::sql::ddl

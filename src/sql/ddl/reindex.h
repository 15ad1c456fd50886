// Builds indexes again: for REINDEX, and when a function that they use may give other results.
#pragma once

#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

void reindex(Edit& edit, const ast::Reindex& statement);

// Call once the routine is saved. Bodies are text, so it follows any body that has the name as a
// word.
void rebuild_indexes_reaching(Edit& edit, const catalog::Routine& changed);

}  // namespace baton::sql::ddl

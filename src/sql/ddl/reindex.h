// Builds indexes again: for REINDEX, and when a function that they use may give other results.
#pragma once

#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

void reindex(Edit& edit, const ast::Reindex& statement);

// Call once the routine is saved. Bodies are text, so it follows any body that has the name as a
// word.
void rebuild_indexes_reaching(Edit& edit, const catalog::Routine& changed);

// Of all that decides the results of the routines that it may call, found likewise.
std::size_t hash_of_routines(const Index& index, const catalog::Catalog& catalog);

}  // namespace baton::sql::ddl

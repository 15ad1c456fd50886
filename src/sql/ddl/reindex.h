// Builds indexes again: for REINDEX, and when a function that they use may give other results.
#pragma once

#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

void reindex(Edit& edit, const ast::Reindex& statement);

// Call once the routine is saved. It also checks the rows under a partition key that reaches it.
void rebuild_indexes_reaching(Edit& edit, const catalog::Routine& changed);
// For names by which a body may now find another routine or view.
void rebuild_indexes_naming(Edit& edit, const std::set<std::string>& names);

// Call before computing the entries of an index or a partition key. It keeps all the routines that
// those may call from changing, and throws 40001 if a fixed snapshot has older ones.
void hold_routines_of(Edit& edit, const Index& index);

}  // namespace baton::sql::ddl

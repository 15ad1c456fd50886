// Builds indexes again: for REINDEX, and when a function that they use may give other results.
#pragma once

#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

void reindex(Edit& edit, const ast::Reindex& statement);

// Under the settings in force.
void rebuild_index(Edit& edit, Oid table, Oid index);
// Throws 0A000 for an index that is being built concurrently.
void require_build_ended(const Index& index);

// Call before computing the entries of an index or a partition key. It keeps all the routines that
// those may call from changing, and throws 40001 if a fixed snapshot has older ones.
void hold_routines_of(Edit& edit, const Index& index);

}  // namespace baton::sql::ddl

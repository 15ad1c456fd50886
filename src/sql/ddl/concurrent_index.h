// CREATE INDEX CONCURRENTLY, in three steps that are each one or more transactions:
//
//   1. Publish the index as write-only. The exclusive lock waits for older writers, and every later
//      one keeps the index for the rows that it changes.
//   2. Fill it, a batch at a time. Each row is locked while its entry is added, so the entry is for
//      the row's newest version and no writer can slip in between.
//   3. Publish it for readers. A snapshot that sees this also sees every batch.
//
// If a step fails the index is dropped again. Only a crash or a lost session leaves it write-only.
#pragma once

#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

// The table is locked, and the index has its name but no tree. Step 3 is left uncommitted.
void build_index_concurrently(Edit& edit, Table table, Index index);

}  // namespace baton::sql::ddl

// CREATE INDEX CONCURRENTLY. Writers wait only while steps 2 and 4 save a shape.
//
//   1. Build the tree from a snapshot, page by page, holding no lock.
//   2. Publish the index as write-only. The exclusive lock waits for older writers, and every later
//      one keeps the index for the rows that it changes (catalog/unfinished_index.h).
//   3. Compare the first snapshot with one from after step 2, and repair the entries of the rows
//      that differ. Each is locked meanwhile, so its entry is for its newest version.
//   4. Publish the index for readers. A snapshot that sees this also sees every repair.
//
// If a step fails the index is dropped again. Only a crash or a lost session leaves it write-only.
#pragma once

#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

// Leaves step 4 uncommitted.
void create_index_concurrently(Edit& edit, const ast::CreateIndex& statement);

}  // namespace baton::sql::ddl

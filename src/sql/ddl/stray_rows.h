// Rows that lie in another partition than their key names, which only a restore or an upgrade
// leaves.
//
// Invariant: whatever skips the check of a partition's bounds marks each table whose key may
// disagree, in the same transaction (catalog::has_stray_rows). Only a whole check clears the mark.
#pragma once

#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

// For a partition that was attached unchecked, and is in the saved catalog. Marks each table above
// it whose key does not name the place of its rows, or of those in the default partition beside it.
void note_stray_rows(Edit& edit, Oid partition);

// Sets or clears the mark, if that changes it. Throws 0A000 in place of setting one that a node of
// the previous release would ignore.
void set_stray_rows(Edit& edit, Oid table, bool has_any);

// Saves the table and all below it, which the caller has locked. Their writers learn from the new
// revisions that other rows belong in them now.
void revise_family(Edit& edit, Oid top);

}  // namespace baton::sql::ddl

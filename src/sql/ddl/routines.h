// CREATE, ALTER and DROP of functions and procedures.
//
// Invariant: whoever saves a shape that uses a routine holds a shared lock on it. A change takes it
// exclusively, and so finds every use.
#pragma once

#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

void create_routine(Edit& edit, const ast::CreateRoutine& statement,
                    Oid extension = catalog::kNoOid);
void alter_routine(Edit& edit, const ast::AlterRoutine& statement);
void drop_routines(Edit& edit, const ast::DropRoutine& statement);

// The newest shape, which nobody else can then change or begin to use. Nothing if it is gone.
std::optional<catalog::Routine> lock_routine(Edit& edit, Oid oid);
// Throws 40001 if the transaction's snapshot has another version of it.
void require_in_snapshot(Edit& edit, const catalog::Routine& routine);

void save_routine(Edit& edit, catalog::Routine& routine);  // A new one, or one that is locked.

}  // namespace baton::sql::ddl

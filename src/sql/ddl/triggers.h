// A table's triggers. They are part of its shape, so a writer's lock keeps them current.
#pragma once

#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

void create_trigger(Edit& edit, const ast::CreateTrigger& statement);
void alter_trigger(Edit& edit, const ast::AlterTrigger& statement);
void drop_trigger(Edit& edit, const ast::DropTrigger& statement);
void enable_triggers(Table& table, const ast::alter::EnableTrigger& action);

// Makes a partition's copies of its parent's row triggers current, in a shape that the caller
// saves.
void inherit_triggers(Edit& edit, const Table& parent, Table& partition);

// Call before the column has its new name.
void rename_in_triggers(Edit& edit, Table& table, const Renaming& renaming);
void require_fit_for_partitions(const catalog::Trigger& trigger);

}  // namespace baton::sql::ddl

// Adds and validates constraints. Each function changes the copy of a locked table that it is
// given, and the caller saves it.
#pragma once

#include <string_view>

#include "catalog/column_set.h"
#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

// For a foreign key, the table's newest shape must have been saved.
void add_constraint(Edit& edit, Table& table, const ast::Constraint& constraint);

void alter_constraint(Table& table, const ast::alter::SetTiming& action);
void validate_constraint(Edit& edit, Table& table, std::string_view name);

// Binds the checks again, after columns have changed their types.
void refresh_checks(Edit& edit, Table& table);
// Checks again the checks and foreign keys, from either side, that involve rewritten columns.
// With `all_keys`, even the foreign keys that are NOT VALID.
void revalidate_constraints(Edit& edit, const Table& table, catalog::Columns columns,
                            bool all_keys = false);

// The name of the constraint, wherever it is kept, or null.
std::string* find_constraint_name(Table& table, std::string_view name);

// Throws 42710 if the table has a constraint of that name.
void require_new_constraint_name(Table& table, std::string_view name);

SqlError no_such_constraint(const Table& table, std::string_view name);

}  // namespace baton::sql::ddl

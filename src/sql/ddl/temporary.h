// What sets temporary tables, views and sequences apart in schema changes.
#pragma once

#include "sql/ddl/ddl.h"

namespace baton::sql::ddl {

// Whether everything that the statement makes or names is temporary. It then writes no log.
bool is_temporary(const ast::Ddl& statement, const Context& context);

// Whether a new relation of this name goes into the session's own schema.
bool is_made_temporary(const ast::QualifiedName& name, const Context& context);

// Whether the session has a table with ON COMMIT DROP or DELETE ROWS, and what those say to do.
bool has_commit_actions(const catalog::Catalog& catalog);
void run_commit_actions(Context context);

// DISCARD TEMP.
void drop_temporary_relations(Context context);

}  // namespace baton::sql::ddl

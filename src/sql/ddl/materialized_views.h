// A materialized view is a table that remembers its query. A refresh builds new trees, and readers
// keep the old ones for as long as their snapshots last, so none of them waits.
#pragma once

#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

// Gives the number of rows, if it was filled.
std::optional<std::uint64_t> create_materialized_view(Edit& edit,
                                                      const ast::CreateTableAs& statement);
void refresh(Edit& edit, const ast::Refresh& statement);

}  // namespace baton::sql::ddl

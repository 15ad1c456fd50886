// Parts of a table whose upgrade (sql/session/old_releases/table_upgrade.h) has been put off, for
// lack of room or because their right contents are in doubt, and materialized views without rows.
//
// Invariant: they give no answer and enforce no key. What would need them fails with 55000, and the
// rest of the table works.
#pragma once

#include "base/error.h"
#include "catalog/column_set.h"
#include "catalog/shape.h"

namespace baton::catalog {

bool has_postponed_parts(const Table& table);
// Also if only one of its columns is.
bool is_postponed(const Table& table, const Index& index);

void require_upgraded(const Table& table, const Index& index);
void require_upgraded(const Table& table, ColumnPosition column);

// For a materialized view that waits for its REFRESH.
SqlError not_populated(std::string_view view);

}  // namespace baton::catalog

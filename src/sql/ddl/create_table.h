#pragma once

#include <cstdint>
#include <optional>

#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

void create_table(Edit& edit, const ast::CreateTable& statement);

// Returns how many rows it copied, or nothing if it did not run the query.
std::optional<std::uint64_t> create_table_as(Edit& edit, const ast::CreateTableAs& statement);

}  // namespace baton::sql::ddl

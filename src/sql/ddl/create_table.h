#pragma once

#include <cstdint>
#include <optional>

#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

// A shape with its name claimed, and no columns or trees. Nothing if it exists and that is allowed.
std::optional<Table> start_table(Edit& edit, const ast::QualifiedName& name, bool if_not_exists,
                                 const ast::Options& options);

void create_table(Edit& edit, const ast::CreateTable& statement);

// Returns how many rows it copied, or nothing if it did not run the query.
std::optional<std::uint64_t> create_table_as(Edit& edit, const ast::CreateTableAs& statement);

}  // namespace baton::sql::ddl

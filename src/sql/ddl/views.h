#pragma once

#include <optional>
#include <vector>

#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

void create_view(Edit& edit, const ast::CreateView& statement);

// The views whose text names the relation, or that column of it.
std::vector<Oid> views_using(const catalog::Catalog& catalog, Oid relation,
                             std::optional<ColumnPosition> column = std::nullopt);

}  // namespace baton::sql::ddl

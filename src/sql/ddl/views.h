#pragma once

#include <optional>
#include <vector>

#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

// Gives the shape its columns and its query, and relies on what that reads.
void define_query(Edit& edit, Table& view, const ast::Query& query, const ast::Names& columns);

void create_view(Edit& edit, const ast::CreateView& statement);

// Saves a relation that has gained a column name. A view's text cannot qualify every name, so this
// throws 0A000 if the new one would change what a view or policy means. `before` is the catalog
// without the name, and `renaming` says which column had another, if any.
void save_new_column_names(Edit& edit, Table& relation, const catalog::Catalog& before,
                           const Renaming& renaming = {});

// A policy's conditions are stored as queries, and depend on what a view of each would.
std::vector<Table> tests_as_views(const catalog::Policy& policy);

bool view_uses(const Table& view, Oid relation, std::optional<ColumnPosition> column);
// The views whose text names the relation, or that column of it.
std::vector<Oid> views_using(const catalog::Catalog& catalog, Oid relation,
                             std::optional<ColumnPosition> column = std::nullopt);
// With those that take fields from values of its row type.
std::vector<Oid> views_naming_columns(const catalog::Catalog& catalog, Oid relation);

}  // namespace baton::sql::ddl

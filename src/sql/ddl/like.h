// CREATE TABLE (LIKE ...), by writing out what it stands for.
#pragma once

#include <vector>

#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

struct ExpandedTable {
  ast::CreateTable table;  // With no LIKE left.
  // To be run once the table exists. Their table names are not filled in.
  std::vector<ast::CreateIndex> indexes;
  std::vector<ast::Comment> comments;  // Of columns.
};

ast::ColumnDefinition copy_column(const catalog::Catalog& catalog, const Column& column,
                                  const ast::Like& like);
// Adds a constraint or an index.
void copy_index(const Table& source, const Index& index, ExpandedTable& into);

ExpandedTable expand_likes(Edit& edit, const ast::CreateTable& statement);

}  // namespace baton::sql::ddl

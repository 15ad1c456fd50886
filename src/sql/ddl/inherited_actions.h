// What ALTER TABLE may do within a tree of partitions, and what it then does further down. Drops go
// down in dropper.h, and new constraints in inheritance.h.
#pragma once

#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

// Throws if the statement would leave a partition unlike its parent.
void require_allowed_in_tree(const catalog::Catalog& catalog, const Table& table,
                             const ast::AlterTable& statement);

// For the partitions of a table that was `before` the actions, and is now as in the catalog.
// `columns` are the table's as they were once the new ones had been added.
std::vector<ast::alter::Action> inherited_actions(const catalog::Catalog& catalog,
                                                  const Table& before,
                                                  std::span<const Column> columns,
                                                  std::span<const ast::alter::Action> actions);

// Gives the partitions' copies of its foreign keys the timings that those have now.
void follow_key_timings(Edit& edit, Oid table);

SqlError must_reach_partitions();

}  // namespace baton::sql::ddl

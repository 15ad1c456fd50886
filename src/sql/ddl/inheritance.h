// What a partition has because its parent has it: columns, checks, indexes, foreign keys and
// triggers.
//
// Invariant: a partition has its own copy of each, so a writer needs nothing but its shape.
#pragma once

#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

// The columns of a new partition: its parent's, with any options of its own.
std::vector<ast::ColumnDefinition> partition_columns(
    const catalog::Catalog& catalog, const Table& parent,
    const std::vector<ast::ColumnDefinition>& options);
// Throws 42804 unless it has the same columns, and every NOT NULL and check.
void require_like_parent(const Table& parent, const Table& partition,
                         const catalog::Catalog& catalog);
// Copies those checks that the partition lacks, into a shape that the caller saves.
void inherit_checks(Edit& edit, const Table& parent, Table& partition);

// These work from the saved catalog. They give a partition, or each of a table's, all that it
// lacks, and so on down. An index or key of its own is taken for the copy if it is the same.
void inherit(Edit& edit, Oid partition);
void pass_down(Edit& edit, Oid table);

// ALTER INDEX ... ATTACH PARTITION.
void attach_index(Edit& edit, const Locked& parent, const ast::QualifiedName& index);

// Whether it is one of the parent's.
bool is_inherited_constraint(const catalog::Catalog& catalog, const Table& table,
                             std::string_view name);

}  // namespace baton::sql::ddl

// Partition keys and bounds, and a partition's joining and leaving its table.
#pragma once

#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

// For a new table that has its columns.
catalog::Partitioning define_partitioning(Edit& edit, const Table& table,
                                          const ast::PartitionKey& key);

// Throws 0A000 if rows of different partitions could clash in a unique index.
void require_keys_within_partitions(const Table& table);
// Throws 42P16 if the partition key reads the column. `verb` is "drop" or "alter".
void require_outside_partition_key(const Table& table, ColumnPosition column,
                                   std::string_view verb);

// These work from the saved catalog, and save what they change.
void attach_partition(Edit& edit, const ast::QualifiedName& parent, Oid partition,
                      const ast::PartitionBound& bound);
void attach_new_partition(Edit& edit, Oid parent, Oid partition, const ast::PartitionBound& bound);
void detach_partition(Edit& edit, const Table& parent, const ast::QualifiedName& partition);
// Takes it out of its parent's list, and leaves its own shape as it is.
void unlist_partition(Edit& edit, const Table& partition);

// Throws 42809 unless it is partitioned.
void require_partitioned(const Table& table);
// Throws 23514 unless each row is where the table's key would put it now. Then the table has no
// stray rows.
void validate_partitions(Edit& edit, const Table& table);

}  // namespace baton::sql::ddl

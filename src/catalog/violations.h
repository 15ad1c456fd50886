// The errors for broken constraints, with PostgreSQL's texts and fields.
#pragma once

#include <span>
#include <string>

#include "base/error.h"
#include "catalog/catalog.h"
#include "types/context.h"
#include "types/value.h"

namespace baton::catalog {

class Violations {
 public:
  using Values = std::span<const types::Value>;

  Violations(const Catalog& catalog, const Table& table, const types::Context& printing)
      : catalog_(catalog), table_(table), printing_(printing) {}

  SqlError null_in(ColumnPosition column, Values row) const;
  SqlError failed_check(const Check& check, Values row) const;
  SqlError duplicate(const Index& index, Values parts) const;
  // `existing` is empty if that row cannot be read.
  SqlError excluded(const Index& index, Values parts, Values existing) const;

  SqlError out_of_bounds(Values row) const;  // Those of the partition that the table is.
  SqlError no_partition(Values key) const;

  // For these three the table is the child, which has the key.
  SqlError no_parent(const ForeignKey& key, Values values) const;
  SqlError partly_null(const ForeignKey& key) const;
  SqlError still_referenced(const ForeignKey& key, Values values) const;

  // What DDL finds in rows that already exist.
  SqlError existing_null(ColumnPosition column) const;
  SqlError existing_failed_check(const Check& check) const;
  SqlError existing_duplicate(const Index& index, Values parts) const;
  SqlError existing_excluded(const Index& index, Values parts, Values others) const;

 private:
  SqlError blame(SqlError error, const std::string& constraint, std::string detail) const;
  SqlError child_error(const ForeignKey& key, std::string detail) const;
  std::string print(types::Value value, types::Type type) const;
  std::string describe_conflict(const Index& index, Values parts, std::string_view other_noun,
                                Values others) const;
  std::string describe_row(Values row) const;
  std::string describe_key(const Index& index, Values parts) const;
  std::string describe_key(const Table& table, std::span<const ColumnPosition> columns,
                           Values values) const;

  const Catalog& catalog_;
  const Table& table_;
  const types::Context& printing_;
};

}  // namespace baton::catalog

// Finds the row that a publisher's replica identity names, by the best index that has those
// columns.
#pragma once

#include <absl/container/node_hash_map.h>

#include "catalog/keys.h"
#include "catalog/partitions.h"
#include "catalog/row_reader.h"
#include "catalog/write_context.h"

namespace baton::sql::subscriptions {

class RowFinder {
 public:
  using Row = std::span<const types::Value>;  // In the table's positions.

  // `sent` is the columns that read_found() gives.
  RowFinder(const catalog::Catalog& catalog, const catalog::Table& table,
            catalog::ExpressionCompiler& compiler, catalog::Columns identity, catalog::Columns sent,
            bool is_key);

  struct Match {
    const catalog::Table* holder = nullptr;  // The table or partition that has such a row.
    bool is_ambiguous = false;               // The identity is a key, and another row has it too.
  };
  Match find(const catalog::WriteContext& context, Row row);
  txn::Entry found() const { return {found_key_, found_value_}; }
  void read_found(const catalog::WriteContext& context, const catalog::Table& holder,
                  types::Value* sent);

 private:
  // The table or one of its partitions.
  struct Member {
    std::optional<catalog::PartitionFinder> router;  // If the identity tells the partition.
    const catalog::Index* index = nullptr;
    std::vector<catalog::ColumnPosition> prefix;  // Where a Row has the index's first parts.
    bool is_whole_key = false;                    // Those are all the parts of a unique one.
    std::optional<catalog::RowReader> identity;
    std::optional<catalog::RowReader> sent;
  };

  Member& member_for(const catalog::Table& table);
  void choose_index(const catalog::Table& table, Member& member) const;
  // These three return whether the search is over.
  bool find_in(const catalog::WriteContext& context, const catalog::Table& table, Row row);
  bool find_in_leaf(const catalog::WriteContext& context, const catalog::Table& table,
                    Member& member, Row row);
  bool take_candidate(const catalog::Table& holder);
  bool matches(const catalog::WriteContext& context, Member& member, Row row);

  const catalog::Catalog& catalog_;
  const catalog::Table& table_;
  catalog::ExpressionCompiler& compiler_;
  const std::vector<catalog::ColumnPosition> identity_;
  const std::vector<catalog::ColumnPosition> sent_;
  const bool is_key_;
  absl::node_hash_map<catalog::Oid, Member> members_;
  catalog::RangeBuilder ranges_;
  std::vector<types::Value> values_;
  Arena candidate_;
  std::string key_;
  std::string value_;
  Match match_;
  std::string found_key_;
  std::string found_value_;
};

}  // namespace baton::sql::subscriptions

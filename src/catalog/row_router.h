// What the TableWriter of a partitioned table does: it hands each row to the writer of its
// partition, which is made when it is first needed. Rows come and go in the table's own positions.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "catalog/partition_reader.h"
#include "catalog/table_writer.h"

namespace baton::catalog {

class RowRouter {
 public:
  using Row = std::span<const types::Value>;

  RowRouter(const Catalog& catalog, const Table& table, ExpressionCompiler& compiler,
            Columns assigned, const StatementWrites& writes);

  // These make a partition the current one. The second gives the row in its positions.
  void turn_to(const WriteContext& context, const Table& partition);
  Row route(const WriteContext& context, Row row);

  TableWriter& writer() const { return current_->writer; }
  ColumnPosition position_of(ColumnPosition column) const { return current_->positions[column]; }

  // As in TableWriter. Trees are numbered through all the partitions.
  void insert_later(const WriteContext& context, Row row, EntrySink& later);
  bool try_insert(const WriteContext& context, std::span<types::Value> row,
                  std::span<const Index* const> arbiters, std::string& conflicting_row_key,
                  bool is_retry);
  txn::Outcome update(const WriteContext& context, const txn::Entry& old, Row values,
                      txn::Basis basis, std::string& newest);
  txn::Outcome erase(const WriteContext& context, const txn::Entry& old, txn::Basis basis,
                     std::string& newest, EntrySink* later);
  TableWriter& writer_of_tree(std::size_t tree) const { return trees_[tree]->writer; }
  std::size_t rows_tree_of(std::size_t tree) const {
    return tree < trees_.size() ? trees_[tree]->first_tree : 0;
  }

  const types::Value* written_value(ColumnPosition column) const;
  void begin(const WriteContext& context, ChangeKind kind);
  void count_as_assigned(Columns columns) { merge_columns(also_assigned_, columns); }
  std::size_t partitions_met() const { return leaves_.size(); }
  // Gives the writers that the statement has used, and forgets them.
  std::vector<TableWriter*> take_used();

 private:
  struct Leaf final : EntrySink {
    Leaf(const Table& partition, TableWriter own_writer)
        : table(partition), writer(std::move(own_writer)) {}
    void add(std::size_t tree, const txn::Entry& entry) override {
      later->add(first_tree + tree, entry);
    }

    const Table& table;
    TableWriter writer;
    std::vector<ColumnPosition> positions;  // By the position in the partitioned table.
    bool has_same_positions = false;
    bool is_used = false;
    std::size_t first_tree = 0;
    EntrySink* later = nullptr;
  };

  const Table& partition_for(const WriteContext& context, Row row);
  txn::Outcome move_row(WriteContext context, const txn::Entry& old, const Table& destination,
                        txn::Basis basis, std::string& newest);
  Leaf& add_leaf(const Table& partition);
  Row in_current_positions(Row row);

  const Catalog& catalog_;
  const Table& table_;
  ExpressionCompiler& compiler_;
  const StatementWrites& writes_;
  const std::vector<ColumnPosition> assigned_;
  const std::vector<ColumnPosition> live_;
  std::vector<ColumnPosition> also_assigned_;
  std::optional<PartitionReader> whole_rows_;  // If an update can move a row.
  absl::flat_hash_map<Oid, std::unique_ptr<PartitionFinder>> finders_;
  std::deque<Leaf> leaves_;
  absl::flat_hash_map<Oid, Leaf*> by_oid_;
  std::vector<Leaf*> trees_;
  std::vector<Leaf*> used_;
  Leaf* current_ = nullptr;
  bool upserts_ = false;
  bool has_moved_ = false;  // The last row.
  std::vector<types::Value> placed_;
  std::vector<types::Value> moved_;
  std::vector<const Index*> arbiters_;
};

}  // namespace baton::catalog

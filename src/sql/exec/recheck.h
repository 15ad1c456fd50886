// READ COMMITTED's second look at a row that another transaction changed after the view was taken.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "catalog/partition_reader.h"
#include "sql/exec/evaluator.h"
#include "sql/plan/node.h"

namespace baton::sql::exec {

// Locks the newest version of a row whose lock or change under `key` gave `outcome`. Returns kDone,
// with `key` and `newest` its entry, or else kGone, kBusy or kSelfModified. Throws 40001 if
// it has left for another partition.
txn::Outcome follow_row(const State& state, TreeId tree, txn::Outcome outcome, txn::LockMode mode,
                        txn::WaitPolicy policy, std::string& key, std::string& newest);

// One row, whose columns begin with those of the input.
class RowRecheck {
 public:
  RowRecheck(const plan::Recheck& recheck, State& state, Layout input);

  void load(const Batch& batch, std::size_t row);
  // Takes one table's columns from a locked entry. They point into it, or into the arena.
  void replace(std::size_t table, const catalog::Table& holder, const txn::Entry& entry,
               catalog::LargeValueSource source, Arena& arena);
  // Then gives some of them other values (catalog/assigned_values.h), which point into `packed`.
  void assign(std::size_t table, std::string_view packed);
  bool passes(Arena& arena);

  Batch batch() const { return {1, columns_.data()}; }

 private:
  struct Table {
    catalog::PartitionReader reader;
    std::vector<catalog::ColumnPosition> columns;
    std::vector<std::size_t> positions;     // Of those, in the row.
    std::optional<std::size_t> hashed_row;  // Where its Scan::row is, if ctid may come from that.
  };
  struct Step {
    const plan::Recheck::Step* plan;
    EvaluatorPtr evaluator;
    std::vector<std::size_t> positions;  // That it sets.
  };

  Step compile(const plan::Recheck::Step& step);

  State& state_;
  const std::size_t input_width_;
  std::vector<ColumnId> layout_;
  std::vector<Value> row_;
  std::vector<const Value*> columns_;
  std::vector<Table> tables_;
  std::vector<Step> steps_;
  std::vector<Value> decoded_;
};

}  // namespace baton::sql::exec

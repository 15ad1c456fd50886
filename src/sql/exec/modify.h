// What INSERT, UPDATE, DELETE and MERGE share.
#pragma once

#include <span>
#include <vector>

#include "catalog/table_writer.h"
#include "sql/exec/operator.h"
#include "sql/exec/row_expression.h"

namespace baton::sql::exec {

// The new values of some columns, for a batch.
class Assignments {
 public:
  Assignments(std::span<const bound::Assignment> assignments, const Scope& scope);

  std::span<const catalog::ColumnPosition> positions() const { return positions_; }

  void evaluate(const Rows& rows, Arena& arena);
  // One row of the last evaluation, in the assignments' order.
  std::span<const Value> values(std::size_t row);
  // Writes them to their positions in a table's row.
  void apply(std::size_t row, std::span<Value> target) const;
  // The same for whole columns.
  void apply(std::span<Argument> target) const;

 private:
  std::vector<catalog::ColumnPosition> positions_;
  std::vector<EvaluatorPtr> evaluators_;
  std::vector<Argument> columns_;
  std::vector<Value> values_;
};

class Modify : public Operator {
 protected:
  Modify(const plan::Modify& step, const plan::Node& node, State& state,
         std::span<const bound::Assignment> updated);

  virtual void change(const Batch& batch) = 0;
  virtual void begin_changes();
  virtual void end_changes() {}
  bool release() override;

  // Makes it one of the statement's, to be finished with the others.
  void add_writer(catalog::TableWriter& writer);

  // Makes a writer ready for the row, which is the value of bound::Scan::row.
  void turn_to_row(catalog::TableWriter& writer, Value row);

  // Counts a changed row and, if it is wanted, gives it beside the input's columns.
  void changed(std::span<const Value> table_row, const Batch& source, std::size_t source_row);

  // The same for many new rows of a statement that counts them and returns none.
  void count_inserted(std::size_t rows);

  // The positions that RETURNING reads.
  std::span<const catalog::ColumnPosition> returned() const { return returned_; }
  // Empties the scratch memory.
  catalog::WriteContext next_write() { return next_write(inserted_check_.get()); }
  catalog::WriteContext next_update() { return next_write(updated_check_.get()); }

  const plan::Modify& step_;
  const catalog::Table& table_;
  ShapeCompiler compiler_;
  catalog::TableWriter writer_;
  std::vector<Value> table_row_;

 private:
  Batch produce(std::size_t wanted) final;
  catalog::WriteContext next_write(catalog::RowAdmission* admission);

  const std::unique_ptr<catalog::RowAdmission> inserted_check_;
  const std::unique_ptr<catalog::RowAdmission> updated_check_;
  std::vector<std::size_t> passed_;  // The input's columns, which come first in the output.
  std::vector<catalog::ColumnPosition> returned_;
  Columns output_;
  std::size_t count_ = 0;
  std::size_t writes_ = 0;
  std::uint64_t begun_in_run_ = 0;
  Arena scratch_;
  Usage::UsesPtr uses_;
};

OperatorPtr make_insert(const plan::Modify& step, const plan::Node& node, State& state);
OperatorPtr make_merge(const plan::Modify& step, const plan::Node& node, State& state);
OperatorPtr make_update_or_delete(const plan::Modify& step, const plan::Node& node, State& state);

}  // namespace baton::sql::exec

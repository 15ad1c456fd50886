#include "sql/exec/recheck.h"

#include "catalog/assigned_values.h"
#include "catalog/table_writer.h"
#include "sql/exec/table_access.h"

namespace baton::sql::exec {
namespace {

using bound::ColumnSet;
using plan::Recheck;

const ExprPtr& expression_of(const Recheck::Step& step) {
  return std::visit(
      bound::Overloaded{
          [](const bound::NamedExpr& column) -> const ExprPtr& { return column.expr; },
          [](const auto& test) -> const ExprPtr& { return test.condition; }},
      step);
}

}  // namespace

txn::Outcome follow_row(const State& state, TreeId tree, txn::Outcome outcome, txn::LockMode mode,
                        txn::WaitPolicy policy, std::string& key, std::string& newest) {
  if (outcome == txn::Outcome::kMoved) {
    outcome = state.transaction().follow(state.view(), tree, key, mode, policy, newest);
    if (key == catalog::kMovedToOtherPartition) {
      throw SqlError(
          sqlstate::kSerializationFailure,
          "tuple to be locked was already moved to another partition due to concurrent update");
    }
  }
  return outcome == txn::Outcome::kChanged ? txn::Outcome::kDone : outcome;
}

RowRecheck::RowRecheck(const Recheck& recheck, State& state, Layout input)
    : state_(state), input_width_(input.size()), layout_(input.begin(), input.end()) {
  ColumnSet stored;
  for (const bound::Scan* table : recheck.tables) {
    stored.add(table->columns);
  }
  ColumnSet added;
  for (const Recheck::Step& step : recheck.steps) {
    added.add(free_columns(*expression_of(step)) & stored);
    if (const auto* column = std::get_if<bound::NamedExpr>(&step)) {
      added.add(column->id);
    }
  }
  std::ranges::copy((added - ColumnSet(input)).list(), std::back_inserter(layout_));
  row_.resize(layout_.size());
  decoded_.resize(layout_.size());
  for (const Value& value : row_) {
    columns_.push_back(&value);
  }
  for (const bound::Scan* table : recheck.tables) {
    const std::vector<ColumnId> ids = table_columns(*table, ColumnSet(layout_) & stored);
    const std::vector<catalog::ColumnPosition> columns = column_positions(table->columns, ids);
    tables_.push_back({{*table->table, columns}, columns, positions_of(layout_, ids)});
    if (state.plan->statement.hashes_rows) {
      tables_.back().hashed_row = positions_of(layout_, {&table->row, 1}).front();
    }
  }
  for (const Recheck::Step& step : recheck.steps) {
    steps_.push_back(compile(step));
  }
}

RowRecheck::Step RowRecheck::compile(const Recheck::Step& step) {
  ColumnSet targets;
  if (const auto* column = std::get_if<bound::NamedExpr>(&step)) {
    targets.add(column->id);
  } else if (const auto* padding = std::get_if<Recheck::NullUnless>(&step)) {
    targets = padding->columns & ColumnSet(layout_);
  }
  return {&step, make_evaluator(expression_of(step), {state_, layout_}),
          positions_of(layout_, targets.list())};
}

void RowRecheck::load(const Batch& batch, std::size_t row) {
  for (std::size_t column = 0; column < row_.size(); ++column) {
    row_[column] = column < input_width_ ? batch.columns[column][row] : Value();
  }
}

void RowRecheck::replace(std::size_t table, const catalog::Table& holder, const txn::Entry& entry,
                         catalog::LargeValueSource source, Arena& arena) {
  const std::vector<std::size_t>& positions = tables_[table].positions;
  tables_[table].reader.of(holder).read(entry, source, arena, decoded_.data());
  for (std::size_t i = 0; i < positions.size(); ++i) {
    row_[positions[i]] = decoded_[i];
  }
  if (const std::optional<std::size_t> position = tables_[table].hashed_row) {
    catalog::RowLayouts layouts(holder);
    row_[*position] = pack_hashed_row(holder, layouts, entry, source, arena);
  }
}

void RowRecheck::assign(std::size_t table, std::string_view packed) {
  const Table& read = tables_[table];
  catalog::for_each_assigned(packed, [&](catalog::ColumnPosition column, Value value) {
    if (const auto found = std::ranges::find(read.columns, column); found != read.columns.end()) {
      row_[read.positions[found - read.columns.begin()]] = value;
    }
  });
}

bool RowRecheck::passes(Arena& arena) {
  for (const Step& step : steps_) {
    const Value result = step.evaluator->evaluate(batch(), arena)[0];
    if (std::holds_alternative<bound::NamedExpr>(*step.plan)) {
      row_[step.positions.front()] = result;
    } else if (!result.is_true()) {
      if (std::holds_alternative<Recheck::Require>(*step.plan)) {
        return false;
      }
      for (const std::size_t position : step.positions) {
        row_[position] = Value();
      }
    }
  }
  return true;
}

}  // namespace baton::sql::exec

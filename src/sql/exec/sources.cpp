// Rows that come from no tree: VALUES, COPY's data and set-returning functions.
#include <optional>
#include <utility>

#include "runtime/heap.h"
#include "sql/exec/operator.h"
#include "types/array.h"
#include "types/record.h"

namespace baton::sql::exec {
namespace {

class Values final : public Operator {
 public:
  Values(const plan::Values& step, const plan::Node& node, State& state)
      : Operator(node, state), rows_(step.rows), output_(layout().size()) {
    cells_.reserve(rows_.size() * output_.width());
    for (const std::vector<ExprPtr>& row : rows_) {
      for (const ExprPtr& cell : row) {
        cells_.push_back(cell->as<bound::Constant>() != nullptr ? nullptr
                                                                : make_evaluator(cell, {state}));
      }
    }
  }

 private:
  void start() override { next_row_ = 0; }

  Batch produce(std::size_t wanted) override {
    const std::size_t count = std::min(wanted, rows_.size() - next_row_);
    output_.reserve(count);
    for (std::size_t i = 0; i < count; ++i, ++next_row_) {
      for (std::size_t column = 0; column < output_.width(); ++column) {
        const EvaluatorPtr& cell = cells_[next_row_ * output_.width() + column];
        output_[column][i] =
            cell ? cell->scalar(arena_) : rows_[next_row_][column]->as<bound::Constant>()->value;
      }
    }
    return output_.batch(count);
  }

  const std::vector<std::vector<ExprPtr>>& rows_;
  std::vector<EvaluatorPtr> cells_;  // Null for a constant.
  Columns output_;
  std::size_t next_row_ = 0;
};

class ExternalRows final : public Operator {
 public:
  ExternalRows(const plan::Node& node, State& state) : Operator(node, state) {}

 private:
  void start() override {}
  Batch produce(std::size_t wanted) override { return state_.context->external_rows->next(wanted); }
};

// One function's rows for one input row.
class SetCall {
 public:
  SetCall(const bound::SetCall& call, const Scope& scope)
      : state_(scope.state), type_(call.call->type), starts_(call.columns.size()) {
    for (const ColumnId column : call.columns) {
      column_types_.push_back(state_.plan->statement.type_of(column).id);
    }
    const auto* function = call.call->as<bound::Call>();
    if (function != nullptr && function->function->open != nullptr) {
      open_ = function->function->open;
      is_refusable_ = !function->function->needs_session;
      args_ = make_evaluators(call.call->args, scope);
    } else {
      args_.push_back(make_evaluator(call.call, scope));
    }
  }

  std::size_t width() const { return starts_.size(); }

  // The arena must last until the first fill().
  void start(const Rows& row, Arena& arena) {
    values_.clear();
    for (const EvaluatorPtr& arg : args_) {
      values_.push_back(arg->evaluate(row, arena));
    }
    has_single_row_ = open_ == nullptr;
    const runtime::heap::Refusable refusable(is_refusable_);
    source_ = has_single_row_ ? nullptr : open_({state_.functions_in(arena), values_, type_});
  }

  // Writes up to `count` rows, from row `first` on, and returns how many.
  std::size_t fill(std::span<Value* const> columns, std::size_t first, std::size_t count,
                   Arena& arena) {
    std::size_t filled = 0;
    if (std::exchange(has_single_row_, false)) {
      write_single_row(columns, first);
      filled = 1;
    }
    const runtime::heap::Refusable refusable(is_refusable_);
    while (source_ && filled < count) {
      for (std::size_t column = 0; column < width(); ++column) {
        starts_[column] = columns[column] + first + filled;
      }
      const std::size_t rows = source_->next(state_.functions_in(arena), starts_, count - filled);
      for (Value* start : starts_) {
        std::transform(start, start + rows, start,
                       [&](Value value) { return value.copy_to(arena); });
      }
      filled += rows;
      if (rows == 0) {
        source_.reset();
      }
    }
    return filled;
  }

 private:
  void write_single_row(std::span<Value* const> columns, std::size_t row) const {
    const Value value = values_[0][0];
    const bool spreads = width() > 1 && !value.is_null();
    std::vector<types::Field> fields =
        spreads ? types::record_fields(value) : std::vector<types::Field>();
    for (std::size_t column = 0; column < width(); ++column) {
      columns[column][row] =
          spreads ? types::field_of_type(fields, column, column_types_[column]).value : value;
    }
  }

  State& state_;
  types::Type type_;
  std::vector<types::TypeId> column_types_;
  types::RowSourceOpener open_ = nullptr;
  std::vector<EvaluatorPtr> args_;
  std::vector<Argument> values_;
  std::vector<Value*> starts_;
  std::unique_ptr<types::RowSource> source_;
  bool is_refusable_ = false;
  bool has_single_row_ = false;
};

class ExpandSets final : public Operator {
 public:
  ExpandSets(const plan::ExpandSets& step, const plan::Node& node, State& state)
      : Operator(node, state),
        has_ordinality_(step.sets->ordinality.has_value()),
        output_(layout().size()) {
    std::size_t added = has_ordinality_ ? 1 : 0;
    for (const bound::SetCall& call : step.sets->calls) {
      added += calls_.emplace_back(call, input_scope()).width();
    }
    passed_ = positions_of(input().layout(), layout().first(layout().size() - added));
  }

 private:
  void start() override {
    input().open();
    batch_ = {};
    row_ = 0;
    row_started_ = false;
  }

  Batch produce(std::size_t wanted) override {
    output_.reserve(wanted);
    std::size_t count = 0;
    while (count < wanted) {
      if (count == 0 && !row_started_) {
        arena_.reset();  // It holds only the arguments of calls that gave nothing.
      } else if (count != 0 && arena_.reserved_bytes() > kBatchBytes) {
        break;
      }
      if (row_ == batch_.rows) {
        if (count != 0) {
          break;
        }
        batch_ = input().next(wanted);
        row_ = 0;
        if (!batch_) {
          break;
        }
      }
      count += expand_row(count, wanted - count);
    }
    return output_.batch(count);
  }

  std::size_t expand_row(std::size_t first, std::size_t room) {
    if (!std::exchange(row_started_, true)) {
      ordinal_ = 0;
      for (SetCall& call : calls_) {
        call.start({batch_.columns, {&row_, 1}}, arena_);
      }
    }
    std::size_t count = 0;
    filled_.clear();
    std::span<Value* const> columns = output_.starts().subspan(passed_.size());
    for (SetCall& call : calls_) {
      const std::size_t rows = call.fill(columns.first(call.width()), first, room, arena_);
      filled_.insert(filled_.end(), call.width(), rows);
      count = std::max(count, rows);
      columns = columns.subspan(call.width());
    }
    for (std::size_t column = 0; column < filled_.size(); ++column) {
      Value* values = output_[passed_.size() + column] + first;
      std::fill(values + filled_[column], values + count, Value());
    }
    for (std::size_t column = 0; column < passed_.size(); ++column) {
      std::fill_n(output_[column] + first, count, batch_.columns[passed_[column]][row_]);
    }
    for (std::size_t i = 0; has_ordinality_ && i < count; ++i) {
      columns[0][first + i] = Value::of_int(++ordinal_);
    }
    if (count < room) {
      row_started_ = false;
      ++row_;
    }
    return count;
  }

  bool release() override { return false; }

  const bool has_ordinality_;
  std::vector<SetCall> calls_;
  std::vector<std::size_t> passed_;
  std::vector<std::size_t> filled_;  // For each of the calls' columns.
  Columns output_;
  Batch batch_;
  RowIndex row_ = 0;
  bool row_started_ = false;
  std::int64_t ordinal_ = 0;
};

}  // namespace

OperatorPtr make_step(const plan::Values& step, const plan::Node& node, State& state) {
  return std::make_unique<Values>(step, node, state);
}
OperatorPtr make_step(const plan::ExternalRows& /*step*/, const plan::Node& node, State& state) {
  return std::make_unique<ExternalRows>(node, state);
}
OperatorPtr make_step(const plan::ExpandSets& step, const plan::Node& node, State& state) {
  return std::make_unique<ExpandSets>(step, node, state);
}

}  // namespace baton::sql::exec

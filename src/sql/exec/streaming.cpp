// The operators that pass rows along without keeping them.
#include <limits>
#include <utility>

#include "base/error.h"
#include "catalog/partitions.h"
#include "sql/exec/last_key.h"
#include "sql/exec/operator.h"
#include "sql/exec/partition_scan.h"
#include "sql/plan/late_values.h"

namespace baton::sql::exec {
namespace {

class Filter final : public Operator {
 public:
  Filter(const plan::Filter& step, const plan::Node& node, State& state)
      : Operator(node, state),
        condition_(make_evaluator(step.condition, input_scope())),
        output_(input().layout(), layout()) {}

 private:
  Batch produce(std::size_t wanted) override {
    while (const Batch batch = input().next(wanted)) {
      arena_.reset();
      if (const Batch passed = output_.some(batch, condition_->select(batch, arena_))) {
        return passed;
      }
    }
    return {};
  }

  EvaluatorPtr condition_;
  Picker output_;
};

class Gate final : public Operator {
 public:
  Gate(const plan::Gate& step, const plan::Node& node, State& state)
      : Operator(node, state), condition_(make_evaluator(step.condition, {state})) {}

  void limit_total(std::size_t rows) override {
    if (is_open_) {
      input().limit_total(rows);
    }
  }

 private:
  void start() override {
    is_open_ = condition_->scalar(arena_).is_true();
    if (is_open_) {
      input().open();
    }
  }
  Batch produce(std::size_t wanted) override { return is_open_ ? input().next(wanted) : Batch(); }

  EvaluatorPtr condition_;
  bool is_open_ = false;
};

class Project final : public Operator {
 public:
  Project(const plan::Project& step, const plan::Node& node, State& state)
      : Operator(node, state), columns_(layout().size()), row_at_a_time_(step.row_at_a_time) {
    for (const std::vector<ExprPtr>& list : step.lists) {
      lists_.push_back(make_evaluators(list, input_scope()));
      for (const ExprPtr& expr : list) {
        if (const auto* call = expr->as<bound::Call>();
            call != nullptr && call->function == &plan::value_of_row()) {
          const catalog::Catalog& catalog = *state.plan->catalog;
          const catalog::Oid table = expr->args[1]->as<bound::Constant>()->value.as_int();
          for (const catalog::Table* holder : catalog::family_of(catalog, catalog.table(table))) {
            expect_rows_of(*holder);
          }
        }
      }
    }
  }

  void limit_total(std::size_t rows) override { input().limit_total(rows); }

 private:
  void start() override {
    next_list_ = 0;
    input().open();
  }

  Batch produce(std::size_t wanted) override {
    if (next_list_ == 0) {
      batch_ = input().next(row_at_a_time_ ? 1 : wanted);
    }
    if (!batch_) {
      return {};
    }
    for (std::size_t column = 0; column < columns_.size(); ++column) {
      columns_[column] = lists_[next_list_][column]->column(batch_, arena_);
    }
    next_list_ = next_list_ + 1 == lists_.size() ? 0 : next_list_ + 1;
    return {batch_.rows, columns_.data()};
  }

  std::vector<std::vector<EvaluatorPtr>> lists_;
  std::vector<const Value*> columns_;
  const bool row_at_a_time_;
  Batch batch_;
  std::size_t next_list_ = 0;
};

class Append final : public Operator {
 public:
  Append(const plan::Node& node, State& state) : Operator(node, state) {
    for (const OperatorPtr& source : inputs_) {
      outputs_.emplace_back(source->layout(), layout());
    }
  }

 private:
  void start() override {
    current_ = 0;
    input().open();
  }

  Batch produce(std::size_t wanted) override {
    for (;;) {
      if (const Batch batch = input(current_).next(wanted)) {
        return outputs_[current_].all(batch);
      }
      if (++current_ == inputs_.size()) {
        return {};
      }
      input(current_).open();
    }
  }

  std::vector<Picker> outputs_;
  std::size_t current_ = 0;
};

class Limit final : public Operator {
 public:
  Limit(const plan::Limit& step, const plan::Node& node, State& state)
      : Operator(node, state),
        count_(make_evaluator(step.count, {state})),
        offset_(make_evaluator(step.offset, {state})),
        gives_skipped_(step.gives_skipped),
        with_ties_(!step.ties.empty()),
        last_(state, input().layout(), step.ties) {}

 private:
  static constexpr std::size_t kUnlimited = std::numeric_limits<std::int64_t>::max();

  std::size_t evaluate(const EvaluatorPtr& clause, std::size_t if_absent, SqlState if_negative,
                       std::string_view name) {
    const Value value = clause ? clause->scalar(arena_) : Value();
    if (value.as_int() < 0) {
      throw SqlError(if_negative, "{} must not be negative", name);
    }
    return value.is_null() ? if_absent : value.as_int();
  }

  void start() override {
    to_skip_ = evaluate(offset_, 0, sqlstate::kInvalidRowCountInResultOffsetClause, "OFFSET");
    to_give_ = evaluate(count_, kUnlimited, sqlstate::kInvalidRowCountInLimitClause, "LIMIT");
    to_give_ += gives_skipped_ ? std::exchange(to_skip_, 0) : 0;
    may_tie_ = false;
    ties_given_ = 0;
    if (to_give_ != 0) {
      input().open();
      if (!with_ties_) {
        input().limit_total(to_skip_ + to_give_);
      }
    }
  }

  Batch produce(std::size_t wanted) override {
    if (to_give_ == 0) {
      return may_tie_ ? next_ties(wanted) : Batch();
    }
    if (to_skip_ != 0) {
      input().skip(std::exchange(to_skip_, 0));
    }
    const Batch batch = input().next(std::min(to_give_, wanted));
    to_give_ -= batch.rows;
    if (to_give_ == 0 && with_ties_) {
      last_.set(batch, batch.rows - 1);
      may_tie_ = true;
    }
    return batch;
  }

  // There are mostly few, and each row may be costly to find.
  Batch next_ties(std::size_t wanted) {
    const Batch batch = input().next(std::min(wanted, ties_given_ + 1));
    const bool* begins = batch ? last_.advance(batch) : nullptr;
    const std::size_t rows = std::find(begins, begins + batch.rows, true) - begins;
    may_tie_ = rows == batch.rows;
    ties_given_ += rows;
    return {rows, batch.columns};
  }

  EvaluatorPtr count_;
  EvaluatorPtr offset_;
  const bool gives_skipped_;
  const bool with_ties_;
  LastKey last_;
  std::size_t to_skip_ = 0;
  std::size_t to_give_ = 0;
  std::size_t ties_given_ = 0;
  bool may_tie_ = false;
};

}  // namespace

OperatorPtr make_step(const plan::Filter& step, const plan::Node& node, State& state) {
  return std::make_unique<Filter>(step, node, state);
}
OperatorPtr make_step(const plan::Gate& step, const plan::Node& node, State& state) {
  return std::make_unique<Gate>(step, node, state);
}
OperatorPtr make_step(const plan::Project& step, const plan::Node& node, State& state) {
  return std::make_unique<Project>(step, node, state);
}
OperatorPtr make_step(const plan::Append& step, const plan::Node& node, State& state) {
  if (step.pruning) {
    return make_partition_scan(*step.pruning, node, state);
  }
  return std::make_unique<Append>(node, state);
}
OperatorPtr make_step(const plan::Limit& step, const plan::Node& node, State& state) {
  return std::make_unique<Limit>(step, node, state);
}

}  // namespace baton::sql::exec

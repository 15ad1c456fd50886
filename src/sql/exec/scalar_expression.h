// An expression over parameters alone, which needs no plan and no view. Not thread-safe.
#pragma once

#include <vector>

#include "sql/exec/evaluator.h"

namespace baton::sql::exec {

class ScalarExpression {
 public:
  // The statement that the expression was bound in must outlive it.
  ScalarExpression(const ExprPtr& expr, const bound::Statement& statement);

  // To be set before each evaluation.
  std::span<Value> parameters() { return parameters_; }
  // The result's bytes lie in a parameter, in the arena or in the statement.
  Value evaluate(const types::Context& context, Arena& arena) {
    state_.functions = context;
    return evaluator_->evaluate(Batch{1, columns_.data()}, arena)[0];
  }

 private:
  State state_;
  std::vector<Value> parameters_;
  std::vector<const Value*> columns_;
  std::vector<ColumnId> layout_;
  ExprPtr expr_;
  EvaluatorPtr evaluator_;
};

}  // namespace baton::sql::exec

// An expression over parameters alone, for one row at a time. It needs no plan and no view, and
// keeps nothing between steps, so any number of evaluations may be under way.
#pragma once

#include <vector>

#include "sql/bound/expr.h"

namespace baton::sql::exec {

class ScalarExpression {
 public:
  // The statement that the expression was bound in must outlive it.
  explicit ScalarExpression(const bound::Expr& expr);

  // The result's bytes lie in a parameter, in the context's arena or in the statement.
  types::Value evaluate(const types::Value* parameters, types::Context& context) const {
    return evaluate({parameters, context});
  }

 private:
  struct Steps;
  struct Inputs {
    const types::Value* parameters;
    types::Context& context;
    // Inside a Let: its value, and what is outside it.
    const Inputs* outer = nullptr;
    bound::ColumnId name{};
    types::Value named;
  };
  using Step = types::Value (*)(const ScalarExpression&, const Inputs&);

  types::Value evaluate(const Inputs& inputs) const {
    return step_ != nullptr  ? step_(*this, inputs)
           : parameter_ >= 0 ? inputs.parameters[parameter_]
                             : constant_;
  }

  Step step_ = nullptr;  // Null for a parameter or a constant.
  int parameter_ = -1;
  types::Type type_;
  types::Value constant_;
  std::vector<ScalarExpression> args_;
  const types::Function* function_ = nullptr;
  bound::ColumnId name_{};
};

}  // namespace baton::sql::exec

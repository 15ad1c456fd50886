#include "sql/exec/scalar_expression.h"

namespace baton::sql::exec {
namespace {

ExprPtr with_parameters_as_columns(const ExprPtr& expr, std::span<const ColumnId> columns) {
  if (const auto* parameter = expr->as<bound::Parameter>()) {
    return bound::make_expr(bound::ColumnRef{columns[parameter->index]}, expr->type);
  }
  std::vector<ExprPtr> args;
  args.reserve(expr->args.size());
  for (const ExprPtr& arg : expr->args) {
    args.push_back(with_parameters_as_columns(arg, columns));
  }
  return bound::make_expr(expr->node, expr->type, std::move(args));
}

}  // namespace

ScalarExpression::ScalarExpression(const ExprPtr& expr, const bound::Statement& statement)
    : parameters_(statement.parameters.size()) {
  for (const Value& parameter : parameters_) {
    layout_.push_back(static_cast<ColumnId>(statement.columns.size() + columns_.size()));
    columns_.push_back(&parameter);
  }
  expr_ = with_parameters_as_columns(expr, layout_);
  evaluator_ = make_evaluator(expr_, {state_, layout_});
}

}  // namespace baton::sql::exec

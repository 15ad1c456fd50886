// Building and inspecting bound expressions whose types are already settled.
#pragma once

#include <functional>

#include "sql/bind/binder.h"
#include "sql/bind/equality.h"

namespace baton::sql::binding {

ExprPtr null_constant(Type type);
ExprPtr bool_constant(bool value);
ExprPtr int_constant(std::int64_t value, TypeId type = TypeId::kInt4);

ExprPtr all_of(ExprList conditions);  // True if there are none.
ExprPtr any_of(ExprList conditions);  // False if there are none.
ExprPtr negate(ExprPtr condition);
ExprPtr negate_if(bool negated, ExprPtr condition);
ExprPtr is_null(ExprPtr value);
ExprPtr if_else(ExprPtr condition, ExprPtr then, ExprPtr otherwise);

RelPtr one_empty_row();
RelPtr filtered(RelPtr input, ExprPtr condition);  // The condition may be null.

// Looks at the expression and those below it, but not inside a subquery's relation.
bool any_node(const bound::Expr& expr, const std::function<bool(const bound::Expr&)>& test);
bool reads_columns(const bound::Expr& expr);
types::Volatility volatility_of(const bound::Expr& expr);

// For syntax that uses an operand several times but evaluates it once, such as BETWEEN.
class SharedOperands {
 public:
  explicit SharedOperands(Binder& binder) : binder_(binder) {}

  // Gives an expression that may be repeated within the body passed to finish().
  ExprPtr share(ExprPtr operand);
  ExprPtr finish(ExprPtr body) const;

 private:
  Binder& binder_;
  std::vector<bound::NamedExpr> evaluated_once_;
};

// The expressions that an operator needs as columns.
class ColumnMaker {
 public:
  // The input lacks `outer_columns`, so even a bare reference to one must be computed.
  explicit ColumnMaker(Binder& binder, std::span<const ColumnId> outer_columns = {})
      : binder_(binder), outer_columns_(outer_columns) {}

  ColumnId column_for(const ExprPtr& expr, std::string_view name = {});
  ExprPtr reference_for(const ExprPtr& expr, std::string_view name = {});
  // Adds the columns asked for since the last call.
  RelPtr compute(RelPtr input);

 private:
  Binder& binder_;
  std::span<const ColumnId> outer_columns_;
  std::vector<bound::NamedExpr> columns_;
};

}  // namespace baton::sql::binding

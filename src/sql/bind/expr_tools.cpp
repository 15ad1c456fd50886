#include "sql/bind/expr_tools.h"

#include <algorithm>

#include "sql/bound/routine_call.h"

namespace baton::sql::binding {
namespace {

// Copies of a small operand let the planner see it. The limit keeps nested forms from growing
// exponentially.
constexpr int kMaxRepeatedNodes = 12;

const types::Function* function_of(const bound::Expr& expr) {
  if (const auto* call = expr.as<bound::Call>()) {
    return call->function;
  }
  if (const auto* in = expr.as<bound::InList>()) {
    return in->equals;
  }
  const auto* compare = expr.as<bound::ArrayCompare>();
  return compare ? compare->op : nullptr;
}

template <typename Node>
ExprPtr combine(ExprList conditions, bool if_none) {
  if (conditions.size() <= 1) {
    return conditions.empty() ? bool_constant(if_none) : std::move(conditions.front());
  }
  return make_expr(Node{}, TypeId::kBool, std::move(conditions));
}

}  // namespace

ExprPtr null_constant(Type type) { return make_expr(bound::Constant{}, type); }

ExprPtr bool_constant(bool value) {
  return make_expr(bound::Constant{Value::of_bool(value)}, TypeId::kBool);
}

ExprPtr int_constant(std::int64_t value, TypeId type) {
  return make_expr(bound::Constant{Value::of_int(value)}, type);
}

ExprPtr all_of(ExprList conditions) { return combine<bound::And>(std::move(conditions), true); }
ExprPtr any_of(ExprList conditions) { return combine<bound::Or>(std::move(conditions), false); }

ExprPtr negate(ExprPtr condition) {
  return make_expr(bound::Not{}, TypeId::kBool, {std::move(condition)});
}

ExprPtr negate_if(bool negated, ExprPtr condition) {
  return negated ? negate(std::move(condition)) : condition;
}

ExprPtr is_null(ExprPtr value) {
  return make_expr(bound::IsNull{}, TypeId::kBool, {std::move(value)});
}

ExprPtr if_else(ExprPtr condition, ExprPtr then, ExprPtr otherwise) {
  const Type type = otherwise->type;
  return make_expr(bound::Case{}, type,
                   {std::move(condition), std::move(then), std::move(otherwise)});
}

RelPtr one_empty_row() { return make_rel(bound::Values{.rows = std::vector<ExprList>(1)}); }

RelPtr filtered(RelPtr input, ExprPtr condition) {
  return condition ? make_rel(bound::Filter{std::move(input), std::move(condition)}) : input;
}

bool any_node(const bound::Expr& expr, const std::function<bool(const bound::Expr&)>& test) {
  return test(expr) ||
         std::ranges::any_of(expr.args, [&](const ExprPtr& arg) { return any_node(*arg, test); });
}

bool reads_columns(const bound::Expr& expr) {
  return any_node(expr, [](const bound::Expr& node) {
    return node.as<bound::ColumnRef>() != nullptr || node.as<bound::Subquery>() != nullptr;
  });
}

types::Volatility volatility_of(const bound::Expr& expr) {
  const types::Function* function = function_of(expr);
  types::Volatility result = function ? function->volatility : types::Volatility::kImmutable;
  for (const ExprPtr& arg : expr.args) {
    result = std::max(result, volatility_of(*arg));
  }
  return result;
}

ExprPtr SharedOperands::share(ExprPtr operand) {
  int nodes = 0;
  const bool unrepeatable = any_node(*operand, [&](const bound::Expr& node) {
    return ++nodes > kMaxRepeatedNodes || node.as<bound::Subquery>() || node.as<bound::Let>();
  });
  if (!unrepeatable && volatility_of(*operand) != types::Volatility::kVolatile) {
    return operand;
  }
  const ColumnId name = binder_.new_column(operand->type);
  evaluated_once_.push_back({name, std::move(operand)});
  return binder_.reference(name);
}

ExprPtr SharedOperands::finish(ExprPtr body) const {
  for (auto it = evaluated_once_.rbegin(); it != evaluated_once_.rend(); ++it) {
    const Type type = body->type;
    body = make_expr(bound::Let{it->id}, type, {it->expr, std::move(body)});
  }
  return body;
}

ColumnId ColumnMaker::column_for(const ExprPtr& expr, std::string_view name) {
  if (const auto* column = expr->as<bound::ColumnRef>();
      column && std::ranges::count(outer_columns_, column->id) == 0 &&
      binder_.statement.type_of(column->id) == expr->type) {
    return column->id;
  }
  const ColumnId id = binder_.new_column(expr->type, name);
  columns_.push_back({id, expr});
  return id;
}

ExprPtr ColumnMaker::reference_for(const ExprPtr& expr, std::string_view name) {
  const std::size_t computed_before = columns_.size();
  const ColumnId id = column_for(expr, name);
  return columns_.size() == computed_before ? expr : binder_.reference(id);
}

RelPtr ColumnMaker::compute(RelPtr input) {
  if (columns_.empty()) {
    return input;
  }
  return make_rel(bound::Compute{std::move(input), std::exchange(columns_, {})});
}

}  // namespace baton::sql::binding

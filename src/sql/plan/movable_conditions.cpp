#include "sql/plan/movable_conditions.h"

#include <algorithm>
#include <array>

#include "sql/plan/condition_order.h"

namespace baton::sql::plan {
namespace {

bool are_equals_identical(types::TypeId type) {
  using enum types::TypeId;
  constexpr std::array kExact{kBool, kText, kVarchar, kName,      kBytea,      kUuid,
                              kOid,  kDate, kTime,    kTimestamp, kTimestampTz};
  if (types::is_array(type)) {
    return are_equals_identical(types::element_of(type));
  }
  return types::is_integer(type) || types::is_enum(type) || std::ranges::count(kExact, type) != 0;
}

bool only_compares_operands(const Expr& expr) {
  const auto* call = expr.as<bound::Call>();
  const auto* with_array = expr.as<bound::ArrayCompare>();
  return (call != nullptr && call->function->comparison != types::Comparison::kNone) ||
         (with_array != nullptr && with_array->op->comparison != types::Comparison::kNone) ||
         expr.as<bound::InList>() != nullptr || expr.as<bound::IsNull>() != nullptr;
}

}  // namespace

bool treats_equals_alike(const Expr& condition, const ColumnSet& columns) {
  if (condition.as<bound::ColumnRef>() != nullptr) {
    return are_equals_identical(condition.type.id) || !free_columns(condition).overlaps(columns);
  }
  if (const auto* subquery = condition.as<bound::Subquery>();
      subquery != nullptr && free_columns(*subquery->query).overlaps(columns)) {
    return false;
  }
  return std::ranges::all_of(condition.args, [&](const ExprPtr& arg) {
    return (only_compares_operands(condition) && arg->as<bound::ColumnRef>() != nullptr) ||
           treats_equals_alike(*arg, columns);
  });
}

bool takes_any_row(const ExprPtr& condition, const ColumnSet& columns) {
  return parts_to_try_first(condition, columns).has_value();
}

Conditions take_movable(Conditions& conditions, absl::FunctionRef<bool(const ExprPtr&)> may_move) {
  Conditions moved;
  for (ExprPtr& condition : std::exchange(conditions, {})) {
    Conditions& list = may_move(condition) ? moved : conditions;
    list.push_back(std::move(condition));
  }
  return moved;
}

}  // namespace baton::sql::plan

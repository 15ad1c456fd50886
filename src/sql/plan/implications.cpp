#include "sql/plan/implications.h"

#include <algorithm>
#include <array>
#include <limits>
#include <utility>

#include "sql/bind/definition.h"
#include "types/cast.h"
#include "types/datetime/calendar.h"
#include "types/kernel.h"
#include "types/ordering.h"
#include "types/registry.h"

namespace baton::sql::plan {
namespace {

using Op = types::Comparison;
using types::TypeId;

// Stored expressions name columns by position. Null if the expression defines a column of its own.
ExprPtr rename_positions(const ExprPtr& expr, const bound::Scan& table) {
  if (const auto* column = expr->as<bound::ColumnRef>()) {
    return raw(column->id) < table.columns.size()
               ? make_expr(bound::ColumnRef{table.columns[raw(column->id)]}, expr->type)
               : nullptr;
  }
  std::vector<ExprPtr> args;
  for (const ExprPtr& arg : expr->args) {
    if (!args.emplace_back(rename_positions(arg, table))) {
      return nullptr;
    }
  }
  return make_expr(expr->node, expr->type, std::move(args));
}

const Expr* tested_for_not_null(const Expr& condition) {
  return condition.as<bound::Not>() != nullptr && condition.args[0]->as<bound::IsNull>() != nullptr
             ? condition.args[0]->args[0].get()
             : nullptr;
}

// With whatever reads `columns` on the left, if only one side does.
std::optional<Comparison> as_test_of(const Expr& condition, const ColumnSet& columns) {
  std::optional<Comparison> test = as_comparison(condition);
  if (test && free_columns(*test->right).overlaps(columns)) {
    test = test->mirrored();
  }
  return test && !free_columns(*test->right).overlaps(columns) ? test : std::nullopt;
}

// The orders of two values under which a comparison holds.
constexpr unsigned kLess = 1;
constexpr unsigned kEqual = 2;
constexpr unsigned kGreater = 4;

unsigned outcomes(Op op) {
  return (op == Op::kLt || op == Op::kLe || op == Op::kNe ? kLess : 0) |
         (op == Op::kEq || op == Op::kLe || op == Op::kGe ? kEqual : 0) |
         (op == Op::kGt || op == Op::kGe || op == Op::kNe ? kGreater : 0);
}

// Of two tests of one operand against constants.
bool comparison_implies(const Comparison& known, const Comparison& required) {
  const auto* from = known.right->as<bound::Constant>();
  const auto* to = required.right->as<bound::Constant>();
  if (from == nullptr || to == nullptr || from->value.is_null() || to->value.is_null() ||
      !same_expression(*known.left, *required.left) ||
      !same_ordering(known.right->type, required.right->type)) {
    return false;
  }
  const int order = types::ordering_of(known.right->type.id).compare(from->value, to->value);
  const unsigned given = outcomes(known.op);
  const unsigned side = order < 0 ? kLess : kGreater;
  // Beyond `from`, on the side that `to` lies, the operand can be anything.
  const unsigned possible = order == 0                        ? given
                            : (given & ~(side | kEqual)) != 0 ? kLess | kEqual | kGreater
                                                              : side;
  return (possible & ~outcomes(required.op)) == 0;
}

// The ways in which a condition can be true, if it is an OR or an IN.
Conditions alternatives_of(const Expr& condition) {
  const auto* list = condition.as<bound::InList>();
  Conditions each = condition.as<bound::Or>() != nullptr ? condition.args : Conditions();
  for (std::size_t i = 1; list != nullptr && i < condition.args.size(); ++i) {
    each.push_back(make_expr(bound::Call{list->equals}, TypeId::kBool,
                             {condition.args[0], condition.args[i]}));
  }
  return each;
}

bool implies(const Expr& known, const Expr& required) {
  runtime::yield_point();
  if (same_expression(known, required)) {
    return true;
  }
  if (const Conditions each = alternatives_of(known); !each.empty()) {
    return std::ranges::all_of(each, [&](const ExprPtr& one) { return implies(*one, required); });
  }
  if (known.as<bound::And>() != nullptr) {
    return plan::implies(known.args, required);
  }
  if (const Conditions each = alternatives_of(required); !each.empty()) {
    return std::ranges::any_of(each, [&](const ExprPtr& one) { return implies(known, *one); });
  }
  const ColumnSet columns = free_columns(required);
  const auto from = as_test_of(known, columns);
  const auto to = as_test_of(required, columns);
  return from && to && comparison_implies(*from, *to);
}

// A zone's offset may change near the bound, so this takes the one that lets most rows in.
template <bool kLow>
constexpr auto kNarrow = [](const types::Call& call, std::int64_t value) {
  using namespace types;
  constexpr std::int64_t kNearDays = 2;
  constexpr __int128_t kMargin = __int128_t{kNearDays + 1} * kMicrosPerDay;
  const bool to_date = call.result_type.id == TypeId::kDate;
  if (!timestamp_in_range(value - kMargin) || !timestamp_in_range(value + kMargin)) {
    return kLow ? (to_date ? kDateMinusInfinity : kTimestampMinusInfinity)
                : (to_date ? kDateInfinity : kTimestampInfinity);
  }
  if (call.args[0].type.id == TypeId::kTimestampTz) {
    int offset = utc_offset(value, call.context.zone);
    for (std::int64_t day = -kNearDays; day <= kNearDays; ++day) {
      const int near = utc_offset(value + day * kMicrosPerDay, call.context.zone);
      offset = kLow ? std::min(offset, near) : std::max(offset, near);
    }
    value += offset * kMicrosPerSecond;
  }
  return to_date ? day_of(value) : value;
};

template <bool kLow>
const types::Function* narrowing() {
  static const types::Function function{.kind = types::FunctionKind::kCast,
                                        .volatility = types::Volatility::kStable,
                                        .kernel = types::strict_kernel(kNarrow<kLow>)};
  return &function;
}

// What must hold of the two values if one operand is to pass both tests. Null if nothing must.
ExprPtr overlap_of(const Comparison& filter, const Comparison& check,
                   const types::Registry& registry) {
  const unsigned first = outcomes(filter.op);
  const unsigned second = outcomes(check.op);
  const bool not_above = (first & kLess) == 0 && (second & kGreater) == 0;
  const bool not_below = (first & kGreater) == 0 && (second & kLess) == 0;
  if ((!not_above && !not_below) || !same_expression(*filter.left, *check.left) ||
      !same_ordering(filter.right->type, check.right->type)) {
    return nullptr;
  }
  const bool may_meet = (first & second & kEqual) != 0;
  const std::string_view name = not_above && not_below ? "="
                                : not_above            ? (may_meet ? "<=" : "<")
                                                       : (may_meet ? ">=" : ">");
  const types::Function* compare =
      registry.resolve_operator(name, std::array{filter.right->type.id, check.right->type.id})
          .function;
  // A check passes when it is NULL.
  return make_expr(bound::Coalesce{}, TypeId::kBool,
                   {make_expr(bound::Call{compare}, TypeId::kBool, {filter.right, check.right}),
                    constant(types::Value::of_bool(true), TypeId::kBool)});
}

}  // namespace

ExprPtr bind_over_scan(const Planner& planner, const bound::Scan& table, std::string_view sql,
                       types::Type type) {
  bound::RowExpr stored = bind_stored_expression(sql, *table.table, type, planner.catalog());
  planner.keep(std::move(stored.arena));
  return rename_positions(stored.expr, table);
}

bool implies(const Conditions& known, const Expr& required) {
  const Expr* operand = tested_for_not_null(required);
  if (operand != nullptr && operand->as<bound::ColumnRef>() != nullptr) {
    return rejects_nulls(known, free_columns(*operand));
  }
  return std::ranges::any_of(known, [&](const ExprPtr& one) { return implies(*one, required); });
}

ExprPtr narrow_operand(const Expr& widened) {
  const auto* call = widened.as<bound::Call>();
  const bool widens =
      call != nullptr && call->function->kind == types::FunctionKind::kCast &&
      widened.type == types::Type(widened.type.id) && !types::is_array(widened.type.id) &&
      types::find_comparison_cast(widened.args[0]->type.id, widened.type.id) != nullptr;
  return widens ? widened.args[0] : nullptr;
}

ExprPtr narrowed_bound(const ExprPtr& bound, types::Type type, bool low) {
  return make_expr(bound::Call{low ? narrowing<true>() : narrowing<false>()}, type.id, {bound});
}

ExprPtr least_value_allowed(const Expr& condition) {
  using types::Value;
  const Expr* operand = tested_for_not_null(condition);
  switch (const TypeId type = operand != nullptr ? operand->type.id : TypeId::kInvalid) {
    case TypeId::kInt2:
    case TypeId::kInt4:
    case TypeId::kInt8:
      return constant(Value::of_int(std::numeric_limits<std::int64_t>::min()), TypeId::kInt8);
    case TypeId::kDate:
      return constant(Value::of_int(types::kDateMinusInfinity), type);
    case TypeId::kTimestamp:
    case TypeId::kTimestampTz:
      return constant(Value::of_int(types::kTimestampMinusInfinity), type);
    case TypeId::kText:
    case TypeId::kVarchar:
      return constant(Value::of_bytes(""), type);
    default:
      return nullptr;
  }
}

Conditions allowed_by_checks(const Planner& planner, const bound::Scan& table,
                             const Conditions& filters) {
  Conditions promises;
  for (const catalog::Check& check : table.table->checks) {
    if (check.validated && check.immutable && !filters.empty()) {
      add_conditions(bind_over_scan(planner, table, check.sql, TypeId::kBool), promises);
    }
  }
  const ColumnSet own(table.columns);
  Conditions allowed;
  for (const ExprPtr& promise : promises) {
    const auto check = as_test_of(*promise, own);
    for (std::size_t i = 0; check && i < filters.size(); ++i) {
      const auto filter = as_test_of(*filters[i], own);
      add_conditions(filter ? overlap_of(*filter, *check, planner.catalog().functions()) : nullptr,
                     allowed);
    }
  }
  return allowed;
}

}  // namespace baton::sql::plan

#include "sql/plan/implications.h"

#include <algorithm>
#include <array>
#include <limits>
#include <utility>

#include "sql/bind/definition.h"
#include "sql/plan/simplify.h"
#include "types/cast.h"
#include "types/datetime/calendar.h"
#include "types/kernel.h"
#include "types/ordering.h"
#include "types/registry.h"

namespace baton::sql::plan {
namespace {

using Op = types::Comparison;
using bound::Claim;
using bound::ClaimParts;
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

// Unlike its logical parts, these may be NULL where the whole is false.
std::optional<ClaimParts> parts_of(const Claim& claim) {
  const Expr& expr = *claim.expr;
  const auto* otherwise = expr.as<bound::Coalesce>() != nullptr && expr.args.size() == 2
                              ? expr.args[1]->as<bound::Constant>()
                              : nullptr;
  if (otherwise != nullptr && otherwise->value.is_true() != claim.is_true) {
    return ClaimParts{!claim.is_true, {{expr.args[0], claim.is_true}}};
  }
  return logical_parts(expr, claim.is_true);
}

std::optional<Comparison> as_test_of(const Claim& claim, const ColumnSet& columns) {
  std::optional<Comparison> test = as_test_of(*claim.expr, columns);
  if (test && !claim.is_true) {
    test->op = bound::opposite_of(test->op);
  }
  return test;
}

// Of two claims that have no parts.
bool follows_directly(const Claim& known, const Claim& required) {
  if (known.is_true != required.is_true &&
      same_expression({bound::Not{}, TypeId::kBool, {known.expr}}, *required.expr)) {
    return true;
  }
  const ColumnSet columns = free_columns(*required.expr);
  if (!required.is_true && required.expr->as<bound::IsNull>() != nullptr) {
    const Expr& operand = *required.expr->args[0];
    if (operand.as<bound::ColumnRef>() != nullptr) {
      return rejects_nulls(
          known.is_true ? *known.expr : Expr{bound::Not{}, TypeId::kBool, {known.expr}}, columns);
    }
    const auto test = as_test_of(known, columns);
    return test && same_expression(*test->left, operand);
  }
  const auto from = as_test_of(known, columns);
  const auto to = as_test_of(required, columns);
  return from && to &&
         ((from->op == to->op && same_expression(*from->left, *to->left) &&
           same_expression(*from->right, *to->right)) ||
          comparison_implies(*from, *to));
}

// Gives up when `steps` run out, since an AND of ORs against an OR of ANDs can take very many.
bool follows(const Claim& known, const Claim& required, int& steps) {
  runtime::yield_point();
  if (--steps < 0) {
    return false;
  }
  if (known.is_true == required.is_true && same_expression(*known.expr, *required.expr)) {
    return true;
  }
  const auto follows_from = [&](const Claim& one) { return follows(one, required, steps); };
  const auto leads_to = [&](const Claim& one) { return follows(known, one, steps); };
  const std::optional<ClaimParts> given = parts_of(known);
  if (given && (!given->needs_all || given->each.size() == 1)) {
    return std::ranges::all_of(given->each, follows_from);
  }
  const std::optional<ClaimParts> wanted = parts_of(required);
  if (wanted && (wanted->needs_all || wanted->each.size() == 1)) {
    return std::ranges::all_of(wanted->each, leads_to);
  }
  if (!given && !wanted) {
    return follows_directly(known, required);
  }
  return (wanted && std::ranges::any_of(wanted->each, leads_to)) ||
         (given && std::ranges::any_of(given->each, follows_from));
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
  const std::tuple key(table.row, table.table->oid, type.id, std::string(sql));
  if (const auto known = planner.stored_expressions.find(key);
      known != planner.stored_expressions.end()) {
    return known->second;
  }
  bound::RowExpr stored = bind_stored_expression(sql, *table.table, type, planner.catalog());
  planner.keep(std::move(stored.arena));
  const ExprPtr renamed = rename_positions(stored.expr, table);
  return planner.stored_expressions[key] =
             renamed ? simplify(renamed, planner.catalog().functions(), planner.statement().arena)
                     : nullptr;
}

bool implies(const Conditions& known, const ExprPtr& required) {
  int steps = 20'000;
  return follows({make_expr(bound::And{}, TypeId::kBool, known)}, {required}, steps);
}

bool implies_predicate(const Planner& planner, const bound::Scan& table,
                       const catalog::Index& index, const Conditions& known) {
  if (!index.is_partial()) {
    return true;
  }
  const ExprPtr predicate = bind_over_scan(planner, table, index.predicate_sql, TypeId::kBool);
  return predicate && implies(known, predicate);
}

ExprPtr narrow_operand(const Expr& widened) {
  const auto* call = widened.as<bound::Call>();
  const bool widens =
      call != nullptr && call->function->kind == types::FunctionKind::kCast &&
      widened.type.typmod < 0 && !types::is_array(widened.type.id) &&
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

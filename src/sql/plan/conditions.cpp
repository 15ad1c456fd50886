#include "sql/plan/conditions.h"

#include <algorithm>
#include <utility>

#include "runtime/task.h"
#include "sql/bound/routine_call.h"
#include "types/ordering.h"

namespace baton::sql::plan {
namespace {

using types::TypeId;

// Substituting through a stack of subqueries can double an expression at each level.
constexpr std::size_t kMaxSubstitutedNodes = 48;

bool fits(const Expr& expr, std::size_t& nodes_left) {
  if (nodes_left == 0) {
    return false;
  }
  --nodes_left;
  return std::ranges::all_of(expr.args, [&](const ExprPtr& arg) { return fits(*arg, nodes_left); });
}

bool holds(const Conditions& conditions, const Expr& wanted) {
  runtime::yield_point();
  return std::ranges::any_of(conditions,
                             [&](const ExprPtr& other) { return same_expression(*other, wanted); });
}

// (a AND b) OR (a AND c) becomes a, (b OR c), so that `a` can drive a join or an index.
void add_alternatives(const ExprPtr& condition, Conditions& out) {
  std::vector<Conditions> branches;
  for (const ExprPtr& arg : condition->args) {
    add_conditions(arg, branches.emplace_back());
  }
  Conditions shared = branches.front();
  std::erase_if(shared, [&](const ExprPtr& candidate) {
    return !std::ranges::all_of(
        branches, [&](const Conditions& branch) { return holds(branch, *candidate); });
  });
  if (shared.empty()) {
    out.push_back(condition);
    return;
  }
  out.insert(out.end(), shared.begin(), shared.end());
  std::vector<ExprPtr> rest;
  for (Conditions& branch : branches) {
    std::erase_if(branch, [&](const ExprPtr& part) { return holds(shared, *part); });
    if (branch.empty()) {
      return;
    }
    rest.push_back(conjunction(std::move(branch)));
  }
  out.push_back(make_expr(bound::Or{}, TypeId::kBool, std::move(rest)));
}

ExprPtr definition_as(const ExprPtr& definition, types::Type type) {
  const bool is_plain =
      definition->as<bound::ColumnRef>() != nullptr || definition->as<bound::Constant>() != nullptr;
  if (definition->type.id != type.id) {
    return is_plain ? make_expr(definition->node, type) : nullptr;
  }
  if (is_plain) {
    return definition;
  }
  const bound::Usage usage = usage_of(*definition);
  return usage.is_volatile || usage.has_subquery ? nullptr : definition;
}

ExprPtr replace_columns(const ExprPtr& expr, std::span<const NamedExpr> definitions, bool& grew) {
  if (const auto* column = expr->as<bound::ColumnRef>()) {
    const auto found = std::ranges::find(definitions, column->id, &NamedExpr::id);
    if (found == definitions.end()) {
      return expr;
    }
    grew |= !found->expr->args.empty();
    return definition_as(found->expr, expr->type);
  }
  if (const auto* subquery = expr->as<bound::Subquery>()) {
    const ColumnSet outer = free_columns(Expr{*subquery, expr->type});
    if (std::ranges::any_of(definitions,
                            [&](const NamedExpr& column) { return outer.contains(column.id); })) {
      return nullptr;
    }
  }
  std::vector<ExprPtr> args;
  for (const ExprPtr& arg : expr->args) {
    if (!args.emplace_back(replace_columns(arg, definitions, grew))) {
      return nullptr;
    }
  }
  return args == expr->args ? expr : make_expr(expr->node, expr->type, std::move(args));
}

bool is_null_with(const Expr& expr, const ColumnSet& columns) {
  const auto is_null = [&](const ExprPtr& arg) { return is_null_with(*arg, columns); };
  if (const auto* column = expr.as<bound::ColumnRef>()) {
    return columns.contains(column->id);
  }
  if (const auto* call = expr.as<bound::Call>()) {
    return call->function->strict && std::ranges::any_of(expr.args, is_null);
  }
  if (const auto* list = expr.as<bound::InList>()) {
    return list->equals->strict && is_null(expr.args[0]);
  }
  return expr.as<bound::Not>() != nullptr && is_null(expr.args[0]);
}

}  // namespace

void add_conditions(const ExprPtr& condition, Conditions& out) {
  if (!condition) {
    return;
  }
  const auto* fixed = condition->as<bound::Constant>();
  if (condition->as<bound::And>() != nullptr) {
    for (const ExprPtr& arg : condition->args) {
      add_conditions(arg, out);
    }
  } else if (condition->as<bound::Or>() != nullptr && condition->args.size() > 1) {
    add_alternatives(condition, out);
  } else if (fixed == nullptr || !fixed->value.is_true()) {
    out.push_back(condition);
  }
}

Conditions branches_of(const ExprPtr& condition, std::size_t most) {
  if (condition->as<bound::Or>() == nullptr || condition->args.size() > most) {
    return {condition};
  }
  Conditions branches;
  for (const ExprPtr& arg : condition->args) {
    std::ranges::move(branches_of(arg, most), std::back_inserter(branches));
  }
  return branches;
}

ExprPtr conjunction(Conditions conditions) {
  if (conditions.size() <= 1) {
    return conditions.empty() ? nullptr : conditions.front();
  }
  return make_expr(bound::And{}, TypeId::kBool, std::move(conditions));
}

ColumnSet columns_of(const Conditions& conditions) {
  ColumnSet columns;
  for (const ExprPtr& condition : conditions) {
    columns.add(free_columns(*condition));
  }
  return columns;
}

Conditions take_if(Conditions& conditions, absl::FunctionRef<bool(const bound::Usage&)> test) {
  Conditions taken;
  std::erase_if(conditions, [&](const ExprPtr& condition) {
    const bool picked = test(usage_of(*condition));
    if (picked) {
      taken.push_back(condition);
    }
    return picked;
  });
  return taken;
}

ExprPtr constant(types::Value value, types::Type type) {
  return make_expr(bound::Constant{value}, type);
}

ExprPtr is_not_null(ExprPtr operand) {
  return make_expr(bound::Not{}, TypeId::kBool,
                   {make_expr(bound::IsNull{}, TypeId::kBool, {std::move(operand)})});
}

Conditions take_substituted(Conditions& conditions, std::span<const NamedExpr> definitions) {
  Conditions taken;
  std::erase_if(conditions, [&](const ExprPtr& condition) {
    bool grew = false;
    ExprPtr result = replace_columns(condition, definitions, grew);
    std::size_t nodes_left = kMaxSubstitutedNodes;
    if (!result || (grew && !fits(*result, nodes_left))) {
      return false;
    }
    taken.push_back(std::move(result));
    return true;
  });
  return taken;
}

bool rejects_nulls(const Expr& condition, const ColumnSet& columns) {
  const auto rejects = [&](const ExprPtr& arg) { return rejects_nulls(*arg, columns); };
  if (condition.as<bound::And>() != nullptr) {
    return std::ranges::any_of(condition.args, rejects);
  }
  if (condition.as<bound::Or>() != nullptr) {
    return std::ranges::all_of(condition.args, rejects);
  }
  if (const auto* compare = condition.as<bound::ArrayCompare>()) {
    return !compare->all && compare->op->strict && is_null_with(*condition.args[0], columns);
  }
  if (condition.as<bound::Not>() != nullptr && condition.args[0]->as<bound::IsNull>() != nullptr) {
    return is_null_with(*condition.args[0]->args[0], columns);
  }
  return is_null_with(condition, columns);
}

bool rejects_nulls(const Conditions& conditions, const ColumnSet& columns) {
  return std::ranges::any_of(conditions,
                             [&](const ExprPtr& part) { return rejects_nulls(*part, columns); });
}

bool has_parameter(const Expr& expr) {
  return expr.as<bound::Parameter>() != nullptr ||
         std::ranges::any_of(expr.args, [](const ExprPtr& arg) { return has_parameter(*arg); });
}

bool same_ordering(types::Type left, types::Type right) {
  return left.id == right.id || types::find_ordering(left.id) == types::find_ordering(right.id);
}

Comparison Comparison::mirrored() const {
  using enum types::Comparison;
  switch (op) {
    case kLt:
      return {kGt, right, left};
    case kLe:
      return {kGe, right, left};
    case kGt:
      return {kLt, right, left};
    case kGe:
      return {kLe, right, left};
    default:
      return {op, right, left};
  }
}

std::optional<Comparison> as_comparison(const Expr& expr) {
  const auto* call = expr.as<bound::Call>();
  if (call == nullptr || call->function->comparison == types::Comparison::kNone) {
    return std::nullopt;
  }
  return Comparison{call->function->comparison, expr.args[0], expr.args[1]};
}

Conditions implied_equalities(const Conditions& links, const Conditions& known,
                              const ColumnSet& columns) {
  Conditions implied;
  ColumnSet open = columns;
  for (const ExprPtr& fact : known) {
    runtime::yield_point();
    const std::optional<Comparison> fixed = as_comparison(*fact);
    if (!fixed || fixed->op != types::Comparison::kEq ||
        fixed->left->as<bound::ColumnRef>() == nullptr) {
      continue;
    }
    if (const bound::Usage value = usage_of(*fixed->right);
        !value.read.empty() || value.is_volatile || value.has_subquery) {
      continue;
    }
    for (const ExprPtr& link : links) {
      const std::optional<Comparison> equal = as_comparison(*link);
      if (!equal || equal->op != types::Comparison::kEq) {
        continue;
      }
      for (const Comparison& side : {*equal, equal->mirrored()}) {
        const auto* other = side.right->as<bound::ColumnRef>();
        if (other != nullptr && open.contains(other->id) &&
            same_expression(*side.left, *fixed->left)) {
          implied.push_back(make_expr(fact->node, fact->type, {side.right, fixed->right}));
          open = open - ColumnSet({&other->id, 1});
        }
      }
    }
  }
  return implied;
}

std::optional<Comparison> as_equality(const Expr& expr, const ColumnSet& others,
                                      const ColumnSet& columns) {
  const std::optional<Comparison> found = as_comparison(expr);
  if (!found || found->op != types::Comparison::kEq || usage_of(expr).is_volatile) {
    return std::nullopt;
  }
  for (const Comparison& candidate : {*found, found->mirrored()}) {
    const ColumnSet right = free_columns(*candidate.right);
    if (right.overlaps(columns) && !right.overlaps(others) &&
        !free_columns(*candidate.left).overlaps(columns)) {
      return candidate;
    }
  }
  return std::nullopt;
}

Equalities split_equalities(const ExprPtr& test, const ColumnSet& columns) {
  Conditions parts;
  add_conditions(test, parts);
  const ColumnSet others = columns_of(parts) - columns;
  Equalities sides;
  for (const ExprPtr& part : parts) {
    const auto equality = as_equality(*part, others, columns);
    if (!equality) {
      return {};
    }
    sides.operands.push_back(equality->left);
    sides.keys.push_back(equality->right);
  }
  return sides;
}

}  // namespace baton::sql::plan

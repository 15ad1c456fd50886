#include "sql/plan/condition_order.h"

#include <algorithm>
#include <array>
#include <utility>

#include "types/cast.h"

namespace baton::sql::plan {
namespace {

using types::TypeId;

// As many calls as a subquery is worth, if it runs for each row.
constexpr double kSubqueryCalls = 1000;
constexpr std::size_t kLongestPlainPattern = 100;

types::Category category_of(types::Type type) { return types::type_info(type.id).category; }

bool takes_any_value(const types::Function& function, const Expr& call) {
  static constexpr std::array<std::string_view, 11> kNames = {
      "->",    "->>",   "@>",     "<@",          "?",           "&&",
      "lower", "upper", "length", "starts_with", "jsonb_typeof"};
  static constexpr std::array<std::string_view, 4> kLike = {"~~", "!~~", "~~*", "!~~*"};
  if (function.kind == types::FunctionKind::kCast) {
    const TypeId from = call.args[0]->type.id;
    const TypeId to = call.type.id;
    const bool widens =
        types::is_integer(from) && (to == TypeId::kNumeric || to == TypeId::kFloat8);
    const bool is_text = to == TypeId::kText && category_of(from) == types::Category::kString;
    return call.type.base() == types::Type(to) &&
           (widens || is_text ||
            (!types::is_array(to) && &function == types::find_comparison_cast(from, to)));
  }
  if (std::ranges::count(kLike, function.name) != 0) {
    const auto* pattern = call.args[1]->as<bound::Constant>();
    return pattern != nullptr && !pattern->value.as_bytes().ends_with('\\');
  }
  if (function.name == "~" && call.args.size() == 2 &&
      category_of(call.args[1]->type) == types::Category::kString) {
    const auto* pattern = call.args[1]->as<bound::Constant>();
    return pattern != nullptr && pattern->value.as_bytes().size() <= kLongestPlainPattern &&
           pattern->value.as_bytes().find_first_of("\\()[]{}*+?|") == std::string_view::npos;
  }
  // Reading `json` parses it again, which can fail.
  return function.comparison != types::Comparison::kNone ||
         (std::ranges::count(kNames, function.name) != 0 && call.args[0]->type.id != TypeId::kJson);
}

// As PostgreSQL counts them. It has worked out beforehand whatever reads no column.
double calls_in(const Expr& expr) {
  if (expr.args.empty() && expr.as<bound::Subquery>() == nullptr) {
    return 0;
  }
  if (const bound::Usage usage = usage_of(expr); usage.free().empty() && !usage.is_volatile) {
    return 0;
  }
  double calls = 0;
  if (const auto* subquery = expr.as<bound::Subquery>()) {
    calls = free_columns(*subquery->query).empty() ? 0 : kSubqueryCalls;
  } else if (const auto* call = expr.as<bound::Call>()) {
    const bool through_text = call->function->kind == types::FunctionKind::kCast &&
                              (category_of(expr.type) == types::Category::kString) !=
                                  (category_of(expr.args[0]->type) == types::Category::kString);
    calls = through_text ? 2 : 1;
  } else if (expr.as<bound::InList>() != nullptr) {
    calls = std::clamp(static_cast<double>(expr.args.size() - 1) / 2, 1.0, 4.0);
  } else if (expr.as<bound::ArrayCompare>() != nullptr) {
    calls = 2;
  }
  for (const ExprPtr& arg : expr.args) {
    calls += calls_in(*arg);
  }
  return calls;
}

// Whether the node itself can fail, whatever its arguments do.
bool may_fail(const Expr& expr) {
  const auto* call = expr.as<bound::Call>();
  const auto* list = expr.as<bound::InList>();
  const auto* compare = expr.as<bound::ArrayCompare>();
  const types::Function* test = list != nullptr      ? list->equals
                                : compare != nullptr ? compare->op
                                                     : nullptr;
  return (call != nullptr && !takes_any_value(*call->function, expr)) ||
         (test != nullptr && test->comparison == types::Comparison::kNone) ||
         expr.as<bound::Subquery>() != nullptr || expr.as<bound::Let>() != nullptr;
}

// Whether the values of `columns` can neither make a part of it fail nor appear in its error.
bool is_harmless(const Expr& expr, const ColumnSet& columns) {
  const auto harmless = [&](const ExprPtr& arg) { return is_harmless(*arg, columns); };
  return may_fail(expr) ? !free_columns(expr).overlaps(columns)
                        : std::ranges::all_of(expr.args, harmless);
}

bool add_fallible_parts(const ExprPtr& expr, const ColumnSet& columns, bool is_always_reached,
                        std::vector<ExprPtr>& parts) {
  if (may_fail(*expr)) {
    parts.push_back(expr);
    return is_always_reached && !free_columns(*expr).overlaps(columns);
  }
  const bool skips_arguments =
      expr->as<bound::And>() != nullptr || expr->as<bound::Or>() != nullptr ||
      expr->as<bound::Case>() != nullptr || expr->as<bound::Coalesce>() != nullptr;
  for (const ExprPtr& arg : expr->args) {
    if (!add_fallible_parts(arg, columns, is_always_reached, parts)) {
      return false;
    }
    is_always_reached &= !skips_arguments;
  }
  return true;
}

}  // namespace

std::optional<std::vector<ExprPtr>> parts_to_try_first(const ExprPtr& condition,
                                                       const ColumnSet& columns) {
  std::vector<ExprPtr> parts;
  return add_fallible_parts(condition, columns, true, parts) ? std::optional(std::move(parts))
                                                             : std::nullopt;
}

bool cannot_fail(const Expr& expr) {
  return !may_fail(expr) &&
         std::ranges::all_of(expr.args, [](const ExprPtr& arg) { return cannot_fail(*arg); });
}

Conditions ConditionOrder::sort(Conditions conditions) {
  if (conditions.size() <= 1) {
    return conditions;
  }
  std::vector<std::pair<std::pair<bool, double>, ExprPtr>> ranked;
  ranked.reserve(conditions.size());
  for (const ExprPtr& condition : conditions) {
    const auto [rank, is_new] = ranks_.try_emplace(condition);
    if (is_new) {
      const bound::Usage usage = usage_of(*condition);
      rank->second = {usage.is_volatile || !is_harmless(*condition, usage.free()),
                      calls_in(*condition)};
    }
    ranked.emplace_back(rank->second, condition);
  }
  std::ranges::stable_sort(ranked, {}, [](const auto& entry) { return entry.first; });
  std::ranges::transform(ranked, conditions.begin(),
                         [](const auto& entry) { return entry.second; });
  return conditions;
}

Conditions in_order_of_testing(Conditions conditions) {
  return ConditionOrder().sort(std::move(conditions));
}

ExprPtr all_of(Conditions conditions) {
  return conjunction(in_order_of_testing(std::move(conditions)));
}

}  // namespace baton::sql::plan

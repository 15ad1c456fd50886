#include "sql/plan/simplify.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <utility>

#include "catalog/misfit_index.h"
#include "runtime/task.h"
#include "sql/bind/array_items.h"
#include "sql/bind/coerce.h"
#include "sql/bind/syntax_functions.h"
#include "sql/plan/implications.h"
#include "sql/plan/stack_limit.h"
#include "types/cast.h"
#include "types/datetime/calendar.h"
#include "types/enum.h"

namespace baton::sql::plan {
namespace {

using types::TypeId;
using types::Value;

// Longer values are left alone, since a chain of calls could copy one many times over.
constexpr std::size_t kMostFoldedBytes = 1024;

const Value* constant_value(const Expr& expr) {
  const auto* fixed = expr.as<bound::Constant>();
  return fixed != nullptr ? &fixed->value : nullptr;
}

ExprPtr truth_constant(bool value) { return constant(Value::of_bool(value), TypeId::kBool); }

ExprPtr negation_of(const ExprPtr& test) {
  if (const Value* value = constant_value(*test)) {
    return value->is_null() ? test : truth_constant(!value->as_bool());
  }
  return test->as<bound::Not>() != nullptr ? test->args[0]
                                           : make_expr(bound::Not{}, TypeId::kBool, {test});
}

bool builds_array(const types::Function& function) {
  return &function == &binding::syntax_functions().array;
}

// A domain's check rounds for itself. Folded, a step that does so too would hide that the value is
// the one that a call passes with no cast.
ExprPtr without_needless_rounding(const ExprPtr& expr) {
  if (!binding::is_domain_check(*expr) || expr->type.typmod < 0 ||
      types::may_have_a_length(expr->type.id)) {
    return expr;
  }
  const Expr& value = *expr->args[0];
  const auto* call = value.as<bound::Call>();
  const bool rounds = call != nullptr && call->function->kind == types::FunctionKind::kCast &&
                      value.type == expr->type.base() && value.args[0]->type.id == value.type.id;
  return rounds ? make_expr(expr->node, expr->type, value.args) : expr;
}

class Simplifier {
 public:
  Simplifier(const types::Registry& functions, Arena& arena, std::span<const Value> parameters)
      : functions_(functions), arena_(arena), parameters_(parameters) {}

  RelPtr rewrite(const RelPtr& rel) {
    stack_.check();
    const RelPtr below = map_inputs(rel, [&](const RelPtr& input) { return rewrite(input); });
    // No choice depends on what VALUES holds, and a run works that out just once anyway.
    const bool folded = std::exchange(folds_calls_, rel->as<bound::Values>() == nullptr);
    RelPtr result = map_expressions(below, [&](const ExprPtr& expr, bool is_condition) {
      return is_condition ? as_condition(rewrite(expr)) : rewrite(expr);
    });
    folds_calls_ = folded;
    return result;
  }

  // Parts that were shared stay so, since a shared subquery runs only once.
  ExprPtr rewrite(const ExprPtr& expr) {
    const auto* parameter = expr->as<bound::Parameter>();
    const auto* subquery = expr->as<bound::Subquery>();
    const bool has_value = parameter != nullptr && !parameters_.empty();
    if (expr->args.empty() && subquery == nullptr && !has_value) {
      return expr;
    }
    if (const auto found = changed_.find(expr); found != changed_.end()) {
      return found->second;
    }
    ExprPtr result = has_value ? constant(parameters_[parameter->index], expr->type)
                               : reduce(with_new_parts(without_needless_rounding(expr)));
    if (result != expr) {
      changed_.emplace(expr, result);
      runtime::yield_point();
    }
    return result;
  }

 private:
  ExprPtr with_new_parts(const ExprPtr& expr) {
    std::vector<ExprPtr> args;
    for (std::size_t i = 0; i < expr->args.size(); ++i) {
      if (ExprPtr arg = rewrite(expr->args[i]); arg != expr->args[i]) {
        if (args.empty()) {
          args = expr->args;
        }
        args[i] = std::move(arg);
      }
    }
    if (const auto* subquery = expr->as<bound::Subquery>()) {
      if (!queries_.contains(subquery->query)) {
        RelPtr query = rewrite(subquery->query);
        queries_.emplace(subquery->query, std::move(query));
      }
      bound::Subquery changed = *subquery;
      changed.query = queries_.at(subquery->query);
      if (changed.query != subquery->query) {
        return make_expr(changed, expr->type, args.empty() ? expr->args : args);
      }
    }
    return args.empty() ? expr : make_expr(expr->node, expr->type, std::move(args));
  }

  ExprPtr reduce(const ExprPtr& expr) {
    return std::visit(
        bound::Overloaded{
            [&](const bound::Call& call) { return reduce_call(expr, *call.function); },
            [&](const bound::And&) { return reduce_connective(expr, false); },
            [&](const bound::Or&) { return reduce_connective(expr, true); },
            [&](const bound::Not&) {
              const Expr& test = *expr->args[0];
              return constant_value(test) || test.as<bound::Not>() ? negation_of(expr->args[0])
                                                                   : expr;
            },
            [&](const bound::IsNull&) {
              const Value* value = constant_value(*expr->args[0]);
              return value != nullptr ? truth_constant(value->is_null()) : expr;
            },
            [&](const bound::Case&) { return reduce_case(expr); },
            [&](const bound::Coalesce&) { return reduce_coalesce(expr); },
            [&](const auto&) { return expr; },
        },
        expr->node);
  }

  static ExprPtr with_args(const ExprPtr& expr, std::vector<ExprPtr> args) {
    if (args.size() == 1 && args[0]->type.id == expr->type.id) {
      return args[0];
    }
    return args == expr->args || args.size() == 1
               ? expr
               : make_expr(expr->node, expr->type, std::move(args));
  }

  // OR if `decisive`, else AND.
  static ExprPtr reduce_connective(const ExprPtr& expr, bool decisive) {
    std::vector<ExprPtr> args;
    for (const ExprPtr& arg : expr->args) {
      const Value* value = constant_value(*arg);
      if (value == nullptr || value->is_null()) {
        args.push_back(arg);
      } else if (value->as_bool() == decisive) {
        return arg;
      }
    }
    return args.empty() ? truth_constant(!decisive) : with_args(expr, std::move(args));
  }

  static ExprPtr reduce_case(const ExprPtr& expr) {
    std::vector<ExprPtr> args;
    ExprPtr otherwise = expr->args.back();
    for (std::size_t when = 0; when + 1 < expr->args.size(); when += 2) {
      const Value* test = constant_value(*expr->args[when]);
      if (test == nullptr) {
        args.insert(args.end(), {expr->args[when], expr->args[when + 1]});
      } else if (test->is_true()) {
        otherwise = expr->args[when + 1];
        break;
      }
    }
    args.push_back(std::move(otherwise));
    return with_args(expr, std::move(args));
  }

  static ExprPtr reduce_coalesce(const ExprPtr& expr) {
    std::vector<ExprPtr> args;
    for (const ExprPtr& arg : expr->args) {
      const Value* value = constant_value(*arg);
      if (value == nullptr || !value->is_null()) {
        args.push_back(arg);
      }
      if (value != nullptr && !value->is_null()) {
        break;
      }
    }
    return args.empty() ? constant({}, expr->type) : with_args(expr, std::move(args));
  }

  ExprPtr reduce_call(const ExprPtr& expr, const types::Function& function) {
    if (std::ranges::all_of(expr->args, [](const ExprPtr& arg) { return constant_value(*arg); })) {
      return folds_calls_ && can_fold(*expr) ? fold(expr, function) : expr;
    }
    if (auto items = function.kind == types::FunctionKind::kCast ? bound::array_items(*expr)
                                                                 : std::nullopt) {
      return rewrite(make_expr(bound::Call{&binding::syntax_functions().array}, expr->type,
                               *std::move(items)));
    }
    const std::optional<Comparison> written = as_comparison(*expr);
    if (!written) {
      return expr;
    }
    for (const auto& [op, left, right] : {*written, written->mirrored()}) {
      const Value* value = constant_value(*right);
      if (value != nullptr && value->is_null()) {
        return constant({}, TypeId::kBool);
      }
      if (value != nullptr && !value->is_null() && right->type.id == TypeId::kBool &&
          (op == types::Comparison::kEq || op == types::Comparison::kNe)) {
        return value->as_bool() == (op == types::Comparison::kEq) ? left : negation_of(left);
      }
      if (ExprPtr test = value != nullptr ? between_dates({op, left, right}, *value) : nullptr) {
        return test;
      }
    }
    return expr;
  }

  // A date against a timestamp, such as a date plus an interval. Null if it is no such comparison.
  ExprPtr between_dates(const Comparison& test, Value moment) const {
    using enum types::Comparison;
    const ExprPtr date =
        test.left->type.id == TypeId::kTimestamp ? narrow_operand(*test.left) : nullptr;
    if (!date || moment.is_null() || !types::timestamp_in_range(moment.as_int()) ||
        test.op == kEq || test.op == kNe ||
        test.left->as<bound::Call>()->function !=
            types::find_comparison_cast(TypeId::kDate, TypeId::kTimestamp)) {
      return nullptr;
    }
    const bool rounds_up =
        (test.op == kLt || test.op == kGe) && types::time_of_day(moment.as_int()) != 0;
    const std::string_view name = test.op == kLt   ? "<"
                                  : test.op == kLe ? "<="
                                  : test.op == kGt ? ">"
                                                   : ">=";
    return make_expr(
        bound::Call{
            functions_.resolve_operator(name, std::array{TypeId::kDate, TypeId::kDate}).function},
        TypeId::kBool,
        {date, constant(Value::of_int(types::day_of(moment.as_int()) + (rounds_up ? 1 : 0)),
                        TypeId::kDate)});
  }

  ExprPtr fold(const ExprPtr& call, const types::Function& function) {
    std::vector<Value> values;
    std::vector<types::Type> arg_types;
    for (const ExprPtr& arg : call->args) {
      const Value value = values.emplace_back(*constant_value(*arg));
      arg_types.push_back(arg->type);
      const bool casts_list =
          function.kind == types::FunctionKind::kCast && types::is_array(call->type.id);
      if (value.has_bytes() && value.as_bytes().size() > kMostFoldedBytes * (casts_list ? 64 : 1)) {
        return call;
      }
    }
    Arena scratch;
    types::Context context{.arena = &scratch};
    try {
      return constant(
          types::call_function(function, context, values, arg_types, call->type).copy_to(arena_),
          call->type);
    } catch (const SqlError& error) {
      if (!catalog::is_about_data(error)) {
        throw;
      }
      return call;
    }
  }

  // Only whether it is true matters.
  static ExprPtr as_condition(const ExprPtr& expr) {
    if (const Value* value = constant_value(*expr)) {
      return value->is_null() ? truth_constant(false) : expr;
    }
    if (expr->as<bound::Coalesce>() != nullptr && expr->args.size() == 2) {
      const Value* otherwise = constant_value(*expr->args[1]);
      return otherwise != nullptr && !otherwise->is_true() ? as_condition(expr->args[0]) : expr;
    }
    const bool is_or = expr->as<bound::Or>() != nullptr;
    if (!is_or && expr->as<bound::And>() == nullptr) {
      return expr;
    }
    std::vector<ExprPtr> args(expr->args.size());
    std::ranges::transform(expr->args, args.begin(), as_condition);
    return args == expr->args
               ? expr
               : reduce_connective(make_expr(expr->node, expr->type, std::move(args)), is_or);
  }

  const types::Registry& functions_;
  Arena& arena_;
  std::span<const Value> parameters_;
  StackLimit stack_;
  bool folds_calls_ = true;
  absl::flat_hash_map<ExprPtr, ExprPtr> changed_;
  absl::flat_hash_map<RelPtr, RelPtr> queries_;
};

}  // namespace

bool can_fold(const Expr& call) {
  static constexpr std::array<std::string_view, 14> kQuickNames = {
      "abs",       "btrim", "date_trunc",  "extract",          "left",
      "length",    "lower", "make_date",   "starts_with",      "substr",
      "substring", "upper", "like_escape", "similar_to_escape"};
  const types::Function& function = *call.as<bound::Call>()->function;
  const auto scalar_of = [](types::Type type) {
    return types::is_array(type.id) ? types::element_of(type.id) : type.id;
  };
  const auto is_plain = [&](types::Type type) {
    const TypeId id = scalar_of(type);
    return id != TypeId::kRecord && !types::is_object_id(id) && !types::is_enum(id);
  };
  const auto is_string = [&](types::Type type) {
    return types::type_info(scalar_of(type)).category == types::Category::kString;
  };
  const bool is_quick =
      function.kind == types::FunctionKind::kCast
          ? !is_string(call.type) || std::cmp_less(call.type.typmod, kMostFoldedBytes)
      : function.kind == types::FunctionKind::kOperator
          ? function.name != "^"
          : builds_array(function) || &function == &binding::syntax_functions().relabel ||
                std::ranges::count(kQuickNames, function.name) != 0;
  // How other values print can depend on a setting.
  return is_quick && function.kernel != nullptr && !function.needs_session &&
         function.volatility == types::Volatility::kImmutable && is_plain(call.type) &&
         std::ranges::all_of(call.args, [&](const ExprPtr& arg) {
           return is_plain(arg->type) && (!is_string(call.type) || is_string(arg->type) ||
                                          types::is_integer(arg->type.id));
         });
}

RelPtr simplify(const RelPtr& rel, const types::Registry& functions, Arena& arena,
                std::span<const Value> parameters) {
  return Simplifier(functions, arena, parameters).rewrite(rel);
}

ExprPtr simplify(const ExprPtr& expr, const types::Registry& functions, Arena& arena) {
  return Simplifier(functions, arena, {}).rewrite(expr);
}

}  // namespace baton::sql::plan

#include "sql/bind/same_value.h"

#include <algorithm>
#include <span>
#include <utility>

#include "runtime/task.h"
#include "sql/bind/array_items.h"
#include "sql/bind/coerce.h"
#include "sql/bind/syntax_functions.h"
#include "sql/bound/routine_call.h"
#include "types/array.h"
#include "types/cast.h"

namespace baton::sql::bound {
namespace {

using binding::syntax_functions;
using types::TypeId;

const types::Function* function_called(const Expr& expr) {
  const auto* call = expr.as<Call>();
  return call != nullptr ? call->function : nullptr;
}

std::optional<std::vector<ExprPtr>> elements_of(const Expr& array) {
  const auto* constant = array.as<Constant>();
  if (constant == nullptr || constant->value.is_null()) {
    return array_items(array);
  }
  std::vector<ExprPtr> items;
  for (const types::Value element : types::Array::unpack(constant->value).elements) {
    items.push_back(make_expr(Constant{element}, types::element_of(array.type.id)));
  }
  return items;
}

bool is_compound(const Expr& expr) {
  return expr.as<And>() || expr.as<Or>() || expr.as<Not>() || expr.as<InList>() ||
         expr.as<ArrayCompare>();
}

// The others take their result's modifier or domain as an argument.
bool only_passes_on_its_type(const types::Function* function) {
  const binding::SyntaxFunctions& syntax = syntax_functions();
  return function == &syntax.relabel || function == &syntax.array ||
         function == &syntax.nested_array || function == &syntax.element ||
         function == &syntax.slice || function == &syntax.greatest || function == &syntax.least ||
         (function->kind != types::FunctionKind::kCast && types::is_polymorphic(function->result) &&
          !function->needs_session);
}

class ValueComparer {
 public:
  explicit ValueComparer(bool trusts_calls) : trusts_calls_(trusts_calls) {}

  bool same(const Expr& one, const Expr& other) {
    if (one.type.id != other.type.id) {
      return false;
    }
    const Expr* left = value_of(one, 0);
    const Expr* right = value_of(other, 1);
    if (left == nullptr || right == nullptr) {
      return false;
    }
    if (binding::is_domain_check(*left) && binding::is_domain_check(*right)) {
      return same_check(*left, *right);
    }
    if (left->args.size() == right->args.size() && same_node(*left, *right)) {
      return same_each(left->args, right->args);
    }
    if (is_compound(*left) && is_compound(*right) && !(left->as<InList>() && right->as<InList>())) {
      return same_parts(flattened(*left, true, 0), flattened(*right, true, 1));
    }
    if (left->as<Not>() || right->as<Not>()) {
      return left->as<Not>() ? are_opposite(*left->args[0], *right)
                             : are_opposite(*left, *right->args[0]);
    }
    const auto ours = types::is_array(left->type.id) ? array_items(*left) : std::nullopt;
    const auto theirs = ours ? array_items(*right) : std::nullopt;
    return theirs && same_each(*ours, *theirs);
  }

 private:
  struct Operand {
    ColumnId name;
    ExprPtr value;
  };

  // With a shared operand in place of its name. Null once that has been done too often, since
  // nested forms double at each level.
  const Expr* value_of(const Expr& labeled, std::size_t side) {
    const Expr& expr = unlabeled(labeled);
    std::vector<Operand>& operands = operands_.at(side);
    if (const auto* let = expr.as<Let>()) {
      if (std::ranges::count(operands, let->name, &Operand::name) == 0) {
        operands.push_back({let->name, expr.args[0]});
      }
      return is_repeatable(*expr.args[0]) ? value_of(*expr.args[1], side) : nullptr;
    }
    const auto* column = expr.as<ColumnRef>();
    const auto named =
        column ? std::ranges::find(operands, column->id, &Operand::name) : operands.end();
    if (named == operands.end()) {
      return &expr;
    }
    if (--expansions_left_ < 0) {
      return nullptr;
    }
    return named->value->type.id == expr.type.id
               ? value_of(*named->value, side)
               : made_
                     .emplace_back(
                         make_expr(Call{&syntax_functions().relabel}, expr.type, {named->value}))
                     .get();
  }

  bool is_repeatable(const Expr& expr) const {
    const types::Function* function = function_called(expr);
    return expr.as<Subquery>() == nullptr && (function == nullptr || is_steady(*function)) &&
           std::ranges::all_of(expr.args, [&](const ExprPtr& arg) { return is_repeatable(*arg); });
  }
  bool is_steady(const types::Function& function) const {
    return trusts_calls_ || function.volatility != types::Volatility::kVolatile;
  }

  bool same_each(std::span<const ExprPtr> left, std::span<const ExprPtr> right) {
    return std::ranges::equal(
        left, right, [&](const ExprPtr& one, const ExprPtr& other) { return same(*one, *other); });
  }

  // A domain's check rounds by its modifier, which a cast that is written out has done already.
  bool same_check(const Expr& left, const Expr& right) {
    const types::Type rounded(left.type.id, std::max(left.type.typmod, right.type.typmod));
    const auto unrounded = [&](const Expr& check) -> const Expr& {
      const Expr& value = unlabeled(*check.args[0]);
      const auto plan = types::find_cast(rounded.id, rounded, types::CastContext::kAssignment);
      return !plan->empty() && value.type == rounded &&
                     types::work_alike(function_called(value), plan->back().function, rounded)
                 ? *value.args[0]
                 : value;
    };
    return left.type.domain == right.type.domain && is_steady(*function_called(left)) &&
           same(unrounded(left), unrounded(right));
  }

  bool same_call(const Expr& left, const Expr& right) const {
    const types::Function* function = function_called(left);
    // A record's modifier only numbers its shape within one binding.
    const bool same_result = left.type == right.type || left.type.id == TypeId::kRecord ||
                             only_passes_on_its_type(function);
    return same_result && is_steady(*function) &&
           types::work_alike(function, function_called(right), left.type) &&
           !tells_domains_apart(left, right);
  }

  bool same_node(const Expr& left, const Expr& right) const {
    return std::visit(
        [&]<typename Kind>(const Kind& node) {
          const Kind* other = right.as<Kind>();
          if (other == nullptr) {
            return false;
          }
          if constexpr (std::is_same_v<Kind, Constant>) {
            return node.value.identical(other->value);
          } else if constexpr (std::is_same_v<Kind, Parameter>) {
            return node.index == other->index;
          } else if constexpr (std::is_same_v<Kind, ColumnRef>) {
            return node.id == other->id;
          } else if constexpr (std::is_same_v<Kind, Call>) {
            return this->same_call(left, right);
          } else if constexpr (std::is_same_v<Kind, InList>) {
            return node.equals == other->equals;
          } else if constexpr (std::is_same_v<Kind, ArrayCompare>) {
            return node.op == other->op && node.all == other->all;
          } else {
            return std::is_empty_v<Kind>;
          }
        },
        left.node);
  }

  // With NOT moved inward, and the parts of a part of the same kind in its place. Nothing if it has
  // no parts. A single part that is left has none itself.
  std::optional<ClaimParts> flattened(const Expr& labeled, bool is_true, std::size_t side) {
    runtime::yield_point();
    const Expr* expr = value_of(labeled, side);
    std::optional<ClaimParts> parts = expr ? logical_parts(*expr, is_true) : std::nullopt;
    if (!parts) {
      return parts;
    }
    const std::vector<Claim> whole = std::exchange(parts->each, {});
    for (const Claim& part : whole) {
      std::optional<ClaimParts> inner = flattened(*part.expr, part.is_true, side);
      if (inner && whole.size() == 1) {
        return inner;
      }
      if (inner && (inner->needs_all == parts->needs_all || inner->each.size() == 1)) {
        std::ranges::move(inner->each, std::back_inserter(parts->each));
      } else {
        parts->each.push_back(part);
      }
    }
    return parts;
  }

  bool same_parts(const std::optional<ClaimParts>& left, const std::optional<ClaimParts>& right) {
    return left && right && (left->needs_all == right->needs_all || left->each.size() == 1) &&
           std::ranges::equal(left->each, right->each, [&](const Claim& one, const Claim& other) {
             return same_claim(one, other);
           });
  }

  bool same_claim(const Claim& left, const Claim& right) {
    if (const auto parts = flattened(*left.expr, left.is_true, 0)) {
      return same_parts(parts, flattened(*right.expr, right.is_true, 1));
    }
    return left.is_true == right.is_true ? same(*left.expr, *right.expr)
                                         : are_opposite(*left.expr, *right.expr);
  }

  bool are_opposite(const Expr& left, const Expr& right) {
    const types::Function* one = function_called(left);
    const types::Function* other = function_called(right);
    return one != nullptr && other != nullptr && one->comparison != types::Comparison::kNone &&
           other->comparison == opposite_of(one->comparison) && one->params == other->params &&
           same_each(left.args, right.args);
  }

  const bool trusts_calls_;
  std::array<std::vector<Operand>, 2> operands_;  // Of the left and the right expression.
  std::vector<ExprPtr> made_;
  int expansions_left_ = 1000;
};

}  // namespace

const Expr& unlabeled(const Expr& expr) {
  const Expr* inner = &expr;
  while (function_called(*inner) == &syntax_functions().relabel &&
         inner->args[0]->type.id == inner->type.id) {
    inner = inner->args[0].get();
  }
  return *inner;
}

bool tells_domains_apart(const Expr& call, const Expr& other) {
  const auto domain = [](const ExprPtr& arg) { return arg->type.domain; };
  return (called_routine(call) != catalog::kNoOid || function_called(call)->name == "pg_typeof") &&
         !std::ranges::equal(call.args, other.args, {}, domain, domain);
}

std::optional<ClaimParts> logical_parts(const Expr& expr, bool is_true) {
  ClaimParts parts{!is_true};
  const auto add_test = [&](const types::Function* op, const ExprPtr& item) {
    parts.each.push_back({make_expr(Call{op}, TypeId::kBool, {expr.args[0], item}), is_true});
  };
  const auto* compare = expr.as<ArrayCompare>();
  if (expr.as<Not>() != nullptr) {
    parts.each.push_back({expr.args[0], !is_true});
  } else if (expr.as<And>() != nullptr || expr.as<Or>() != nullptr) {
    parts.needs_all = (expr.as<And>() != nullptr) == is_true;
    for (const ExprPtr& arg : expr.args) {
      parts.each.push_back({arg, is_true});
    }
  } else if (const auto* list = expr.as<InList>()) {
    for (const ExprPtr& item : std::span(expr.args).subspan(1)) {
      add_test(list->equals, item);
    }
  } else if (const auto items = compare ? elements_of(*expr.args[1]) : std::nullopt) {
    parts.needs_all = compare->all == is_true;
    for (const ExprPtr& item : *items) {
      add_test(compare->op, item);
    }
  } else {
    return std::nullopt;
  }
  return parts;
}

types::Comparison opposite_of(types::Comparison op) {
  using enum types::Comparison;
  for (const auto& [one, other] : {std::pair(kEq, kNe), {kLt, kGe}, {kGt, kLe}}) {
    if (op == one || op == other) {
      return op == one ? other : one;
    }
  }
  return kNone;
}

bool same_expression(const Expr& left, const Expr& right) {
  return ValueComparer(false).same(left, right);
}

bool is_key_expression(const Expr& key, const Expr& other) {
  return ValueComparer(true).same(key, other);
}

}  // namespace baton::sql::bound

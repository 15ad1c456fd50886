#include "sql/exec/scalar_expression.h"

#include <absl/container/inlined_vector.h>

#include "base/check.h"
#include "runtime/heap.h"
#include "runtime/pace.h"
#include "sql/bound/walk.h"
#include "types/array.h"

namespace baton::sql::exec {

struct ScalarExpression::Steps {
  using Node = const ScalarExpression&;
  using Value = types::Value;
  using Argument = types::Argument;

  static Value run_kernel(Node node, std::span<const Argument> arguments, const Inputs& in) {
    Value result;
    const runtime::heap::Refusable refusable(!node.function_->needs_session);
    node.function_->kernel({in.context, arguments, node.type_}, &result);
    return result;
  }

  [[gnu::noinline]] static Value apply(Node node, Value left, Value right, types::Type right_type,
                                       const Inputs& in) {
    return run_kernel(node,
                      std::array{Argument::constant(&left, node.args_[0].type_),
                                 Argument::constant(&right, right_type)},
                      in);
  }

  static Value call_with_two(Node node, const Inputs& in) {
    const Value left = node.args_[0].evaluate(in);
    return apply(node, left, node.args_[1].evaluate(in), node.args_[1].type_, in);
  }

  static Value call(Node node, const Inputs& in) {
    absl::InlinedVector<Value, 6> values(node.args_.size());
    absl::InlinedVector<Argument, 6> arguments;
    for (Node arg : node.args_) {
      Value& value = values[arguments.size()] = arg.evaluate(in);
      arguments.push_back(Argument::constant(&value, arg.type_));
    }
    return run_kernel(node, arguments, in);
  }

  // Most steps of a loop are such. The kernel still has the last word on NULLs and errors.
  template <typename Operation, bool kDivides = false>
  static Value on_integers(Node node, const Inputs& in) {
    const Value left = node.args_[0].evaluate(in);
    const Value right = node.args_[1].evaluate(in);
    if (!left.is_null() && !right.is_null() && (!kDivides || right.as_int() > 0)) [[likely]] {
      using Wide = std::conditional_t<kDivides, std::int64_t, __int128_t>;
      const Wide result = Operation{}(Wide{left.as_int()}, right.as_int());
      if (result == static_cast<std::int32_t>(result) ||
          (node.type_.id == types::TypeId::kInt8 && result == static_cast<std::int64_t>(result)))
          [[likely]] {
        return Value::of_int(static_cast<std::int64_t>(result));
      }
    }
    return apply(node, left, right, node.args_[1].type_, in);
  }

  static Step for_call(Node node) {
    static constexpr std::pair<std::string_view, Step> kOnIntegers[] = {
        {"+", on_integers<std::plus<>>},          {"-", on_integers<std::minus<>>},
        {"*", on_integers<std::multiplies<>>},    {"/", on_integers<std::divides<>, true>},
        {"%", on_integers<std::modulus<>, true>}, {"=", on_integers<std::equal_to<>>},
        {"<>", on_integers<std::not_equal_to<>>}, {"<", on_integers<std::less<>>},
        {"<=", on_integers<std::less_equal<>>},   {">", on_integers<std::greater<>>},
        {">=", on_integers<std::greater_equal<>>}};
    if (node.args_.size() != 2) {
      return call;
    }
    for (const auto& [name, step] : kOnIntegers) {
      if (name == node.function_->name && types::is_integer(node.args_[0].type_.id) &&
          types::is_integer(node.args_[1].type_.id) && node.type_.id != types::TypeId::kInt2) {
        return step;
      }
    }
    return call_with_two;
  }

  // AND or OR of the items' values. It stops at the first that decides.
  static Value combine(bool decider, const auto& items, const auto& value_of) {
    Value result = Value::of_bool(!decider);
    for (const auto& item : items) {
      const Value value = value_of(item);
      if (!value.is_null() && value.as_bool() == decider) {
        return value;
      }
      result = value.is_null() ? value : result;
    }
    return result;
  }

  template <bool kDecider>
  static Value connect(Node node, const Inputs& in) {
    return combine(kDecider, node.args_, [&](Node arg) { return arg.evaluate(in); });
  }

  static Value in_list(Node node, const Inputs& in) {
    const Value sought = node.args_[0].evaluate(in);
    return combine(true, std::span(node.args_).subspan(1), [&](Node item) {
      return apply(node, sought, item.evaluate(in), item.type_, in);
    });
  }

  template <bool kDecider>
  static Value over_array(Node node, const Inputs& in) {
    constexpr std::size_t kWorkInComparison = 64;
    const Value left = node.args_[0].evaluate(in);
    const Value packed = node.args_[1].evaluate(in);
    if (packed.is_null()) {
      return packed;
    }
    const types::Array array = types::Array::unpack(packed);
    runtime::Pace pace;
    return combine(kDecider, array.elements, [&](Value element) {
      pace.step(kWorkInComparison);
      return apply(node, left, element, array.element_type, in);
    });
  }

  static Value negate(Node node, const Inputs& in) {
    const Value value = node.args_[0].evaluate(in);
    return value.is_null() ? value : Value::of_bool(!value.as_bool());
  }

  static Value is_null(Node node, const Inputs& in) {
    return Value::of_bool(node.args_[0].evaluate(in).is_null());
  }

  static Value choose(Node node, const Inputs& in) {
    for (std::size_t i = 0; i + 1 < node.args_.size(); i += 2) {
      if (node.args_[i].evaluate(in).is_true()) {
        return node.args_[i + 1].evaluate(in);
      }
    }
    return node.args_.back().evaluate(in);
  }

  static Value coalesce(Node node, const Inputs& in) {
    for (Node arg : node.args_) {
      if (const Value value = arg.evaluate(in); !value.is_null()) {
        return value;
      }
    }
    return Value::null();
  }

  static Value let(Node node, const Inputs& in) {
    return node.args_[1].evaluate(
        {in.parameters, in.context, &in, node.name_, node.args_[0].evaluate(in)});
  }

  static Value named(Node node, const Inputs& in) {
    CHECK(in.outer != nullptr, "a scalar expression reads a table");
    return in.name == node.name_ ? in.named : named(node, *in.outer);
  }
};

ScalarExpression::ScalarExpression(const bound::Expr& expr) : type_(expr.type) {
  args_.reserve(expr.args.size());
  for (const bound::ExprPtr& arg : expr.args) {
    args_.emplace_back(*arg);
  }
  std::visit(
      bound::Overloaded{
          [&](const bound::Constant& each) { constant_ = each.value; },
          [&](const bound::Parameter& each) { parameter_ = static_cast<int>(each.index); },
          [&](const bound::ColumnRef& each) {
            name_ = each.id;
            step_ = Steps::named;
          },
          [&](const bound::Let& each) {
            name_ = each.name;
            step_ = Steps::let;
          },
          [&](const bound::Call& each) {
            function_ = each.function;
            step_ = Steps::for_call(*this);
          },
          [&](const bound::InList& each) {
            function_ = each.equals;
            step_ = Steps::in_list;
          },
          [&](const bound::ArrayCompare& each) {
            function_ = each.op;
            step_ = each.all ? Steps::over_array<false> : Steps::over_array<true>;
          },
          [&](const bound::And&) { step_ = Steps::connect<false>; },
          [&](const bound::Or&) { step_ = Steps::connect<true>; },
          [&](const bound::Not&) { step_ = Steps::negate; },
          [&](const bound::IsNull&) { step_ = Steps::is_null; },
          [&](const bound::Case&) { step_ = Steps::choose; },
          [&](const bound::Coalesce&) { step_ = Steps::coalesce; },
          [](const bound::Subquery&) { CHECK(false, "a scalar expression has a subquery"); }},
      expr.node);
}

}  // namespace baton::sql::exec

#include "sql/exec/evaluator.h"

#include <algorithm>
#include <utility>

#include "runtime/heap.h"
#include "sql/bound/walk.h"
#include "sql/plan/late_values.h"

namespace baton::sql::exec {
namespace {

constexpr std::size_t kLargeResultBytes = 256 << 10;
constexpr std::size_t kBytesAtOnce = 32 << 10;
constexpr std::size_t kEvaluatorsAtOnce = 64;

// A constant or an outer reference.
class Fixed final : public Evaluator {
 public:
  Fixed(types::Type type, const Value* value) : Evaluator(type), value_(value) {}
  Argument evaluate(const Rows& /*rows*/, Arena& /*arena*/) override { return as_constant(value_); }

 private:
  const Value* value_;
};

class ParameterValue final : public Evaluator {
 public:
  ParameterValue(types::Type type, const State& state, std::size_t index)
      : Evaluator(type), state_(state), index_(index) {}
  Argument evaluate(const Rows& /*rows*/, Arena& /*arena*/) override {
    return as_constant(&state_.context->parameters[index_]);
  }

 private:
  const State& state_;
  std::size_t index_;
};

// A column of the batch, or the value of a Let.
class ColumnValue final : public Evaluator {
 public:
  ColumnValue(types::Type type, std::size_t position, const Buffer<Value>* named)
      : Evaluator(type), position_(position), named_(named) {}

  Argument evaluate(const Rows& rows, Arena& /*arena*/) override {
    const Value* values = named_ != nullptr ? named_->data() : rows.columns[position_];
    if (rows.picked == nullptr) {
      return Argument::column(values, type());
    }
    Value* out = results(rows.count);
    for (std::size_t i = 0; i < rows.count; ++i) {
      out[i] = values[rows.picked[i]];
    }
    return as_column();
  }

 private:
  std::size_t position_;
  const Buffer<Value>* named_;
};

class FunctionCall final : public Evaluator {
 public:
  FunctionCall(const Expr& expr, const types::Function& function, const Scope& scope)
      : Evaluator(expr.type),
        state_(scope.state),
        function_(function),
        args_(make_evaluators(expr.args, scope)),
        values_(args_.size()) {}

  Argument evaluate(const Rows& rows, Arena& arena) override {
    bool constant = function_.volatility != types::Volatility::kVolatile;
    for (std::size_t i = 0; i < args_.size(); ++i) {
      values_[i] = args_[i]->evaluate(rows, arena);
      constant &= values_[i].is_constant();
    }
    const std::size_t count = constant ? 1 : rows.count;
    Value* out = results(count);
    const runtime::heap::Refusable refusable(!function_.needs_session);
    call_kernel(state_, function_.kernel, {state_.functions_in(arena), values_, type(), count},
                out);
    if (arena.reserved_bytes() > kLargeResultBytes) [[unlikely]] {
      runtime::heap::make_room();
    }
    return constant ? as_constant(out) : as_column();
  }

 private:
  State& state_;
  const types::Function& function_;
  std::vector<EvaluatorPtr> args_;
  std::vector<Argument> values_;
};

// A call that reads only constants and parameters, such as now() - interval '1 day'.
class OncePerRun final : public Evaluator {
 public:
  OncePerRun(types::Type type, const State& state, EvaluatorPtr call)
      : Evaluator(type), state_(state), call_(std::move(call)) {}

  Argument evaluate(const Rows& rows, Arena& arena) override {
    // Most statements ask only once, so the value is kept from the second time on.
    if (std::exchange(asked_in_run_, state_.run_number) != state_.run_number ||
        state_.has_new_settings) {
      kept_.reset();
      return call_->evaluate(rows, arena);
    }
    if (!kept_) {
      bytes_.reset();
      kept_ = call_->scalar(arena).copy_to(bytes_);
    }
    return as_constant(&*kept_);
  }

 private:
  const State& state_;
  EvaluatorPtr call_;
  std::uint64_t asked_in_run_ = 0;
  std::optional<Value> kept_;
  Arena bytes_;
};

bool is_fixed_for_run(const Expr& expr) {
  if (const auto* call = expr.as<bound::Call>()) {
    return call->function->volatility != types::Volatility::kVolatile &&
           std::ranges::all_of(expr.args,
                               [](const ExprPtr& arg) { return is_fixed_for_run(*arg); });
  }
  return expr.as<bound::Constant>() != nullptr || expr.as<bound::Parameter>() != nullptr;
}

EvaluatorPtr make_call(const Expr& expr, const types::Function& function, const Scope& scope) {
  EvaluatorPtr call = std::make_unique<FunctionCall>(expr, function, scope);
  if (scope.state.plan != nullptr && !scope.state.plan->has_calls_in_order &&
      is_fixed_for_run(expr)) {
    return std::make_unique<OncePerRun>(expr.type, scope.state, std::move(call));
  }
  return call;
}

class LetValue final : public Evaluator {
 public:
  LetValue(const Expr& expr, ColumnId name, Scope scope)
      : Evaluator(expr.type),
        value_(make_evaluator(expr.args[0], scope)),
        outer_(scope.state.outer[name]),
        read_by_subquery_(usage_of(*expr.args[1]).has_subquery) {
    if (!read_by_subquery_) {
      scope.named.push_back({name, &by_row_});
    }
    body_ = make_evaluator(expr.args[1], scope);
  }

  Argument evaluate(const Rows& rows, Arena& arena) override {
    const Argument values = value_->evaluate(rows, arena);
    if (read_by_subquery_) {
      Value* out = results(rows.count);
      for (std::size_t i = 0; i < rows.count; ++i) {
        const RowIndex row = rows[i];
        outer_ = values[i];
        out[i] = body_->evaluate({rows.columns, {&row, 1}}, arena)[0];
      }
      return as_column();
    }
    Value* by_row = by_row_.reserve(rows[rows.count - 1] + 1U);
    for (std::size_t i = 0; i < rows.count; ++i) {
      by_row[rows[i]] = values[i];
    }
    Argument result = body_->evaluate(rows, arena);
    result.type = type();
    return result;
  }

 private:
  EvaluatorPtr value_;
  EvaluatorPtr body_;
  Buffer<Value> by_row_;
  Value& outer_;  // Subqueries see the value as an outer reference, a row at a time.
  bool read_by_subquery_;
};

bool may_have_bytes(types::TypeId type) {
  using enum types::TypeId;
  return !types::is_integer(type) && type != kDate && type != kTimestamp && type != kTimestampTz &&
         type != kFloat8 && type != kBool;
}

EvaluatorPtr make_column(ColumnId id, types::Type type, const Scope& scope) {
  const auto named = std::ranges::find(scope.named, id, &Scope::Named::id);
  if (named != scope.named.end()) {
    return std::make_unique<ColumnValue>(type, 0, named->values);
  }
  const auto found = std::ranges::find(scope.layout, id);
  if (found != scope.layout.end()) {
    return std::make_unique<ColumnValue>(type, found - scope.layout.begin(), nullptr);
  }
  return std::make_unique<Fixed>(type, &scope.state.outer[id]);
}

}  // namespace

void call_kernel(State& state, types::Kernel kernel, const types::Call& call, Value* out) {
  const auto bytes_in = [&](std::size_t first, std::size_t end) {
    std::size_t bytes = end - first;
    for (const Argument& arg : call.args) {
      const auto bytes_of = [](Value value) {
        return value.has_bytes() ? value.as_bytes().size() : 0;
      };
      if (arg.is_constant()) {
        bytes += bytes_of(arg[0]) * (end - first);
      } else if (may_have_bytes(arg.type.id)) {
#pragma GCC unroll 4
        for (const Value value : std::span(arg.values + first, arg.values + end)) {
          bytes += bytes_of(value);
        }
      }
    }
    return bytes;
  };
  if (const std::size_t bytes = bytes_in(0, call.rows); bytes <= kBytesAtOnce || call.rows == 1)
      [[likely]] {
    kernel(call, out);
    state.pace.step(bytes);
    return;
  }
  std::vector<Argument> args(call.args.begin(), call.args.end());
  for (std::size_t first = 0, end = 0; first < call.rows; first = end) {
    std::size_t bytes = 0;
    for (; end < call.rows && bytes < kBytesAtOnce; ++end) {
      bytes += bytes_in(end, end + 1);
    }
    for (std::size_t i = 0; i < args.size(); ++i) {
      args[i].values = call.args[i].values + (first & args[i].mask);
    }
    kernel({call.context, args, call.result_type, end - first}, out + first);
    state.pace.step(bytes);
  }
}

std::span<const RowIndex> Evaluator::select(const Rows& rows, Arena& arena) {
  const Argument tests = evaluate(rows, arena);
  RowIndex* out = selected_.reserve(rows.count);
  std::size_t count = 0;
  for (std::size_t i = 0; i < rows.count; ++i) {
    out[count] = rows[i];
    count += tests[i].is_true() ? 1 : 0;
  }
  return {out, count};
}

const Value* Evaluator::column(const Rows& rows, Arena& arena) {
  const Argument values = evaluate(rows, arena);
  if (!values.is_constant() || rows.count == 1) {
    return values.values;
  }
  const Value value = values[0];
  Value* out = results(rows.count);
  std::fill_n(out, rows.count, value);
  return out;
}

EvaluatorPtr make_evaluator(const ExprPtr& expr, const Scope& scope) {
  if (!expr) {
    return nullptr;
  }
  return std::visit(
      [&]<typename Kind>(const Kind& node) -> EvaluatorPtr {
        if constexpr (std::is_same_v<Kind, bound::Constant>) {
          return std::make_unique<Fixed>(expr->type, &node.value);
        } else if constexpr (std::is_same_v<Kind, bound::Parameter>) {
          return std::make_unique<ParameterValue>(expr->type, scope.state, node.index);
        } else if constexpr (std::is_same_v<Kind, bound::ColumnRef>) {
          return make_column(node.id, expr->type, scope);
        } else if constexpr (std::is_same_v<Kind, bound::Call>) {
          return node.function == &plan::value_of_row() ? make_late_value(*expr, scope)
                                                        : make_call(*expr, *node.function, scope);
        } else if constexpr (std::is_same_v<Kind, bound::Let>) {
          return std::make_unique<LetValue>(*expr, node.name, scope);
        } else if constexpr (std::is_same_v<Kind, bound::Subquery>) {
          return make_subquery(*expr, scope);
        } else if constexpr (std::is_same_v<Kind, bound::InList> ||
                             std::is_same_v<Kind, bound::ArrayCompare>) {
          return make_membership(*expr, scope);
        } else {
          return make_logic(*expr, scope);
        }
      },
      expr->node);
}

std::vector<EvaluatorPtr> make_evaluators(std::span<const ExprPtr> exprs, const Scope& scope) {
  std::vector<EvaluatorPtr> evaluators;
  evaluators.reserve(exprs.size());
  for (const ExprPtr& expr : exprs) {
    evaluators.push_back(make_evaluator(expr, scope));
    if (evaluators.size() % kEvaluatorsAtOnce == 0) {
      runtime::heap::make_room();
      runtime::yield_point();
    }
  }
  return evaluators;
}

}  // namespace baton::sql::exec

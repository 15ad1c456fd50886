#include "sql/bind/window.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "sql/bind/call.h"
#include "sql/bind/coerce.h"
#include "sql/bind/expr_tools.h"
#include "sql/bind/expression.h"
#include "sql/bind/syntax_functions.h"

namespace baton::sql::binding {
namespace {

using bound::WindowFunction;

// Each distinct window is one more operator on the stack.
constexpr std::size_t kMaxWindows = 64;
constexpr Clause kWindowDefinition{.name = "window definitions", .aggregates = true};

struct Signature {
  std::string_view name;
  WindowFunction function;
  std::size_t min_args;
  std::size_t max_args;
  TypeId result;  // kAnyElement: that of the first argument, which is followed by a count.
};

constexpr std::array<Signature, 11> kSignatures = {{
    {"row_number", WindowFunction::kRowNumber, 0, 0, TypeId::kInt8},
    {"rank", WindowFunction::kRank, 0, 0, TypeId::kInt8},
    {"dense_rank", WindowFunction::kDenseRank, 0, 0, TypeId::kInt8},
    {"percent_rank", WindowFunction::kPercentRank, 0, 0, TypeId::kFloat8},
    {"cume_dist", WindowFunction::kCumeDist, 0, 0, TypeId::kFloat8},
    {"ntile", WindowFunction::kNtile, 1, 1, TypeId::kInt4},
    {"lag", WindowFunction::kLag, 1, 3, TypeId::kAnyElement},
    {"lead", WindowFunction::kLead, 1, 3, TypeId::kAnyElement},
    {"first_value", WindowFunction::kFirstValue, 1, 1, TypeId::kAnyElement},
    {"last_value", WindowFunction::kLastValue, 1, 1, TypeId::kAnyElement},
    {"nth_value", WindowFunction::kNthValue, 2, 2, TypeId::kAnyElement},
}};

const Signature* find_signature(std::string_view name) {
  const auto* found = std::ranges::find(kSignatures, name, &Signature::name);
  return found == kSignatures.end() ? nullptr : found;
}

SqlError no_such_function(std::string_view name, const ExprList& args) {
  std::vector<std::string> names;
  for (const ExprPtr& arg : args) {
    names.push_back(type_name(arg->type));
  }
  return {sqlstate::kUndefinedFunction, "function {}({}) does not exist", name,
          fmt::join(names, ", ")};
}

// Casts the arguments and returns the result's type.
Type apply_signature(Binder& binder, const Signature& signature, ExprList& args) {
  const bool takes_value = signature.result == TypeId::kAnyElement;
  const std::size_t count = takes_value ? 1 : 0;
  if (args.size() < signature.min_args || args.size() > signature.max_args ||
      (count < args.size() &&
       !types::can_cast(args[count]->type.id, TypeId::kInt4, CastContext::kImplicit))) {
    throw no_such_function(signature.name, args);
  }
  if (count < args.size()) {
    args[count] = coerce(binder, args[count], TypeId::kInt4);
  }
  if (!takes_value) {
    return signature.result;
  }
  const Type common =
      common_type(args.size() == 3 ? ExprList{args[0], args[2]} : ExprList{args[0]}, "argument");
  const Type type =
      common.id == TypeId::kRecord ? common : Type(common.id);  // A row keeps its fields.
  for (std::size_t i = 0; i < args.size(); i += 2) {
    args[i] = coerce(binder, args[i], type);
  }
  return type;
}

std::pair<bound::WindowCall, Type> bind_function(Scope& scope, const ast::FunctionCall& call) {
  if (const Signature* signature = find_signature(call.name.name)) {
    refuse_aggregate_syntax(call);
    ExprList args = bind_exprs(scope, call.arguments);
    const Type type = apply_signature(scope.binder, *signature, args);
    return {{.function = signature->function, .args = std::move(args)}, type};
  }
  if (call.distinct || !call.order_by.empty()) {
    throw SqlError(sqlstate::kFeatureNotSupported, "{} is not implemented for window functions",
                   call.distinct ? "DISTINCT" : "aggregate ORDER BY");
  }
  BoundAggregate aggregate = bind_aggregate_call(scope, call);
  return {{.function = WindowFunction::kAggregate,
           .aggregate = aggregate.call.function,
           .args = std::move(aggregate.call.args),
           .filter = std::move(aggregate.call.filter)},
          aggregate.type};
}

// A window with whatever it takes from the one that it names, which must be among `known`.
ast::Window complete(const ast::Window& window, std::span<const ast::Window> known,
                     bool is_reference) {
  const std::string& name = is_reference ? window.name : window.base;
  if (name.empty()) {
    return window;
  }
  const auto found = std::ranges::find(known, name, &ast::Window::name);
  if (found == known.end()) {
    throw SqlError(sqlstate::kUndefinedObject, "window \"{}\" does not exist", name)
        .at(window.offset);
  }
  ast::Window result = *found;
  if (is_reference) {
    return result;
  }
  if (!window.partition_by.empty() || (!window.order_by.empty() && !result.order_by.empty())) {
    throw SqlError(sqlstate::kWindowingError, "cannot override {} clause of window \"{}\"",
                   window.partition_by.empty() ? "ORDER BY" : "PARTITION BY", name)
        .at(window.offset);
  }
  if (result.frame) {
    throw SqlError(sqlstate::kWindowingError,
                   "cannot copy window \"{}\" because it has a frame clause", name)
        .at(window.offset);
  }
  result.name = window.name;
  result.frame = window.frame;
  if (!window.order_by.empty()) {
    result.order_by = window.order_by;
  }
  return result;
}

// The key of a row at the frame's edge, with the key in the same type.
bound::FrameBound range_edge(Binder& binder, bound::FrameEdge edge, ExprPtr distance,
                             const bound::OrderedExpr& key) {
  const types::Category category = types::type_info(key.expr->type.id).category;
  const bool temporal =
      category == types::Category::kDateTime || category == types::Category::kTimespan;
  if ((!temporal && category != types::Category::kNumeric) || key.expr->type.id == TypeId::kTime) {
    throw SqlError(sqlstate::kFeatureNotSupported,
                   "RANGE with offset PRECEDING/FOLLOWING is not supported for column type {}",
                   type_name(key.expr->type));
  }
  // Integers widen, so that an edge beyond the key's own range is no error.
  const TypeId key_type = key.expr->type.id;
  const TypeId distance_type = temporal                       ? TypeId::kInterval
                               : types::is_integer(key_type)  ? TypeId::kInt8
                               : key_type == TypeId::kNumeric ? TypeId::kNumeric
                                                              : TypeId::kFloat8;
  if (!types::can_cast(distance->type.id, distance_type, CastContext::kImplicit)) {
    throw SqlError(sqlstate::kFeatureNotSupported,
                   "RANGE with offset PRECEDING/FOLLOWING is not supported for column type {} and "
                   "offset type {}",
                   type_name(key.expr->type), type_name(distance->type));
  }
  const bool may_leave_bigint = distance_type == TypeId::kInt8 &&
                                (key_type == TypeId::kInt8 || distance->type.id != TypeId::kInt4);
  distance =
      make_expr(bound::Call{&syntax_functions().frame_distance}, distance_type,
                {coerce(binder, distance, distance_type),
                 coerce(binder, binder.text_constant("0", TypeId::kUnknown), distance_type)});
  if (may_leave_bigint) {
    distance = coerce(binder, distance, TypeId::kNumeric);
  }
  const bool subtract = (edge == bound::FrameEdge::kPreceding) != key.descending;
  const ExprPtr at_edge = call_operator(binder, subtract ? "-" : "+", {key.expr, distance});
  return {edge, at_edge, coerce(binder, key.expr, at_edge->type)};
}

bound::FrameBound bind_edge(Scope& scope, const ast::FrameBound& syntax, ast::Frame::Unit unit,
                            const PendingWindow& window) {
  using Kind = ast::FrameBound::Kind;
  if (!syntax.distance) {
    return {syntax.kind == Kind::kCurrentRow ? bound::FrameEdge::kCurrentRow
                                             : bound::FrameEdge::kUnbounded};
  }
  const bound::FrameEdge edge =
      syntax.kind == Kind::kPreceding ? bound::FrameEdge::kPreceding : bound::FrameEdge::kFollowing;
  const std::string_view construct = unit == ast::Frame::Unit::kRows     ? "ROWS"
                                     : unit == ast::Frame::Unit::kGroups ? "GROUPS"
                                                                         : "RANGE";
  const std::string clause_name = fmt::format("window {}", construct);
  const ExprPtr distance = bind_without_columns(scope, *syntax.distance, {.name = clause_name});
  if (unit != ast::Frame::Unit::kRange) {
    return {edge, coerce_argument(scope.binder, distance, TypeId::kInt8, construct)};
  }
  if (window.order.size() != 1) {
    throw SqlError(sqlstate::kWindowingError,
                   "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
  }
  return range_edge(scope.binder, edge, distance, window.order.front());
}

bound::Frame bind_frame(Scope& scope, const ast::Frame& frame, const PendingWindow& window) {
  using Unit = ast::Frame::Unit;
  using Exclusion = ast::Frame::Exclusion;
  if (frame.unit == Unit::kGroups && window.order.empty()) {
    throw SqlError(sqlstate::kWindowingError, "GROUPS mode requires an ORDER BY clause");
  }
  return {.unit = frame.unit == Unit::kRows     ? bound::FrameUnit::kRows
                  : frame.unit == Unit::kGroups ? bound::FrameUnit::kGroups
                                                : bound::FrameUnit::kRange,
          .start = bind_edge(scope, frame.start, frame.unit, window),
          .end = bind_edge(scope, frame.end, frame.unit, window),
          .exclusion = frame.exclusion == Exclusion::kCurrentRow
                           ? bound::FrameExclusion::kCurrentRow
                       : frame.exclusion == Exclusion::kGroup ? bound::FrameExclusion::kGroup
                       : frame.exclusion == Exclusion::kTies  ? bound::FrameExclusion::kTies
                                                              : bound::FrameExclusion::kNone};
}

PendingWindow& find_or_add_window(Scope& scope, const ast::Window& syntax) {
  const Override in_definition(scope.clause, kWindowDefinition);
  PendingWindow window;
  for (const ast::ExprPtr& key : syntax.partition_by) {
    window.partition.push_back(settle_type(scope.binder, bind_expr(scope, *key)));
    require_equality(scope.binder, window.partition.back()->type);
  }
  window.order = bind_order(scope, syntax.order_by);
  const auto found = std::ranges::find_if(scope.windows, [&](const PendingWindow& other) {
    return equal(window.partition, other.partition) && equal(window.order, other.order);
  });
  if (found != scope.windows.end()) {
    return *found;
  }
  if (scope.windows.size() == kMaxWindows) {
    throw SqlError(sqlstate::kStatementTooComplex, "a query can have at most {} different windows",
                   kMaxWindows);
  }
  return scope.windows.emplace_back(std::move(window));
}

bool same_call(const bound::WindowCall& a, const bound::WindowCall& b) {
  const auto same_edge = [](const bound::FrameBound& x, const bound::FrameBound& y) {
    return x.edge == y.edge && equal(x.offset, y.offset);
  };
  return a.function == b.function && a.aggregate == b.aggregate && equal(a.args, b.args) &&
         equal(a.filter, b.filter) && a.frame.unit == b.frame.unit &&
         a.frame.exclusion == b.frame.exclusion && same_edge(a.frame.start, b.frame.start) &&
         same_edge(a.frame.end, b.frame.end);
}

}  // namespace

bool is_window_function(std::string_view name) { return find_signature(name) != nullptr; }

ExprPtr bind_window_call(Scope& scope, const ast::FunctionCall& call) {
  if (!scope.clause.windows) {
    throw SqlError(sqlstate::kWindowingError, "window functions are not allowed in {}",
                   scope.clause.name);
  }
  if (scope.in_aggregate) {
    throw SqlError(sqlstate::kGroupingError,
                   "aggregate function calls cannot contain window function calls");
  }
  const std::size_t calls_before = ++scope.window_calls;
  const std::size_t sets_before = scope.set_calls;
  auto [result, type] = bind_function(scope, call);
  if (scope.window_calls > calls_before) {
    throw SqlError(sqlstate::kWindowingError, "window function calls cannot be nested");
  }
  if (scope.set_calls > sets_before) {
    throw SqlError(sqlstate::kFeatureNotSupported,
                   "window function calls cannot contain set-returning function calls");
  }

  const ast::Window syntax = complete(*call.over, scope.named_windows, !call.over->name.empty());
  PendingWindow& window = find_or_add_window(scope, syntax);
  if (syntax.frame) {
    result.frame = bind_frame(scope, *syntax.frame, window);
  }
  for (const bound::WindowCall& other : window.calls) {
    if (same_call(other, result)) {
      return scope.binder.reference(other.id);
    }
  }
  result.id = scope.binder.new_column(type, call.name.name);
  return scope.binder.reference(window.calls.emplace_back(std::move(result)).id);
}

void declare_windows(Scope& scope, std::span<const ast::Window> windows) {
  for (const ast::Window& window : windows) {
    if (std::ranges::count(scope.named_windows, window.name, &ast::Window::name) > 0) {
      throw SqlError(sqlstate::kWindowingError, "window \"{}\" is already defined", window.name)
          .at(window.offset);
    }
    scope.named_windows.push_back(complete(window, scope.named_windows, false));
    find_or_add_window(scope, scope.named_windows.back());
  }
}

std::vector<ExprPtr*> window_inputs(Scope& scope) {
  std::vector<ExprPtr*> inputs;
  for (PendingWindow& window : scope.windows) {
    for (ExprPtr& key : window.partition) {
      inputs.push_back(&key);
    }
    for (bound::OrderedExpr& key : window.order) {
      inputs.push_back(&key.expr);
    }
    for (bound::WindowCall& call : window.calls) {
      for (ExprPtr& arg : call.args) {
        inputs.push_back(&arg);
      }
      inputs.insert(inputs.end(), {&call.filter, &call.frame.start.offset, &call.frame.end.offset,
                                   &call.frame.start.range_key, &call.frame.end.range_key});
    }
  }
  return inputs;
}

RelPtr apply_windows(Scope& scope, RelPtr input) {
  for (PendingWindow& pending : scope.windows) {
    if (pending.calls.empty()) {
      continue;
    }
    ColumnMaker maker(scope.binder, scope.outer_columns);
    bound::Window window{.calls = std::move(pending.calls)};
    for (const ExprPtr& key : pending.partition) {
      window.partition.push_back(maker.column_for(key));
    }
    for (const bound::OrderedExpr& key : pending.order) {
      window.order.push_back({maker.column_for(key.expr), key.descending, key.nulls_first});
    }
    window.input = maker.compute(std::move(input));
    input = make_rel(std::move(window));
  }
  return input;
}

}  // namespace baton::sql::binding

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "sql/session/routines/interpreter.h"
#include "sql/session/routines/loop_rows.h"

namespace baton::sql::routines {

Interpreter::Flow Interpreter::run(const pl::Exit& step) {
  if (step.condition != pl::kNone && !is_true(step.condition)) {
    return Flow::kNext;
  }
  label_ = step.label;
  return step.continues ? Flow::kContinue : Flow::kExit;
}

Interpreter::Flow Interpreter::run(const pl::Loop& loop) {
  Flow flow = Flow::kNext;
  const pl::Step* const own_step = step_;
  const auto go_round = [&] {
    constexpr std::size_t kWorkInRound = 512;
    pace_.step(kWorkInRound);
    flow = run(loop.steps);
    const bool is_own = flow != Flow::kReturn && label_ == loop.label;
    const bool goes_on = flow == Flow::kNext || (flow == Flow::kContinue && is_own);
    flow = is_own ? Flow::kNext : flow;
    if (goes_on) {
      step_ = own_step;
      clear_scratch();
    }
    return goes_on;
  };
  std::visit([&](const auto& kind) { repeat(kind, go_round); }, loop.kind);
  return flow;
}

void Interpreter::repeat(const pl::While& loop, Round go_round) {
  while ((loop.condition == pl::kNone || is_true(loop.condition)) && go_round()) {
  }
}

void Interpreter::repeat(const pl::OverIntegers& loop, Round go_round) {
  const std::int64_t from = evaluate_integer(loop.from, "lower bound of FOR loop");
  const std::int64_t to = evaluate_integer(loop.to, "upper bound of FOR loop");
  const std::int64_t by =
      loop.by != pl::kNone ? evaluate_integer(loop.by, "BY value of FOR loop") : 1;
  if (by <= 0) {
    throw SqlError(sqlstate::kInvalidParameterValue,
                   "BY value of FOR loop must be greater than zero");
  }
  variables_[loop.variable].declare({TypeId::kInt4});
  const auto is_within = [&](std::int64_t value) {
    return loop.reverse ? value >= to : value <= to;
  };
  Cell& counter = variables_[loop.variable].scalar();
  for (std::int64_t value = from; is_within(value); value += loop.reverse ? -by : by) {
    counter.borrow(Value::of_int(value));
    if (!go_round()) {
      break;
    }
  }
  set_found(is_within(from));
}

[[gnu::noinline]] void Interpreter::repeat(const pl::OverRows& loop, Round go_round) {
  std::ranges::for_each(loop.arguments, [&](const pl::Assign& each) { run(each); });
  bool found = false;
  open(loop.source, [&](EmbeddedStatement& statement) {
    const ShapePtr shape = require_rows(statement);
    LoopRows rows(env_, statement, loop.cursor != pl::kNone);
    const RunningLoop running{loop.cursor, statement, rows, innermost_loop_};
    const auto hold = [&] { rows.store_rest(); };
    env_.portals.loops.emplace_back(hold);
    innermost_loop_ = &running;
    const absl::Cleanup leave = [&] {
      env_.portals.loops.pop_back();
      innermost_loop_ = running.outer;
    };
    while (const exec::Batch batch = rows.next()) {
      found = true;
      for (std::size_t row = 0; row < batch.rows; ++row) {
        take_from(statement);
        set(loop.targets, shape, row_of(batch, row, shape->size()), statement.origin());
        if (!go_round()) {
          return rows.stop_early();
        }
      }
    }
    if (!found) {
      take_from(statement);
      set(loop.targets, shape, {});
    }
  });
  set_found(found);
}

[[gnu::noinline]] void Interpreter::repeat(const pl::OverArray& loop, Round go_round) {
  const auto [value, type, unused] = evaluate(loop.array);
  if (value.is_null()) {
    throw SqlError(sqlstate::kNullValueNotAllowed, "FOREACH expression must not be null");
  }
  if (!types::is_array(type.id) ||
      types::is_array(type_of(loop.targets[0]).id) != (loop.slice > 0)) {
    throw SqlError(sqlstate::kDatatypeMismatch,
                   "FOREACH needs an array, and a variable of an array type only with SLICE");
  }
  const catalog::CatalogPtr source = call_.source();
  Arena kept;
  const types::Array array = types::Array::unpack(value.copy_to(kept));
  if (loop.slice > std::ssize(array.dimensions)) {
    throw SqlError(sqlstate::kArraySubscriptError,
                   "slice dimension ({}) is out of the valid range 0..{}", loop.slice,
                   array.dimensions.size());
  }
  types::Array slice{array.element_type,
                     {array.dimensions.end() - loop.slice, array.dimensions.end()}};
  std::size_t width = 1;
  std::ranges::for_each(slice.dimensions, [&](types::Dimension each) { width *= each.length; });
  for (auto next = array.elements.begin(); next != array.elements.end();
       next += std::ssize(slice.elements)) {
    slice.elements.assign(next, next + static_cast<std::ptrdiff_t>(width));
    call_.take_from(source);
    if (loop.slice > 0) {
      set(loop.targets[0], {slice.pack(call_.scratch), type.base()});
    } else if (loop.targets.size() > 1 && types::is_record(array.element_type)) {
      std::vector<Value> fields;
      const ShapePtr shape = next->is_null() ? nullptr : split_record(*next, nullptr, fields);
      set(loop.targets, shape, fields);
    } else {
      set(loop.targets[0], {*next, types::element_type_of(type)});
    }
    if (!go_round()) {
      break;
    }
  }
  set_found(!array.elements.empty());
}

}  // namespace baton::sql::routines

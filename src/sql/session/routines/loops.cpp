#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "sql/session/routines/interpreter.h"

namespace baton::sql::routines {
namespace {

// For a loop that goes on after its transaction.
std::unique_ptr<StoredRows> store_rest(Environment& env, EmbeddedStatement& statement) {
  if (!statement.only_reads()) {
    throw SqlError(
        sqlstate::kObjectNotInPrerequisiteState,
        "cannot perform transaction commands inside a cursor loop that is not read-only");
  }
  auto rows = std::make_unique<StoredRows>(env.engine.workspace, statement.shape()->size(),
                                           StoredRows::Spill::kIfNeeded);
  rows->add_all(statement);
  statement.end();
  return rows;
}

}  // namespace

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
    std::unique_ptr<StoredRows> rest;
    // What the query takes from a slot is consumed only once the loop is done with it.
    std::optional<stream::SlotUser::Unfinished> unfinished;
    const auto read = [&](const auto& from_query) {
      const std::uint64_t before = env_.slots.reads();
      auto rows = from_query();
      if (env_.slots.reads() != before && !unfinished) {
        unfinished.emplace(env_.slots);
      }
      return rows;
    };
    const auto hold = [&] {
      if (!rest) {
        rest = read([&] { return store_rest(env_, statement); });
      }
    };
    env_.portals.loops.emplace_back(hold);
    const absl::Cleanup leave = [&] { env_.portals.loops.pop_back(); };
    // As in PostgreSQL, it reads ahead unless the transaction may end, or the query is a cursor's.
    constexpr std::size_t kFirstRows = 10;
    constexpr std::size_t kLaterRows = 50;
    const bool reads_ahead = !env_.frame().may_commit && !loop.is_over_cursor;
    const auto next_rows = [&] {
      const std::size_t wanted = !reads_ahead ? 1 : found ? kLaterRows : kFirstRows;
      return rest ? rest->next(wanted) : read([&] { return statement.next(wanted); });
    };
    while (const exec::Batch batch = next_rows()) {
      found = true;
      for (std::size_t row = 0; row < batch.rows; ++row) {
        take_from(statement);
        set(loop.targets, shape, row_of(batch, row, shape->size()));
        if (!go_round()) {
          return;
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
  const auto [value, type] = evaluate(loop.array);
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

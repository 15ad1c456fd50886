// OPEN, FETCH, MOVE and CLOSE. A body's cursors are like those of DECLARE SCROLL.
#include <absl/cleanup/cleanup.h>

#include "sql/session/commands/cursor_commands.h"
#include "sql/session/routines/interpreter.h"
#include "sql/session/routines/loop_rows.h"

namespace baton::sql::routines {
namespace {

Value cursor_name(const Variable& variable, std::string_view name, Arena& arena) {
  if (variable.type().id != TypeId::kRefCursor) {
    throw SqlError(sqlstate::kDatatypeMismatch,
                   "variable \"{}\" must be of type cursor or refcursor", name);
  }
  return variable.get(arena);
}

class BorrowedRows final : public exec::RowSource {
 public:
  explicit BorrowedRows(exec::RowSource& rows) : rows_(rows) {}
  exec::Batch next(std::size_t limit) override { return rows_.next(limit); }

 private:
  exec::RowSource& rows_;
};

// A change with RETURNING. It is made at the first fetch, in a view of that moment, with the
// variables of its OPEN. Its names and literals mean what they did then.
class PutOffChange final : public exec::RowSource {
 public:
  PutOffChange(const EmbeddedStatement& opened, Portal& cursor)
      : env_(opened.surroundings().env),
        cursor_(cursor),
        sql_(opened.sql()),
        first_plan_(opened.plan()),
        names_{.names = opened.surroundings().program.names,
               .precedence = opened.surroundings().program.precedence},
        variables_(opened.surroundings().variables.size()),
        transition_tables_(opened.surroundings().transition_tables),
        settings_(env_.settings.current()) {
    for (const EmbeddedPlan::Use& use : first_plan_->uses) {
      variables_[use.variable].copy_from(opened.surroundings().variables[use.variable]);
    }
  }

  exec::Batch next(std::size_t limit) override {
    if (!rows_) {
      run();
    }
    return rows_->next(limit);
  }

 private:
  void run() {
    env_.require_stack_for_call();
    const StatementFrame frame = env_.open_frame();
    const Surroundings around{env_, names_, variables_, transition_tables_};
    EmbeddedPlanPtr plan = first_plan_;
    std::optional<EmbeddedStatement> change;
    SettingsPtr for_its_text = env_.settings.current();
    for (const char* name : {"search_path", "TimeZone", "DateStyle"}) {
      for_its_text = for_its_text->with(name, *settings_->find(name));
    }
    env_.run_as(env_.catalogs.acting_for(), for_its_text,
                [&] { change.emplace(around, sql_, plan); });
    if (*change->shape() != *first_plan_->shape) {
      throw SqlError(sqlstate::kFeatureNotSupported, "cached plan must not change result type");
    }
    cursor_.reads_from(env_, plan->planned);
    rows_.emplace(env_.engine.workspace, change->shape()->size(), StoredRows::Spill::kIfNeeded)
        .add_all(*change);
  }

  Environment& env_;
  Portal& cursor_;
  const pl::Sql sql_;
  const EmbeddedPlanPtr first_plan_;
  const pl::Program names_;
  std::vector<Variable> variables_;
  const std::span<const catalog::Table> transition_tables_;
  const SettingsPtr settings_;
  std::optional<StoredRows> rows_;
};

}  // namespace

std::string Interpreter::name_of_open_cursor(pl::VariableId id) {
  const Value name = cursor_name(variables_[id], program_.variables[id].name, call_.scratch);
  if (name.is_null()) {
    throw SqlError(sqlstate::kNullValueNotAllowed, "cursor variable \"{}\" is null",
                   program_.variables[id].name);
  }
  if (!env_.portals.get(name.as_bytes(), "cursor")->scrollable_rows) {
    throw unsupported("a function's use of a cursor that was declared without SCROLL");
  }
  return std::string(name.as_bytes());
}

Interpreter::Flow Interpreter::run(const pl::OpenCursor& step) {
  std::ranges::for_each(step.arguments, [&](const pl::Assign& each) { run(each); });
  open(step.source, [&](EmbeddedStatement& statement) {
    auto columns = std::make_shared<Columns>();
    for (const types::RowField& field : *require_rows(statement)) {
      columns->push_back({.name = field.name, .type = field.type});
    }
    const Value given =
        cursor_name(variables_[step.cursor], program_.variables[step.cursor].name, call_.scratch);
    std::string name(given.as_bytes());
    for (std::uint64_t number = env_.portals.mark();
         name.empty() || (given.is_null() && env_.portals.find(name) != nullptr); ++number) {
      name = fmt::format("<unnamed portal {}>", number);
    }
    Portal& cursor = *env_.portals.open(
        name, std::make_shared<Prepared>(std::make_shared<const std::string>(statement.sql().text),
                                         statement.sql().statement, std::nullopt));
    cursor.columns = std::move(columns);
    absl::Cleanup on_error = [&] { cursor.close(); };
    cursor.body = std::make_shared<CompiledPtr>(call_.compiled);
    if (!statement.is_query()) {
      cursor.start_counted("SELECT", std::make_unique<BorrowedRows>(statement));
    } else if (statement.only_reads()) {
      statement.hand_over(env_, cursor);
    } else {
      cursor.start_counted("SELECT", std::make_unique<PutOffChange>(statement, cursor));
      cursor.reads_from(env_, statement.plan()->planned);
    }
    cursor.make_scrollable(env_);
    std::move(on_error).Cancel();
    set(step.cursor, {Value::of_bytes(name), TypeId::kRefCursor});
  });
  return Flow::kNext;
}

const Interpreter::RunningLoop* Interpreter::loop_over(pl::VariableId cursor) const {
  const RunningLoop* loop = innermost_loop_;
  while (loop != nullptr && loop->cursor != cursor) {
    loop = loop->outer;
  }
  return loop;
}

// A loop keeps no rows.
void Interpreter::move_on(const RunningLoop& loop, const ast::Fetch& fetch,
                          std::span<const pl::Target> into) {
  using enum ast::Fetch::Direction;
  const std::int64_t count = fetch.count.value_or(INT64_MAX);
  if (count <= 0 || (fetch.direction != kForward && fetch.direction != kRelative)) {
    throw unsupported("moving a cursor other than forward inside a loop over it");
  }
  exec::Batch batch;
  std::int64_t moved = 0;
  for (; moved < count; ++moved, runtime::yield_point()) {
    batch = loop.rows.next();
    if (!batch) {
      break;
    }
  }
  row_count_ = fetch.direction == kForward ? moved : batch.rows;
  if (!into.empty()) {
    const ShapePtr& shape = loop.statement.shape();
    take_from(loop.statement);
    set(into, shape, batch ? row_of(batch, 0, shape->size()) : Row(), loop.statement.origin());
  }
  set_found(row_count_ != 0);
}

Interpreter::Flow Interpreter::run(const pl::MoveCursor& step) {
  ast::Fetch fetch = step.fetch;
  if (step.count != pl::kNone) {
    fetch.count = evaluate_integer(step.count, "relative or absolute cursor position");
  }
  if (const RunningLoop* loop = loop_over(step.cursor)) {
    move_on(*loop, fetch, step.into);
    return Flow::kNext;
  }
  const PortalPtr cursor = env_.portals.get(name_of_open_cursor(step.cursor), "cursor");
  cursor->require_rights(env_);
  const std::unique_ptr<StoredRows> rows = [&] {
    const StatementFrame frame = env_.open_frame();  // The cursor has its own view and catalog.
    return scroll(env_, *cursor, fetch);
  }();
  row_count_ = rows->size();
  if (!step.into.empty()) {
    catalog::Oid origin = catalog::kNoOid;
    if (cursor->planned()) {
      call_.take_from(cursor->planned()->plan->catalog);
      origin = origin_of(cursor->planned()->plan->statement.output);
    }
    set(step.into, shape_of(*cursor->columns),
        row_count_ != 0 ? row_of(rows->next(1), 0, cursor->columns->size()) : Row(), origin);
  }
  set_found(row_count_ != 0);
  return Flow::kNext;
}

Interpreter::Flow Interpreter::run(const pl::CloseCursor& step) {
  if (loop_over(step.cursor) != nullptr) {
    throw SqlError(SqlState{"24000"}, "cannot close cursor \"{}\" inside a loop over it",
                   program_.variables[step.cursor].name);
  }
  env_.portals.close(name_of_open_cursor(step.cursor));
  return Flow::kNext;
}

}  // namespace baton::sql::routines

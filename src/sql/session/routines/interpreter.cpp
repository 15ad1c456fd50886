#include "sql/session/routines/interpreter.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>

#include <algorithm>

#include "sql/session/routines/raise.h"

namespace baton::sql::routines {
namespace {

constexpr SqlState kAssertionFailed{"P0004"};

// Only if running it whole would show. Later batches get the SET clauses afresh, so no earlier
// statement may have overruled those.
bool may_be_left_unread(const EmbeddedStatement& statement, const Compiled& body) {
  return statement.is_query() && statement.only_reads() &&
         statement.plan()->planned->plan->is_volatile &&
         (body.routine->settings.empty() || body.program->steps.size() == 1);
}

}  // namespace

void Interpreter::run() try {
  if (program_.found != pl::kNone) {
    variables_[program_.found].declare({TypeId::kBool});
    set_found(false);
  }
  const Routine& routine = *compiled_.routine;
  if (routine.result.id == TypeId::kVoid && !routine.returns_set) {
    const bool is_sql = routine.language == Routine::Language::kSql;
    call_.give({is_sql ? Value::null() : Value::of_bytes(""), TypeId::kVoid});
  }
  if (compiled_.foresight && compiled_.foresight->is_wanted(env_.engine.store)) {
    fetch_ahead();
  }
  const bool has_returned = run(program_.steps) == Flow::kReturn;
  if (routine.returns_set || routine.language == Routine::Language::kSql) {
    return;
  }
  if (!compiled_.outputs.empty()) {
    call_.give_outputs();
  } else if (!has_returned && !routine.returns_nothing()) {
    throw SqlError(SqlState{"2F005"}, "control reached end of {} without RETURN",
                   compiled_.trigger != catalog::kNoOid ? "trigger procedure" : "function");
  }
} catch (SqlError& error) {
  add_context(error);
  throw;
}

void Interpreter::resume(EmbeddedStatement& last_query, std::size_t rows) try {
  step_ = &program_.steps.back();
  give_batch(last_query, true, rows);
} catch (SqlError& error) {
  add_context(error);
  throw;
}

std::string Interpreter::call_stack() const {
  std::string text = place();
  for (const Interpreter* outer = caller_; outer != nullptr; outer = outer->caller_) {
    text += "\n" + outer->place();
  }
  return text;
}

std::string Interpreter::place() const {
  if (compiled_.routine->language == Routine::Language::kSql) {
    return fmt::format("SQL function \"{}\" statement {}", compiled_.routine->name,
                       step_ != nullptr ? step_->line : 0);
  }
  if (step_ == nullptr) {
    return fmt::format("PL/pgSQL function {} during function entry", compiled_.title);
  }
  return fmt::format("PL/pgSQL function {} line {} at {}", compiled_.title, step_->line,
                     step_->title);
}

void Interpreter::add_context(SqlError& error) {
  constexpr std::size_t kLongestContext = 4 << 10;
  error.offset = -1;
  if (!std::exchange(has_added_context_, false) && error.context.size() < kLongestContext) {
    error.context += (error.context.empty() ? "" : "\n") + place();
  }
}

// Most steps of a loop are such. False unless an earlier run has shown that this one is.
inline bool Interpreter::assign_scalar(const pl::Assign& step) {
  const EmbeddedPlanPtr plan = compiled_.plans[step.value];
  if (!plan || !plan->assigns_scalar || plan->path_version != env_.path_version() ||
      !around_.goes_by(plan->catalog.get())) {
    return false;
  }
  alignas(Value) std::array<std::byte, sizeof(Value) * kMostPlainUses> room;  // Not cleared.
  auto* const parameters = reinterpret_cast<Value*>(room.data());
  Variable* const variables = variables_.data();
  for (Value* next = parameters; const EmbeddedPlan::Use& use : plan->uses) {
    *next++ = variables[use.variable].scalar().get();
  }
  variables[step.target.variable].scalar().set(
      plan->expression->evaluate(parameters, call_.context()));
  return true;
}

Interpreter::Flow Interpreter::run(const pl::Steps& steps) {
  for (const pl::Step& step : steps) {
    step_ = &step;
    clear_scratch();
    if (const auto* assign = std::get_if<pl::Assign>(&step.node);
        assign != nullptr && assign_scalar(*assign)) {
      continue;
    }
    const Flow flow = std::visit([this](const auto& node) { return run(node); }, step.node);
    if (flow != Flow::kNext) {
      return flow;
    }
  }
  return Flow::kNext;
}

Interpreter::Flow Interpreter::run(const pl::Block& block) {
  for (const pl::VariableId id : block.variables) {
    variables_[id].declare(compiled_.variables[id]);
    if (const pl::SqlId initial = program_.variables[id].initial; initial != pl::kNone) {
      set(id, evaluate_for(Keeper::kVariable, initial, variables_[id].type()));
    } else if (variables_[id].type().has_domain()) {
      types::fit_domain(Value(), variables_[id].type(), call_.context());
    }
  }
  const Flow flow = block.handlers.empty() ? run(block.steps) : run_with_handlers(block);
  return flow == Flow::kExit && label_ == block.label ? Flow::kNext : flow;
}

[[gnu::noinline]] Interpreter::Flow Interpreter::run_with_handlers(const pl::Block& block) {
  TransactionBlock::Subtransaction subtransaction(env_.block);
  const bool may_commit = std::exchange(env_.frame().may_commit, false);
  absl::Cleanup restore = [&] { env_.frame().may_commit = may_commit; };
  std::optional<SqlError> caught;
  try {
    return run(block.steps);
  } catch (const SqlError& error) {
    caught = error;
  }
  std::move(restore).Invoke();
  const auto handler = std::ranges::find_if(
      block.handlers, [&](const pl::Handler& each) { return handles(each, *caught); });
  if (caught->ends_session || handler == block.handlers.end()) {
    throw *std::move(caught);
  }
  subtransaction.roll_back();
  env_.transaction.require_not_doomed();
  env_.replies.require_not_withdrawn();
  add_context(*caught);
  set(block.sqlstate, {Value::of_bytes(caught->state.code), TypeId::kText});
  set(block.sqlstate + 1, {Value::of_bytes(caught->message), TypeId::kText});
  const absl::Cleanup leave = [this, outer = std::exchange(handled_, &*caught)] {
    handled_ = outer;
  };
  return run(handler->steps);
}

Interpreter::Flow Interpreter::run(const pl::Choice& choice) {
  if (choice.subject != pl::kNone) {
    const TypedValue subject = evaluate(choice.subject);
    variables_[choice.subject_variable].declare(
        types::is_record(subject.type.id) ? TypeId::kRecord : subject.type, call_.source());
    set(choice.subject_variable, subject);
  }
  for (const pl::Choice::Branch& branch : choice.branches) {
    if (is_true(branch.condition)) {
      return run(branch.steps);
    }
  }
  if (!choice.otherwise && choice.is_case) {
    throw SqlError(sqlstate::kCaseNotFound, "case not found")
        .with_hint("CASE statement is missing ELSE part.");
  }
  return choice.otherwise ? run(*choice.otherwise) : Flow::kNext;
}

bool Interpreter::give_plainly(pl::SqlId id) {
  const Type& type = call_.result_type().type;
  const EmbeddedPlanPtr& plan = compiled_.plans[id];
  if (call_.result_type().catalog != nullptr || compiled_.routine->returns_set ||
      !holds_plainly(around_, plan.get(), type) || plan->type != type) {
    return false;
  }
  call_.set_result(evaluate_plain(around_, plan, call_.context()));
  return true;
}

// The row that RETURN names, if it names nothing else.
const Variable* Interpreter::returned_row(pl::SqlId id) const {
  const std::string_view text = std::string_view(program_.sql[id].text).substr(sizeof "SELECT");
  if (compiled_.trigger == catalog::kNoOid || text.size() != 3) {
    return nullptr;
  }
  const std::string name = absl::AsciiStrToLower(absl::string_view(text.data(), text.size()));
  const auto found = program_.find(program_.sql[id].names, {&name, 1}, [](auto) { return false; });
  return found && found->variable <= kOldRow ? &variables_[found->variable] : nullptr;
}

Interpreter::Flow Interpreter::run(const pl::Return& step) {
  if (step.value != pl::kNone) {
    call_.returned_row = returned_row(step.value);
    if (call_.returned_row == nullptr && !give_plainly(step.value)) {
      call_.give(evaluate_for(Keeper::kCaller, step.value, call_.result_type().type));
    }
  } else if (step.is_next) {
    compiled_.outputs.empty() ? call_.give({Value::of_bytes(""), TypeId::kVoid})
                              : call_.give_outputs();
  }
  return step.is_next ? Flow::kNext : Flow::kReturn;
}

// A function in SQL may give its row as one value, or a field in each column.
bool Interpreter::give_batch(EmbeddedStatement& statement, bool may_be_whole, std::size_t rows) {
  const ShapePtr& shape = statement.shape();
  const ShapePtr& wanted = call_.result_type().shape;
  const bool is_whole =
      may_be_whole && shape->size() == 1 && types::is_record(shape->front().type.id) &&
      (!wanted || wanted->size() != 1 || wanted->front().type.id != shape->front().type.id);
  take_from(statement);
  const exec::Batch batch = statement.next(rows);
  for (std::size_t row = 0; row < batch.rows; ++row) {
    call_.scratch.reset();
    const Row values = row_of(batch, row, shape->size());
    is_whole ? call_.give({values[0], shape->front().type}) : call_.give_row(shape, values);
  }
  return batch.rows != 0;
}

void Interpreter::give_rows(EmbeddedStatement& statement, bool may_be_whole) {
  const bool takes_all = compiled_.routine->returns_set;
  while (give_batch(statement, may_be_whole, takes_all ? exec::kBatchRows : 1) && takes_all) {
    runtime::yield_point();
  }
}

[[gnu::noinline]] Interpreter::Flow Interpreter::run(const pl::ReturnQuery& step) {
  open(step.source, [&](EmbeddedStatement& statement) {
    take_from(statement);
    call_.require_result_shape(*require_rows(statement));
    give_rows(statement, false);
    row_count_ = statement.rows_handled();
    set_found(row_count_ != 0);
  });
  return Flow::kNext;
}

Interpreter::Flow Interpreter::run(const pl::Result& step) {
  const Type type = call_.result_type().type;
  if (give_plainly(step.sql)) {
    return Flow::kReturn;
  }
  const auto simple = types::is_record(type.id)
                          ? std::nullopt
                          : evaluate_simple(around_, program_.sql[step.sql],
                                            compiled_.plans[step.sql], type, call_.context());
  if (simple) {
    call_.take_from(env_.frame().catalog(env_.catalogs));
    call_.give(*simple);
  } else if (call_.is_in_list()) {
    auto statement = std::make_unique<EmbeddedStatement>(around_, program_.sql[step.sql],
                                                         compiled_.plans[step.sql]);
    require_rows(*statement);
    if (!may_be_left_unread(*statement, compiled_)) {
      give_rows(*statement, true);
    } else if (give_batch(*statement, true, 1)) {
      call_.unread = std::move(statement);
    }
  } else {
    open({step.sql}, [&](EmbeddedStatement& statement) {
      require_rows(statement);
      give_rows(statement, true);
    });
  }
  return Flow::kReturn;
}

const SqlError& Interpreter::handled(std::string_view command) const {
  if (handled_ == nullptr) {
    throw SqlError(SqlState{"0Z002"}, "{} cannot be used outside an exception handler", command);
  }
  return *handled_;
}

[[gnu::noinline]] Interpreter::Flow Interpreter::run(const pl::Raise& step) {
  if (step.is_again) {
    const SqlError& error = handled("RAISE without parameters");
    has_added_context_ = true;
    throw SqlError(error);
  }
  raise(env_, step, [this](pl::SqlId id) { return evaluate_text(id); });
  return Flow::kNext;
}

[[gnu::noinline]] Interpreter::Flow Interpreter::run(const pl::Assert& step) {
  constexpr std::string_view kSetting = "plpgsql.check_asserts";
  const std::string_view wanted = env_.settings.current()->find(kSetting).value_or("");
  if ((wanted.empty() || parse_boolean_setting(kSetting, wanted)) && !is_true(step.condition)) {
    const auto message = step.message != pl::kNone ? evaluate_text(step.message) : std::nullopt;
    throw SqlError(kAssertionFailed, "{}", message.value_or("assertion failed"));
  }
  return Flow::kNext;
}

[[gnu::noinline]] Interpreter::Flow Interpreter::run(const pl::GetDiagnostics& step) {
  for (const auto& [target, name] : step.items) {
    if (name == "row_count") {
      set(target, {Value::of_int(static_cast<std::int64_t>(row_count_)), TypeId::kInt8});
      continue;
    }
    const std::string text(name == "pg_context"
                               ? call_stack()
                               : diagnostic_of(handled("GET STACKED DIAGNOSTICS"), name));
    set(target, {Value::of_bytes(text), TypeId::kText});
  }
  return Flow::kNext;
}

}  // namespace baton::sql::routines

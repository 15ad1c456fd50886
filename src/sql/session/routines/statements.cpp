// How the interpreter runs SQL, as it is written or from EXECUTE's text.
#include <absl/cleanup/cleanup.h>

#include "sql/parse/parse.h"
#include "sql/session/routines/calls.h"
#include "sql/session/routines/interpreter.h"

namespace baton::sql::routines {
namespace {

constexpr SqlState kNoRowsFound{"P0002"};
constexpr SqlState kTooManyRowsFound{"P0003"};

// Empty unless it could name a variable.
ast::Names path_of(const ast::Expr& argument) {
  if (const auto* parameter = argument.as<ast::Parameter>()) {
    return {fmt::format("${}", parameter->number)};
  }
  const auto* name = argument.as<ast::ColumnRef>();
  return name != nullptr ? name->path : ast::Names();
}

// Only then does a SQL function of void not give NULL.
bool ends_in_void(const catalog::Routine& routine, const pl::Program& program, const pl::Run& step,
                  EmbeddedStatement& statement) {
  return routine.language == catalog::Routine::Language::kSql && !routine.returns_set &&
         routine.result.id == TypeId::kVoid &&
         &program.sql[step.source.sql] == &program.sql.back() && statement.shape() &&
         statement.shape()->size() == 1 && statement.shape()->front().type.id == TypeId::kVoid;
}

}  // namespace

// A body is like a pipeline, whose keys are the arguments.
[[gnu::noinline]] void Interpreter::fetch_ahead() {
  Foresight foresight;
  for (const EmbeddedPlanPtr& plan : compiled_.plans) {
    if (plan && plan->planned) {
      foresight.add(*plan->planned, [&](std::size_t position) {
        const EmbeddedPlan::Use& use = plan->uses[position];
        Variable& variable = variables_[use.variable];
        return !variable.has_fields() && use.still_holds(variable) ? variable.scalar().get()
                                                                   : Value::null();
      });
    }
  }
  foresight.fetch(env_.engine.store);
}

Interpreter::Row Interpreter::row_of(const exec::Batch& batch, std::size_t row, std::size_t width) {
  Row values(width);
  for (std::size_t column = 0; column < width; ++column) {
    values[column] = batch.columns[column][row].copy_to(call_.scratch);
  }
  return values;
}

std::optional<Interpreter::Row> Interpreter::take_row(EmbeddedStatement& statement) {
  take_from(statement);
  const exec::Batch batch = statement.next(1);
  return batch ? std::optional(row_of(batch, 0, statement.shape()->size())) : std::nullopt;
}

const ShapePtr& Interpreter::require_rows(const EmbeddedStatement& statement) {
  if (!statement.shape() || statement.called_procedure() != catalog::kNoOid) {
    throw SqlError(sqlstate::kInvalidCursorDefinition,
                   "cannot take rows from a statement that returns none");
  }
  return statement.shape();
}

void Interpreter::run_to_end(EmbeddedStatement& statement) {
  while (statement.next(exec::kBatchRows)) {
    runtime::yield_point();
  }
}

// Visits the statement, or the last one of EXECUTE's text.
void Interpreter::open(const pl::Source& source, Visit visit, bound::Output output) {
  if (source.is_dynamic) {
    return open_dynamic(source, visit, output);
  }
  EmbeddedStatement statement(around_, program_.sql[source.sql], compiled_.plans[source.sql],
                              output);
  visit(statement);
}

[[gnu::noinline]] void Interpreter::open_dynamic(const pl::Source& source, Visit visit,
                                                 bound::Output output) {
  const std::optional<std::string> text = evaluate_text(source.sql);
  if (!text) {
    throw SqlError(sqlstate::kNullValueNotAllowed, "query string argument of EXECUTE is null");
  }
  pl::Program numbered;
  std::vector<Variable> arguments(source.arguments.size());
  for (int i = 0; i < std::ssize(arguments); ++i) {
    const auto [value, type, unused] = evaluate(source.arguments[i]);
    arguments[i].declare(type, call_.source());
    arguments[i].set(value, type, call_.context());
    numbered.names.push_back({fmt::format("${}", i + 1), i, i - 1});
  }
  const Surroundings around{env_, numbered, arguments, around_.transition_tables,
                            around_.is_volatile};
  const bool may_commit = std::exchange(env_.frame().may_commit, false);
  const absl::Cleanup restore = [&] { env_.frame().may_commit = may_commit; };
  auto [statements, memory, refusal] = parse_within(env_.engine.texts, *text, env_.database_name());
  for (ast::Statement& parsed : statements) {
    const bool is_last = &parsed == &statements.back() && !refusal;
    const pl::Sql sql{text->substr(std::exchange(parsed.offset, 0), parsed.length),
                      std::move(parsed), std::nullopt,
                      static_cast<pl::NameId>(arguments.size()) - 1};
    EmbeddedPlanPtr plan;
    std::optional<EmbeddedStatement> statement(std::in_place, around, sql, plan,
                                               is_last ? output : bound::Output::kAnyColumns);
    if (statement->called_procedure() != catalog::kNoOid) {
      std::vector<std::size_t> places;
      const Value outputs = call_procedure(statement, &places);
      if (is_last && !places.empty()) {
        open_record(outputs, visit);
      }
    } else if (is_last) {
      env_.frame().may_commit = may_commit;
      visit(*statement);
    } else {
      run_to_end(*statement);
    }
  }
  if (refusal) {
    throw *std::move(refusal);
  }
}

// As a query whose one row has the record's fields.
[[gnu::noinline]] void Interpreter::open_record(Value record, Visit visit) {
  const std::vector<types::Field> fields = types::record_fields(record);
  pl::Program numbered;
  std::vector<Variable> values(fields.size());
  std::string text;
  for (int i = 0; i < std::ssize(fields); ++i) {
    values[i].declare(fields[i].type, call_.source());
    values[i].set(fields[i].value, fields[i].type, call_.context());
    numbered.names.push_back({fmt::format("${}", i + 1), i, i - 1});
    text +=
        fmt::format("{} ${} AS {}", i == 0 ? "SELECT" : ",", i + 1,
                    types::quote_identifier(fields[i].name.empty() ? "?column?" : fields[i].name));
  }
  const pl::Sql sql{text, std::move(parse(text).front()), std::nullopt,
                    static_cast<pl::NameId>(fields.size()) - 1};
  const Surroundings around{env_, numbered, values, {}, around_.is_volatile};
  EmbeddedPlanPtr plan;
  EmbeddedStatement statement(around, sql, plan);
  visit(statement);
}

// Ends the statement first, so that the procedure can commit.
Value Interpreter::call_procedure(std::optional<EmbeddedStatement>& statement,
                                  std::vector<std::size_t>* output_places) {
  const catalog::Oid oid = statement->called_procedure();
  const Value arguments = take_row(*statement)->front();
  statement.reset();
  if (output_places != nullptr) {
    *output_places = places_of_outputs(*env_.statement_catalog().find_routine(oid), arguments);
  }
  const Value outputs = run_procedure(env_, oid, arguments, env_.frame().may_commit, call_.scratch);
  take_from_callee();
  return outputs;
}

[[gnu::noinline]] Value Interpreter::run_call(pl::SqlId id) {
  const pl::Sql& sql = program_.sql[id];
  std::optional<EmbeddedStatement> statement(std::in_place, around_, sql, compiled_.plans[id]);
  std::vector<std::size_t> places;
  const Value outputs = call_procedure(statement, &places);
  if (places.empty() || compiled_.routine->language == Routine::Language::kSql) {
    return outputs;
  }
  const ast::ExprList& written = sql.statement->as<ast::Call>()->call().arguments;
  const std::vector<types::Field> fields = types::record_fields(outputs);
  for (std::size_t i = 0; i < places.size(); ++i) {
    const ast::Expr* argument = places[i] < written.size() ? written[places[i]].get() : nullptr;
    const ast::Names path = argument != nullptr ? path_of(*argument) : ast::Names();
    const auto has_fields = [&](pl::VariableId each) {
      return variables_[each].shape() != nullptr;
    };
    const auto found = program_.find(sql.names, path, has_fields);
    if (!found || program_.variables[found->variable].constant) {
      throw SqlError(sqlstate::kSyntaxError,
                     "procedure parameter \"{}\" is an output parameter but corresponding "
                     "argument is not writable",
                     fields[i].name);
    }
    set(pl::Target{found->variable, {path.begin() + found->parts, path.end()}},
        {fields[i].value, fields[i].type});
  }
  return outputs;
}

void Interpreter::take_into(const pl::Run& step, EmbeddedStatement& statement) {
  if (!statement.shape()) {
    throw SqlError(sqlstate::kSyntaxError, "INTO used with a command that cannot return data");
  }
  const std::optional<Row> row = take_row(statement);
  if (!row && step.strict) {
    throw SqlError(kNoRowsFound, "query returned no rows");
  }
  const bool wants_one = step.strict || (statement.changes_rows() && !step.source.is_dynamic);
  if (row && wants_one && statement.next(1)) {
    throw SqlError(kTooManyRowsFound, "query returned more than one row")
        .with_hint("Make sure the query returns a single row, or use LIMIT 1.");
  }
  set(step.into, statement.shape(), row ? *row : Row(), statement.origin());
  if (step.source.is_dynamic) {
    run_to_end(statement);
  }
}

[[gnu::noinline]] Interpreter::Flow Interpreter::run(const pl::Run& step) {
  const std::optional<ast::Statement>& written = program_.sql[step.source.sql].statement;
  if (written && written->as<ast::Call>() != nullptr) {
    run_call(step.source.sql);
    return Flow::kNext;
  }
  row_count_ = 0;
  const auto visit = [&](EmbeddedStatement& statement) {
    if (!step.into.empty()) {
      take_into(step, statement);
    } else if (statement.shape() && !step.discards_rows) {
      throw SqlError(sqlstate::kSyntaxError, "query has no destination for result data")
          .with_hint("If you want to discard the results of a SELECT, use PERFORM instead.");
    } else {
      run_to_end(statement);
    }
    if (!compiled_.foresight && compiled_.trigger == catalog::kNoOid && statement.changes_rows()) {
      compiled_.foresight.emplace();
    }
    row_count_ = statement.rows_handled();
    if (statement.is_query() && !step.source.is_dynamic && program_.found != pl::kNone) {
      set_found(row_count_ != 0);
    }
    if (row_count_ != 0 && ends_in_void(*compiled_.routine, program_, step, statement)) {
      call_.give({Value::of_bytes(""), TypeId::kVoid});
    }
  };
  open(step.source, visit,
       step.into.empty() ? bound::Output::kAnyColumns : bound::Output::kAsBound);
  return Flow::kNext;
}

Interpreter::Flow Interpreter::run(const pl::EndTransaction& step) {
  if (!env_.frame().may_commit) {
    throw SqlError(SqlState{"2D000"}, "invalid transaction termination");
  }
  // Their queries may call functions with loops of their own.
  for (const absl::FunctionRef<void()> hold : std::vector(env_.portals.loops)) {
    hold();
  }
  env_.block.end_inside_procedure(step.commits, step.chain);
  return Flow::kNext;
}

}  // namespace baton::sql::routines

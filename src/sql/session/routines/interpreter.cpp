#include "sql/session/routines/interpreter.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>

#include <algorithm>

#include "runtime/heap.h"
#include "runtime/pace.h"
#include "sql/session/routines/calls.h"
#include "sql/session/routines/raise.h"
#include "types/io.h"

namespace baton::sql::routines {
namespace {

using catalog::Routine;

constexpr SqlState kNoRowsFound{"P0002"};
constexpr SqlState kTooManyRowsFound{"P0003"};
constexpr SqlState kAssertionFailed{"P0004"};

class Interpreter {
 public:
  explicit Interpreter(Activation& call)
      : call_(call),
        env_(call.env),
        compiled_(*call.compiled),
        program_(*compiled_.program),
        variables_(call.variables),
        around_(call.surroundings()) {}

  void run() try {
    if (program_.found != pl::kNone) {
      variables_[program_.found].declare({TypeId::kBool});
      set_found(false);
    }
    const Routine& routine = *compiled_.routine;
    if (routine.result.id == TypeId::kVoid && !routine.returns_set) {
      call_.give({Value::of_bytes(""), TypeId::kVoid});
    }
    const bool has_returned = run(program_.steps) == Flow::kReturn;
    if (routine.returns_set || routine.language == Routine::Language::kSql) {
      return;
    }
    if (!compiled_.outputs.empty()) {
      call_.give_outputs();
    } else if (!has_returned && routine.result.id != TypeId::kVoid) {
      throw SqlError(SqlState{"2F005"}, "control reached end of {} without RETURN",
                     compiled_.trigger != catalog::kNoOid ? "trigger procedure" : "function");
    }
  } catch (SqlError& error) {
    add_context(error);
    throw;
  }

 private:
  enum class Flow : std::uint8_t { kNext, kExit, kContinue, kReturn };
  using Row = absl::InlinedVector<Value, 16>;
  using Visit = absl::FunctionRef<void(EmbeddedStatement&)>;

  std::string place() const {
    if (compiled_.routine->language == Routine::Language::kSql) {
      return fmt::format("SQL function \"{}\" statement {}", compiled_.routine->name,
                         step_ != nullptr ? step_->line : 0);
    }
    return fmt::format("PL/pgSQL function {} line {} at {}", compiled_.title, step_->line,
                       step_->title);
  }

  void add_context(SqlError& error) {
    constexpr std::size_t kLongestContext = 4 << 10;
    error.offset = -1;
    if (!std::exchange(has_added_context_, false) && error.context.size() < kLongestContext) {
      error.context += (error.context.empty() ? "" : "\n") + place();
    }
  }

  Flow run(const pl::Steps& steps) {
    for (const pl::Step& step : steps) {
      step_ = &step;
      call_.scratch.reset();
      const Flow flow = std::visit([this](const auto& node) { return run(node); }, step.node);
      if (flow != Flow::kNext) {
        return flow;
      }
    }
    return Flow::kNext;
  }

  // Expressions.

  TypedValue evaluate(pl::SqlId id, Type wanted = {}) {
    const auto simple =
        evaluate_simple(around_, program_.sql[id], compiled_.plans[id], wanted, call_.scratch);
    return simple ? *simple : evaluate_query(id);
  }

  [[gnu::noinline]] TypedValue evaluate_query(pl::SqlId id) {
    EmbeddedStatement query(around_, program_.sql[id], compiled_.plans[id]);
    if (query.shape()->size() != 1) {
      throw SqlError(sqlstate::kSyntaxError, "query returned {} columns", query.shape()->size());
    }
    const std::optional<Row> row = take_row(query);
    if (row && query.next(1)) {
      throw SqlError(sqlstate::kCardinalityViolation, "query returned more than one row");
    }
    return {row ? row->front() : Value::null(), query.shape()->front().type};
  }

  Value evaluate_as(pl::SqlId id, Type type) {
    const TypedValue result = evaluate(id, type);
    return result.type == type
               ? result.value
               : types::convert_loosely(result.value, result.type, type, call_.context());
  }
  bool is_true(pl::SqlId id) { return evaluate_as(id, TypeId::kBool).is_true(); }

  std::int64_t evaluate_integer(pl::SqlId id, std::string_view what) {
    const Value value = evaluate_as(id, TypeId::kInt4);
    if (value.is_null()) {
      throw SqlError(sqlstate::kNullValueNotAllowed, "{} cannot be null", what);
    }
    return value.as_int();
  }

  std::optional<std::string> evaluate_text(pl::SqlId id) {
    const auto [value, type] = evaluate(id);
    return value.is_null() ? std::nullopt
                           : std::optional(types::to_text(value, type.id, env_.functions));
  }

  // Variables.

  void set_found(bool found) { set(program_.found, {Value::of_bool(found), TypeId::kBool}); }

  void set(pl::VariableId id, TypedValue given) {
    if (given.value.is_null() && program_.variables[id].not_null) {
      throw SqlError(sqlstate::kNullValueNotAllowed,
                     "null value cannot be assigned to variable \"{}\" declared NOT NULL",
                     program_.variables[id].name);
    }
    variables_[id].set(given.value, given.type, call_.context());
  }

  std::size_t field_of(const pl::Target& target) const {
    const std::string& name = program_.variables[target.variable].name;
    if (!variables_[target.variable].has_fields()) {
      throw SqlError(sqlstate::kSyntaxError, "\"{}.{}\" is not a known variable", name,
                     target.fields.front());
    }
    if (target.fields.size() > 1) {
      throw unsupported("assignment to a field of a field");
    }
    return variables_[target.variable].find_field(name, target.fields.front());
  }

  Type type_of(const pl::Target& target) const {
    const Variable& variable = variables_[target.variable];
    return target.fields.empty() ? variable.type() : (*variable.shape())[field_of(target)].type;
  }

  // It leaves subscripts aside.
  void set(const pl::Target& target, TypedValue given) {
    target.fields.empty() ? set(target.variable, given)
                          : variables_[target.variable].set_field(field_of(target), given.value,
                                                                  given.type, call_.context());
  }

  void set(std::span<const pl::Target> targets, const ShapePtr& shape, std::span<const Value> row) {
    if (Variable& first = variables_[targets[0].variable];
        targets.size() == 1 && targets[0].fields.empty() && first.has_fields()) {
      return first.set_row(shape, row, call_.context());
    }
    for (std::size_t i = 0; i < targets.size(); ++i) {
      set(targets[i], i < row.size() ? TypedValue{row[i], (*shape)[i].type}
                                     : TypedValue{Value::null(), type_of(targets[i])});
    }
  }

  [[gnu::noinline]] Value with_element(const pl::Assign& step, Type type) {
    const pl::Target& target = step.target;
    if (!types::is_array(type.id)) {
      throw type.id == TypeId::kJsonb
          ? unsupported("assignment to a jsonb subscript").with_hint("Use jsonb_set().")
          : SqlError(sqlstate::kDatatypeMismatch,
                     "cannot subscript type {} because it does not support subscripting",
                     types::format_type(type, env_.functions));
    }
    std::vector<std::int64_t> subscripts;
    subscripts.reserve(target.subscripts.size());
    for (const pl::SqlId subscript : target.subscripts) {
      subscripts.push_back(evaluate_integer(subscript, "array subscript in assignment"));
    }
    const Type element(types::element_of(type.id), type.typmod);
    const Value value = evaluate_as(step.value, element);
    const Variable& variable = variables_[target.variable];
    return types::with_element(
        target.fields.empty() ? variable.get(call_.scratch) : variable.field(field_of(target)),
        element.id, subscripts, value, call_.scratch);
  }

  Flow run(const pl::Assign& step) {
    const Type type = type_of(step.target);
    set(step.target, step.target.subscripts.empty() ? evaluate(step.value, type)
                                                    : TypedValue{with_element(step, type), type});
    return Flow::kNext;
  }

  // Blocks and branches.

  Flow run(const pl::Block& block) {
    for (const pl::VariableId id : block.variables) {
      variables_[id].declare(compiled_.variables[id]);
      if (const pl::SqlId initial = program_.variables[id].initial; initial != pl::kNone) {
        set(id, evaluate(initial, variables_[id].type()));
      }
    }
    const Flow flow = block.handlers.empty() ? run(block.steps) : run_with_handlers(block);
    return flow == Flow::kExit && label_ == block.label ? Flow::kNext : flow;
  }

  [[gnu::noinline]] Flow run_with_handlers(const pl::Block& block) {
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
    if (caught->ends_session || handler == block.handlers.end() || !subtransaction.roll_back()) {
      throw *std::move(caught);
    }
    add_context(*caught);
    set(block.sqlstate, {Value::of_bytes(caught->state.code), TypeId::kText});
    set(block.sqlstate + 1, {Value::of_bytes(caught->message), TypeId::kText});
    const absl::Cleanup leave = [this, outer = std::exchange(handled_, &*caught)] {
      handled_ = outer;
    };
    return run(handler->steps);
  }

  Flow run(const pl::Choice& choice) {
    if (choice.subject != pl::kNone) {
      const TypedValue subject = evaluate(choice.subject);
      variables_[choice.subject_variable].declare(
          {types::is_record(subject.type.id) ? TypeId::kRecord : subject.type});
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

  // Loops.

  Flow run(const pl::Exit& step) {
    if (step.condition != pl::kNone && !is_true(step.condition)) {
      return Flow::kNext;
    }
    label_ = step.label;
    return step.continues ? Flow::kContinue : Flow::kExit;
  }

  Flow run(const pl::Loop& loop) {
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
        call_.scratch.reset();
      }
      return goes_on;
    };
    std::visit([&](const auto& kind) { repeat(kind, go_round); }, loop.kind);
    return flow;
  }

  using Round = absl::FunctionRef<bool()>;

  void repeat(const pl::While& loop, Round go_round) {
    while ((loop.condition == pl::kNone || is_true(loop.condition)) && go_round()) {
    }
  }

  void repeat(const pl::OverIntegers& loop, Round go_round) {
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
    for (std::int64_t value = from; is_within(value); value += loop.reverse ? -by : by) {
      set(loop.variable, {Value::of_int(value), TypeId::kInt4});
      if (!go_round()) {
        break;
      }
    }
    set_found(is_within(from));
  }

  [[gnu::noinline]] void repeat(const pl::OverRows& loop, Round go_round) {
    bool found = false;
    const auto go_through = [&](exec::RowSource& rows, const ShapePtr& shape) {
      constexpr std::size_t kRowsAtOnce = 50;
      while (const exec::Batch batch = rows.next(kRowsAtOnce)) {
        found = true;
        for (std::size_t row = 0; row < batch.rows; ++row) {
          set(loop.targets, shape, row_of(batch, row, shape->size()));
          if (!go_round()) {
            return;
          }
        }
      }
      if (!found) {
        set(loop.targets, shape, {});
      }
    };
    std::unique_ptr<StoredRows> stored;
    ShapePtr shape;
    open(loop.source, [&](EmbeddedStatement& statement) {
      shape = require_rows(statement);
      if (!compiled_.may_reach_commit || !env_.frame().may_commit) {
        const bool may_commit = std::exchange(env_.frame().may_commit, false);
        const absl::Cleanup restore = [&] { env_.frame().may_commit = may_commit; };
        return go_through(statement, shape);
      }
      stored = std::make_unique<StoredRows>(env_.engine.workspace, shape->size(),
                                            StoredRows::Spill::kIfNeeded);
      stored->add_all(statement);
    });
    if (stored) {
      go_through(*stored, shape);
    }
    set_found(found);
  }

  [[gnu::noinline]] void repeat(const pl::OverArray& loop, Round go_round) {
    const auto [value, type] = evaluate(loop.array);
    if (value.is_null()) {
      throw SqlError(sqlstate::kNullValueNotAllowed, "FOREACH expression must not be null");
    }
    if (!types::is_array(type.id) ||
        types::is_array(type_of(loop.targets[0]).id) != (loop.slice > 0)) {
      throw SqlError(sqlstate::kDatatypeMismatch,
                     "FOREACH needs an array, and a variable of an array type only with SLICE");
    }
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
      if (loop.slice > 0) {
        set(loop.targets[0], {slice.pack(call_.scratch), type});
      } else if (loop.targets.size() > 1 && types::is_record(array.element_type)) {
        std::vector<Value> fields;
        const ShapePtr shape = next->is_null() ? nullptr : split_record(*next, nullptr, fields);
        set(loop.targets, shape, fields);
      } else {
        set(loop.targets[0], {*next, array.element_type});
      }
      if (!go_round()) {
        break;
      }
    }
    set_found(!array.elements.empty());
  }

  // Statements.

  Row row_of(const exec::Batch& batch, std::size_t row, std::size_t width) {
    Row values(width);
    for (std::size_t column = 0; column < width; ++column) {
      values[column] = batch.columns[column][row].copy_to(call_.scratch);
    }
    return values;
  }

  std::optional<Row> take_row(EmbeddedStatement& statement) {
    const exec::Batch batch = statement.next(1);
    return batch ? std::optional(row_of(batch, 0, statement.shape()->size())) : std::nullopt;
  }

  static const ShapePtr& require_rows(const EmbeddedStatement& statement) {
    if (!statement.shape() || statement.called_procedure() != catalog::kNoOid) {
      throw SqlError(sqlstate::kInvalidCursorDefinition,
                     "cannot take rows from a statement that returns none");
    }
    return statement.shape();
  }

  static void run_to_end(EmbeddedStatement& statement) {
    while (statement.next(exec::kBatchRows)) {
      runtime::yield_point();
    }
  }

  // Visits the statement, or the last one of EXECUTE's text.
  void open(const pl::Source& source, Visit visit) {
    if (source.is_dynamic) {
      return open_dynamic(source, visit);
    }
    EmbeddedStatement statement(around_, program_.sql[source.sql], compiled_.plans[source.sql]);
    visit(statement);
  }

  [[gnu::noinline]] void open_dynamic(const pl::Source& source, Visit visit) {
    const std::optional<std::string> text = evaluate_text(source.sql);
    if (!text) {
      throw SqlError(sqlstate::kNullValueNotAllowed, "query string argument of EXECUTE is null");
    }
    pl::Program numbered;
    std::vector<Variable> arguments(source.arguments.size());
    for (int i = 0; i < std::ssize(arguments); ++i) {
      const auto [value, type] = evaluate(source.arguments[i]);
      arguments[i].declare(variable_type(type, env_.statement_catalog()));
      arguments[i].set(value, type, call_.context());
      numbered.names.push_back({fmt::format("${}", i + 1), i, i - 1});
    }
    const Surroundings around{env_, numbered, arguments, around_.transition_tables,
                              around_.is_volatile};
    const bool may_commit = std::exchange(env_.frame().may_commit, false);
    const absl::Cleanup restore = [&] { env_.frame().may_commit = may_commit; };
    auto [statements, memory, refusal] =
        parse_within(env_.engine.workspace, *text, env_.database_name());
    for (ast::Statement& parsed : statements) {
      const bool is_last = &parsed == &statements.back() && !refusal;
      const pl::Sql sql{text->substr(parsed.offset, parsed.length), std::move(parsed), std::nullopt,
                        static_cast<pl::NameId>(arguments.size()) - 1};
      EmbeddedPlanPtr plan;
      std::optional<EmbeddedStatement> statement(std::in_place, around, sql, plan);
      if (statement->called_procedure() != catalog::kNoOid) {
        call_procedure(statement);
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

  // Ends the statement first, so that the procedure can commit.
  Value call_procedure(std::optional<EmbeddedStatement>& statement,
                       std::vector<std::size_t>* output_places = nullptr) {
    const catalog::Oid oid = statement->called_procedure();
    const Value arguments = take_row(*statement)->front();
    statement.reset();
    if (output_places != nullptr) {
      *output_places = places_of_outputs(*env_.statement_catalog().find_routine(oid), arguments);
    }
    return run_procedure(env_, oid, arguments, env_.frame().may_commit, call_.scratch);
  }

  [[gnu::noinline]] Value run_call(pl::SqlId id) {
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
      const auto* name = argument != nullptr ? argument->as<ast::ColumnRef>() : nullptr;
      const auto found = name != nullptr ? program_.find(sql.names, name->path,
                                                         [](pl::VariableId) { return false; })
                                         : std::nullopt;
      if (!found || program_.variables[found->variable].constant) {
        throw SqlError(sqlstate::kSyntaxError,
                       "procedure parameter \"{}\" is an output parameter but corresponding "
                       "argument is not writable",
                       fields[i].name);
      }
      set(found->variable, {fields[i].value, fields[i].type});
    }
    return outputs;
  }

  void take_into(const pl::Run& step, EmbeddedStatement& statement) {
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
    set(step.into, statement.shape(), row ? *row : Row());
    if (step.source.is_dynamic) {
      run_to_end(statement);
    }
  }

  [[gnu::noinline]] Flow run(const pl::Run& step) {
    const std::optional<ast::Statement>& written = program_.sql[step.source.sql].statement;
    if (written && written->as<ast::Call>() != nullptr) {
      run_call(step.source.sql);
      return Flow::kNext;
    }
    row_count_ = 0;
    open(step.source, [&](EmbeddedStatement& statement) {
      if (!step.into.empty()) {
        take_into(step, statement);
      } else if (statement.shape() && !step.discards_rows) {
        throw SqlError(sqlstate::kSyntaxError, "query has no destination for result data")
            .with_hint("If you want to discard the results of a SELECT, use PERFORM instead.");
      } else {
        run_to_end(statement);
      }
      row_count_ = statement.rows_handled();
      if (statement.is_query() && !step.source.is_dynamic && program_.found != pl::kNone) {
        set_found(row_count_ != 0);
      }
    });
    return Flow::kNext;
  }

  Flow run(const pl::EndTransaction& step) {
    if (!env_.frame().may_commit) {
      throw SqlError(SqlState{"2D000"}, "invalid transaction termination");
    }
    env_.block.end_inside_procedure(step.commits, step.chain);
    return Flow::kNext;
  }

  // Results.

  // The row that RETURN names, if it names nothing else.
  const Variable* returned_row(pl::SqlId id) const {
    const std::string_view text = std::string_view(program_.sql[id].text).substr(sizeof "SELECT");
    if (compiled_.trigger == catalog::kNoOid || text.size() != 3) {
      return nullptr;
    }
    const std::string name = absl::AsciiStrToLower(absl::string_view(text.data(), text.size()));
    const auto found =
        program_.find(program_.sql[id].names, {&name, 1}, [](auto) { return false; });
    return found && found->variable <= kOldRow ? &variables_[found->variable] : nullptr;
  }

  Flow run(const pl::Return& step) {
    if (step.value != pl::kNone) {
      call_.returned_row = returned_row(step.value);
      if (call_.returned_row == nullptr) {
        call_.give(evaluate(step.value, call_.result_type().type));
      }
    } else if (step.is_next) {
      compiled_.outputs.empty() ? call_.give({Value::of_bytes(""), TypeId::kVoid})
                                : call_.give_outputs();
    }
    return step.is_next ? Flow::kNext : Flow::kReturn;
  }

  // A function in SQL may give its row as one value, or a field in each column.
  void give_rows(EmbeddedStatement& statement, bool may_be_whole) {
    const ShapePtr& shape = statement.shape();
    const ShapePtr& wanted = call_.result_type().shape;
    const bool is_whole =
        may_be_whole && shape->size() == 1 && types::is_record(shape->front().type.id) &&
        (!wanted || wanted->size() != 1 || wanted->front().type != shape->front().type);
    const bool takes_all = compiled_.routine->returns_set;
    while (const exec::Batch batch = statement.next(takes_all ? exec::kBatchRows : 1)) {
      for (std::size_t row = 0; row < batch.rows; ++row) {
        call_.scratch.reset();
        const Row values = row_of(batch, row, shape->size());
        is_whole ? call_.give({values[0], shape->front().type}) : call_.give_row(shape, values);
      }
      if (!takes_all) {
        return;
      }
      runtime::yield_point();
    }
  }

  [[gnu::noinline]] Flow run(const pl::ReturnQuery& step) {
    open(step.source, [&](EmbeddedStatement& statement) {
      call_.require_result_shape(*require_rows(statement));
      give_rows(statement, false);
      row_count_ = statement.rows_handled();
      set_found(row_count_ != 0);
    });
    return Flow::kNext;
  }

  Flow run(const pl::Result& step) {
    const Type type = call_.result_type().type;
    const auto simple = types::is_record(type.id)
                            ? std::nullopt
                            : evaluate_simple(around_, program_.sql[step.sql],
                                              compiled_.plans[step.sql], type, call_.scratch);
    if (simple) {
      call_.give(*simple);
    } else {
      open({step.sql}, [&](EmbeddedStatement& statement) {
        require_rows(statement);
        give_rows(statement, true);
      });
    }
    return Flow::kReturn;
  }

  // Errors.

  const SqlError& handled(std::string_view command) const {
    if (handled_ == nullptr) {
      throw SqlError(SqlState{"0Z002"}, "{} cannot be used outside an exception handler", command);
    }
    return *handled_;
  }

  [[gnu::noinline]] Flow run(const pl::Raise& step) {
    if (step.is_again) {
      const SqlError& error = handled("RAISE without parameters");
      has_added_context_ = true;
      throw SqlError(error);
    }
    raise(env_, step, [this](pl::SqlId id) { return evaluate_text(id); });
    return Flow::kNext;
  }

  [[gnu::noinline]] Flow run(const pl::Assert& step) {
    if (!is_true(step.condition)) {
      const auto message = step.message != pl::kNone ? evaluate_text(step.message) : std::nullopt;
      throw SqlError(kAssertionFailed, "{}", message.value_or("assertion failed"));
    }
    return Flow::kNext;
  }

  [[gnu::noinline]] Flow run(const pl::GetDiagnostics& step) {
    for (const auto& [target, name] : step.items) {
      if (name == "row_count") {
        set(target, {Value::of_int(static_cast<std::int64_t>(row_count_)), TypeId::kInt8});
        continue;
      }
      const std::string text(
          name == "pg_context" ? place() : diagnostic_of(handled("GET STACKED DIAGNOSTICS"), name));
      set(target, {Value::of_bytes(text), TypeId::kText});
    }
    return Flow::kNext;
  }

  Activation& call_;
  Environment& env_;
  Compiled& compiled_;
  const pl::Program& program_;
  std::vector<Variable>& variables_;
  const Surroundings around_;
  const pl::Step* step_ = nullptr;
  pl::NameId label_ = pl::kNone;  // That the EXIT or CONTINUE in progress names.
  const SqlError* handled_ = nullptr;
  bool has_added_context_ = false;  // To the error in flight, when it was first caught.
  std::uint64_t row_count_ = 0;
  runtime::Pace pace_;
};

}  // namespace

void interpret(Activation& call) { Interpreter(call).run(); }

}  // namespace baton::sql::routines

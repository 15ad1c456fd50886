// Runs a body's steps, and gives the activation its result.
#pragma once

#include "runtime/pace.h"
#include "sql/session/routines/activation.h"

namespace baton::sql::routines {

class LoopRows;

class Interpreter {
 public:
  explicit Interpreter(Activation& call)
      : call_(call),
        env_(call.env),
        compiled_(*call.compiled),
        program_(*compiled_.program),
        variables_(call.variables),
        around_(call.surroundings()),
        caller_(std::exchange(env_.running_body, this)) {}
  Interpreter(const Interpreter&) = delete;
  Interpreter& operator=(const Interpreter&) = delete;
  ~Interpreter() { env_.running_body = caller_; }

  const Activation& call() const { return call_; }
  const Interpreter* caller() const { return caller_; }

  void run();
  void resume(EmbeddedStatement& last_query, std::size_t rows);

 private:
  enum class Flow : std::uint8_t { kNext, kExit, kContinue, kReturn };
  enum class Keeper : bool { kVariable, kCaller };
  using Routine = catalog::Routine;
  using Row = absl::InlinedVector<Value, 16>;
  using Visit = absl::FunctionRef<void(EmbeddedStatement&)>;
  using Round = absl::FunctionRef<bool()>;
  struct RunningLoop {
    pl::VariableId cursor;
    const EmbeddedStatement& statement;
    LoopRows& rows;
    const RunningLoop* outer;
  };

  // interpreter.cpp
  void clear_scratch() {
    if (call_.scratch.reserved_bytes() != 0) {
      call_.scratch.reset();
    }
  }
  bool assign_scalar(const pl::Assign& step);
  bool give_plainly(pl::SqlId id);
  std::string place() const;
  std::string call_stack() const;
  void add_context(SqlError& error);
  Flow run(const pl::Steps& steps);
  Flow run(const pl::Block& block);
  Flow run_with_handlers(const pl::Block& block);
  Flow run(const pl::Choice& choice);
  const Variable* returned_row(pl::SqlId id) const;
  Flow run(const pl::Return& step);
  bool give_batch(EmbeddedStatement& statement, bool may_be_whole, std::size_t rows);
  void give_rows(EmbeddedStatement& statement, bool may_be_whole);
  Flow run(const pl::ReturnQuery& step);
  Flow run(const pl::Result& step);
  const SqlError& handled(std::string_view command) const;
  Flow run(const pl::Raise& step);
  Flow run(const pl::Assert& step);
  Flow run(const pl::GetDiagnostics& step);

  // assignments.cpp
  TypedValue evaluate(pl::SqlId id, const Type& wanted = {}, Reading reading = Reading::kCarried) {
    const EmbeddedPlanPtr& plan = compiled_.plans[id];
    if (!holds_plainly(around_, plan.get(), wanted)) {
      return evaluate_slowly(id, wanted, reading);
    }
    const Type type = plan->type;
    call_.take_from(plan->catalog);
    const Variable* variable =
        plan->is_row_variable ? &variables_[plan->uses[0].variable] : nullptr;
    return {evaluate_plain(around_, plan, call_.context()), type, variable};
  }
  TypedValue evaluate_slowly(pl::SqlId id, Type wanted, Reading reading);
  // Afterwards call_.source() is the value's catalog.
  TypedValue evaluate_for(Keeper keeper, pl::SqlId id, const Type& type) {
    const TypedValue given = evaluate(id, type, Reading::kAsSet);
    if (env_.frame().result_catalog && compiled_.plans[id]->is_whole_result) [[unlikely]] {
      take_from_callee();
    }
    return given.variable == nullptr || given.variable->goes_by(call_.source())
               ? given
               : pass_on(given, keeper, type);
  }
  void take_from_callee();
  TypedValue pass_on(TypedValue outdated, Keeper keeper, const Type& to);
  TypedValue evaluate_query(pl::SqlId id);
  Value evaluate_as(pl::SqlId id, const Type& type) {
    if (const EmbeddedPlanPtr& plan = compiled_.plans[id];
        holds_plainly(around_, plan.get(), type) && plan->type == type) [[likely]] {
      call_.take_from(plan->catalog);
      return evaluate_plain(around_, plan, call_.context());
    }
    const TypedValue result = evaluate(id, type);
    return result.type == type
               ? result.value
               : types::convert_loosely(result.value, result.type, type, call_.context());
  }
  bool is_true(pl::SqlId id) { return evaluate_as(id, TypeId::kBool).is_true(); }
  std::int64_t evaluate_integer(pl::SqlId id, std::string_view what);
  std::optional<std::string> evaluate_text(pl::SqlId id);
  void set_found(bool found) { set(program_.found, {Value::of_bool(found), TypeId::kBool}); }
  void set(pl::VariableId id, TypedValue given) {
    if (given.value.is_null() && program_.variables[id].not_null) {
      throw SqlError(sqlstate::kNullValueNotAllowed,
                     "null value cannot be assigned to variable \"{}\" declared NOT NULL",
                     program_.variables[id].name);
    }
    types::Context& context = call_.context();
    variables_[id].take(call_.source(), [&](Variable& variable) {
      if (given.variable != nullptr && given.type.id == TypeId::kRecord && variable.has_fields() &&
          !given.value.is_null()) {
        std::vector<Value> values;
        const ShapePtr shape = split_record(given.value, given.variable->shape(), values, true);
        variable.set_row(shape, values, context, given.variable->origin());
      } else {
        variable.set(given.value, given.type, context);
      }
    });
  }
  std::size_t field_of(const pl::Target& target) const;
  Type type_of(const pl::Target& target) const {
    const Variable& variable = variables_[target.variable];
    if (target.fields.empty()) {
      return variable.type();
    }
    const std::size_t field = field_of(target);  // It throws if there is no shape.
    return (*variable.shape())[field].type;
  }
  void prepare_to_change(const pl::Target& part);
  // It leaves subscripts aside.
  void set(const pl::Target& target, TypedValue given) {
    if (target.fields.empty()) {
      return set(target.variable, given);
    }
    prepare_to_change(target);
    variables_[target.variable].set_field(field_of(target), given.value, given.type,
                                          call_.context());
  }
  void set(std::span<const pl::Target> targets, const ShapePtr& shape, std::span<const Value> row,
           catalog::Oid origin = catalog::kNoOid);
  Value with_element(const pl::Assign& step, Type type);
  Flow run(const pl::Assign& step);

  // loops.cpp
  Flow run(const pl::Exit& step);
  Flow run(const pl::Loop& loop);
  void repeat(const pl::While& loop, Round go_round);
  void repeat(const pl::OverIntegers& loop, Round go_round);
  void repeat(const pl::OverRows& loop, Round go_round);
  void repeat(const pl::OverArray& loop, Round go_round);

  // statements.cpp
  void fetch_ahead();
  void take_from(const EmbeddedStatement& statement) {
    if (statement.plan()) {
      call_.take_from(statement.plan()->catalog);
    }
  }
  Row row_of(const exec::Batch& batch, std::size_t row, std::size_t width);
  std::optional<Row> take_row(EmbeddedStatement& statement);
  static const ShapePtr& require_rows(const EmbeddedStatement& statement);
  static void run_to_end(EmbeddedStatement& statement);
  void open(const pl::Source& source, Visit visit, bound::Output output = bound::Output::kAsBound);
  void open_record(Value record, Visit visit);
  void open_dynamic(const pl::Source& source, Visit visit, bound::Output output);
  Value call_procedure(std::optional<EmbeddedStatement>& statement,
                       std::vector<std::size_t>* output_places = nullptr);
  Value run_call(pl::SqlId id);
  void take_into(const pl::Run& step, EmbeddedStatement& statement);
  Flow run(const pl::Run& step);
  Flow run(const pl::EndTransaction& step);

  // cursors.cpp
  std::string name_of_open_cursor(pl::VariableId id);
  const RunningLoop* loop_over(pl::VariableId cursor) const;
  void move_on(const RunningLoop& loop, const ast::Fetch& fetch, std::span<const pl::Target> into);
  Flow run(const pl::OpenCursor& step);
  Flow run(const pl::MoveCursor& step);
  Flow run(const pl::CloseCursor& step);

  Activation& call_;
  Environment& env_;
  Compiled& compiled_;
  const pl::Program& program_;
  std::vector<Variable>& variables_;
  const Surroundings around_;
  const Interpreter* const caller_;
  const RunningLoop* innermost_loop_ = nullptr;
  const pl::Step* step_ = nullptr;
  pl::NameId label_ = pl::kNone;  // That the EXIT or CONTINUE in progress names.
  const SqlError* handled_ = nullptr;
  bool has_added_context_ = false;  // To the error in flight, when it was first caught.
  std::uint64_t row_count_ = 0;
  runtime::Pace pace_;
};

}  // namespace baton::sql::routines

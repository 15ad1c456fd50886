// How the interpreter evaluates expressions and sets variables.
#include "sql/session/routines/carry_over.h"
#include "sql/session/routines/interpreter.h"
#include "types/io.h"
#include "types/json/assignment.h"

namespace baton::sql::routines {

[[gnu::noinline]] TypedValue Interpreter::evaluate_slowly(pl::SqlId id, Type wanted) {
  const auto simple =
      evaluate_simple(around_, program_.sql[id], compiled_.plans[id], wanted, call_.context());
  if (!simple) {
    return evaluate_query(id);
  }
  call_.take_from(env_.frame().catalog(env_.catalogs));
  return {simple->value, simple->type, shape_of_record(*compiled_.plans[id])};
}

[[gnu::noinline]] TypedValue Interpreter::evaluate_query(pl::SqlId id) {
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

std::int64_t Interpreter::evaluate_integer(pl::SqlId id, std::string_view what) {
  const Value value = evaluate_as(id, TypeId::kInt4);
  if (value.is_null()) {
    throw SqlError(sqlstate::kNullValueNotAllowed, "{} cannot be null", what);
  }
  return value.as_int();
}

std::optional<std::string> Interpreter::evaluate_text(pl::SqlId id) {
  const auto [value, type, unused] = evaluate(id);
  return value.is_null() ? std::nullopt
                         : std::optional(types::to_text(value, type.id, env_.functions));
}

std::size_t Interpreter::field_of(const pl::Target& target) const {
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

void Interpreter::set(std::span<const pl::Target> targets, const ShapePtr& shape,
                      std::span<const Value> row) {
  if (Variable& first = variables_[targets[0].variable];
      targets.size() == 1 && targets[0].fields.empty() && first.has_fields()) {
    return first.take(call_.source(),
                      [&](Variable& variable) { variable.set_row(shape, row, call_.context()); });
  }
  for (std::size_t i = 0; i < targets.size(); ++i) {
    set(targets[i], i < row.size() ? TypedValue{row[i], (*shape)[i].type}
                                   : TypedValue{Value::null(), type_of(targets[i]).base()});
  }
}

[[gnu::noinline]] Value Interpreter::with_element(const pl::Assign& step, Type type) {
  const pl::Target& target = step.target;
  const auto whole = [&] {
    Variable& variable = variables_[target.variable];
    variable.follow(call_.source(), call_.context());
    if (type_of(target) != type) {
      throw types::outdated_record();
    }
    return target.fields.empty() ? variable.get(call_.scratch) : variable.field(field_of(target));
  };
  if (type.id == TypeId::kJsonb) {
    std::vector<Value> path;
    bool starts_with_index = false;
    for (const pl::SqlId subscript : target.subscripts) {
      const auto [key, key_type, unused] = evaluate(subscript);
      if (key.is_null()) {
        throw SqlError(sqlstate::kNullValueNotAllowed,
                       "jsonb subscript in assignment must not be null");
      }
      starts_with_index |=
          path.empty() && (key_type.id == TypeId::kInt4 || key_type.id == TypeId::kInt2);
      path.push_back(
          Value::of_bytes(call_.scratch.copy(types::to_text(key, key_type.id, env_.functions))));
    }
    const Value member = evaluate_as(step.value, TypeId::kJsonb);
    return Value::of_bytes(
        call_.scratch.copy(types::json::with_member(whole(), starts_with_index, path, member)));
  }
  if (!types::is_array(type.id)) {
    throw SqlError(sqlstate::kDatatypeMismatch,
                   "cannot subscript type {} because it does not support subscripting",
                   types::format_type(type, env_.functions));
  }
  std::vector<std::int64_t> subscripts;
  subscripts.reserve(target.subscripts.size());
  for (const pl::SqlId subscript : target.subscripts) {
    subscripts.push_back(evaluate_integer(subscript, "array subscript in assignment"));
  }
  const Type element = types::element_type_of(type);
  const Value value = evaluate_as(step.value, element);
  return types::with_element(whole(), element.id, subscripts, value, call_.scratch);
}

Interpreter::Flow Interpreter::run(const pl::Assign& step) {
  Variable& variable = variables_[step.target.variable];
  if (variable.catalog() == nullptr && step.target.fields.empty() &&
      step.target.subscripts.empty() && !program_.variables[step.target.variable].not_null)
      [[likely]] {
    const Value value = evaluate_as(step.value, variable.type());
    variable.set(value, variable.type(), call_.context());
    if (EmbeddedPlan* plan = compiled_.plans[step.value].get();
        holds_plainly(around_, plan, variable.type())) {
      plan->assigns_scalar = plan->type == variable.type() &&
                             std::ranges::none_of(plan->uses, [](const EmbeddedPlan::Use& use) {
                               return may_hold_rows(use.type.id);
                             });
    }
    return Flow::kNext;
  }
  // The field may be newer than the variable's value.
  if (!step.target.fields.empty() && around_.is_volatile &&
      !env_.catalogs.is_current(variable.catalog())) {
    variable.follow(env_.catalogs.snapshot_catalog(), call_.context());
  }
  const Type type = type_of(step.target);
  if (step.target.subscripts.empty()) {
    set(step.target, evaluate(step.value, type));
  } else {  // In an array of a domain, only the new element needs its check.
    set(step.target,
        {with_element(step, type), types::is_row_type(type.domain) ? type.base() : type});
  }
  return Flow::kNext;
}

}  // namespace baton::sql::routines

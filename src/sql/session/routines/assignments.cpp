// How the interpreter evaluates expressions and sets variables.
#include "sql/bind/routine_names.h"
#include "sql/session/routines/carry_over.h"
#include "sql/session/routines/interpreter.h"
#include "types/io.h"
#include "types/json/assignment.h"

namespace baton::sql::routines {
namespace {

// Then the field is set as the variable has it, whatever has become of its column.
bool has_value_for(const Variable& variable, const pl::Target& part) {
  return !part.fields.empty() && variable.has_fields() && !variable.is_null() &&
         std::ranges::count(*variable.shape(), part.fields.front(), &types::RowField::name) != 0;
}

// For a whole row of one table that is to fill another's, which has gained a column. If neither has
// lost one, no field can shift, and this gives the row as its own table now has it.
std::optional<Value> with_new_columns(const Variable& row, const catalog::Table& was,
                                      const catalog::Catalog& catalog, types::Context& context) {
  const auto has_lost_none = [&](const catalog::Table& table) {
    const catalog::Table* now = catalog.find_table(table.oid);
    return now != nullptr && std::ranges::includes(now->live_columns(), table.live_columns());
  };
  const catalog::Table* own = row.catalog()->find_table(row.origin());
  if (own == nullptr || own == &was || row.is_null() ||
      own->live_columns().size() != row.shape()->size() || !has_lost_none(*own) ||
      !has_lost_none(was) || catalog.table(was.oid).columns.size() == was.columns.size()) {
    return std::nullopt;
  }
  return carry_over(row.get(*context.arena), types::row_type_of(own->oid), *row.catalog(), catalog,
                    context);
}

}  // namespace

[[gnu::noinline]] TypedValue Interpreter::evaluate_slowly(pl::SqlId id, Type wanted,
                                                          Reading reading) {
  const auto simple = evaluate_simple(around_, program_.sql[id], compiled_.plans[id], wanted,
                                      call_.context(), reading);
  if (!simple) {
    return evaluate_query(id);
  }
  call_.take_from(env_.frame().catalog(env_.catalogs));
  return *simple;
}

// A result that has stayed whole is assigned or given on as if by the statement that made it.
void Interpreter::take_from_callee() {
  if (const catalog::CatalogPtr catalog = std::exchange(env_.frame().result_catalog, nullptr)) {
    env_.use_catalog(catalog);
    call_.take_from(catalog);
  }
}

// A variable's value is passed on as of the time when it was set, and follows its columns later.
[[gnu::noinline]] TypedValue Interpreter::pass_on(TypedValue outdated, Keeper keeper,
                                                  const Type& to) {
  const catalog::CatalogPtr then = outdated.variable->catalog_or(compiled_.catalog);
  const catalog::Table* was = relation_of_type(to.id, *then);
  const catalog::Table* now = relation_of_type(to.id, *call_.source());
  const bool goes_by_position =
      types::is_row_type(to.id) && to.id != outdated.type.id && types::is_record(outdated.type.id);
  // A body that has changed a variable's columns means the new ones.
  const bool can_wait = goes_by_position ? was != nullptr && now != nullptr &&
                                               (keeper == Keeper::kCaller ||
                                                !env_.block.own_changes.explain(*was, *now))
                                         : to.id == outdated.type.id || to.id == TypeId::kRecord;
  if (can_wait && goes_by_position && keeper == Keeper::kVariable) {
    if (const std::optional<Value> row =
            with_new_columns(*outdated.variable, *was, *call_.source(), call_.context())) {
      return {*row, TypeId::kRecord, outdated.variable};
    }
  }
  if (can_wait && !to.has_domain() && !outdated.value.is_null() &&
      (keeper == Keeper::kVariable || goes_by_position ||
       !call_.must_follow(*outdated.variable, *call_.source()))) {
    call_.take_from(then);
  } else {
    outdated.value =
        carry_over(outdated.value, goes_by_position ? TypeId::kRecord : outdated.type.id, *then,
                   *call_.source(), call_.context());
    outdated.type = goes_by_position ? TypeId::kRecord : outdated.type;
  }
  return outdated;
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

void Interpreter::prepare_to_change(const pl::Target& part) {
  Variable& variable = variables_[part.variable];
  if (!variable.goes_by(call_.source()) &&
      (!has_value_for(variable, part) ||
       !is_unchanged(type_of(part).id, *variable.catalog(), *call_.source()))) {
    variable.follow(call_.source(), call_.context());
  }
}

void Interpreter::set(std::span<const pl::Target> targets, const ShapePtr& shape,
                      std::span<const Value> row, catalog::Oid origin) {
  if (Variable& first = variables_[targets[0].variable];
      targets.size() == 1 && targets[0].fields.empty() && first.has_fields()) {
    return first.take(call_.source(), [&](Variable& variable) {
      variable.set_row(shape, row, call_.context(), origin);
    });
  }
  for (std::size_t i = 0; i < targets.size(); ++i) {
    set(targets[i], i < row.size() ? TypedValue{row[i], (*shape)[i].type}
                                   : TypedValue{Value::null(), type_of(targets[i]).base()});
  }
}

[[gnu::noinline]] Value Interpreter::with_element(const pl::Assign& step, Type type) {
  const pl::Target& target = step.target;
  const auto whole = [&] {
    const Variable& variable = variables_[target.variable];
    prepare_to_change(target);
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
      !env_.catalogs.is_current(variable.catalog()) && !has_value_for(variable, step.target)) {
    variable.follow(env_.catalogs.snapshot_catalog(), call_.context());
  }
  const Type type = type_of(step.target);
  if (step.target.subscripts.empty()) {
    set(step.target, step.target.fields.empty() ? evaluate_for(Keeper::kVariable, step.value, type)
                                                : evaluate(step.value, type));
  } else {  // In an array of a domain, only the new element needs its check.
    set(step.target,
        {with_element(step, type), types::is_row_type(type.domain) ? type.base() : type});
  }
  return Flow::kNext;
}

}  // namespace baton::sql::routines

#include "sql/bind/routine_call.h"

#include <fmt/format.h>
#include <algorithm>
#include <deque>

#include "catalog/named_objects.h"
#include "sql/bind/call.h"
#include "sql/bind/coerce.h"
#include "sql/bind/containers.h"
#include "sql/bind/expr_tools.h"
#include "sql/bind/expression.h"
#include "sql/bind/inlining.h"
#include "sql/bind/routine_names.h"
#include "sql/bind/same_value.h"
#include "sql/bind/syntax_functions.h"
#include "sql/bound/routine_call.h"
#include "sql/parse/parse.h"
#include "types/record.h"

namespace baton::sql::binding {
namespace {

using catalog::Routine;
using catalog::RoutineParameter;

// A routine as one call sees it: with a parameter for each argument, in their order.
struct Overload {
  const Routine* routine;
  std::vector<std::size_t> places;  // Among the passed parameters.
  bool gathers = false;             // The last parameter takes several arguments.
  bool is_ambiguous = false;
  std::vector<Type> declared;
  types::Function signature;  // As resolution sees those: with no domain, or as a partition's row.
};

Type gathered_type(Type array) {
  return array.id == TypeId::kAnyArray             ? TypeId::kAnyElement
         : array.id == TypeId::kAnyCompatibleArray ? TypeId::kAnyCompatible
                                                   : types::element_type_of(array);
}

bool is_exact(const Overload& overload, const ExprList& args) {
  return std::ranges::equal(overload.declared, args, [](Type declared, const ExprPtr& arg) {
    return declared.declared().id == arg->type.declared().id;
  });
}

// Decides between those that resolution cannot tell apart. Short of an exact match, a parameter
// that has a domain counts for nothing.
auto closeness(const Overload& overload, const ExprList& args) {
  int same = 0;
  int preferred = 0;
  for (std::size_t i = 0; i < args.size(); ++i) {
    const TypeId declared = overload.declared[i].declared().id;
    same += declared == args[i]->type.id ? 1 : 0;
    preferred += types::type_info(declared).preferred ? 1 : 0;
  }
  return std::tuple(is_exact(overload, args), same, preferred);
}

std::optional<Overload> overload_for(const Binder& binder, const Routine& routine,
                                     const ast::FunctionCall& call, const ExprList& args) {
  const std::vector<const RoutineParameter*> passed = routine.passed_parameters();
  const std::size_t count = args.size();
  const std::size_t positional = count - call.argument_names.size();
  Overload overload{.routine = &routine, .signature = {.result = TypeId::kVoid}};
  overload.gathers = !passed.empty() && passed.back()->mode == RoutineParameter::Mode::kVariadic &&
                     !call.variadic && positional == count && count >= passed.size();
  std::vector<bool> given(passed.size());
  for (std::size_t i = 0; i < count; ++i) {
    const std::size_t place = i >= positional
                                  ? std::ranges::find(passed, call.argument_names[i - positional],
                                                      &RoutineParameter::name) -
                                        passed.begin()
                              : overload.gathers ? std::min(i, passed.size() - 1)
                                                 : i;
    const bool is_gathered = overload.gathers && place == passed.size() - 1;
    if (place >= passed.size() || (given[place] && !is_gathered)) {
      return std::nullopt;
    }
    given[place] = true;
    overload.places.push_back(place);
    const TypeId type =
        overload.declared
            .emplace_back(is_gathered ? gathered_type(passed[place]->type) : passed[place]->type)
            .id;
    const TypeId given = args[i]->type.id;
    overload.signature.params.push_back(is_row_of_partition(given, type, binder.catalog) ? given
                                                                                         : type);
  }
  for (std::size_t place = 0; place < passed.size(); ++place) {
    if (!given[place] && passed[place]->default_sql.empty()) {
      return std::nullopt;
    }
  }
  return overload;
}

// Of two that take the same types, the one earlier in the path hides the other, and in one schema a
// plain one hides a variadic one.
std::deque<Overload> overloads_for(const Binder& binder, std::span<const Routine* const> routines,
                                   const ast::FunctionCall& call, const ExprList& args) {
  std::deque<Overload> overloads;
  for (const Routine* routine : routines) {
    std::optional<Overload> next = overload_for(binder, *routine, call, args);
    if (!next) {
      continue;
    }
    const auto same = std::ranges::find(overloads, next->signature.params,
                                        [](const Overload& each) { return each.signature.params; });
    if (same == overloads.end()) {
      overloads.push_back(*std::move(next));
    } else if (same->declared != next->declared) {
      same->is_ambiguous |= closeness(*next, args) == closeness(*same, args);
      if (closeness(*next, args) > closeness(*same, args)) {
        *same = *std::move(next);
      }
    } else if (same->routine->schema == routine->schema && same->gathers == next->gathers) {
      same->is_ambiguous = true;
    } else if (same->routine->schema == routine->schema && same->gathers) {
      *same = *std::move(next);
    }
  }
  return overloads;
}

std::vector<const types::Function*> candidates_of(const Binder& binder,
                                                  const ast::FunctionCall& call,
                                                  const std::deque<Overload>& overloads,
                                                  const ExprList& args) {
  std::vector<const types::Function*> built_in;
  if (call.name.schema.empty() && call.argument_names.empty() && !call.variadic) {
    std::ranges::copy(binder.catalog.functions().overloads(call.name.name),
                      std::back_inserter(built_in));
  }
  std::vector<const types::Function*> candidates;
  const auto searched = binder.catalog.searched_schemas(binder.search_path, true);
  const auto place_of = [&](catalog::Oid schema) {
    return std::ranges::find(searched, schema, &catalog::Schema::oid);
  };
  for (const Overload& overload : overloads) {
    const auto same =
        std::ranges::find(built_in, overload.signature.params, &types::Function::params);
    if (same == built_in.end()) {
      candidates.push_back(&overload.signature);
    } else if (std::ranges::any_of(overload.declared, &Type::has_domain)
                   ? is_exact(overload, args)
                   : place_of(overload.routine->schema) < place_of(catalog::kSystemSchema)) {
      *same = &overload.signature;
    }
  }
  candidates.insert(candidates.end(), built_in.begin(), built_in.end());
  return candidates;
}

ExprPtr bind_default(Binder& binder, const RoutineParameter& parameter) {
  return binder.in_stored_text([&] {
    Scope scope(binder, nullptr);
    const ExprPtr value = bind_in_clause(scope, *parse_expression(parameter.default_sql),
                                         {.name = "DEFAULT expressions", .subqueries = false});
    return types::is_polymorphic(parameter.type.id)
               ? value
               : coerce(binder, value, parameter.type, CastContext::kAssignment);
  });
}

ExprList arrange_arguments(Binder& binder, const Overload& overload,
                           const types::Resolution& resolution, const ExprList& args) {
  const std::vector<const RoutineParameter*> passed = overload.routine->passed_parameters();
  ExprList arranged(passed.size());
  ExprList gathered;
  for (std::size_t i = 0; i < args.size(); ++i) {
    const bool is_gathered = overload.gathers && overload.places[i] == passed.size() - 1;
    (is_gathered ? gathered.emplace_back() : arranged[overload.places[i]]) = coerce(
        binder, args[i],
        types::is_row_type(overload.declared[i].id) ? overload.declared[i].id : resolution.args[i]);
  }
  if (!gathered.empty()) {
    const Type type = types::array_of(gathered.front()->type.id);
    arranged.back() = make_expr(bound::Call{&syntax_functions().array}, type, std::move(gathered));
  }
  types::Function signature{.result = TypeId::kVoid};
  for (std::size_t place = 0; place < passed.size(); ++place) {
    arranged[place] = arranged[place] ? arranged[place] : bind_default(binder, *passed[place]);
    signature.params.push_back(passed[place]->type.id);
  }
  // Polymorphic defaults must agree with the arguments.
  const types::Function* only = &signature;
  const types::Resolution whole =
      types::resolve_among({&only, 1}, overload.routine->name, types_of(arranged));
  std::vector<Type> given;
  for (std::size_t place = 0; place < passed.size(); ++place) {
    const std::size_t i = std::ranges::find(overload.places, place) - overload.places.begin();
    const bool is_untyped =
        (i < args.size() ? args[i] : arranged[place])->type.id == TypeId::kUnknown &&
        (!overload.gathers || place != passed.size() - 1);
    arranged[place] = coerce(binder, arranged[place], whole.args[place]);
    given.push_back(is_untyped ? TypeId::kUnknown : arranged[place]->type);
  }
  // The caller checks the domains, with its own rights.
  for (std::size_t place = 0; place < passed.size(); ++place) {
    if (!passed[place]->is_input()) {
      continue;
    }
    ExprPtr& value = arranged[place];
    Type type = actual_type(passed[place]->type, *overload.routine, given);
    if (type.has_domain() && types::is_polymorphic(passed[place]->type.id) &&
        given[place].id == TypeId::kUnknown && value->as<bound::Constant>() != nullptr &&
        !types::is_record(type.id) && !overload.routine->strict &&
        postgresql_would_inline(*overload.routine)) {
      type.typmod = bound::kCheckedOnUse;
      value = make_expr(value->node, type);
    } else {
      value = coerce(binder, value, type);
      if (value->type.domain != type.domain) {  // A call is the same with that cast written out.
        value = coerce(binder, value, value->type.base(), CastContext::kExplicit);
      }
    }
  }
  return arranged;
}

// For a procedure: a record of its arguments, each named by its place in the call and its domain.
ExprPtr procedure_arguments(Binder& binder, const Overload& overload, const ExprList& arranged) {
  std::vector<NamedValue> fields;
  for (const ExprPtr& value : arranged) {
    const auto place = std::ranges::find(overload.places, fields.size()) - overload.places.begin();
    fields.push_back(
        {binder.statement.arena.copy(fmt::format("{} {}", place, raw(value->type.domain))), value});
  }
  binder.statement.called_procedure = overload.routine->oid;
  return make_record(binder, fields);
}

const types::Function* runner_of(const Binder& binder, const Routine& routine) {
  return *std::ranges::find_if(binder.catalog.functions().overloads(bound::routine_runner_name()),
                               [&](const types::Function* runner) {
                                 return (runner->open != nullptr) == routine.returns_set &&
                                        (runner->volatility == types::Volatility::kVolatile) ==
                                            routine.is_volatile();
                               });
}

// The fields of its result, from its outputs or from the caller's list of columns.
std::vector<RecordField> result_fields(Scope& scope, const ast::FunctionCall& call,
                                       const Routine& routine, std::span<const Type> passed) {
  std::vector<RecordField> fields;
  for (const RoutineParameter& output : routine.outputs()) {
    fields.push_back({scope.binder.statement.arena.copy(output.name),
                      actual_type(output.type, routine, passed)});
  }
  if (scope.listed_for != &call) {
    return fields;
  }
  if (routine.result.id != TypeId::kRecord || !fields.empty()) {
    throw SqlError(sqlstate::kSyntaxError,
                   "a column definition list is only allowed for functions returning \"record\"");
  }
  scope.listed_for = nullptr;
  return scope.listed_columns;
}

ExprPtr expected_record(Binder& binder, const std::vector<RecordField>& fields) {
  std::vector<types::Field> nulls;
  nulls.reserve(fields.size());
  for (const RecordField& field : fields) {
    nulls.push_back({field.name, field.type.id});
  }
  return make_expr(bound::Constant{types::make_record(nulls, binder.statement.arena)},
                   TypeId::kRecord);
}

ExprPtr call_function(Scope& scope, const ast::FunctionCall& call, const Routine& routine,
                      ExprList args) {
  Binder& binder = scope.binder;
  std::vector<Type> passed(args.size());
  std::ranges::transform(args, passed.begin(), [](const ExprPtr& arg) { return arg->type; });
  const std::vector<RecordField> fields = result_fields(scope, call, routine, passed);
  Type type = actual_type(routine.result, routine, passed);
  if (type.id == TypeId::kTrigger) {
    throw SqlError(sqlstate::kFeatureNotSupported,
                   "trigger functions can only be called as triggers");
  }
  const bool has_fields = type.id == TypeId::kRecord && !fields.empty();
  type = has_fields ? binder.record_type(fields) : type;
  binder.statement.calls_for_rows |=
      routine.is_volatile() && (types::holds_rows(type.id) || type.id == TypeId::kRecord);
  const bool is_in_list = routine.returns_set && !scope.clause.sets_are_tables;
  args.insert(
      args.begin(),
      {int_constant(routine.oid + (is_in_list ? bound::kCallIsInSelectList : 0), TypeId::kInt8),
       has_fields ? expected_record(binder, fields) : null_constant(TypeId::kRecord)});
  ExprPtr result = make_expr(bound::Call{runner_of(binder, routine)}, type, std::move(args));
  scope.last_call = {&call, fields.size() == 1 && !has_fields ? fields[0].name : ""};
  if (!routine.returns_set) {
    return result;
  }
  const std::vector<RecordField>* columns = is_in_list ? nullptr : binder.fields_of(type);
  return add_set_call(scope, call, result, columns ? *columns : std::vector<RecordField>());
}

}  // namespace

ExprPtr bind_routine_call(Scope& scope, const ast::FunctionCall& call, const ExprList& args) {
  Binder& binder = scope.binder;
  const std::vector<const Routine*> routines =
      find_routines(call.name, binder.catalog, binder.search_path);
  if (routines.empty() && !call.is_procedure) {
    return nullptr;
  }
  const std::deque<Overload> overloads = overloads_for(binder, routines, call, args);
  const std::string name =
      call.name.schema.empty() ? call.name.name : call.name.schema + "." + call.name.name;
  const types::Resolution resolution =
      types::resolve_among(candidates_of(binder, call, overloads, args), name, types_of(args));
  const auto chosen = std::ranges::find(overloads, resolution.function,
                                        [](const Overload& each) { return &each.signature; });
  if (call.is_procedure != (chosen != overloads.end() && chosen->routine->is_procedure)) {
    throw SqlError(sqlstate::kWrongObjectType, "{} is {}a procedure", name,
                   call.is_procedure ? "not " : "")
        .with_hint(call.is_procedure ? "To call a function, use SELECT."
                                     : "To call a procedure, use CALL.");
  }
  if (chosen == overloads.end()) {
    return nullptr;
  }
  if (chosen->is_ambiguous) {
    throw SqlError(sqlstate::kAmbiguousFunction, "function {} is not unique", name);
  }
  if (chosen->routine->is_for_events()) {
    throw unsupported("calling an event trigger's function");
  }
  if (!chosen->routine->aggregation) {
    refuse_aggregate_syntax(call);
  }
  if (call.over && !chosen->routine->aggregation) {
    throw SqlError(sqlstate::kWrongObjectType,
                   "OVER specified, but {} is not a window function nor an aggregate function",
                   name);
  }
  const Routine& routine = *chosen->routine;
  binder.need_schema(call.name.schema);
  if (std::ranges::count(binder.statement.routines, &routine) == 0) {
    binder.statement.routines.push_back(&routine);
  }
  if (binder.recording != nullptr) {
    binder.recording->substitutions[&call.arguments] =
        fmt::format("\"{}{}\"", catalog::kRoutineNamePrefix, routine.oid);
  }
  ExprList arranged = arrange_arguments(binder, *chosen, resolution, args);
  if (ExprPtr body = inline_call(scope, routine, arranged)) {
    return body;
  }
  (routine.is_volatile() ? binder.statement.calls_volatile_routine
                         : binder.statement.calls_stable_routine) = true;
  return call.is_procedure ? procedure_arguments(binder, *chosen, arranged)
                           : call_function(scope, call, routine, std::move(arranged));
}

types::Volatility declared_volatility(const bound::Expr& expr, const catalog::Catalog& catalog) {
  using types::Volatility;
  const Routine* routine = catalog.find_routine(bound::called_routine(expr));
  if (routine == nullptr && !any_node(expr, bound::called_routine)) {
    return volatility_of(expr);
  }
  Volatility result = routine != nullptr && routine->volatility == 'i'
                          ? Volatility::kImmutable
                          : volatility_of({expr.node, expr.type});
  for (const ExprPtr& arg : expr.args) {
    // The check of a parameter's domain counts as a part of the function.
    const bound::Expr& value = bound::unlabeled(*arg);
    const bool is_checked = routine != nullptr && is_domain_check(value);
    result = std::max(result, declared_volatility(is_checked ? *value.args[0] : value, catalog));
  }
  return result;
}

ExprPtr bind_variable(Binder& binder, std::span<const std::string> path, bool names_column) {
  Variables& variables = *binder.variables;
  if (!variables.has(path) ||
      (names_column && variables.precedence() == Variables::Precedence::kColumn)) {
    return nullptr;
  }
  if (names_column && variables.precedence() == Variables::Precedence::kNeither) {
    throw SqlError(sqlstate::kAmbiguousColumn, "column reference \"{}\" is ambiguous",
                   fmt::join(path, "."))
        .with_detail("It could refer to either a PL/pgSQL variable or a table column.");
  }
  const Variables::Use use = variables.use(path);
  Type type = use.type;
  if (type.id == TypeId::kRecord && use.shape != nullptr) {
    std::vector<RecordField> fields;
    for (const types::RowField& field : *use.shape) {
      fields.push_back({binder.statement.arena.copy(field.name), field.type});
    }
    type = binder.record_type(std::move(fields));
  }
  const bool is_unchecked = type.typmod == bound::kCheckedOnUse;
  type = is_unchecked ? type.id : type;
  ExprPtr value;
  if (use.argument) {
    value = use.argument;
  } else if (use.constant) {
    value = make_expr(bound::Constant{use.constant->copy_to(binder.statement.arena)}, type);
  } else {
    std::vector<Type>& parameters = binder.statement.parameters;
    parameters.resize(std::max<std::size_t>(parameters.size(), use.parameter + 1));
    parameters[use.parameter] = use.type;
    value = make_expr(bound::Parameter{use.parameter}, type);
  }
  if (is_unchecked) {
    type.domain = use.type.domain;
    value = coerce(binder, value, type);
  }
  for (const std::string& field : path.subspan(use.parts)) {
    value = select_field(binder, value, field);
  }
  return value;
}

}  // namespace baton::sql::binding

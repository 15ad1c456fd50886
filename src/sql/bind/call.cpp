#include "sql/bind/call.h"

#include <algorithm>
#include <array>

#include "catalog/lookups.h"
#include "sql/bind/coerce.h"
#include "sql/bind/containers.h"
#include "sql/bind/enum_names.h"
#include "sql/bind/expr_tools.h"
#include "sql/bind/expression.h"
#include "sql/bind/grouping.h"
#include "sql/bind/json_records.h"
#include "sql/bind/routine_call.h"
#include "sql/bind/routine_names.h"
#include "sql/bind/window.h"
#include "sql/bound/routine_call.h"

namespace baton::sql::binding {
namespace {

using types::FunctionKind;

constexpr std::size_t kMaxArguments = 100;

void check_schema(const Binder& binder, const ast::QualifiedName& name) {
  if (name.schema.empty() || name.schema == "pg_catalog" || name.schema == "information_schema") {
    return;
  }
  if (binder.catalog.find_schema(name.schema) == nullptr) {
    throw SqlError(sqlstate::kInvalidSchemaName, "schema \"{}\" does not exist", name.schema);
  }
  throw SqlError(sqlstate::kUndefinedFunction, "function {}.{} does not exist", name.schema,
                 name.name);
}

// make_interval is the one function whose arguments are commonly named or left out.
ExprList complete_interval_arguments(const ast::FunctionCall& call, const ExprList& given) {
  static constexpr std::array<std::string_view, 7> kNames = {"years", "months", "weeks", "days",
                                                             "hours", "mins",   "secs"};
  ExprList args(std::max(kNames.size(), given.size()));
  const std::size_t positional = given.size() - call.argument_names.size();
  std::copy_n(given.begin(), positional, args.begin());
  for (std::size_t i = positional; i < given.size(); ++i) {
    const std::string& name = call.argument_names[i - positional];
    const std::size_t slot = std::ranges::find(kNames, name) - kNames.begin();
    if (slot == kNames.size() || args[slot]) {
      throw SqlError(sqlstate::kUndefinedFunction,
                     "function make_interval has no free argument named \"{}\"", name);
    }
    args[slot] = given[i];
  }
  std::ranges::replace(args, nullptr, int_constant(0));
  return args;
}

ExprList bind_written_arguments(Scope& scope, const ast::FunctionCall& call) {
  if (call.arguments.size() > kMaxArguments) {
    throw SqlError(sqlstate::kTooManyArguments, "cannot pass more than {} arguments to a function",
                   kMaxArguments);
  }
  ExprList args = bind_exprs(scope, call.arguments);
  // JDBC sends a parameter of type void for each output. Only a procedure has a place for it.
  const auto is_output = [](const ExprPtr& each) {
    return each->type.id == TypeId::kVoid && each->as<bound::Parameter>() != nullptr;
  };
  if (call.is_procedure) {
    std::ranges::replace_if(args, is_output, null_constant(TypeId::kUnknown));
  } else if (!call.within_group) {
    const auto first_named = args.end() - std::ssize(call.argument_names);
    args.erase(std::remove_if(args.begin(), first_named, is_output), first_named);
  }
  return args;
}

ExprList for_built_in(const ast::FunctionCall& call, ExprList args) {
  // That one has a form for an array.
  if (call.variadic && call.name.name != "pg_get_publication_tables") {
    throw unsupported(fmt::format("calling {} with VARIADIC", call.name.name));
  }
  if (call.name.name == "make_interval") {
    return complete_interval_arguments(call, args);
  }
  if (!call.argument_names.empty()) {
    throw unsupported(fmt::format("calling {} with named arguments", call.name.name));
  }
  return args;
}

bool names_aggregate(const Binder& binder, std::string_view name) {
  return std::ranges::any_of(
      binder.catalog.functions().overloads(name),
      [](const types::Function* function) { return function->kind == FunctionKind::kAggregate; });
}

bool names_users_aggregate(const Binder& binder, const ast::QualifiedName& name) {
  return std::ranges::any_of(
      find_routines(name, binder.catalog, binder.search_path),
      [](const catalog::Routine* routine) { return routine->aggregation.has_value(); });
}

// Gives the call its function, and its arguments their types. Returns the result's.
Type resolve_aggregate(Scope& scope, const ast::FunctionCall& call, bound::AggregateCall& result) {
  const types::Registry& functions = scope.binder.catalog.functions();
  const ExprPtr own = names_users_aggregate(scope.binder, call.name)
                          ? bind_routine_call(scope, call, result.args)
                          : nullptr;
  if (!own) {
    const types::Resolution resolution =
        functions.resolve_function(call.name.name, types_of(result.args));
    result.function = resolution.function;
    coerce_arguments(scope.binder, resolution, result.args);
    if (result.function->kind == FunctionKind::kAggregate) {
      return resolution.result;
    }
  } else if (const catalog::Oid oid = bound::called_routine(*own);
             oid != catalog::kNoOid && scope.binder.catalog.find_routine(oid)->aggregation) {
    result.function = functions.overloads(bound::kAggregateRunner).front();
    result.args = {make_expr(bound::Constant{Value::of_int(oid)},
                             {TypeId::kOid, static_cast<std::int32_t>(oid)})};
    result.args.insert(result.args.end(), own->args.begin() + bound::kHiddenRoutineArguments,
                       own->args.end());
    return own->type;
  }
  throw unsupported("a function that has an aggregate's name");
}

void check_within_group(const ast::FunctionCall& call, const types::Function& function) {
  if (function.ordered_set && !call.within_group) {
    throw SqlError(sqlstate::kWrongObjectType,
                   "WITHIN GROUP is required for ordered-set aggregate {}", function.name);
  }
  if (!function.ordered_set && call.within_group) {
    throw SqlError(sqlstate::kWrongObjectType,
                   "{} is not an ordered-set aggregate, so it cannot have WITHIN GROUP",
                   function.name);
  }
}

void check_distinct(const Scope& scope, const bound::AggregateCall& call,
                    const ExprList& written_args) {
  for (const ExprPtr& arg : call.args) {
    require_equality(scope.binder, arg->type);
  }
  for (const bound::OrderedExpr& key : call.order) {
    const auto is_key = [&](const ExprPtr& arg) { return equal(arg, key.expr); };
    if (std::ranges::none_of(written_args, is_key) && std::ranges::none_of(call.args, is_key)) {
      throw SqlError(
          sqlstate::kInvalidColumnReference,
          "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
    }
  }
}

// An array that is made only of one domain's values is of that domain, with no new check.
Type with_domain_of_elements(const types::Resolution& resolution, const ExprList& args) {
  Type result = resolution.result;
  const types::Function& function = *resolution.function;
  if (function.result != TypeId::kAnyCompatibleArray || function.variadic) {
    return result;
  }
  std::optional<TypeId> shared;
  for (std::size_t i = 0; i < args.size(); ++i) {
    if (types::is_polymorphic(function.params[i])) {
      const Type given = args[i]->type;
      const TypeId domain =
          (function.params[i] == function.result ? types::element_type_of(given) : given).domain;
      shared = shared.value_or(domain) == domain ? domain : TypeId::kInvalid;
    }
  }
  if (shared && *shared != TypeId::kInvalid) {
    result.domain = types::array_of(*shared);
  }
  return result;
}

int generation_after(const Scope& scope, const bound::Expr& call) {
  int generation = 0;
  for (const PendingSet& set : scope.sets) {
    if (any_node(call, [&](const bound::Expr& node) {
          const auto* column = node.as<bound::ColumnRef>();
          return column && std::ranges::count(set.call.columns, column->id) > 0;
        })) {
      generation = std::max(generation, set.generation + 1);
    }
  }
  return generation;
}

}  // namespace

ExprPtr add_set_call(Scope& scope, const ast::FunctionCall& syntax, const ExprPtr& call,
                     std::vector<RecordField> columns) {
  if (!scope.clause.sets) {
    throw SqlError(sqlstate::kFeatureNotSupported, "set-returning functions are not allowed in {}",
                   scope.clause.name);
  }
  ++scope.set_calls;
  if (!scope.clause.sets_are_tables) {
    scope.written_sets.push_back(&syntax);
  }
  Binder& binder = scope.binder;
  const bool is_row = scope.clause.sets_are_tables && binder.fields_of(call->type) != nullptr &&
                      bound::called_routine(*call) != 0;
  auto set = std::ranges::find_if(scope.sets, [&](const PendingSet& other) {
    return scope.shares_sets && equal(other.call.call, call);
  });
  if (set == scope.sets.end()) {
    PendingSet added{{call}, generation_after(scope, *call), &syntax, std::move(columns)};
    for (const RecordField& column : added.columns) {
      added.call.columns.push_back(binder.new_column(column.type, column.name));
    }
    if (added.columns.empty() && !is_row) {
      added.call.columns.push_back(binder.new_column(call->type));
    }
    set = scope.sets.insert(set, std::move(added));
  }
  if (set->call.columns.size() == 1 && !is_row) {
    return binder.reference(set->call.columns.front());
  }
  std::vector<NamedValue> fields;
  for (const ColumnId id : set->call.columns) {
    fields.push_back({set->columns[fields.size()].name, binder.reference(id)});
  }
  const ExprPtr record = make_record(binder, fields);
  if (!scope.clause.sets_are_tables) {
    // A built-in has no row of NULLs, so that is the padding beside a longer set.
    ExprList nulls;
    for (const NamedValue& field : fields) {
      nulls.push_back(is_null(field.expr));
    }
    return if_else(all_of(std::move(nulls)), null_constant(record->type), record);
  }
  return is_row ? make_expr(record->node, call->type, record->args) : record;
}

void separate_sets(Scope& scope, std::span<const ast::Expr* const> targets,
                   absl::FunctionRef<void(std::size_t)> bind_again) {
  const auto is_volatile = [](const PendingSet& set) {
    return volatility_of(*set.call.call) == types::Volatility::kVolatile;
  };
  const auto is_set = [&](const ast::Expr* target) {
    return target != nullptr &&
           std::ranges::count(scope.written_sets, target->as<ast::FunctionCall>()) != 0;
  };
  if (scope.sets.size() == scope.written_sets.size() || scope.sets_beneath_grouping != 0 ||
      std::ranges::none_of(scope.sets, is_volatile) ||
      std::ranges::count_if(targets, is_set) != std::ssize(scope.written_sets)) {
    return;
  }
  scope.sets.clear();
  const Override apart(scope.shares_sets, false);
  for (std::size_t index = 0; index < targets.size(); ++index) {
    if (is_set(targets[index])) {
      bind_again(index);
    }
  }
}

void refuse_aggregate_syntax(const ast::FunctionCall& call) {
  const std::string& name = call.name.name;
  const std::string used = call.star                ? name + "(*)"
                           : call.distinct          ? "DISTINCT"
                           : call.within_group      ? "WITHIN GROUP"
                           : !call.order_by.empty() ? "ORDER BY"
                           : call.filter            ? "FILTER"
                                                    : "";
  if (!used.empty()) {
    throw SqlError(sqlstate::kWrongObjectType, "{} specified, but {} is not an aggregate function",
                   used, name);
  }
}

BoundAggregate bind_aggregate_call(Scope& scope, const ast::FunctionCall& call) {
  bound::AggregateCall result{.args = for_built_in(call, bind_written_arguments(scope, call)),
                              .distinct = call.distinct};
  result.order = bind_order(scope, call.order_by);
  if (call.within_group) {
    for (const bound::OrderedExpr& key : result.order) {
      result.args.push_back(key.expr);
    }
  }
  const ExprList written_args = result.args;
  const Type type = resolve_aggregate(scope, call, result);
  if (result.args.empty() && !call.star) {
    throw SqlError(sqlstate::kWrongObjectType,
                   "{}(*) must be used to call a parameterless aggregate function", call.name.name);
  }
  check_within_group(call, *result.function);

  if (call.within_group) {
    result.order.back().expr = result.args.back();
  }
  if (call.distinct) {
    check_distinct(scope, result, written_args);
  }
  result.filter = bind_condition(scope, call.filter,
                                 {.name = "FILTER", .inlines = scope.clause.inlines}, "FILTER");
  return {std::move(result), type};
}

// A definition that called one of these earlier would be broken by going back a release.
void require_in_every_release(const Binder& binder, const types::Function& function) {
  struct Added {
    std::string_view name;
    std::size_t parameters;
    ClusterVersion version;
  };
  static constexpr std::array kAdded{Added{"baton_drop_snapshot", 1, ClusterVersion{6}},
                                     Added{"baton_keep_snapshot", 2, ClusterVersion{6}},
                                     Added{"baton_marks_sources", 0, ClusterVersion{6}},
                                     Added{"baton_null_or_still_in_domains", 1, ClusterVersion{6}},
                                     Added{"baton_partition_changes", 1, ClusterVersion{7}},
                                     Added{"baton_publication_is_older", 2, ClusterVersion{6}},
                                     Added{"baton_snapshot_at", 1, ClusterVersion{6}},
                                     Added{"baton_upgrade_state", 2, ClusterVersion{6}}};
  for (const Added& added : kAdded) {
    if (binder.stored_at && *binder.stored_at < added.version && function.name == added.name &&
        function.params.size() == added.parameters) {
      throw unsupported(fmt::format("a definition that calls {}() before cluster version {}",
                                    added.name, raw(added.version)));
    }
  }
}

ExprPtr bind_node(Scope& scope, const ast::FunctionCall& call) try {
  const std::string& name = call.name.name;
  if (scope.binder.lookups != nullptr) {
    scope.binder.lookups->routine_names.insert(name);
  }
  if (!call.is_procedure && names_users_aggregate(scope.binder, call.name)) {
    return call.over ? bind_window_call(scope, call) : bind_group_aggregate(scope, call);
  }
  std::optional<ExprList> written;
  if (call.is_procedure ||
      !find_routines(call.name, scope.binder.catalog, scope.binder.search_path).empty()) {
    const bool may_be_aggregate = call.name.schema.empty() &&
                                  (is_window_function(name) || names_aggregate(scope.binder, name));
    if (call.is_procedure || !may_be_aggregate) {
      written = bind_written_arguments(scope, call);
      if (ExprPtr result = bind_routine_call(scope, call, *written)) {
        return result;
      }
    }
  }
  if (call.arguments.size() == 1 && !call.over &&
      scope.binder.catalog.functions().overloads(name).empty() &&
      types::is_enum(find_enum_type(call.name, scope.binder.catalog, scope.binder.search_path))) {
    refuse_aggregate_syntax(call);
    scope.binder.need_schema(call.name.schema);
    const Type type = resolve_type({call.name}, scope.binder.catalog, scope.binder.search_path);
    if (scope.binder.recording != nullptr) {
      scope.binder.recording->substitutions[&call.arguments] = type_name(type);
    }
    return coerce(
        scope.binder,
        written && !written->empty() ? written->front() : bind_expr(scope, *call.arguments.front()),
        type, CastContext::kExplicit);
  }
  check_schema(scope.binder, call.name);
  if (call.over && (is_window_function(name) || names_aggregate(scope.binder, name))) {
    return bind_window_call(scope, call);
  }
  if (is_window_function(name)) {
    if (call.within_group) {
      throw unsupported(fmt::format("{} with WITHIN GROUP", name));
    }
    throw SqlError(sqlstate::kWrongObjectType, "window function {} requires an OVER clause", name);
  }
  if (makes_json_records(name)) {
    throw SqlError(sqlstate::kSyntaxError,
                   "a column definition list is required for functions returning \"record\"");
  }
  if (names_aggregate(scope.binder, name)) {
    return bind_group_aggregate(scope, call);
  }

  ExprList args =
      for_built_in(call, written ? *std::move(written) : bind_written_arguments(scope, call));
  if (const types::TypeInfo* type = types::find_type(name);
      type && args.size() == 1 && !call.over &&
      scope.binder.catalog.functions().overloads(name).empty()) {
    refuse_aggregate_syntax(call);
    return coerce(scope.binder, args.front(), resolve_type({call.name}), CastContext::kExplicit);
  }
  const types::Resolution resolution =
      scope.binder.catalog.functions().resolve_function(name, types_of(args));
  refuse_aggregate_syntax(call);
  if (call.over) {
    throw SqlError(sqlstate::kWrongObjectType,
                   "OVER specified, but {} is not a window function nor an aggregate function",
                   name);
  }
  require_in_every_release(scope.binder, *resolution.function);
  coerce_arguments(scope.binder, resolution, args);
  const Type type = with_domain_of_elements(resolution, args);
  ExprPtr result = make_expr(bound::Call{resolution.function}, type, std::move(args));
  if (resolution.function->kind != FunctionKind::kSetReturning) {
    return result;
  }
  std::vector<RecordField> columns;
  columns.reserve(resolution.columns.size());
  for (const types::OutputColumn& column : resolution.columns) {
    columns.push_back({resolution.function->columns[columns.size()].name, column.type});
  }
  return add_set_call(scope, call, result, std::move(columns));
} catch (const SqlError& error) {
  if (error.offset < 0) {  // An argument's error has its place by now.
    refuse_if_extension_lacks(scope.binder, call.name.name, error);
  }
  throw;
}

RelPtr expand_sets(RelPtr input, std::span<const PendingSet> sets) {
  for (int generation = 0, left = std::ssize(sets); left > 0; ++generation) {
    bound::ExpandSets step{.input = input};
    for (const PendingSet& set : sets) {
      if (set.generation == generation) {
        step.calls.push_back(set.call);
        --left;
      }
    }
    if (!step.calls.empty()) {
      input = make_rel(std::move(step));
    }
  }
  return input;
}

}  // namespace baton::sql::binding

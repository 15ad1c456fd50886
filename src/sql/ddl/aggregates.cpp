#include "sql/ddl/aggregates.h"

#include "sql/bind/routine_names.h"
#include "types/absent.h"
#include "types/registry.h"

namespace baton::sql::ddl {
namespace {

// It must take exactly those types. Gives its stored name and its result.
std::pair<std::string, types::Type> find_step(Edit& edit, catalog::Routine& aggregate,
                                              const ast::QualifiedName& name,
                                              const std::vector<types::Type>& inputs) {
  const CatalogPtr newest = edit.catalog();
  const auto takes = [&](const catalog::Routine* routine, auto part) {
    return std::ranges::equal(
        routine->passed_parameters(), inputs, [&](auto* parameter, types::Type input) {
          return std::invoke(part, parameter->type) == std::invoke(part, input);
        });
  };
  auto routines = find_routines(name, *newest, edit.context().facts.search_path());
  std::ranges::stable_partition(routines,
                                [&](auto* each) { return takes(each, &types::Type::domain); });
  for (const catalog::Routine* routine : routines) {
    if (takes(routine, &types::Type::id) && !routine->is_procedure && !routine->returns_set &&
        !routine->aggregation) {
      edit.authority(*newest).require(*newest->find_schema(routine->schema), catalog::kUsage);
      edit.authority(*newest).require_execute(*routine);
      aggregate.volatility = std::max(aggregate.volatility, routine->volatility);
      return {fmt::format("{}{}", catalog::kRoutineNamePrefix, routine->oid), routine->result};
    }
  }
  for (const types::Function* function : newest->functions().overloads(name.name)) {
    if (std::ranges::equal(function->params, inputs, {}, {}, &types::Type::id) &&
        function->kind == types::FunctionKind::kScalar && !function->variadic &&
        (name.schema.empty() || name.schema == "pg_catalog")) {
      return {name.name, function->result};
    }
  }
  if (routines.empty() && (types::is_absent_name(name.name) ||
                           std::ranges::any_of(newest->functions().overloads(name.name),
                                               [](const types::Function* each) {
                                                 return std::ranges::any_of(each->params,
                                                                            types::is_polymorphic);
                                               }))) {
    throw unsupported(fmt::format("an aggregate made of the built-in function {}", name.name));
  }
  throw SqlError(sqlstate::kUndefinedFunction,
                 "function {} does not exist for exactly the aggregate's types",
                 display_name(name));
}

}  // namespace

void define_aggregation(Edit& edit, catalog::Routine& aggregate,
                        const ast::CreateRoutine::Aggregation& written) {
  catalog::Aggregation& parts = aggregate.aggregation.emplace();
  require_may_name(edit.authority(*edit.catalog()), written.state.name.name.schema,
                   *edit.catalog());
  parts.state =
      resolve_parameter_type(written.state, *edit.catalog(), edit.context().facts.search_path());
  parts.initial = written.initial;
  aggregate.volatility = 'i';
  std::vector inputs{parts.state};
  for (const catalog::RoutineParameter* parameter : aggregate.passed_parameters()) {
    inputs.push_back(parameter->type);
  }
  std::tie(parts.transition, aggregate.result) =
      find_step(edit, aggregate, written.transition, inputs);
  if (aggregate.result.id != parts.state.id ||
      (types::is_polymorphic(parts.state.id) &&
       std::ranges::none_of(aggregate.input_types(), types::is_polymorphic))) {
    throw SqlError(sqlstate::kDatatypeMismatch, "return type of transition function {} is not {}",
                   display_name(written.transition), types::format_type(parts.state));
  }
  if (!written.final.name.empty()) {
    std::tie(parts.final, aggregate.result) =
        find_step(edit, aggregate, written.final, {parts.state});
  }
}

}  // namespace baton::sql::ddl

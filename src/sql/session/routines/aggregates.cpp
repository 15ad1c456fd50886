#include "sql/session/routines/aggregates.h"

#include "catalog/named_objects.h"
#include "sql/bind/routine_names.h"
#include "sql/bound/routine_call.h"
#include "sql/session/routines/calls.h"
#include "sql/session/routines/variable.h"
#include "types/functions/accumulator.h"
#include "types/io.h"

namespace baton::sql::routines {
namespace {

// An aggregate's transition or final function.
class AggregateStep {
 public:
  AggregateStep(Environment& env, const catalog::Routine& aggregate, const std::string& name,
                std::vector<Type> inputs)
      : types_(std::move(inputs)) {
    const types::Registry& registry = env.statement_catalog().functions();
    if (const catalog::Oid oid = catalog::stored_oid(name, catalog::kRoutineNamePrefix)) {
      const catalog::Routine& routine = callable(env, oid + kCallIsGranted);
      env.identity.rights()
          .acting(env.identity.owner_of(aggregate.oid, env.statement_catalog()))
          .require_execute(routine);
      is_strict = routine.strict;
      for (const catalog::RoutineParameter* parameter : routine.passed_parameters()) {
        parameters_.push_back(actual_type(parameter->type, routine, types_));
      }
      function_ = registry.overloads(bound::routine_runner_name()).front();
      hidden_ = {Value::of_int(oid + kCallIsGranted), Value::null()};
      types_.insert(types_.begin(), {TypeId::kInt8, TypeId::kRecord});
    } else {
      std::vector<TypeId> ids(types_.size());
      std::ranges::transform(types_, ids.begin(), &Type::id);
      function_ = registry.resolve_function(name, ids).function;
      is_strict = function_->strict;
    }
  }

  Value run(std::vector<Value> values, Type result, types::Context& context) const {
    for (std::size_t i = 0; i < parameters_.size(); ++i) {
      if (parameters_[i].domain != types_[hidden_.size() + i].domain) {
        values[i] = types::fit_domain(values[i], parameters_[i], context);
      }
    }
    values.insert(values.begin(), hidden_.begin(), hidden_.end());
    return types::call_function(*function_, context, values, types_, result);
  }

  bool is_strict;

 private:
  const types::Function* function_;
  std::vector<Type> types_;
  std::vector<Type> parameters_;  // Of a user's function.
  std::vector<Value> hidden_;
};

struct FoldedState {
  types::KeptValue value;
  bool has_begun;
};

struct Folding {
  explicit Folding(const types::Call& call)
      : env(env_of(call)),
        aggregate(callable(env, call.args[0].type.typmod)),
        parts(*aggregate.aggregation) {
    for (const types::Argument& argument : call.args.subspan(1)) {
      types.push_back(argument.type);
    }
    types.insert(types.begin(), actual_type(parts.state, aggregate, types));
  }

  Value value_of(const FoldedState& state, types::Context& context) const {
    return state.has_begun || !parts.initial
               ? state.value.get()
               : types::fit_domain(types::from_text(*parts.initial, types[0], context), types[0],
                                   context);
  }

  Environment& env;
  const catalog::Routine& aggregate;
  const catalog::Aggregation& parts;
  std::vector<Type> types;  // The state's, then the arguments'.
};

// A strict transition skips NULLs, and with no initial state starts from the first value.
void fold_rows(const types::Call& call, const types::States& states) {
  const Folding folding(call);
  const AggregateStep transition(folding.env, folding.aggregate, folding.parts.transition,
                                 folding.types);
  const bool takes_first =
      transition.is_strict && !folding.parts.initial && folding.types[0].id == folding.types[1].id;
  std::vector<Value> values(call.args.size());
  Arena scratch;
  types::Context context = call.context;
  context.arena = &scratch;
  for (std::size_t row = 0; row < call.rows; ++row, scratch.reset()) {
    auto& state = *reinterpret_cast<FoldedState*>(states[row]);
    std::ranges::transform(call.args, values.begin(),
                           [&](const types::Argument& each) { return each[row]; });
    if (transition.is_strict && std::ranges::any_of(values, &Value::is_null)) {
      continue;
    }
    values[0] = folding.value_of(state, context);
    state.value.set(takes_first && !state.has_begun
                        ? values[1]
                        : transition.run(values, folding.types[0], context),
                    states.arena);
    state.has_begun = true;
    folding.env.step_between_calls();
  }
}

Value finish_fold(const types::Call& call, const char* state) {
  const Folding folding(call);
  const Value value = folding.value_of(*reinterpret_cast<const FoldedState*>(state), call.context)
                          .copy_to(call.arena());
  return folding.parts.final.empty() ? value
                                     : AggregateStep(folding.env, folding.aggregate,
                                                     folding.parts.final, {folding.types[0]})
                                           .run({value}, call.result_type, call.context);
}

}  // namespace

void add_aggregate_runner(types::Registry& registry) {
  registry
      .aggregate(bound::kAggregateRunner, {}, TypeId::kVoid,
                 {sizeof(FoldedState), fold_rows, finish_fold})
      .stable();
}

}  // namespace baton::sql::routines

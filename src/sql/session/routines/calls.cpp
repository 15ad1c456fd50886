#include "sql/session/routines/calls.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "catalog/named_objects.h"
#include "runtime/pace.h"
#include "sql/bound/routine_call.h"
#include "sql/session/routines/activation.h"
#include "sql/session/routines/aggregates.h"
#include "sql/session/routines/event_triggers.h"

namespace baton::sql::routines {

using bound::kHiddenRoutineArguments;
using catalog::Routine;

const Routine& callable(Environment& env, std::int64_t oid_and_mark) {
  const auto oid = static_cast<catalog::Oid>(oid_and_mark);
  const catalog::Catalog& catalog = env.catalog_of_routines();
  const Routine* routine = catalog.find_routine(oid);
  if (routine == nullptr) {
    throw SqlError(sqlstate::kUndefinedFunction, "function with OID {} does not exist", oid);
  }
  const catalog::Index* index = env.catalogs.erasing_from;
  if ((oid_and_mark & kCallIsGranted) == 0 &&
      (index == nullptr || std::ranges::count(catalog::objects_used_by(*index), oid) == 0)) {
    env.identity.require(*routine, catalog, env.authority());
    if (env.used_rights != nullptr) {
      env.used_rights->note_call(env.current_role(), oid);
    }
  }
  return *routine;
}

namespace {

bool stays_whole(const types::Call& call) {
  return (call.args[0][0].as_int() & bound::kResultStaysWhole) != 0;
}

// False for a strict function with a NULL argument. `activation` may be left from the last row.
bool call_for_row(Environment& env, const Routine& routine, const types::Call& call,
                  std::size_t row, std::optional<Activation>& activation) {
  const auto arguments = call.args.subspan(kHiddenRoutineArguments);
  if (routine.strict && std::ranges::any_of(arguments, [&](const types::Argument& each) {
        return each[row].is_null();
      })) {
    return false;
  }
  if (activation && !activation->start_again()) {
    activation.reset();
    callable(env, call.args[0][0].as_int());  // The last call may have set another role.
  }
  const absl::Cleanup end = [&env, index = std::exchange(env.catalogs.erasing_from, nullptr)] {
    env.catalogs.erasing_from = index;  // What the body calls takes EXECUTE as ever.
  };
  if (!activation) {
    absl::InlinedVector<Type, 8> types;
    for (const types::Argument& argument : arguments) {
      types.emplace_back(argument.type).typmod =
          argument.type.typmod == bound::kCheckedOnUse ? bound::kCheckedOnUse : -1;
    }
    activation.emplace(env, routine, Usage{types});
    activation->expect(call.args[1][0]);
    activation->result_stays_whole = stays_whole(call);
  }
  for (std::size_t i = 0; i < arguments.size(); ++i) {
    activation->pass(i, arguments[i][row]);
  }
  const std::uint64_t settings = env.settings.version();
  (call.args[0][0].as_int() & bound::kCallIsInSelectList) != 0 ? activation->run_in_list()
                                                               : activation->run();
  if (settings != env.settings.version()) [[unlikely]] {
    env.put_settings_in(call.context);
  }
  return true;
}

const Routine& routine_of(Environment& env, const types::Call& call) {
  env.refresh_identity();
  return callable(env, call.args[0][0].as_int());
}

void run_function(const types::Call& call, Value* out) {
  Environment& env = env_of(call);
  const Routine& routine = routine_of(env, call);
  Arena& arena = call.arena();
  std::optional<Activation> activation;
  for (std::size_t row = 0; row < call.rows; ++row) {
    out[row] =
        call_for_row(env, routine, call, row, activation) ? activation->result() : Value::null();
    if (out[row].has_bytes()) {
      types::check_room(out[row].as_bytes().size(), arena);
      out[row] = out[row].copy_to(arena);
    }
    env.step_between_calls();
  }
}

bool reads_own_writes(const Compiled& body, const EmbeddedPlan& last) {
  return std::ranges::any_of(body.plans, [&](const EmbeddedPlanPtr& earlier) {
    return earlier && earlier->planned && changes_rows(*earlier->planned->query) &&
           std::ranges::any_of(last.planned->plan->statement.needs, [&](const catalog::Need& need) {
             return std::ranges::count(earlier->planned->plan->target_tables, need.table->oid) != 0;
           });
  });
}

class KeptCall {
 public:
  explicit KeptCall(const types::Call& call) : values_(call.args.size()), type_(call.result_type) {
    for (Value* value = values_.data(); const types::Argument& argument : call.args) {
      *value = argument[0].copy_to(arena_);
      arguments_.push_back(types::Argument::constant(value++, argument.type));
    }
  }
  types::Call in(types::Context& context) const { return {context, arguments_, type_}; }

 private:
  Arena arena_;
  std::vector<Value> values_;
  std::vector<types::Argument> arguments_;
  Type type_;
};

// Between two batches of a query that was left unread, the session is as the caller has it. So each
// takes a new activation, with the function's frame, role and settings.
class ReturnedRows final : public types::RowSource {
 public:
  explicit ReturnedRows(const types::Call& call)
      : env_(env_of(call)), stays_whole_(stays_whole(call)) {
    start(call);
    if (unread_ && reads_own_writes(*compiled_, *unread_->plan())) {
      call_.emplace(call);
    }
  }

  std::size_t next(types::Context& context, std::span<Value* const> columns,
                   std::size_t capacity) override {
    // As in PostgreSQL, it starts again if the rows that it wrote and is reading have been undone.
    if (call_ && work_.expired()) {
      start(call_->in(context));
    }
    exec::Batch batch = rows_ ? rows_->next(capacity) : exec::Batch();
    if (!batch && unread_) {
      read_on(capacity);
      env_.put_settings_in(context);
      batch = rows_->next(capacity);
    }
    for (std::size_t column = 0; column < columns.size() && batch; ++column) {
      std::copy_n(batch.columns[column], batch.rows, columns[column]);
    }
    return batch.rows;
  }

 private:
  void start(const types::Call& call) {
    unread_.reset();
    std::optional<Activation> activation;
    if (call_for_row(env_, routine_of(env_, call), call, 0, activation)) {
      compiled_ = activation->compiled;
      rows_ = activation->take_rows();
      unread_ = std::move(activation->unread);
    }
    if (unread_ || call_) {
      work_ = env_.block.present_work();
    }
  }

  void read_on(std::size_t rows) {
    // A rollback to a savepoint between two fetches may have let these go.
    for (const catalog::Oid table : unread_->plan()->planned->plan->written_tables) {
      env_.transaction.lock_table(table, txn::TableLock::kWrite);
    }
    Activation call(env_, *compiled_->routine, {compiled_->argument_types});
    call.result_stays_whole = stays_whole_;
    call.resume(*unread_, rows);
    rows_ = call.take_rows();
  }

  Environment& env_;
  const bool stays_whole_;
  std::optional<KeptCall> call_;
  std::weak_ptr<const void> work_;
  CompiledPtr compiled_;
  std::unique_ptr<StoredRows> rows_;
  std::unique_ptr<EmbeddedStatement> unread_;
};

std::unique_ptr<types::RowSource> open_set(const types::Call& call) {
  return std::make_unique<ReturnedRows>(call);
}

Value fit_again(types::Row row, DomainChecks::Nulls nulls) {
  Environment& env = env_of(row.call);
  env.domain_checks().fit_again(env, row[0], row.call.result_type, nulls, row.call.context);
  return row[0];
}

}  // namespace

void add_functions(types::Registry& registry) {
  add_aggregate_runner(registry);
  add_event_functions(registry);
  using types::Volatility;
  const std::string name = bound::routine_runner_name();
  for (const Volatility volatility : {Volatility::kStable, Volatility::kVolatile}) {
    for (types::Function* runner :
         {&registry.add(types::FunctionKind::kScalar, name, {}, TypeId::kVoid, run_function),
          &registry.set_function(name, {}, TypeId::kVoid, open_set)}) {
      runner->volatility = volatility;
      runner->strict = false;
    }
  }
  registry
      .function("baton_in_domain", {TypeId::kAnyElement}, TypeId::kAnyElement,
                [](types::Row row) {
                  return types::fit_domain(row[0], row.call.result_type, row.call.context);
                })
      .stable();
  registry
      .function("baton_still_in_domains", {TypeId::kAnyElement}, TypeId::kAnyElement,
                [](types::Row row) { return fit_again(row, DomainChecks::Nulls::kChecked); })
      .stable();
  registry
      .function("baton_null_or_still_in_domains", {TypeId::kAnyElement}, TypeId::kAnyElement,
                [](types::Row row) { return fit_again(row, DomainChecks::Nulls::kPassed); })
      .stable();
  registry.function("baton_unlike_record", {TypeId::kAnyElement}, TypeId::kAnyElement,
                    [](types::Row /*row*/) -> Value {
                      throw SqlError(sqlstate::kDatatypeMismatch,
                                     "cannot compare records of dissimilar column types");
                    });
  registry
      .function("pg_trigger_depth", {}, TypeId::kInt4,
                [](const types::Call& call) { return env_of(call).triggers.depth(); })
      .stable();
}

Value run_procedure(Environment& env, catalog::Oid oid, Value arguments, bool may_commit,
                    Arena& arena) {
  const catalog::CatalogPtr catalog = env.frame().catalog(env.catalogs);
  env.use_catalog(catalog);
  const Routine& routine = callable(env, oid);
  const std::vector<types::Field> fields = types::record_fields(arguments);
  std::vector<Type> types(fields.size());
  std::ranges::transform(fields, types.begin(), [](const types::Field& field) {
    Type type = field.type;
    type.domain = TypeId(std::stoul(std::string(field.name.substr(field.name.find(' ')))));
    return type;
  });
  Activation activation(env, routine, {types});
  activation.result_stays_whole = true;
  for (std::size_t i = 0; i < fields.size(); ++i) {
    activation.pass(i, routine.parameters[i].is_input() ? fields[i].value : Value::null());
  }
  if (may_commit) {
    activation.allow_commits();
  }
  activation.run();
  return activation.result().copy_to(arena);
}

std::vector<std::size_t> places_of_outputs(const Routine& routine, Value arguments) {
  std::vector<std::size_t> places;
  for (std::size_t i = 0; const types::Field& field : types::record_fields(arguments)) {
    if (routine.parameters[i++].is_output()) {
      places.push_back(std::stoul(std::string(field.name)));
    }
  }
  return places;
}

void run_block(Environment& env, const std::string& body, bool may_commit) {
  const Routine block{.name = "inline_code_block",
                      .is_procedure = true,
                      .result = TypeId::kVoid,
                      .language = Routine::Language::kPlpgsql,
                      .body = body};
  Activation activation(env, block, {});
  if (may_commit) {
    activation.allow_commits();
  }
  activation.run();
}

}  // namespace baton::sql::routines

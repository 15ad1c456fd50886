#include "sql/session/routines/activation.h"

#include <algorithm>

#include "runtime/heap.h"
#include "sql/bind/routine_names.h"
#include "sql/session/routines/carry_over.h"
#include "sql/session/routines/interpreter.h"

namespace baton::sql::routines {
namespace {

// Runs statements in the middle of another, on the session's own stack.
StatementFrame open_call(Environment& env) {
  env.require_stack_for_call();
  runtime::heap::make_room();  // Each level keeps what the statement that it is in has copied.
  env.replies.reveal_contents();
  env.refresh_identity();
  return env.open_frame();
}

// An owner answers only for the bodies that it has had.
void require_same_definer(Environment& env, const catalog::Routine& routine) {
  const catalog::Routine* newest = env.catalogs.newest_catalog()->find_routine(routine.oid);
  if ((newest == nullptr || newest->revision != routine.revision) &&
      env.statement_catalog().rights().access(routine.oid).owner !=
          env.identity.owner_of(routine.oid, env.statement_catalog())) {
    throw catalog::outdated_shape(routine.name);
  }
}

// For a routine that turns fresh reads on: its caller's snapshot may be stale.
void require_own_snapshots(Environment& env, const catalog::Routine& routine) {
  if (!env.engine.store.is_primary() &&
      (!routine.is_volatile() || env.transaction.isolation() == txn::Isolation::kRepeatableRead)) {
    throw SqlError(sqlstate::kFeatureNotSupported,
                   "{} cannot turn on baton.fresh_reads, since it reads in its caller's snapshot",
                   routine.name)
        .with_hint("Set it for the session or the role.");
  }
}

}  // namespace

Activation::Activation(Environment& session, const catalog::Routine& routine, const Usage& usage)
    : env(session), frame_(open_call(session)) {
  if (routine.is_volatile()) {
    frame_.leave_callers_view();
  }
  if (routine.security_definer) {
    require_same_definer(env, routine);
    as_definer_.emplace(env.catalogs, env.identity.owner_of(routine.oid, env.statement_catalog()));
    frame_.is_in_definer = true;
    if (env.used_rights != nullptr) {
      env.used_rights->note_definer(routine.oid, env.current_role());
    }
  }
  // Under READ COMMITTED an outdated one is that of a running statement, which may finish.
  if (frame_.is_in_definer && routine.oid != catalog::kNoOid &&
      env.transaction.isolation() == txn::Isolation::kRepeatableRead) {
    env.identity.require_still_lent(routine, env.statement_catalog());
  }
  if (!routine.settings.empty()) {
    const bool caller_reads_fresh = env.settings.values().reads_fresh;
    own_settings_.emplace(env.settings, routine);
    if (env.settings.values().reads_fresh && !caller_reads_fresh) {
      require_own_snapshots(env, routine);
    }
    if (env.settings.values().reads_fresh && routine.is_volatile()) {
      env.await_fresh_start();  // An expression may take no view, and still call a function.
    }
  }
  if (catalog::SchemaReads* reads = env.catalogs.schema_reads()) [[unlikely]] {
    reads->note_routine();  // A DO block is not looked up.
  }
  const catalog::CatalogPtr& catalog = env.frame().catalog(env.catalogs);
  compiled = routine.oid == catalog::kNoOid
                 ? compile(env, catalog::CatalogPtr(catalog), routine, usage, nullptr)
                 : env.compiled_routines().get(env, catalog, routine, usage);
  for (const std::string& schema : compiled->named_schemas) {
    require_may_name(env.authority(), schema, *catalog);
  }
  if (compiled->spare_variables.empty()) {
    variables.resize(compiled->variables.size());
  } else {
    variables = std::move(compiled->spare_variables.back());
    compiled->spare_variables.pop_back();
  }
  declare_variables();
  refresh_context();
  result_type_ = compiled->result;
}

Activation::~Activation() {
  constexpr std::size_t kMostKeptBytes = 32 << 10;
  auto& spare = compiled->spare_variables;
  std::size_t bytes = sizeof(Variable);
  for (const Variable& variable : variables) {
    bytes += sizeof(Variable) + variable.kept_bytes();
  }
  if (bytes * (spare.size() + 1) <= kMostKeptBytes &&
      std::ranges::none_of(variables, &Variable::keeps_a_catalog)) {
    spare.push_back(std::move(variables));
  }
}

void Activation::declare_variables() {
  for (const VariableType* declared = compiled->variables.data(); Variable & variable : variables) {
    variable.declare(*declared++);
  }
}

bool Activation::start_again() {
  if (first_settings_version_ != env.settings.version() ||
      frame_.chosen_catalog() != compiled->catalog.get()) {
    return false;
  }
  declare_variables();
  result_ = {};
  return true;
}

void Activation::expect(Value record) {
  if (!record.is_null() && !result_type_.shape) {
    std::vector<Value> nulls;
    result_type_.shape = split_record(record, nullptr, nulls);
  }
}

// A commit could not put back a role or a setting.
void Activation::allow_commits() {
  env.frame().may_commit = compiled->routine->language != catalog::Routine::Language::kSql &&
                           !as_definer_ && !own_settings_;
}

void Activation::refresh_context() {
  context_ = env.functions;
  context_.arena = &scratch;
  settings_version_ = env.settings.version();
}

void Activation::begin_rows() {
  rows_ = std::make_unique<StoredRows>(
      env.engine.workspace, result_type_.shape && !is_in_list_ ? result_type_.shape->size() : 1,
      StoredRows::Spill::kIfNeeded);
}

void Activation::run() {
  if (compiled->routine->returns_set) {
    begin_rows();
  }
  Interpreter(*this).run();
  return_to_caller();
}

void Activation::run_in_list() {
  is_in_list_ = true;
  run();
}

void Activation::resume(EmbeddedStatement& query, std::size_t rows) {
  is_in_list_ = true;
  begin_rows();
  Interpreter(*this).resume(query, rows);
  return_to_caller();
}

void Activation::return_to_caller() {
  if (compiled->routine->is_volatile()) {
    frame_.show_changes_to_caller(env.catalogs);
  }
  if (result_stays_whole) {
    frame_.give_caller_rows_of(other_source_);
  }
  if (own_settings_) {
    own_settings_->finish();
  }
}

std::unique_ptr<StoredRows> Activation::take_rows() {
  rows_->end_writing();
  return std::move(rows_);
}

void Activation::add_row(std::span<const Value> values) {
  absl::InlinedVector<const Value*, 16> columns;
  for (const Value& value : values) {
    columns.push_back(&value);
  }
  rows_->add({1, columns.data()});
}

void Activation::change_source(const catalog::CatalogPtr& catalog) {
  other_source_ = catalog;
  const TypeId result = result_type_.type.id;
  const catalog::Table* table =
      types::is_row_type(result) ? relation_of_type(result, *catalog) : nullptr;
  source_shape_ = table != nullptr && row_shape_of(*table) != row_shape_of(*relation_of_type(
                                                                  result, *compiled->catalog))
                      ? variable_type(result, *catalog).shape
                      : nullptr;
}

void Activation::give(TypedValue given) {
  const Type type = result_type_.type;
  const ShapePtr& shape = result_shape();
  if (types::is_record(type.id) && !given.value.is_null() && !types::is_record(given.type.id)) {
    throw SqlError(sqlstate::kDatatypeMismatch,
                   "cannot return non-composite value from function returning composite type");
  }
  const bool keeps_null =
      !rows_ || (is_in_list_ && compiled->routine->language == catalog::Routine::Language::kSql);
  if (shape && (!keeps_null || !given.value.is_null())) {
    std::vector<Value> values(shape->size());
    if (given.value.is_null()) {
      types::convert_loosely(given.value, given.type, type,
                             context());  // Its domain may refuse it.
      return give_fields(shape, values, false);
    }
    const ShapePtr found =
        given.variable != nullptr && given.type.id == TypeId::kRecord
            ? split_record(given.value, given.variable->shape(), values, true)
            : split_record(given.value, shape, values,
                           types::is_row_type(type.id) && given.type.id == type.id);
    return give_fields(found, values, given.type.domain != type.domain);
  }
  result_ = given.type == type ? given.value
                               : types::convert_loosely(given.value, given.type, type, context());
  if (other_source_ && !result_stays_whole) [[unlikely]] {
    result_ = carry_over(result_, type.id, *other_source_, *compiled->catalog, context());
  }
  if (rows_) {
    add_row({&result_, 1});
  }
}

void Activation::give_row(const ShapePtr& shape, std::span<const Value> values) {
  if (!types::is_record(result_type_.type.id) && values.size() == 1) {
    return give({values[0], shape->front().type});
  }
  if (!result_type_.shape && result_type_.type.id == TypeId::kRecord) {
    return give({types::make_record(*shape, values, scratch), TypeId::kRecord});
  }
  give_fields(shape, values, true);
}

void Activation::give_fields(const ShapePtr& shape, std::span<const Value> values,
                             bool checks_domain) {
  const ShapePtr& wanted = result_shape();
  if (const std::optional<Value> record =
          wanted ? types::realigned(*shape, values, catalog::kNoOid, result_type_.type.id, *wanted,
                                    context())
                 : std::nullopt) [[unlikely]] {
    std::vector<Value> moved;
    const ShapePtr found = split_record(*record, wanted, moved, true);
    return give_fields(found, moved, checks_domain);
  }
  if (!wanted || wanted->size() != values.size()) {
    throw SqlError(compiled->routine->language == catalog::Routine::Language::kSql
                       ? sqlstate::kInvalidFunctionDefinition
                       : sqlstate::kDatatypeMismatch,
                   "returned record type does not match expected record type")
        .with_detail(fmt::format(
            "Number of returned columns ({}) does not match expected column count ({}).",
            values.size(), wanted ? wanted->size() : 1));
  }
  absl::InlinedVector<Value, 16> converted;
  for (std::size_t i = 0; i < values.size(); ++i) {
    converted.push_back(
        types::convert_loosely(values[i], (*shape)[i].type, (*wanted)[i].type, context()));
  }
  const Type type = result_type_.type;
  if (checks_domain && type.has_domain()) {
    types::fit_domain(types::make_record(*wanted, converted, scratch), type, context());
  }
  if (other_source_ && !result_stays_whole) [[unlikely]] {
    const std::vector<types::Field> fields =
        types::record_fields(carry_over(types::make_record(*wanted, converted, scratch), type.id,
                                        *other_source_, *compiled->catalog, context()));
    converted.resize(fields.size());
    std::ranges::transform(fields, converted.begin(), &types::Field::value);
  }
  if (rows_ && !is_in_list_) {
    return add_row(converted);
  }
  result_ =
      types::make_record(result_stays_whole ? *wanted : *result_type_.shape, converted, scratch);
  if (rows_) {
    add_row({&result_, 1});
  }
}

// A caller that knows only the old columns can have those, unless a name now means another.
bool Activation::must_follow(const Variable& variable, const catalog::Catalog& now) const {
  const TypeId type = variable.present_type().id;
  const catalog::Table* is = relation_of_type(type, now);
  const catalog::Table* was = is != nullptr ? relation_of_type(type, *variable.catalog()) : nullptr;
  if (was == nullptr || !env.block.own_changes.have_changed(*was, *is)) {
    return false;
  }
  return result_stays_whole ||
         std::ranges::any_of(was->live_columns(), [&](catalog::ColumnPosition position) {
           return is->find_column(was->columns[position].name).value_or(position) != position;
         });
}

// That of the outputs, if they agree and need not follow. Otherwise the present one.
catalog::CatalogPtr Activation::catalog_for_outputs() {
  catalog::CatalogPtr now = env.catalogs.snapshot_catalog();
  catalog::CatalogPtr theirs;
  for (const pl::VariableId id : compiled->outputs) {
    if (const Variable& output = variables[id]; output.catalog() != nullptr && !output.is_null()) {
      if ((theirs && !output.goes_by(theirs)) || must_follow(output, *now)) {
        return now;
      }
      theirs = output.catalog_or(compiled->catalog);
    }
  }
  return theirs ? theirs : compiled->catalog;
}

void Activation::give_outputs() {
  if (compiled->routine->is_volatile() && !env.catalogs.is_current(compiled->catalog.get()) &&
      std::ranges::any_of(compiled->outputs, [&](pl::VariableId id) {
        return variables[id].catalog() != nullptr;
      })) [[unlikely]] {
    take_from(catalog_for_outputs());
  } else {
    take_from(compiled->catalog);
  }
  absl::InlinedVector<Value, 16> values;
  for (const pl::VariableId id : compiled->outputs) {
    const Variable& output = variables[id];
    values.push_back(output.goes_by(source())
                         ? output.get(scratch)
                         : carry_over(output.get(scratch), output.type().id, *output.catalog(),
                                      *source(), context()));
  }
  if (values.size() == 1 && !compiled->routine->is_procedure) {
    give({values[0], variables[compiled->outputs[0]].type()});
  } else {
    give_row(result_type_.shape, values);
  }
}

void Activation::require_result_shape(const types::RowShape& shape) const {
  if (!result_type_.shape && result_type_.type.id == TypeId::kRecord) {
    throw SqlError(sqlstate::kFeatureNotSupported,
                   "materialize mode required, but it is not allowed in this context");
  }
  const auto id_of = [](const types::RowField& field) { return field.type.id; };
  if (!std::ranges::equal(
          shape, result_shape() ? *result_shape() : types::RowShape{{"", result_type_.type}}, {},
          id_of, id_of)) {
    throw SqlError(sqlstate::kDatatypeMismatch,
                   "structure of query does not match function result type");
  }
}

}  // namespace baton::sql::routines

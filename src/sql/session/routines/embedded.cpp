#include "sql/session/routines/embedded.h"

#include <algorithm>
#include <boost/smart_ptr/make_local_shared.hpp>

#include "catalog/lookups.h"
#include "runtime/heap_growth.h"
#include "sql/bind/expr_tools.h"
#include "sql/bind/routine_names.h"
#include "sql/bind/scope.h"
#include "sql/bind/variables.h"
#include "sql/bound/routine_call.h"
#include "sql/exec/readable.h"
#include "sql/session/commands/commands.h"
#include "sql/session/routines/row_versions.h"

namespace baton::sql::routines {

namespace {

// A variable stays as it was set, unless it lacks the field, or its value has outlived its type.
void prepare_to_read(Variable& variable, const std::string* field,
                     const catalog::CatalogPtr& catalog, const Environment& env) {
  if (variable.goes_by(catalog) || !types::is_row_type(variable.present_type().id)) {
    return;
  }
  if (field != nullptr ? std::ranges::count(*variable.shape(), *field, &types::RowField::name) == 0
                       : relation_of_type(variable.present_type().id, *catalog) == nullptr) {
    variable.follow(catalog, env.functions);
  }
}

Value read_use(const EmbeddedPlan::Use& use, const Surroundings& around,
               const catalog::CatalogPtr& catalog, Arena& arena) {
  Variable& variable = around.variables[use.variable];
  return variable.goes_by(catalog)
             ? use.value_in(variable, arena)
             : variable.read_in(catalog, use.field, around.env.functions, arena);
}

// One use can make a variable follow a change after another has chosen a field by its place.
bool all_hold(std::span<const EmbeddedPlan::Use> uses, const Surroundings& around) {
  return std::ranges::all_of(uses, [&](const EmbeddedPlan::Use& use) {
    return use.still_holds(around.variables[use.variable]);
  });
}

class BodyVariables final : public Variables {
 public:
  enum class As : bool { kParameters, kConstants };

  BodyVariables(const Surroundings& around, pl::NameId names, As as = As::kParameters)
      : around_(around), names_(names), as_(as) {}

  Precedence precedence() const override { return around_.program.precedence; }
  bool has(std::span<const std::string> path) const override { return find(path).has_value(); }

  Use use(std::span<const std::string> path) override {
    const auto [id, parts] = *find(path);
    Variable& variable = around_.variables[id];
    const catalog::CatalogPtr catalog = around_.env.frame().catalog(around_.env.catalogs);
    prepare_to_read(variable, parts < path.size() ? &path[parts] : nullptr, catalog, around_.env);
    EmbeddedPlan::Use used{id, std::nullopt, variable.present_type(), variable.shape()};
    Use result{parts, variable.present_type(), variable.shape().get()};
    if (parts < path.size()) {
      used.field = variable.find_field(path[parts - 1], path[parts]);
      result = {parts + 1, (*variable.shape())[*used.field].type};
    }
    if (as_ == As::kConstants) {
      result.constant = read_use(used, around_, catalog, constants_);
      return result;
    }
    result.parameter = std::ranges::find(uses, used) - uses.begin();
    if (result.parameter == uses.size()) {
      uses.push_back(std::move(used));
    }
    return result;
  }

  const catalog::Table* find_table(std::string_view name) const override {
    const auto found = std::ranges::find(around_.transition_tables, name, &catalog::Table::name);
    return found != around_.transition_tables.end() ? &*found : nullptr;
  }

  std::vector<EmbeddedPlan::Use> uses;

 private:
  std::optional<pl::Program::Found> find(std::span<const std::string> path) const {
    return around_.program.find(
        names_, path, [&](pl::VariableId id) { return around_.variables[id].has_fields(); });
  }

  const Surroundings& around_;
  const pl::NameId names_;
  const As as_;
  Arena constants_;
};

const ast::Statement& statement_of(const pl::Sql& sql) {
  if (sql.refusal) {
    throw SqlError(*sql.refusal);
  }
  return *sql.statement;
}

bool still_holds(EmbeddedPlan& plan, const Surroundings& around,
                 const catalog::CatalogPtr& catalog) {
  const Environment& env = around.env;
  if (plan.catalog != catalog || !env.acts_as(plan.bound_for) ||
      (plan.read_by && plan.read_by != ClockAndStyle::of(env)) ||
      (plan.path_version != env.path_version() &&
       !std::ranges::equal(plan.search_path, env.search_path()))) {
    return false;
  }
  plan.path_version = env.path_version();
  for (const EmbeddedPlan::Use& use : plan.uses) {
    prepare_to_read(around.variables[use.variable],
                    use.field ? &(*use.shape)[*use.field].name : nullptr, catalog, env);
  }
  return all_hold(plan.uses, around);
}

BindContext context_for(Environment& env, const catalog::Catalog& catalog, Variables& variables) {
  return {catalog, env.search_path(), env.functions, &variables};
}

EmbeddedPlanPtr new_plan(const Environment& env, const catalog::CatalogPtr& catalog,
                         BodyVariables& variables, const bound::Statement& statement) {
  return boost::make_local_shared<EmbeddedPlan>(EmbeddedPlan{
      .uses = std::move(variables.uses),
      .catalog = catalog,
      .search_path = {env.search_path().begin(), env.search_path().end()},
      .path_version = env.path_version(),
      .read_by = statement.reads_session ? std::optional(ClockAndStyle::of(env)) : std::nullopt,
      .bound_for = statement.bound_for});
}

EmbeddedPlanPtr plan_query(const Surroundings& around, const pl::Sql& sql,
                           const ast::QueryPtr& query, catalog::CatalogPtr catalog,
                           const txn::View& view, bound::Output output) {
  Environment& env = around.env;
  env.use_catalog(catalog);
  BodyVariables variables(around, sql.names);
  bound::Statement bound = [&] {
    const runtime::heap::Refusable refusable;
    return bind_query(*query, context_for(env, *catalog, variables));
  }();
  if (!all_hold(variables.uses, around)) {
    return plan_query(around, sql, query, std::move(catalog), view, output);
  }
  bound::mark_whole_results(bound, output);
  EmbeddedPlanPtr plan = new_plan(env, catalog, variables, bound);
  plan->shape = bound.returns_rows ? shape_of(bound.output) : nullptr;
  plan->origin = origin_of(bound.output);
  plan->planned = std::make_shared<PlannedQuery>(PlannedQuery{
      .plan = plan::make_plan(std::move(bound), std::move(catalog), view, &env.engine.statistics),
      .sizes_checked = env.functions.statement_start,
      .query = query});
  return plan;
}

// Whatever can ask the session may read through the running view. Only a volatile routine is known
// not to, since it takes its own.
bool may_read_through_view(const bound::Expr& whole, const catalog::Catalog& catalog) {
  return binding::any_node(whole, [&](const bound::Expr& expr) {
    const auto* call = expr.as<bound::Call>();
    const catalog::Routine* routine = catalog.find_routine(bound::called_routine(expr));
    return call != nullptr && call->function->needs_session &&
           (routine == nullptr || !routine->is_volatile());
  });
}

// Other than EXECUTE, which each call checks too.
bool takes_privileges(const bound::Statement& statement) {
  return !statement.needs.empty() || !statement.named_schemas.empty();
}

// Null if it is not simple.
EmbeddedPlanPtr plan_simple(const Surroundings& around, const pl::Sql& sql, Type wanted,
                            const catalog::CatalogPtr& catalog, Reading reading) {
  const auto* query = statement_of(sql).as<ast::QueryPtr>();
  BodyVariables variables(around, sql.names);
  const runtime::heap::Refusable refusable;
  std::optional<BoundScalar> bound =
      query != nullptr ? bind_scalar(**query, wanted, context_for(around.env, *catalog, variables))
                       : std::nullopt;
  if (!bound) {
    return nullptr;
  }
  if (!all_hold(variables.uses, around)) {
    return plan_simple(around, sql, wanted, catalog, reading);
  }
  EmbeddedPlanPtr plan = new_plan(around.env, catalog, variables, bound->statement);
  if (bound->statement.calls_for_rows) {
    const bool takes_any = reading == Reading::kAsSet && around.is_volatile;
    bound->expr = bound::mark_whole_results(
        bound->expr, takes_any ? bound::Output::kAnyColumns : bound::Output::kAsBound);
    plan->is_whole_result = bound::result_stays_whole(*bound->expr);
  }
  plan->statement = std::move(bound->statement);
  plan->expression.emplace(*bound->expr);
  plan->type = bound->expr->type.id == TypeId::kRecord ? TypeId::kRecord : bound->expr->type;
  plan->needs_view = around.is_volatile && may_read_through_view(*bound->expr, *catalog);
  plan->is_plain = !takes_privileges(plan->statement) && !plan->read_by && !plan->needs_view &&
                   plan->uses.size() <= kMostPlainUses;
  plan->is_row_variable = may_hold_rows(plan->type.id) &&
                          bound->expr->as<bound::Parameter>() != nullptr &&
                          plan->uses.size() == 1 && !plan->uses[0].field;
  plan->wanted = wanted;
  return plan;
}

Value run_simple(const Surroundings& around, const EmbeddedPlan& plan, types::Context& context) {
  absl::InlinedVector<Value, kMostPlainUses> parameters;
  for (const EmbeddedPlan::Use& use : plan.uses) {
    parameters.push_back(read_use(use, around, plan.catalog, *context.arena));
  }
  return plan.expression->evaluate(parameters.data(), context).copy_to(*context.arena);
}

template <typename... Kinds>
bool is_any_of(const ast::Statement& statement) {
  return ((statement.as<Kinds>() != nullptr) || ...);
}

SqlError needs_volatile(std::string_view command) {
  return {sqlstate::kFeatureNotSupported, "{} is not allowed in a non-volatile function", command};
}

}  // namespace

ClockAndStyle ClockAndStyle::of(const Environment& env) {
  return {env.functions.transaction_start, std::string(*env.settings.current()->find("TimeZone")),
          std::string(*env.settings.current()->find("DateStyle"))};
}

std::optional<TypedValue> evaluate_simple(const Surroundings& around, const pl::Sql& sql,
                                          EmbeddedPlanPtr& kept, Type wanted,
                                          types::Context& context, Reading reading) {
  Environment& env = around.env;
  if (kept && kept->planned) {
    return std::nullopt;
  }
  const auto holds_for = [&](const catalog::CatalogPtr& catalog) {
    return kept && kept->expression && kept->wanted == wanted &&
           still_holds(*kept, around, catalog);
  };
  std::optional<txn::View> view;
  if (around.is_volatile && (!kept || kept->needs_view || !around.goes_by(kept->catalog.get()) ||
                             !holds_for(kept->catalog))) {
    env.use_catalog(
        env.catalogs.catalog(view.emplace(env.open_view(txn::Transaction::Intent::kRead))));
  }
  const catalog::CatalogPtr& catalog = env.frame().catalog(env.catalogs);
  if (!holds_for(catalog)) [[unlikely]] {
    EmbeddedPlanPtr made =
        runtime::heap::build([&] { return plan_simple(around, sql, wanted, catalog, reading); });
    if (!made) {
      return std::nullopt;
    }
    kept = std::move(made);
  }
  const EmbeddedPlanPtr plan = kept;
  env.use_catalog(plan->catalog);  // Until the next statement.
  if (takes_privileges(plan->statement)) {
    env.refresh_identity();
    env.identity.require(plan->statement, *plan->catalog, env.authority());
  }
  if (plan->is_row_variable && reading == Reading::kAsSet) {
    const Variable& variable = around.variables[plan->uses[0].variable];
    return TypedValue{variable.get(*context.arena).copy_to(*context.arena), plan->type, &variable};
  }
  if (!plan->needs_view) [[likely]] {
    view.reset();
    return TypedValue{run_simple(around, *plan, context), plan->type};
  }
  const StatementFrame::Running running(env.frame(), plan->catalog, *view);
  return TypedValue{run_simple(around, *plan, context), plan->type};
}

ShapePtr shape_of(const Columns& columns) {
  auto shape = std::make_shared<types::RowShape>();
  for (const bound::OutputColumn& column : columns) {
    shape->push_back({column.name, column.type});
  }
  return shape;
}

catalog::Oid origin_of(const Columns& columns) {
  const auto breaks_order = [](const bound::OutputColumn& one, const bound::OutputColumn& next) {
    return one.table != next.table || one.number >= next.number;
  };
  return !columns.empty() && std::ranges::adjacent_find(columns, breaks_order) == columns.end()
             ? columns.front().table
             : catalog::kNoOid;
}

ShapePtr describe_query(const Surroundings& around, const pl::Sql& sql) {
  BodyVariables variables(around, sql.names);
  const catalog::CatalogPtr catalog = around.env.frame().catalog(around.env.catalogs);
  catalog::Lookups lookups;
  BindContext context = context_for(around.env, *catalog, variables);
  context.lookups = &lookups;
  const bound::Statement bound = bind_query(**statement_of(sql).as<ast::QueryPtr>(), context);
  around.env.catalogs.depend_on(lookups);
  return bound.returns_rows ? shape_of(bound.output) : nullptr;
}

EmbeddedStatement::EmbeddedStatement(const Surroundings& around, const pl::Sql& sql,
                                     EmbeddedPlanPtr& kept, bound::Output output)
    : around_(around), sql_(sql), output_(output) {
  const ast::Statement& statement = statement_of(sql);
  if (const auto* query = statement.as<ast::QueryPtr>()) {
    start_query(around, sql, *query, kept);
  } else if (!around.is_volatile && statement.as<ast::Show>() == nullptr) {
    throw needs_volatile("this statement");
  } else if (const auto* call = statement.as<ast::Call>()) {
    start_query(around, sql, call->arguments, kept);
  } else {
    start_command(around, sql);
  }
}

EmbeddedStatement::~EmbeddedStatement() = default;

void EmbeddedStatement::start_query(const Surroundings& around, const pl::Sql& sql,
                                    const ast::QueryPtr& query, EmbeddedPlanPtr& kept) {
  Environment& env = around.env;
  plan_ = kept && kept->planned ? kept : nullptr;
  const auto plan_in = [&](const catalog::CatalogPtr& catalog,
                           const txn::View& view) -> const plan::Plan& {
    if (!plan_ || !still_holds(*plan_, around, catalog) ||
        env.sizes.is_outgrown(plan_->planned, env.functions.statement_start, view)) {
      kept = plan_ = runtime::heap::build(
          [&] { return plan_query(around, sql, query, catalog, view, output_); });
    }
    const plan::Plan& plan = *plan_->planned->plan;
    if (!around.is_volatile && !plan.written_tables.empty()) {
      throw needs_volatile(plan.statement.command == bound::Command::kSelect
                               ? "SELECT FOR UPDATE"
                               : command_name(plan.statement.command));
    }
    return plan;
  };
  // The variables may change while a loop reads its rows.
  const auto parameters = [&]() -> std::span<const Value> {
    const runtime::heap::Refusable refusable;
    for (const EmbeddedPlan::Use& use : plan_->uses) {
      parameters_.push_back(read_use(use, around, plan_->catalog, arena_).copy_to(arena_));
    }
    for (const bound::Filling& filling : plan_->planned->plan->statement.fillings) {
      require_in_place(env, filling, *plan_->catalog);
    }
    return parameters_;
  };
  if (const txn::View* callers = env.running_view(); callers != nullptr && !around.is_volatile) {
    const plan::Plan& plan = plan_in(env.frame().catalog(env.catalogs), *callers);
    env.authorize(plan);
    for (std::vector<catalog::Oid> awaited; exec::await_readable(env.transaction, plan, awaited);) {
    }
    query_.emplace(env, *callers, plan_->planned, parameters());
  } else {
    txn::View view = open_statement(
        env, plan_ ? plan_->planned->plan.get() : nullptr,
        [&](const txn::View& each) -> auto& { return plan_in(env.catalogs.catalog(each), each); });
    query_.emplace(env, std::move(view), plan_->planned, parameters());
  }
  shape_ = plan_->shape;
}

void EmbeddedStatement::start_command(const Surroundings& around, const pl::Sql& sql) {
  Environment& env = around.env;
  if (is_any_of<ast::Transaction, ast::Copy, ast::DeclareCursor, ast::Fetch, ast::CloseCursor,
                ast::Prepare, ast::Deallocate, ast::Discard, ast::WaitForLsn>(*sql.statement)) {
    throw unsupported("this statement inside a function")
        .with_detail(sql.text.substr(0, sql.text.find(' ')));
  }
  BodyVariables variables(around, sql.names, BodyVariables::As::kConstants);
  const binding::Override<Variables*> visible(env.frame().variables, &variables);
  const auto prepared = std::make_shared<Prepared>(std::make_shared<const std::string>(sql.text),
                                                   sql.statement, std::nullopt);
  portal_ = std::make_unique<Portal>(prepared);
  if (around.is_volatile) {
    env.use_newest_catalog();  // As a client's statement does.
  }
  start_statement(env, *portal_);
  portal_->columns = result_columns(env, *prepared);
  shape_ = portal_->columns ? shape_of(*portal_->columns) : nullptr;
}

bool EmbeddedStatement::changes_rows() const {
  return query_ && query_->plan().statement.command != bound::Command::kSelect;
}

bool EmbeddedStatement::only_reads() const {
  const auto* query = sql_.statement->as<ast::QueryPtr>();
  return query == nullptr || !sql::changes_rows(**query);
}

void EmbeddedStatement::end() {
  query_.reset();
  portal_.reset();
}

void EmbeddedStatement::hand_over(Environment& env, Portal& cursor) {
  txn::View view = query_->take_view();
  end();
  for (const Value parameter : parameters_) {
    cursor.parameters.push_back(parameter.copy_to(cursor.arena));
  }
  cursor.start_query(env, std::move(view), plan_->planned);
}

catalog::Oid EmbeddedStatement::called_procedure() const {
  return query_ ? query_->plan().statement.called_procedure : catalog::kNoOid;
}

exec::Batch EmbeddedStatement::next(std::size_t limit) {
  const exec::Batch batch = query_ ? query_->next(limit) : portal_->next(limit);
  rows_ += batch.rows;
  return batch;
}

std::uint64_t EmbeddedStatement::rows_handled() const {
  return portal_ ? portal_->rows_handled() : changes_rows() ? query_->rows_changed() : rows_;
}

}  // namespace baton::sql::routines

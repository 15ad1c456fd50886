#include "sql/session/queries/prepared.h"

#include <algorithm>

#include "catalog/misfit_index.h"
#include "runtime/heap_growth.h"
#include "runtime/heap_sizes.h"
#include "runtime/interrupts.h"
#include "sql/bind/bind.h"
#include "sql/bound/whole_results.h"
#include "sql/plan/any_values.h"
#include "sql/session/environment.h"
#include "sql/session/queries/query_memory.h"
#include "types/io.h"

namespace baton::sql {
namespace {

constexpr std::size_t kMaxNamedStatements = 100'000;

ast::QueryPtr inner_query(const ast::Statement& statement) {
  if (const auto* cursor = statement.as<ast::DeclareCursor>()) {
    return cursor->query;
  }
  if (const auto* call = statement.as<ast::Call>()) {
    return call->arguments;
  }
  if (const auto* create = std::get_if<ast::CreateTableAs>(statement.as<ast::Ddl>())) {
    return create->query;
  }
  const auto* explain = statement.as<ast::Explain>();
  const auto* query = explain != nullptr ? std::get_if<ast::QueryPtr>(&explain->subject) : nullptr;
  return query != nullptr ? *query : nullptr;
}

bool suits(const PlannedQueryPtr& planned, Environment& env, const txn::View& view) {
  return planned->plan->catalog == env.catalogs.catalog(view) &&
         env.acts_as(planned->plan->statement.bound_for) &&
         !env.sizes.is_outgrown(planned, env.functions.statement_start, view);
}

bool has_path(const PlannedQuery& planned, const Environment& env) {
  return std::ranges::equal(planned.search_path, env.search_path());
}

// Anyone may prepare a statement. Only running it is refused.
bool may_write(Environment& env, const plan::Plan& plan) try {
  env.authorize(plan);
  return !env.block.is_read_only();
} catch (const SqlError& error) {
  if (runtime::is_interrupt(error)) {
    throw;
  }
  return false;
}

// The binder reads literals of other types in ways of its own.
bool is_read_as_parameter(types::Type type) {
  using enum types::TypeId;
  static constexpr std::array kTypes{kBool,   kBytea,   kInt2,      kInt4,        kInt8,   kFloat4,
                                     kFloat8, kNumeric, kText,      kVarchar,     kBpchar, kUuid,
                                     kDate,   kTime,    kTimestamp, kTimestampTz, kJson,   kJsonb};
  return std::ranges::count(kTypes, type.id) != 0;
}

ParsedText parse_whole(Environment& env, std::string_view text) {
  ParsedText parsed = parse_within(env.engine.texts, text, env.database_name());
  if (parsed.refusal) {
    throw *std::move(parsed.refusal);
  }
  return parsed;
}

// The text has one statement, which is a query.
ast::QueryPtr parse_lone_query(Environment& env, std::string_view text) {
  return std::get<ast::QueryPtr>(parse_whole(env, text).statements.at(0).node);
}

// Returns whether there was any that may not be lifted.
bool fix_literals(const PatternUse& use, const std::vector<bool>& may_lift) {
  std::vector<bool>& fixed = use.general->fixed;
  for (std::size_t index = 0; index < may_lift.size(); ++index) {
    if (const std::size_t number = use.values[index].number; !may_lift[index]) {
      fixed.resize(std::max(fixed.size(), number + 1));
      fixed[number] = true;
    }
  }
  return std::ranges::count(may_lift, false) != 0;
}

absl::string_view key_of(std::string_view name) { return {name.data(), name.size()}; }

}  // namespace

Prepared::Prepared(SqlText text, std::optional<ast::Statement> statement, DeclaredTypes declared,
                   std::shared_ptr<TextMemory::Holder> memory)
    : memory_(std::move(memory)),
      text_(std::move(text)),
      statement_(std::move(statement)),
      declared_(std::move(declared)) {
  if (ast::QueryPtr query = statement_ ? inner_query(*statement_) : nullptr) {
    inner_ = of_query(text_, std::move(query), declared_);
    inner_->share_memory_of(*this);
    inner_->is_inner_ = true;
  }
}

PreparedPtr Prepared::of_query(SqlText text, ast::QueryPtr query, DeclaredTypes declared) {
  return std::make_shared<Prepared>(std::move(text), ast::Statement{.node = std::move(query)},
                                    std::move(declared));
}

// A writer that waited only at Execute would have read its parameters as the old shape's types.
void Prepared::plan_under_locks(Environment& env) {
  for (std::vector<catalog::Oid> locked;;) {
    const plan::Plan& plan = plan_for(env, env.open_view(txn::Transaction::Intent::kRead));
    if (plan.written_tables == locked || !may_write(env, plan)) {
      return;
    }
    for (const catalog::Oid table : plan.written_tables) {
      env.transaction.lock_table(table, txn::TableLock::kWrite);
    }
    if (plan.catalog == env.catalogs.newest_catalog()) [[likely]] {
      return;
    }
    locked = plan.written_tables;
  }
}

void Prepared::analyze(Environment& env) {
  if (is_query()) {
    plan_under_locks(env);
    has_fixed_types_ = true;
  } else if (inner_) {
    inner_->analyze(env);
  } else if (const auto* wait = statement_ ? statement_->as<ast::WaitForLsn>() : nullptr;
             wait != nullptr && !wait->position && declared_ && declared_->empty()) {
    unplanned_parameters_ = {types::TypeId::kText};
  } else if (declared_) {
    for (const types::TypeId type : *declared_) {
      unplanned_parameters_.emplace_back(types::find_type(type) != nullptr ? type
                                                                           : types::TypeId::kText);
    }
  }
}

std::span<const types::Type> Prepared::parameter_types() const {
  if (planned_) {
    return planned_->plan->statement.parameters;
  }
  return inner_ ? inner_->parameter_types() : unplanned_parameters_;
}

const plan::Plan& Prepared::plan_for(Environment& env, const txn::View& view) {
  if (!planned_ || !suits(planned_, env, view) ||
      (path_version_ != env.path_version() && !has_path(*planned_, env))) {
    replan(env, view);
  }
  path_version_ = env.path_version();
  return *planned_->plan;
}

// The plan's tables are locked before it is checked again, so it must be one that may lock them.
void Prepared::follow_pattern(Environment& env, std::unique_ptr<PatternUse> use, Arena& arena,
                              std::vector<types::Value>& values) try {
  pattern_use_ = std::move(use);
  PlannedQueryPtr planned = pattern_use_->pattern->planned.lock();
  if (!planned || planned->outgrown || planned->plan->catalog != env.catalogs.newest_catalog() ||
      !has_path(*planned, env) ||
      (!planned->plan->written_tables.empty() && !may_write(env, *planned->plan))) {
    return;
  }
  types::Context context = env.functions;
  context.arena = &arena;
  for (const types::Type type : planned->plan->statement.parameters) {
    const std::string_view text = pattern_use_->values[values.size()].value(arena);
    values.push_back(types::from_text(text, type, context));
  }
  planned_ = std::move(planned);
  path_version_ = env.path_version();
} catch (const SqlError& error) {
  if (!catalog::is_about_data(error)) {
    throw;
  }
  values.clear();
}

// A pattern that gets no plan is tried again now and then, since its tables may have grown.
void Prepared::plan_pattern(Environment& env, const txn::View& view, const PatternUse& use) const
    try {
  constexpr int kRunsAfterFailure = 200;
  Pattern& pattern = *use.pattern;
  if (pattern.runs_before_planning-- > 0) {
    return;
  }
  pattern.runs_before_planning = kRunsAfterFailure;
  pattern.planned.reset();
  if (fix_literals(use, liftable(*planned_->query, *text_, use.values))) {
    return;
  }
  std::vector<types::TypeId> types(use.values.size());
  std::ranges::transform(use.values, types.begin(), &WrittenLiteral::type);
  const auto text = std::make_shared<const std::string>(with_parameters(use.text, use.values));
  const PreparedPtr general = of_query(text, parse_lone_query(env, *text), std::move(types));
  const plan::Plan& plan = general->plan_for(env, view);
  std::vector<bool> may_lift;
  std::ranges::transform(plan.statement.parameters, std::back_inserter(may_lift),
                         is_read_as_parameter);
  if (!fix_literals(use, may_lift) && plan::suits_any_values(plan)) {
    require_same_columns(columns(), general->columns());
    if (env.plans.add(general->planned())) {
      pattern.planned = general->planned();
      pattern.runs_before_planning = Pattern::kRunsBeforePlanning;
    }
  }
} catch (const SqlError& error) {
  if (!catalog::is_about_data(error)) {
    throw;
  }
}

// Once inferred, parameter types stay as they are, since the client goes on sending those.
std::vector<types::TypeId> Prepared::types_to_plan_with() const {
  std::vector<types::TypeId> types = declared_.value_or(std::vector<types::TypeId>());
  if (has_fixed_types_) {
    types.resize(parameter_types().size());
    std::ranges::transform(parameter_types(), types.begin(),
                           [](types::Type type) { return type.declared().id; });
  }
  return types;
}

PlannedQueryPtr Prepared::likely_plan(const PlanCache& shared) const {
  return planned_ || !shares_plans_ ? planned_ : shared.find(*text_, types_to_plan_with());
}

void Prepared::sleep() {
  if (planned_) {
    unplanned_parameters_ = planned_->plan->statement.parameters;
    columns_asleep_ = planned_->columns;
    planned_.reset();
  }
  if (shares_plans_ && is_query()) {
    statement_->node = ast::QueryPtr();
    memory_.reset();
  }
}

void Prepared::wake(Environment& env) {
  if (!is_query() || *statement_->as<ast::QueryPtr>()) [[likely]] {
    return;
  }
  if (const PlannedQueryPtr known = likely_plan(env.plans)) {
    statement_->node = known->query;
    return;
  }
  ParsedText parsed = parse_whole(env, *text_);
  statement_ = std::move(parsed.statements.at(0));
  memory_ = std::move(parsed.memory);
}

std::size_t Prepared::bytes_asleep() const {
  constexpr std::size_t kTreeBytesForAByte = 24;
  const bool keeps_tree = !shares_plans_ || !is_query();
  return sizeof(Prepared) + text_->size() * (keeps_tree ? kTreeBytesForAByte : 1) +
         (columns() ? columns()->size() * sizeof(bound::OutputColumn) : 0) +
         parameter_types().size_bytes() +
         (inner_ && inner_->planned_ ? inner_->planned_->bytes() : 0);
}

void Prepared::replan(Environment& env, const txn::View& view) {
  if (const std::unique_ptr<PatternUse> use = std::move(pattern_use_)) {
    if (!use->is_parsed) {  // The spaces keep its errors' offsets right.
      statement_->node =
          parse_lone_query(env, std::string(statement_->offset, ' ').append(use->text));
    }
    replan(env, view);
    return plan_pattern(env, view, *use);
  }
  bool is_new = false;
  // Another session may have made the plan while this one waited for its turn.
  PlannedQueryPtr next = runtime::heap::build([&] {
    std::vector<types::TypeId> types = types_to_plan_with();
    PlannedQueryPtr planned = shares_plans_ ? env.plans.find(*text_, types) : nullptr;
    is_new = !planned || !has_path(*planned, env) || !suits(planned, env, view);
    if (is_new) {
      const runtime::heap::Growth growth;
      planned = make_planned(env, view, std::move(types));
      planned->plan_bytes = growth.bytes();
    }
    return planned;
  });
  if (is_new && shares_plans_) {
    env.plans.add(next);
  }
  if (has_fixed_columns_) {
    require_same_columns(columns(), next->columns);
  }
  planned_ = std::move(next);
}

PlannedQueryPtr Prepared::make_planned(Environment& env, const txn::View& view,
                                       std::vector<types::TypeId> types) {
  const catalog::CatalogPtr catalog = env.catalogs.catalog(view);
  const BindContext now = env.bind_context(catalog);
  const BindContext context{now.catalog, now.search_path,
                            first_reading_ ? *first_reading_ : now.session,
                            declared_ ? nullptr : now.variables};
  const ast::QueryPtr& query = *statement_->as<ast::QueryPtr>();
  bound::Statement bound = [&] {
    const runtime::heap::Refusable refusable;
    return declared_ ? bind_query(*query, context, types) : bind_query(*query, context);
  }();
  if (!is_inner_) {
    bound::mark_whole_results(bound, bound::Output::kAnyColumns);
  }
  if (bound.reads_session && !first_reading_) {
    first_reading_ = std::make_unique<types::Context>(now.session);
  }
  ColumnsPtr columns = bound.returns_rows ? std::make_shared<Columns>(bound.output) : nullptr;
  return std::make_shared<PlannedQuery>(PlannedQuery{
      .plan = plan::make_plan(std::move(bound), catalog, view, &env.engine.statistics),
      .columns = std::move(columns),
      .sizes_checked = env.functions.statement_start,
      .text = text_,
      .query = query,
      .search_path = {context.search_path.begin(), context.search_path.end()},
      .declared_types = std::move(types),
  });
}

void require_same_columns(const ColumnsPtr& told, const ColumnsPtr& actual) {
  const auto same = [](const bound::OutputColumn& a, const bound::OutputColumn& b) {
    return a.name == b.name && a.type.base() == b.type.base();
  };
  if (told != actual && !(told && actual && std::ranges::equal(*told, *actual, same))) {
    SqlError error(sqlstate::kFeatureNotSupported, "cached plan must not change result type");
    error.routine = "RevalidateCachedQuery";  // Drivers prepare again when they see this name.
    throw std::move(error);
  }
}

void PreparedStatements::add(std::string_view name, PreparedPtr statement) {
  if (name.empty()) {
    note_awake(statement);
    unnamed_ = std::move(statement);
    return;
  }
  if (named_.size() == kMaxNamedStatements) {
    throw SqlError(sqlstate::kProgramLimitExceeded, "cannot have more than {} prepared statements",
                   kMaxNamedStatements);
  }
  if (named_.contains(key_of(name))) {
    throw SqlError(sqlstate::kDuplicatePreparedStatement,
                   "prepared statement \"{}\" already exists", name);
  }
  statement->kept_ = runtime::heap::Kept(name.size() + statement->bytes_asleep());
  note_awake(statement);
  named_.emplace(name, std::move(statement));
}

PreparedPtr PreparedStatements::use(Environment& env, std::string_view name) {
  PreparedPtr statement = entry(name);
  note_awake(statement);
  statement->wake(env);
  return statement;
}

void PreparedStatements::note_awake(const PreparedPtr& statement) {
  if (!runtime::heap::has_plenty()) [[unlikely]] {
    trim();
    if (std::ranges::count(to_trim_, statement, [](const auto& each) { return each.lock(); }) ==
        0) {
      to_trim_.push_back(statement);
    }
  }
}

// One that a portal or a caller holds is left for later.
void PreparedStatements::trim() {
  std::erase_if(to_trim_, [](const std::weak_ptr<Prepared>& each) {
    if (each.use_count() == 1 && !runtime::heap::has_plenty()) {
      each.lock()->sleep();
    }
    return each.use_count() <= 1;
  });
}

std::shared_ptr<const Prepared> PreparedStatements::find(std::string_view name) const {
  const auto found = named_.find(key_of(name));
  return found != named_.end() ? found->second : nullptr;
}

const PreparedPtr& PreparedStatements::entry(std::string_view name) const {
  if (name.empty()) {
    if (!unnamed_) {
      throw SqlError(sqlstate::kInvalidSqlStatementName,
                     "unnamed prepared statement does not exist");
    }
    return unnamed_;
  }
  const auto found = named_.find(key_of(name));
  if (found == named_.end()) {
    throw SqlError(sqlstate::kInvalidSqlStatementName, "prepared statement \"{}\" does not exist",
                   name);
  }
  return found->second;
}

void PreparedStatements::remove(std::string_view name) {
  if (name.empty()) {
    unnamed_.reset();
  } else if (const auto removed = named_.extract(key_of(name))) {
    std::erase_if(to_trim_, [&](const auto& each) { return each.lock() == removed.mapped(); });
  }
}

}  // namespace baton::sql

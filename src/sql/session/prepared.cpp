#include "sql/session/prepared.h"

#include <algorithm>

#include "sql/bind/bind.h"
#include "sql/session/environment.h"

namespace baton::sql {
namespace {

constexpr std::size_t kMaxNamedStatements = 100'000;
constexpr std::size_t kRecentQueries = 16;
constexpr std::size_t kMaxRecentQueryBytes = 2000;
constexpr std::int64_t kSizeCheckMicroseconds = 1'000'000;

ast::QueryPtr inner_query(const ast::Statement& statement) {
  if (const auto* cursor = statement.as<ast::DeclareCursor>()) {
    return cursor->query;
  }
  const auto* explain = statement.as<ast::Explain>();
  const auto* query = explain != nullptr ? std::get_if<ast::QueryPtr>(&explain->subject) : nullptr;
  return query != nullptr ? *query : nullptr;
}

absl::string_view key_of(std::string_view name) { return {name.data(), name.size()}; }

}  // namespace

Prepared::Prepared(SqlText text, std::optional<ast::Statement> statement, DeclaredTypes declared)
    : text_(std::move(text)), statement_(std::move(statement)), declared_(std::move(declared)) {
  if (ast::QueryPtr query = statement_ ? inner_query(*statement_) : nullptr) {
    inner_ = of_query(text_, std::move(query), declared_);
  }
}

PreparedPtr Prepared::of_query(SqlText text, ast::QueryPtr query, DeclaredTypes declared) {
  return std::make_shared<Prepared>(std::move(text), ast::Statement{.node = std::move(query)},
                                    std::move(declared));
}

void Prepared::analyze(Environment& env) {
  if (is_query()) {
    plan_for(env, env.open_view(txn::Transaction::Intent::kRead));
  } else if (inner_) {
    inner_->analyze(env);
    parameter_types_ = inner_->parameter_types_;
  } else if (declared_) {
    for (const types::TypeId type : *declared_) {
      parameter_types_.emplace_back(types::find_type(type) != nullptr ? type
                                                                      : types::TypeId::kText);
    }
  }
}

bool Prepared::is_planned_for(Environment& env, const txn::View& view) const {
  return plan_ && plan_->catalog == env.catalogs.catalog(view) &&
         (planned_under_ == env.settings.current() ||
          planned_under_->values().search_path == env.settings.values().search_path);
}

const plan::Plan& Prepared::plan_for(Environment& env, const txn::View& view) {
  const std::int64_t now = env.functions.statement_start;
  if (!is_planned_for(env, view)) {
    replan(env, view);
    sizes_checked_ = now;
  } else if (std::abs(now - sizes_checked_) >= kSizeCheckMicroseconds) {
    sizes_checked_ = now;
    if (plan::is_outgrown(*plan_, view)) {
      replan(env, view);
    }
  }
  return *plan_;
}

void Prepared::replan(Environment& env, const txn::View& view) {
  const catalog::CatalogPtr catalog = env.catalogs.catalog(view);
  const BindContext context = env.bind_context(catalog);
  const ast::Query& query = **statement_->as<ast::QueryPtr>();
  // Once inferred, parameter types stay as they are, since the client goes on sending those.
  std::vector<types::TypeId> types = declared_.value_or(std::vector<types::TypeId>());
  if (plan_) {
    types.resize(parameter_types_.size());
    std::ranges::transform(parameter_types_, types.begin(), &types::Type::id);
  }
  bound::Statement bound =
      declared_ ? bind_query(query, context, types) : bind_query(query, context);
  const ColumnsPtr columns = bound.returns_rows ? std::make_shared<Columns>(bound.output) : nullptr;
  if (plan_) {
    require_same_columns(columns_, columns);
  }
  plan_ = plan::make_plan(std::move(bound), catalog, view, &env.engine.statistics);
  parameter_types_ = plan_->statement.parameters;
  columns_ = columns;
  planned_under_ = env.settings.current();
  spare_execution_.reset();
}

std::unique_ptr<exec::Execution> Prepared::borrow_execution() {
  return spare_execution_ ? std::move(spare_execution_) : std::make_unique<exec::Execution>(plan_);
}

void Prepared::give_back(std::unique_ptr<exec::Execution> execution) {
  if (&execution->plan() == plan_.get()) {
    spare_execution_ = std::move(execution);
  }
}

void require_same_columns(const ColumnsPtr& told, const ColumnsPtr& actual) {
  const auto same = [](const bound::OutputColumn& a, const bound::OutputColumn& b) {
    return a.name == b.name && a.type == b.type;
  };
  if (told != actual && !(told && actual && std::ranges::equal(*told, *actual, same))) {
    SqlError error(sqlstate::kFeatureNotSupported, "cached plan must not change result type");
    error.routine = "RevalidateCachedQuery";  // Drivers prepare again when they see this name.
    throw std::move(error);
  }
}

void PreparedStatements::add(std::string_view name, PreparedPtr statement) {
  if (name.empty()) {
    unnamed_ = std::move(statement);
  } else if (named_.size() == kMaxNamedStatements) {
    throw SqlError(sqlstate::kProgramLimitExceeded, "cannot have more than {} prepared statements",
                   kMaxNamedStatements);
  } else if (!named_.emplace(name, std::move(statement)).second) {
    throw SqlError(sqlstate::kDuplicatePreparedStatement,
                   "prepared statement \"{}\" already exists", name);
  }
}

PreparedPtr PreparedStatements::find(std::string_view name) const {
  const auto found = named_.find(key_of(name));
  return found != named_.end() ? found->second : nullptr;
}

const PreparedPtr& PreparedStatements::get(std::string_view name) const {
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
  } else {
    named_.erase(key_of(name));
  }
}

void PreparedStatements::remove_named() {
  named_.clear();
  recent_.clear();
}

PreparedPtr PreparedStatements::find_recent(std::string_view text,
                                            std::span<const types::TypeId> types) const {
  const auto found = std::ranges::find_if(recent_, [&](const PreparedPtr& query) {
    return *query->text() == text && std::ranges::equal(*query->declared_types(), types);
  });
  return found != recent_.end() ? *found : nullptr;
}

void PreparedStatements::remember(PreparedPtr query) {
  if (query->text()->size() <= kMaxRecentQueryBytes) {
    recent_.insert(recent_.begin(), std::move(query));
    recent_.resize(std::min(recent_.size(), kRecentQueries));
  }
}

}  // namespace baton::sql

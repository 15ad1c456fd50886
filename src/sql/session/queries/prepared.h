// A parsed statement that can run many times. A query keeps its plan for as long as it meets the
// same catalog object and search path, and nothing ever has to tell it that the schema changed.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/heap_kept.h"
#include "sql/ast/statement.h"
#include "sql/session/monitoring/statement_log.h"
#include "sql/session/queries/plan_cache.h"
#include "sql/session/queries/text_memory.h"

namespace baton::sql {

class Environment;
class Prepared;
using PreparedPtr = std::shared_ptr<Prepared>;

// Nothing for a statement that cannot have parameters.
using DeclaredTypes = std::optional<std::vector<types::TypeId>>;

class Prepared {
 public:
  // With no statement it stands for an empty query. `memory` pays for a long one.
  Prepared(SqlText text, std::optional<ast::Statement> statement, DeclaredTypes declared,
           std::shared_ptr<TextMemory::Holder> memory = nullptr);
  static PreparedPtr of_query(SqlText text, ast::QueryPtr query, DeclaredTypes declared = {});

  const SqlText& text() const { return text_; }
  const ast::Statement* statement() const { return statement_ ? &*statement_ : nullptr; }
  bool is_query() const { return statement_ && statement_->as<ast::QueryPtr>() != nullptr; }
  const DeclaredTypes& declared_types() const { return declared_; }
  // Keeps a query that was part of another statement paid for.
  void share_memory_of(const Prepared& outer) { memory_ = outer.memory_; }
  // The query inside EXPLAIN, DECLARE or CREATE TABLE AS, which takes this statement's parameters.
  const PreparedPtr& inner() const { return inner_; }

  // Plans any query in it, once it holds the tables that it writes. That fixes its parameter types.
  void analyze(Environment& env);
  // Call once the client may know the columns, which later plans must then keep.
  void fix_columns() { has_fixed_columns_ = true; }
  bool has_fixed_columns() const { return has_fixed_columns_; }
  // For a query that is the whole of its text, whose plans other sessions can therefore use.
  void share_plans() { shares_plans_ = true; }
  std::span<const types::Type> parameter_types() const;
  // For a query that runs once. It takes its pattern's plan if that will do, and then gives the
  // values to run it with.
  void follow_pattern(Environment& env, std::unique_ptr<PatternUse> use, Arena& arena,
                      std::vector<types::Value>& values);

  // The rest is for queries. The first is null until one is planned, and while it is asleep.
  const PlannedQueryPtr& planned() const { return planned_; }
  // The plan that it will probably run with, if there is one yet.
  PlannedQueryPtr likely_plan(const PlanCache& shared) const;
  ColumnsPtr columns() const { return planned_ ? planned_->columns : columns_asleep_; }
  // Throws 0A000 if a new plan has other columns than the client was told of.
  const plan::Plan& plan_for(Environment& env, const txn::View& view);

  StatementLog::EntryPtr log_entry;

 private:
  friend class PreparedStatements;
  // A query that is asleep has no plan, and no syntax tree if its text can give that again. It
  // keeps what its client has been told.
  void sleep();
  void wake(Environment& env);
  std::size_t bytes_asleep() const;
  std::vector<types::TypeId> types_to_plan_with() const;

  void plan_under_locks(Environment& env);
  void replan(Environment& env, const txn::View& view);
  void plan_pattern(Environment& env, const txn::View& view, const PatternUse& use) const;
  PlannedQueryPtr make_planned(Environment& env, const txn::View& view,
                               std::vector<types::TypeId> types);

  PlannedQueryPtr planned_;
  // The clock and time zone that its literals were first read by, if any depends on those.
  std::unique_ptr<const types::Context> first_reading_;
  std::uint64_t path_version_ = 0;
  std::shared_ptr<TextMemory::Holder> memory_;
  SqlText text_;
  PreparedPtr inner_;
  std::unique_ptr<PatternUse> pattern_use_;  // Until it has a plan of its own.
  bool shares_plans_ = false;
  bool is_inner_ = false;  // Any other's rows are only printed.
  bool has_fixed_types_ = false;
  bool has_fixed_columns_ = false;
  std::optional<ast::Statement> statement_;
  DeclaredTypes declared_;
  std::vector<types::Type> unplanned_parameters_;  // If it is asleep, or has no query.
  ColumnsPtr columns_asleep_;
  runtime::heap::Kept kept_;  // If it has a name.
};

// Throws 0A000 unless a client that was told of one set of columns can read the other.
void require_same_columns(const ColumnsPtr& told, const ColumnsPtr& actual);

// A session's prepared statements, by name.
class PreparedStatements {
 public:
  // Throws 42P05 if a name is taken, unless it is the empty one.
  void add(std::string_view name, PreparedPtr statement);
  // These two are only for describing it. The second throws 26000.
  std::shared_ptr<const Prepared> find(std::string_view name) const;
  const Prepared& get(std::string_view name) const { return *entry(name); }
  // For running it, which the caller holds it through. Throws 26000.
  PreparedPtr use(Environment& env, std::string_view name);
  // Unless the heap has plenty, puts those to sleep that have just been made or used.
  void trim();
  void remove(std::string_view name);
  void remove_named() {
    named_.clear();
    to_trim_.clear();
  }
  const auto& named() const { return named_; }

 private:
  const PreparedPtr& entry(std::string_view name) const;
  void note_awake(const PreparedPtr& statement);

  PreparedPtr unnamed_;
  std::vector<std::weak_ptr<Prepared>> to_trim_;
  absl::flat_hash_map<std::string, PreparedPtr> named_;
};

}  // namespace baton::sql

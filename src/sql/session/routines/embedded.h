// Runs one expression or statement of a body, with the body's variables as its parameters.
#pragma once

#include <absl/container/inlined_vector.h>

#include <boost/smart_ptr/local_shared_ptr.hpp>
#include <memory>
#include <optional>
#include <span>

#include "sql/ast/procedural.h"
#include "sql/bound/whole_results.h"
#include "sql/exec/scalar_expression.h"
#include "sql/session/environment.h"
#include "sql/session/routines/carry_over.h"
#include "sql/session/routines/variable.h"

namespace baton::sql::routines {

namespace pl = ast::procedural;

// All that the meaning of a literal date or time can depend on.
struct ClockAndStyle {
  static ClockAndStyle of(const Environment& env);
  bool operator==(const ClockAndStyle&) const = default;

  std::int64_t transaction_start;
  std::string zone;
  std::string date_style;
};

// What is kept of one between runs.
struct EmbeddedPlan {
  // The variable, or field of one, that a parameter stands for, and what it was like then.
  struct Use {
    bool operator==(const Use&) const = default;
    bool still_holds(const Variable& now) const {
      return now.present_type() == type &&
             (now.shape() == shape || (now.shape() && shape && *now.shape() == *shape));
    }
    // A plain field is read as the variable has it, whatever has become of its column.
    bool needs_present_columns() const { return !field || may_hold_rows((*shape)[*field].type.id); }
    Value value_in(const Variable& now, Arena& arena) const {
      return field ? now.field(*field) : now.get(arena);
    }

    pl::VariableId variable;
    std::optional<std::size_t> field;
    Type type;
    ShapePtr shape;
  };

  std::vector<Use> uses;
  catalog::CatalogPtr catalog;
  std::vector<std::string> search_path;
  std::uint64_t path_version = 0;
  std::optional<ClockAndStyle> read_by;  // If a literal depends on those.
  catalog::Oid bound_for = catalog::kNoOid;

  // Either a simple expression,
  std::optional<exec::ScalarExpression> expression;
  Type type;
  Type wanted;
  bool is_row_variable = false;  // It is just its one use, which may hold rows.
  bool is_whole_result = false;  // It is a call whose row keeps its own catalog.
  bool needs_view = false;
  bool is_plain = false;  // It needs no privilege, no view and no one clock, and has few uses.
  // It is plain, and goes unchecked into a variable. Neither that nor those it uses hold rows.
  bool assigns_scalar = false;
  bound::Statement statement;
  // or a query.
  PlannedQueryPtr planned;
  ShapePtr shape;
  catalog::Oid origin = catalog::kNoOid;  // As Variable::origin().
};
using EmbeddedPlanPtr = boost::local_shared_ptr<EmbeddedPlan>;  // It stays on one worker.
inline constexpr std::size_t kMostPlainUses = 6;

// What it runs in.
struct Surroundings {
  // Whether that is plainly the catalog for the next step. A volatile routine's is that of a new
  // view, and any other's is its caller's.
  bool goes_by(const catalog::Catalog* catalog) const {
    return catalog == env.frame().chosen_catalog() &&
           (!is_volatile || env.catalogs.is_current(catalog));
  }

  Environment& env;
  const pl::Program& program;
  std::span<Variable> variables;
  std::span<const catalog::Table> transition_tables;
  bool is_volatile = true;
};

struct TypedValue {
  Value value;
  Type type;
  // If it is just this one, which knows the domains and columns that the value omits.
  const Variable* variable = nullptr;
};

// What an expression that is just a variable or a call gives: rows of its own catalog, or of the
// one that they were made in.
enum class Reading : bool { kCarried, kAsSet };

// Nothing if it needs a query: if it is more than the SELECT of one plain expression. It may
// already have the `wanted` type, if that is set. Its bytes are in the context's arena.
std::optional<TypedValue> evaluate_simple(const Surroundings& around, const pl::Sql& sql,
                                          EmbeddedPlanPtr& kept, Type wanted,
                                          types::Context& context,
                                          Reading reading = Reading::kCarried);

// These two are the short way to that, for a plain plan that plainly still holds.
inline bool holds_plainly(const Surroundings& around, const EmbeddedPlan* plan,
                          const Type& wanted) {
  Environment& env = around.env;
  if (plan == nullptr || !plan->is_plain || plan->wanted != wanted ||
      plan->path_version != env.path_version() || !around.goes_by(plan->catalog.get()))
      [[unlikely]] {
    return false;
  }
  bool holds = true;
  for (const EmbeddedPlan::Use& use : plan->uses) {
    const Variable& variable = around.variables[use.variable];
    holds &= variable.present_type() == use.type && variable.shape() == use.shape &&
             (variable.goes_by(plan->catalog) || !use.needs_present_columns());
  }
  return holds;
}

// It takes its own pointer, since a call may replace the plan.
// NOLINTNEXTLINE(performance-unnecessary-value-param)
inline Value evaluate_plain(const Surroundings& around, EmbeddedPlanPtr plan,
                            types::Context& context) {
  alignas(Value) std::array<std::byte, sizeof(Value) * kMostPlainUses> room;  // Not cleared.
  auto* const parameters = reinterpret_cast<Value*>(room.data());
  for (Value* next = parameters; const EmbeddedPlan::Use& use : plan->uses) {
    *next++ = use.value_in(around.variables[use.variable], *context.arena);
  }
  return plan->expression->evaluate(parameters, context).copy_to(*context.arena);
}

ShapePtr shape_of(const Columns& columns);
catalog::Oid origin_of(const Columns& columns);

// Binds a query and runs nothing. Gives the shape of its rows, or null if it has none.
ShapePtr describe_query(const Surroundings& around, const pl::Sql& sql);

class EmbeddedStatement final : public exec::RowSource {
 public:
  // Any statement but a query has then done its work. For CALL, the one row has its arguments.
  EmbeddedStatement(const Surroundings& around, const pl::Sql& sql, EmbeddedPlanPtr& kept,
                    bound::Output output = bound::Output::kAsBound);
  ~EmbeddedStatement() override;

  const ShapePtr& shape() const { return shape_; }       // Null if it returns no rows.
  const EmbeddedPlanPtr& plan() const { return plan_; }  // Null unless it is a query.
  catalog::Oid origin() const { return plan_ ? plan_->origin : catalog::kNoOid; }
  const pl::Sql& sql() const { return sql_; }
  const Surroundings& surroundings() const { return around_; }  // While its call lasts.
  bool is_query() const { return !portal_; }
  bool changes_rows() const;
  bool only_reads() const;  // Its WITH changes none either.
  catalog::Oid called_procedure() const;

  exec::Batch next(std::size_t limit) override;
  // Lets go of its view. Nothing else may be asked of it afterwards.
  void end();
  // The same, before a query's first row, with the cursor taking over.
  void hand_over(Environment& env, Portal& cursor);
  // Given or changed, so far.
  std::uint64_t rows_handled() const;

 private:
  void start_query(const Surroundings& around, const pl::Sql& sql, const ast::QueryPtr& query,
                   EmbeddedPlanPtr& kept);
  void start_command(const Surroundings& around, const pl::Sql& sql);

  const Surroundings& around_;
  const pl::Sql& sql_;
  const bound::Output output_;
  EmbeddedPlanPtr plan_;
  ShapePtr shape_;
  absl::InlinedVector<Value, 8> parameters_;
  Arena arena_;
  std::optional<QueryRun> query_;
  std::unique_ptr<Portal> portal_;
  std::uint64_t rows_ = 0;
};

}  // namespace baton::sql::routines

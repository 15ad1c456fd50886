// Runs one expression or statement of a body, with the body's variables as its parameters.
#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <optional>
#include <span>

#include "sql/ast/procedural.h"
#include "sql/session/environment.h"
#include "sql/session/routines/variable.h"

namespace baton::sql::routines {

namespace pl = ast::procedural;

// What is kept of one between runs.
struct EmbeddedPlan;
using EmbeddedPlanPtr = std::shared_ptr<EmbeddedPlan>;

// What it runs in.
struct Surroundings {
  Environment& env;
  const pl::Program& program;
  std::span<const Variable> variables;
  std::span<const catalog::Table> transition_tables;
  bool is_volatile = true;
};

struct TypedValue {
  Value value;
  Type type;
};

// Nothing if it needs a query: if it is more than the SELECT of one plain expression. It may
// already have the `wanted` type, if that is set. Its bytes are in the arena.
std::optional<TypedValue> evaluate_simple(const Surroundings& around, const pl::Sql& sql,
                                          EmbeddedPlanPtr& kept, Type wanted, Arena& arena);

// Binds a query and runs nothing. Gives the shape of its rows, or null if it has none.
ShapePtr describe_query(const Surroundings& around, const pl::Sql& sql);

class EmbeddedStatement final : public exec::RowSource {
 public:
  // Any statement but a query has then done its work. For CALL, the one row has its arguments.
  EmbeddedStatement(const Surroundings& around, const pl::Sql& sql, EmbeddedPlanPtr& kept);
  ~EmbeddedStatement() override;

  const ShapePtr& shape() const { return shape_; }  // Null if it returns no rows.
  bool is_query() const { return !portal_; }
  bool changes_rows() const;
  catalog::Oid called_procedure() const;

  exec::Batch next(std::size_t limit) override;
  // Given or changed, so far.
  std::uint64_t rows_handled() const;

 private:
  void start_query(const Surroundings& around, const pl::Sql& sql, const ast::QueryPtr& query,
                   EmbeddedPlanPtr& kept);
  void start_command(const Surroundings& around, const pl::Sql& sql);

  EmbeddedPlanPtr plan_;
  ShapePtr shape_;
  absl::InlinedVector<Value, 8> parameters_;
  Arena arena_;
  std::optional<QueryRun> query_;
  std::unique_ptr<Portal> portal_;
  std::uint64_t rows_ = 0;
};

}  // namespace baton::sql::routines

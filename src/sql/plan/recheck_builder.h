// Works out a Recheck: it lists, from the bottom up, whatever lies below the operator that locks
// some tables and depends on their columns.
//
// That takes in a LATERAL item's conditions, computed columns and UNION ALL. Its aggregates, limits
// and function calls keep their rows, as other tables do, and as in PostgreSQL.
#pragma once

#include <span>

#include "catalog/catalog.h"
#include "sql/plan/node.h"

namespace baton::sql::plan {

class RecheckBuilder {
 public:
  // `rows` has the Scan::row of each table.
  RecheckBuilder(bound::Statement& statement, const catalog::Catalog& catalog, const RelPtr& input,
                 std::span<const ColumnId> rows);

  // To be planned in place of the one that was given.
  const RelPtr& input() const { return input_; }
  // The columns that the steps need from the row as it was.
  ColumnSet carried() const { return read_ - fresh_; }
  Recheck take() { return std::move(recheck_); }

 private:
  bool is_affected(const ExprPtr& expr) const;
  ExprPtr read_if_joined(const ExprPtr& expr);
  void compute(ColumnId column, const ExprPtr& expr);
  void require(const ExprPtr& condition);
  RelPtr walk_padded(const RelPtr& side, const ExprPtr& condition);
  RelPtr walk_join(const RelPtr& rel);
  ExprPtr define(const ExprPtr& expr);
  ExprPtr walk_branch(bound::SetOperation& operation, bool is_left);
  RelPtr walk_union(const RelPtr& rel);
  RelPtr walk(const RelPtr& rel);

  bound::Statement& statement_;
  const catalog::Catalog& catalog_;
  const ColumnSet rows_;
  RelPtr input_;
  Recheck recheck_;
  ColumnSet fresh_;     // Read or computed again.
  ColumnSet affected_;  // May differ from before.
  ColumnSet read_;
  ExprPtr joined_;             // On an outer join's padded side: whether that side still has a row.
  bool computes_all_ = false;  // That side reads no table, so it can gain a row that it lacked.
};

}  // namespace baton::sql::plan

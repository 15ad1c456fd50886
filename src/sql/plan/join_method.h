// Chooses how to join rows that are already planned with one more relation.
#pragma once

#include <map>
#include <vector>

#include "sql/plan/planner.h"

namespace baton::sql::plan {

// The right side of a join.
class JoinInput {
 public:
  // `request` has every column that is needed of it, and the filters that read it alone.
  JoinInput(Planner& planner, RelPtr rel, Request request);

  const ColumnSet& columns() const { return usage_.defined; }
  // It is lateral to whatever defines one of these.
  const ColumnSet& outer_references() const { return outer_references_; }
  bool is_invariant() const;

  const NodePtr& alone();
  // `implied` may be applied or not.
  NodePtr in_order(const std::vector<SortKey>& order, double goal, const Conditions& implied);
  // With the join's conditions as more filters, to be run for each left row.
  const NodePtr& given(const Conditions& conditions);
  // Whether an index could make given() cheap.
  bool is_table() const;
  // The same for a relation with joins of its own, which takes longer to plan.
  bool has_indexed_table() const;

 private:
  Planner& planner_;
  RelPtr rel_;
  Request request_;
  bound::Usage usage_;
  ColumnSet outer_references_;
  std::map<Conditions, NodePtr> plans_;
};

struct JoinStep {
  bound::JoinKind kind;  // Not kRight.
  NodePtr left;
  JoinInput& right;
  Conditions conditions;
  ColumnSet needed;
};

// `matches` is for each left row.
double joined_rows(bound::JoinKind kind, double left_rows, double matches, double right_rows);

// Every way to do it that is worth comparing. There is at least one.
std::vector<NodePtr> join_methods(Planner& planner, const JoinStep& step);

}  // namespace baton::sql::plan

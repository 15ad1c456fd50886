// Which of a row's conditions is tested first.
//
// One condition often guards another that would fail, as a test of a tag guards a cast. Those that
// are harmless come first. Among the rest the order is PostgreSQL's, by how many calls each makes,
// so what succeeds there does here.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "sql/plan/conditions.h"

namespace baton::sql::plan {

// An error tells of a row even if it shows no value, since it may come only for rows that pass an
// earlier test. So a condition may meet hidden rows of `columns` only after these parts of it,
// which read none of them, have been evaluated without an error. Nothing if that is not enough.
std::optional<std::vector<ExprPtr>> parts_to_try_first(const ExprPtr& condition,
                                                       const ColumnSet& columns);

// Whether it may be evaluated where the statement as written would not evaluate it.
bool cannot_fail(const Expr& expr);

Conditions in_order_of_testing(Conditions conditions);

// Their AND, in that order. Null for none.
ExprPtr all_of(Conditions conditions);

// The same, for a caller that orders some conditions many times.
class ConditionOrder {
 public:
  Conditions sort(Conditions conditions);

 private:
  absl::flat_hash_map<ExprPtr, std::pair<bool, double>> ranks_;
};

}  // namespace baton::sql::plan

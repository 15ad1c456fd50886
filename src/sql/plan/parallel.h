// Rewrites a plan to use several cores, with Exchange steps between fragments that each run once
// for every piece of their input. It is done for each run, since it depends on parameters and
// settings.
//
// Invariant: the result keeps every order that the plan promises, and does not depend on which core
// runs which piece.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "sql/plan/node.h"

namespace baton::sql::plan {

// It points into the plan that it was made from.
struct ParallelPlan {
  const Node& root_of(const SubqueryPlan& subquery) const {
    const auto found = subqueries.find(&subquery);
    return found != subqueries.end() ? *found->second : *subquery.root;
  }

  NodePtr root;
  absl::flat_hash_map<const SubqueryPlan*, NodePtr> subqueries;
};

struct SplitOptions {
  unsigned cores;
  bool forced;
  // About how many entries a scan reads with this run's parameters.
  absl::FunctionRef<double(const TableScan&)> count_entries;
  // The inputs that such a run reads, in order.
  absl::FunctionRef<std::vector<std::size_t>(const Pruning&)> select_inputs;
};

bool is_worth_splitting(const Plan& plan);
// `root` is the plan's, or stands for it.
ParallelPlan split_plan(const Plan& plan, const NodePtr& root, const SplitOptions& options);

// An Append of only those partitions that this run reads. Null if that cannot be known yet, or if
// the node has nothing to prune by.
NodePtr with_partitions_pruned(const Node& append, const SplitOptions& options);

}  // namespace baton::sql::plan

// The planner's inner workings. It makes one pass from the top down: each operator tells its input
// what it wants in a Request, which is how filters sink, columns are pruned, and an index's order
// and a LIMIT reach a scan.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <limits>
#include <span>
#include <vector>

#include "sql/plan/estimator.h"
#include "sql/plan/node.h"
#include "sql/plan/stack_limit.h"

namespace baton::sql::plan {

inline constexpr double kAllRows = std::numeric_limits<double>::infinity();
inline constexpr double kMostRowsHeldBack = 1000;  // By an Attempt.

struct Request {
  // For an input that is read to its end, in any order, with no filter.
  static Request of(ColumnSet columns) { return {.needed = std::move(columns)}; }

  ColumnSet needed;            // The node gives at least those of these that the operator has.
  Conditions filters;          // The node must apply them. None is volatile.
  std::vector<SortKey> order;  // Worth having. The caller sorts if it does not get it.
  double goal = kAllRows;      // How many rows, in that order, the caller is likely to read.
};

bool is_sorted_by(const Node& node, std::span<const SortKey> keys);
ColumnSet columns_of(std::span<const SortKey> keys);

// Those of which it shows how far they are read.
struct VolatileCtes {
  bool are_read_by(const bound::Rel& query) const;

  std::vector<bound::CteId> ids;
};

class Planner {
 public:
  // Of CTEs that each read the one before, no more than `most_links` are planned as one query.
  Planner(Plan& plan, const txn::View& view, std::size_t most_links)
      : plan_(plan), estimator_(plan, view, plan.statistics), most_links_(most_links) {}

  void plan_statement();
  NodePtr plan(const RelPtr& rel, Request request);
  // For an input that has a plan already. Null once the statement has had enough such trials.
  NodePtr try_another_plan(const RelPtr& rel, Request request);
  NodePtr on_trial(absl::FunctionRef<NodePtr()> make);
  NodePtr plan_sorted(const RelPtr& rel, Request request, const std::vector<SortKey>& keys);

  bound::Statement& statement() const { return plan_.statement; }
  const catalog::Catalog& catalog() const { return *plan_.catalog; }
  Estimator& estimator() { return estimator_; }
  ConditionOrder& condition_order() { return condition_order_; }
  // How often the part that is being planned will run: more than once in a recursive step.
  double expected_runs() const { return expected_runs_; }

  // Whether a plan must allow for bad luck. It need not if it will be given up when that comes.
  bool must_allow_for_risk() {
    has_met_risk_ = true;
    return !is_hopeful_;
  }

  // The column that holds `expr`: its own if it is one, or else a new one, added to `computed`.
  ColumnId column_for(const ExprPtr& expr, std::vector<NamedExpr>& computed) const;
  // Gives the input's `kept` columns, then `computed`.
  NodePtr project(NodePtr input, const ColumnSet& kept, std::span<const NamedExpr> computed) const;
  NodePtr filter(NodePtr input, Conditions conditions, const ColumnSet& needed);

  // Whether two runs of a tree in one statement can differ through anything but its own columns'
  // values: it is volatile, or reads a CTE that is computed again.
  bool is_unrepeatable(const bound::Usage& usage) const;

  // Whether a filter or an order on the relation reaches scans of indexed tables, and only those.
  // Through groups, that may hold only for a filter on a grouping's keys, and through joins only
  // for one on one side.
  enum class Through : std::uint8_t { kRows, kGroups, kJoins };
  bool reads_indexed_tables(const bound::Rel& rel, Through through = Through::kRows) const;

  // In key_lists.cpp. Returns whether it added any.
  bool add_implied_lists(const bound::Scan& scan, Conditions& filters);

  // What its subqueries that read the row cost, for so many rows.
  double subquery_cost(const Expr& expr, double rows);

  // An order may name a column that is computed above a scan, for an index on that expression.
  const Expr* computed_sort_key(ColumnId column) const;

  // Keeps a stored expression's constants for as long as the plan.
  void keep(Arena constants) const { plan_.constants.push_back(std::move(constants)); }
  // Those that have been bound, by the scan's row column, its table and their text.
  mutable absl::flat_hash_map<std::tuple<ColumnId, catalog::Oid, types::TypeId, std::string>,
                              ExprPtr>
      stored_expressions;

 private:
  struct CteUse {
    const bound::Cte* definition = nullptr;  // Null for a recursive query's last round.
    bool inlined = false;
    std::size_t links = 0;  // Inlined ones, from this one down.
    bool varies = false;
    double rows = 10;
  };

  NodePtr plan_tree(const RelPtr& rel, ColumnSet needed, double goal);
  std::vector<SortKey> order_below(std::vector<SortKey> order, std::span<const NamedExpr> computed);
  NodePtr plan_if_sorted(const RelPtr& rel, Request request);
  NodePtr plan_first_rows(const bound::Limit& limit, const Request& request, bool is_wary);
  NodePtr plan_partly_sorted(const bound::Limit& limit, const Request& request);

  // attempts.cpp. `node` gives a few rows, and is what `make` gives for `rel`. This adds an Attempt
  // if another plan might be far quicker, or far safer. `make` is told if no early stop may be
  // expected.
  NodePtr with_attempt(const bound::Rel& rel, NodePtr node,
                       absl::FunctionRef<NodePtr(bool is_wary)> make);

  // plan_subquery.cpp
  void plan_subqueries(const Node& node, double share = 1);
  void plan_subquery(const Expr& expr, double uses);
  NodePtr plan_single_run(const Expr& expr);
  NodePtr plan_all_groups(const bound::Subquery& subquery, SubqueryPlan::Grouped& grouped);
  std::optional<SubqueryPlan::Grouped> plan_grouped(const bound::Subquery& subquery,
                                                    const SubqueryPlan& single, double uses);
  std::optional<SubqueryPlan> hash_exists(const RelPtr& query, const ColumnSet& outer);

  NodePtr plan_op(const bound::Values& values, Request request);
  NodePtr plan_op(const bound::ExternalRows& rows, Request request);
  NodePtr plan_op(const bound::ExpandSets& expand, Request request);
  NodePtr plan_op(const bound::Filter& filter, Request request);
  NodePtr plan_hiding_scan(const bound::Filter& plain, const Request& request);
  NodePtr plan_hiding(const bound::Filter& filter, Request request);
  NodePtr plan_op(const bound::Compute& compute, Request request);
  NodePtr plan_op(const bound::Sort& sort, Request request);
  NodePtr plan_op(const bound::Limit& limit, Request request);

  // plan_scan.cpp
  NodePtr plan_op(const bound::Scan& scan, Request request);

  // plan_past.cpp
  NodePtr plan_past(const bound::ExpandSets& rows, Request request);

  // key_lists.cpp
  NodePtr plan_key_list(const bound::Scan& scan, const Request& request);

  // plan_partitions.cpp
  NodePtr plan_partitions(const bound::Scan& scan, Request request);
  const bound::Scan& scan_of_partition(const bound::Scan& parent, catalog::Oid partition);

  // plan_join.cpp
  NodePtr plan_op(const bound::Join& join, Request request);

  // plan_group.cpp
  NodePtr plan_op(const bound::Aggregate& aggregate, Request request);
  NodePtr plan_op(const bound::Window& window, Request request);
  NodePtr plan_op(const bound::Distinct& distinct, Request request);

  // plan_combine.cpp
  NodePtr plan_op(const bound::SetOperation& operation, Request request);
  NodePtr plan_op(const bound::With& with, Request request);
  NodePtr plan_op(const bound::CteScan& scan, Request request);
  NodePtr plan_op(const bound::Recursive& recursive, Request request);

  // plan_write.cpp
  NodePtr plan_op(const bound::Lock& lock, Request request);
  NodePtr plan_op(const bound::Modify& written, Request request);
  const bound::Modify* with_implied_arbiters(const bound::Modify* written);
  void note_written(const catalog::Table& table);

  Plan& plan_;
  Estimator estimator_;
  ConditionOrder condition_order_;
  const std::size_t most_links_;
  StackLimit stack_;
  double expected_runs_ = 1;
  std::size_t subqueries_numbered_ = 0;
  int orders_on_trial_ = 0;
  std::size_t operators_on_trial_ = 0;
  bool is_hopeful_ = false;
  bool has_met_risk_ = false;
  bool in_cte_ = false;
  bool in_union_ = false;
  bool in_partitions_ = false;
  bool modifies_ = false;
  absl::flat_hash_map<bound::CteId, CteUse> ctes_;
  VolatileCtes volatile_ctes_;
  absl::flat_hash_map<ColumnId, ExprPtr> computed_sort_keys_;
  absl::flat_hash_map<RelPtr, double> subquery_costs_;
  absl::flat_hash_map<RelPtr, double> grouped_costs_;
};

// row_number, rank or dense_rank.
bool is_rank(const bound::WindowCall& call);

NodePtr make_node(Node&& node);
NodePtr make_node(const Node& node);

// A node with its input's columns and order, which adds `row_cost` for each of its rows.
Node passing(Step step, NodePtr input, double row_cost = 0);

// The input itself if there is no condition.
NodePtr gated(NodePtr input, ExprPtr condition);

NodePtr sort(NodePtr input, std::vector<SortKey> keys, const ColumnSet& needed, double goal);

// Those of `columns` that are needed, in the same order.
std::vector<ColumnId> keep_needed(std::span<const ColumnId> columns, const ColumnSet& needed);

// Moves the filters at the top of a subquery into `conditions`, and returns what lies below them.
// Null if a condition cannot be put in its terms.
RelPtr lift_conditions(RelPtr query, Conditions& conditions);

// Turns IN, EXISTS and NOT EXISTS in WHERE into joins where it can. It adds to `ctes`.
RelPtr unnest_subqueries(const RelPtr& rel, bound::Statement& statement, VolatileCtes& ctes);

txn::Reveals what_count_reveals(const Plan& plan);

}  // namespace baton::sql::plan

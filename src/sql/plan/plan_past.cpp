// Plans baton_rows_at(). The table as it is now stands in for the past one, but only for estimates.
#include <algorithm>

#include "sql/bound/routine_call.h"
#include "sql/plan/planner.h"

namespace baton::sql::plan {
namespace {

constexpr double kCostOfPastRun = 1500;

// Users' types and functions, and the names of objects, may be others in the past. A domain is only
// its base type, unless a call checks it.
bool is_timeless(const Expr& expr) {
  const auto* call = expr.as<bound::Call>();
  const types::TypeId type = expr.type.id;
  const types::TypeId scalar = types::is_array(type) ? types::element_of(type) : type;
  return raw(type) < catalog::kFirstUserOid && !types::is_record(scalar) &&
         !types::is_object_id(scalar) && expr.as<bound::Subquery>() == nullptr &&
         expr.as<bound::Let>() == nullptr &&
         (call == nullptr ||
          (!call->function->needs_session && bound::called_routine(expr) == catalog::kNoOid)) &&
         std::ranges::all_of(expr.args, [](const ExprPtr& arg) { return is_timeless(*arg); });
}

// With a parameter for each value that comes from outside the `own` columns.
ExprPtr with_past_arguments(const ExprPtr& expr, const ColumnSet& own,
                            std::vector<ExprPtr>& arguments) {
  const auto* column = expr->as<bound::ColumnRef>();
  if (expr->as<bound::Parameter>() != nullptr || (column != nullptr && !own.contains(column->id))) {
    arguments.push_back(expr);
    return bound::make_expr(bound::Parameter{static_cast<std::uint32_t>(arguments.size() - 1)},
                            expr->type.base());
  }
  std::vector<ExprPtr> args;
  args.reserve(expr->args.size());
  for (const ExprPtr& arg : expr->args) {
    args.push_back(with_past_arguments(arg, own, arguments));
  }
  return bound::make_expr(expr->node, expr->type.base(), std::move(args));
}

// Its live columns have those ids.
RelPtr present_scan(const catalog::Table& table, std::span<const ColumnId> live,
                    bound::Statement& statement) {
  bound::Scan scan{.table = &table, .row = statement.add_column(types::TypeId::kBytea)};
  for (std::size_t next = 0; const catalog::Column& column : table.columns) {
    scan.columns.push_back(column.dropped ? statement.add_column(column.type) : live[next++]);
  }
  return bound::make_rel(std::move(scan));
}

}  // namespace

NodePtr Planner::plan_past(const bound::ExpandSets& rows, Request request) {
  const catalog::Table& table = *rows.past_of;
  const bound::SetCall& call = rows.calls.front();
  const ColumnSet own(call.columns);
  const ColumnSet needed = request.needed | columns_of(request.filters);
  const bool has_own_order = own.contains(columns_of(request.order)) &&
                             std::ranges::all_of(request.order, [&](const SortKey& key) {
                               return is_timeless(*statement().reference(key.column));
                             });
  Request inner{.needed = needed};
  if (has_own_order) {
    inner.order = request.order;
    inner.goal = request.goal;
  }
  Conditions others;
  for (const ExprPtr& condition : request.filters) {
    (is_timeless(*condition) ? inner.filters : others).push_back(condition);
  }

  Node node{.columns = keep_needed(call.columns, needed)};
  if (table.is_populated) {
    const NodePtr present =
        plan(plan_.rewritten.emplace_back(present_scan(table, call.columns, statement())), inner);
    node.estimate = present->estimate;
    if (is_sorted_by(*present, inner.order) && needed.contains(columns_of(inner.order))) {
      node.order = inner.order;
    }
  }
  node.estimate.startup += kCostOfPastRun;
  node.estimate.total += kCostOfPastRun;
  const double passing_rows = node.estimate.rows * estimator_.selectivity(others);

  PastScan scan{.table = &table, .snapshot = call.call->args.back(), .goal = inner.goal};
  for (std::size_t next = 0; const catalog::ColumnPosition position : table.live_columns()) {
    if (needed.contains(call.columns[next++])) {
      scan.positions.push_back(position);
    }
  }
  for (const ExprPtr& condition : inner.filters) {
    scan.conditions.push_back(with_past_arguments(condition, own, scan.arguments));
  }
  node.step = std::move(scan);
  Node filtered = *filter(make_node(std::move(node)), std::move(request.filters), request.needed);
  filtered.estimate.rows = passing_rows;
  return make_node(std::move(filtered));
}

}  // namespace baton::sql::plan

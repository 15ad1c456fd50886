// Plans set operations and CTEs.
#include <algorithm>
#include <utility>

#include "sql/plan/cost.h"
#include "sql/plan/movable_conditions.h"

namespace baton::sql::plan {
namespace {

constexpr double kAssumedRecursionRounds = 10;

// The query with its columns under other names.
[[gnu::noinline]] RelPtr renamed(const bound::Query& query, std::span<const ColumnId> names,
                                 const bound::Statement& statement) {
  bound::Compute compute{query.rel};
  for (std::size_t i = 0; i < names.size(); ++i) {
    compute.columns.push_back(
        {names[i], make_expr(bound::ColumnRef{query.columns[i]}, statement.type_of(names[i]))});
  }
  return make_rel(std::move(compute));
}

// A chain of UNIONs becomes one list, so that its length does not nest the plan.
void collect_branches(const bound::Query& query, bool all, std::vector<const bound::Query*>& out) {
  const auto* inner = query.rel->as<bound::SetOperation>();
  if (inner != nullptr && inner->kind == bound::SetKind::kUnion && (inner->all || !all) &&
      inner->columns == query.columns) {
    collect_branches(inner->left, all, out);
    collect_branches(inner->right, all, out);
  } else {
    out.push_back(&query);
  }
}

NodePtr append(std::vector<NodePtr> inputs, const std::vector<ColumnId>& columns) {
  Estimate estimate{0, inputs.front()->estimate.startup, 0};
  for (const NodePtr& input : inputs) {
    estimate.rows += input->estimate.rows;
    estimate.total += input->estimate.total;
  }
  return make_node({Append{}, std::move(inputs), columns, estimate});
}

NodePtr merge(std::vector<NodePtr> inputs, const std::vector<ColumnId>& columns,
              const Request& request) {
  Estimate estimate{0, 0, 0};
  for (NodePtr& input : inputs) {
    input = sort(input, request.order, ColumnSet(columns), request.goal);
    estimate.rows += input->estimate.rows;
    estimate.startup += input->estimate.startup;
    estimate.total += input->estimate.total + input->estimate.rows * cost::kHashInsert;
  }
  return make_node({MergeAppend{}, std::move(inputs), columns, estimate, request.order});
}

}  // namespace

NodePtr Planner::plan_op(const bound::SetOperation& operation, Request request) {
  const bool is_union = operation.kind == bound::SetKind::kUnion;
  if (!is_union || !operation.all) {
    const ColumnSet compared(operation.columns);
    Conditions early = take_movable(request.filters, [&](const ExprPtr& each) {
      return treats_equals_alike(*each, compared) && (is_union || takes_any_row(each, compared));
    });
    if (!request.filters.empty()) {
      return filter(plan_op(operation, {.needed = compared, .filters = std::move(early)}),
                    std::move(request.filters), request.needed);
    }
    request.filters = std::move(early);
  }
  std::vector<const bound::Query*> branches{&operation.left, &operation.right};
  if (is_union) {
    branches.clear();
    collect_branches(operation.left, operation.all, branches);
    collect_branches(operation.right, operation.all, branches);
  }
  Request below{.needed = ColumnSet(operation.columns), .filters = std::move(request.filters)};
  if (is_union && operation.all) {
    below.needed = request.needed;
    below.goal = request.order.empty() ? request.goal : kAllRows;
  }
  std::vector<NodePtr> inputs;
  std::vector<NodePtr> sorted_inputs;
  const bool may_merge = is_union && operation.all && !request.order.empty() &&
                         ColumnSet(operation.columns).contains(columns_of(request.order));
  bool any_streams = false;
  const bool was_in_union = std::exchange(in_union_, true);
  for (const bound::Query* branch : branches) {
    const RelPtr rows = renamed(*branch, operation.columns, statement());
    inputs.push_back(plan(rows, below));
    if (may_merge) {
      const Request ordered{below.needed | columns_of(request.order), below.filters, request.order,
                            request.goal};
      const NodePtr streaming = plan_if_sorted(rows, ordered);
      any_streams |= streaming != nullptr;
      sorted_inputs.push_back(streaming ? streaming : inputs.back());
    }
  }
  in_union_ = was_in_union;
  std::vector<ColumnId> columns = keep_needed(operation.columns, below.needed);
  if (any_streams && below.needed.contains(columns_of(request.order))) {
    return cheaper(append(std::move(inputs), columns),
                   merge(std::move(sorted_inputs), columns, request), request);
  }
  if (is_union) {
    NodePtr all = append(std::move(inputs), columns);
    return operation.all ? all : make_node(passing(Distinct{columns}, all, cost::kHashInsert));
  }
  const double rows = inputs[0]->estimate.rows;
  const ColumnId side = statement().add_column(types::TypeId::kBool, "side");
  for (const bool right : {false, true}) {
    const NamedExpr mark{side, constant(types::Value::of_bool(right), types::TypeId::kBool)};
    inputs[right] = project(inputs[right], below.needed, {&mark, 1});
  }
  columns.push_back(side);
  const NodePtr both = append(std::move(inputs), columns);
  return make_node({SetCompare{operation.kind, operation.all},
                    {both},
                    operation.columns,
                    blocking(both->estimate, cost::kHashInsert, rows)});
}

NodePtr Planner::plan_op(const bound::With& with, Request request) {
  bound::Usage readers = usage_of(*with.input);
  for (const bound::Cte& cte : with.ctes) {
    readers.add(*cte.query.rel);
  }
  With step;
  std::vector<NodePtr> kept;
  for (const bound::Cte& cte : with.ctes) {
    bound::Usage usage = usage_of(*cte.query.rel);
    usage.read.add(cte.query.columns);
    const auto scans = std::ranges::count(readers.cte_scans, cte.id);
    std::size_t links = 0;
    for (const bound::CteId read : usage.cte_scans) {
      const auto found = ctes_.find(read);
      links = std::max(links, found != ctes_.end() ? found->second.links : 0);
    }
    CteUse use{.definition = &cte,
               .inlined = scans <= 1 && !usage.is_volatile && links < most_links_ &&
                          cte.materialize != bound::Materialize::kAlways};
    use.links = use.inlined ? links + 1 : 0;
    usage.is_volatile = false;
    use.varies = !usage.free().empty() || is_unrepeatable(usage);
    if (!use.inlined) {
      const bool was_in_cte = std::exchange(in_cte_, true);
      kept.push_back(plan(cte.query.rel, Request::of(ColumnSet(cte.query.columns))));
      in_cte_ = was_in_cte;
      use.rows = kept.back()->estimate.rows;
      step.ctes.push_back({cte.id, cte.name, cte.query.columns, use.varies, usage.modifies});
    }
    ctes_[cte.id] = use;
  }
  NodePtr input = plan(with.input, std::move(request));
  if (kept.empty()) {
    return input;
  }
  Node node = passing(std::move(step), std::move(input));
  for (NodePtr& cte : kept) {
    node.estimate.total += cte->estimate.total;
    node.inputs.push_back(std::move(cte));
  }
  return make_node(std::move(node));
}

NodePtr Planner::plan_op(const bound::CteScan& scan, Request request) {
  const CteUse use = ctes_.at(scan.cte);
  if (use.inlined) {
    return plan(renamed(use.definition->query, scan.columns, statement()), std::move(request));
  }
  for (std::size_t i = 0; use.definition != nullptr && i < scan.columns.size(); ++i) {
    estimator_.note_stored(scan.columns[i], use.definition->query.columns[i], use.rows);
  }
  NodePtr node =
      make_node({CteScan{scan.cte, use.definition != nullptr ? use.definition->name : ""},
                 {},
                 scan.columns,
                 {use.rows, 0, use.rows * cost::kExpression}});
  return filter(std::move(node), std::move(request.filters), request.needed);
}

NodePtr Planner::plan_op(const bound::Recursive& recursive, Request request) {
  const NodePtr start = plan(recursive.start.rel, Request::of(ColumnSet(recursive.start.columns)));
  ctes_[recursive.id] = {.varies = true, .rows = start->estimate.rows * kAssumedRecursionRounds};
  const double outer_runs = std::exchange(expected_runs_, kAssumedRecursionRounds);
  const NodePtr step = plan(recursive.step.rel, Request::of(ColumnSet(recursive.step.columns)));
  expected_runs_ = outer_runs;
  const Estimate estimate{start->estimate.rows + step->estimate.rows * kAssumedRecursionRounds,
                          start->estimate.startup,
                          start->estimate.total + step->estimate.total * kAssumedRecursionRounds};
  return filter(make_node({Recursive{&recursive}, {start, step}, recursive.columns, estimate}),
                std::move(request.filters), request.needed);
}

}  // namespace baton::sql::plan

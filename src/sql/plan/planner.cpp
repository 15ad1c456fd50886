// The planner's entry points, its shared helpers, and the operators that need no choices.
#include "sql/plan/planner.h"

#include <algorithm>
#include <utility>

#include "runtime/task.h"
#include "sql/plan/cost.h"

namespace baton::sql::plan {
namespace {

constexpr double kDefaultSetRows = 100;

// Each order that is tried plans its input once more, so nested ones multiply.
constexpr int kMostOrdersOnTrial = 3;
constexpr std::size_t kMostOperatorsOnTrial = 20000;

// A rank depends only on the rows up to its own. So if the first `count` in the window's order are
// all that is wanted, it needs only those and their ties. `rel` is what a Sort by `keys` reads.
RelPtr rank_only_first(const RelPtr& rel, std::span<const SortKey> keys, const ExprPtr& count) {
  if (rel->as<bound::Compute>() != nullptr) {
    return map_inputs(rel,
                      [&](const RelPtr& input) { return rank_only_first(input, keys, count); });
  }
  const auto* window = rel->as<bound::Window>();
  if (window == nullptr || !window->partition.empty() || window->order.empty() ||
      std::ranges::mismatch(window->order, keys).in1 != window->order.end() ||
      !std::ranges::all_of(window->calls, is_rank) || usage_of(*window->input).is_volatile) {
    return rel;
  }
  return map_inputs(rel, [&](const RelPtr& input) {
    return make_rel(bound::Limit{make_rel(bound::Sort{input, window->order}), count, nullptr,
                                 columns_of(window->order).list()});
  });
}

ExprPtr true_once_evaluated(const ExprPtr& value) {
  constexpr types::TypeId kBool = types::TypeId::kBool;
  return is_not_null(make_expr(bound::IsNull{}, kBool, {value}));
}

// A Node is large, and the planner's stack holds the frames of every operator above the current
// one. So the commonest operators make theirs in calls that are not inlined.
[[gnu::noinline]] NodePtr with_order(const NodePtr& node, const std::vector<SortKey>& order) {
  Node renamed = *node;
  renamed.order = order;
  return make_node(std::move(renamed));
}

}  // namespace

bool is_sorted_by(const Node& node, std::span<const SortKey> keys) {
  return keys.size() <= node.order.size() &&
         std::equal(keys.begin(), keys.end(), node.order.begin());
}

ColumnSet columns_of(std::span<const SortKey> keys) {
  ColumnSet columns;
  for (const SortKey& key : keys) {
    columns.add(key.column);
  }
  return columns;
}

NodePtr make_node(const Node& node) { return make_node(Node(node)); }

NodePtr make_node(Node&& node) {
  node.estimate.rows = std::clamp(node.estimate.rows, 1.0, 1e30);
  return std::make_shared<const Node>(std::move(node));
}

Node passing(Step step, NodePtr input, double row_cost) {
  Node node{std::move(step), {}, input->columns, input->estimate, input->order};
  node.estimate.total += node.estimate.rows * row_cost;
  node.inputs.push_back(std::move(input));
  return node;
}

[[gnu::noinline]] NodePtr gated(NodePtr input, ExprPtr condition) {
  return condition ? make_node(passing(Gate{std::move(condition)}, std::move(input))) : input;
}

NodePtr sort(NodePtr input, std::vector<SortKey> keys, const ColumnSet& needed, double goal) {
  if (is_sorted_by(*input, keys)) {
    return input;
  }
  const double startup = cost_of(*input, Request{.order = keys, .goal = goal});
  Node node = passing(Sort{keys, goal}, std::move(input));
  node.columns = keep_needed(node.columns, needed);
  node.estimate.startup = startup;
  node.estimate.total = startup + node.estimate.rows * cost::kExpression;
  node.order = std::move(keys);
  return make_node(std::move(node));
}

std::vector<ColumnId> keep_needed(std::span<const ColumnId> columns, const ColumnSet& needed) {
  std::vector<ColumnId> kept;
  std::ranges::copy_if(columns, std::back_inserter(kept),
                       [&](ColumnId id) { return needed.contains(id); });
  return kept;
}

void Planner::plan_statement() {
  ColumnSet needed;
  for (const bound::OutputColumn& column : statement().output) {
    needed.add(column.id);
  }
  plan_.root =
      plan_tree(statement().root, std::move(needed), statement().wanted_rows.value_or(kAllRows));
  if (modifies_ && statement().returns_rows) {
    // A client that stops reading must not leave the change half made.
    plan_.root = make_node(passing(Materialize{}, plan_.root));
  }
  plan_subqueries(*plan_.root);
}

NodePtr Planner::plan_tree(const RelPtr& rel, ColumnSet needed, double goal) {
  const RelPtr unnested = unnest_subqueries(rel, statement(), volatile_ctes_);
  if (unnested != rel) {
    plan_.rewritten.push_back(unnested);
  }
  return plan(unnested, {.needed = std::move(needed), .goal = goal});
}

// The same order in terms of a Compute's input, or nothing if no index could give it.
std::vector<SortKey> Planner::order_below(std::vector<SortKey> order,
                                          std::span<const NamedExpr> computed) {
  for (SortKey& key : order) {
    const auto found = std::ranges::find(computed, key.column, &NamedExpr::id);
    if (found == computed.end()) {
      continue;
    }
    const auto* source = found->expr->as<bound::ColumnRef>();
    if (source == nullptr) {
      computed_sort_keys_[key.column] = found->expr;
    } else if (same_ordering(found->expr->type, statement().type_of(source->id))) {
      key.column = source->id;
    } else {
      return {};
    }
  }
  return order;
}

const Expr* Planner::computed_sort_key(ColumnId column) const {
  const auto found = computed_sort_keys_.find(column);
  return found != computed_sort_keys_.end() ? found->second.get() : nullptr;
}

bool Planner::reads_indexed_tables(const bound::Rel& rel, Through through) const {
  if (const auto* scan = rel.as<bound::Scan>()) {
    const bool may_join_by_ctid = through != Through::kRows && statement().hashes_rows;
    return !scan->table->indexes.empty() || !scan->table->virtual_keys.empty() || may_join_by_ctid;
  }
  if (const auto* sets = rel.as<bound::ExpandSets>(); sets != nullptr && sets->past_of != nullptr) {
    return !sets->past_of->indexes.empty();
  }
  if (const auto* scan = rel.as<bound::CteScan>()) {
    const auto use = ctes_.find(scan->cte);
    return use != ctes_.end() && use->second.inlined &&
           reads_indexed_tables(*use->second.definition->query.rel, through);
  }
  if (const auto* join = rel.as<bound::Join>(); join != nullptr && through == Through::kJoins) {
    return reads_indexed_tables(*join->left, through) ||
           reads_indexed_tables(*join->right, through);
  }
  const auto* operation = rel.as<bound::SetOperation>();
  const bool groups = rel.as<bound::Distinct>() != nullptr ||
                      (through == Through::kJoins && rel.as<bound::Window>() != nullptr) ||
                      rel.as<bound::Aggregate>() != nullptr || rel.as<bound::Sort>() != nullptr ||
                      operation != nullptr;
  bool does =
      rel.as<bound::Filter>() != nullptr || rel.as<bound::Compute>() != nullptr ||
      (operation != nullptr && operation->kind == bound::SetKind::kUnion && operation->all) ||
      (through != Through::kRows && groups);
  for_each_input(
      rel, [&](const RelPtr& input) { does = does && reads_indexed_tables(*input, through); });
  return does;
}

NodePtr Planner::try_another_plan(const RelPtr& rel, Request request) {
  return on_trial([&] { return plan(rel, std::move(request)); });
}

NodePtr Planner::on_trial(absl::FunctionRef<NodePtr()> make) {
  if (orders_on_trial_ == kMostOrdersOnTrial || operators_on_trial_ > kMostOperatorsOnTrial) {
    return nullptr;
  }
  ++orders_on_trial_;
  NodePtr node = make();
  --orders_on_trial_;
  return node;
}

// Null unless the first rows come in that order without all being read.
NodePtr Planner::plan_if_sorted(const RelPtr& rel, Request request) {
  const std::vector<SortKey> order = request.order;
  NodePtr node = order.empty() || request.goal == kAllRows
                     ? nullptr
                     : try_another_plan(rel, std::move(request));
  if (!node) {
    return nullptr;
  }
  const bool streams = 2 * node->estimate.startup < node->estimate.total;
  return streams && is_sorted_by(*node, order) ? node : nullptr;
}

// If an index gives the order of a Sort's first key, only the rows up to the limit, and those that
// tie with the last, need sorting.
NodePtr Planner::plan_partly_sorted(const bound::Limit& limit, const Request& request) {
  const auto* sorted = limit.input->as<bound::Sort>();
  if (sorted == nullptr || sorted->keys.size() < 2) {
    return nullptr;
  }
  bound::Usage usage = usage_of(*sorted->input);
  for (const ExprPtr& clause : {limit.count, limit.offset}) {
    usage.is_volatile |= clause && usage_of(*clause).is_volatile;
  }
  const SortKey& first = sorted->keys.front();
  const NodePtr rows =
      usage.is_volatile
          ? nullptr
          : plan_if_sorted(sorted->input,
                           {request.needed | columns_of(sorted->keys), {}, {first}, request.goal});
  if (!rows) {
    return nullptr;
  }
  Node tied = passing(Limit{limit.count, limit.offset, {first.column}, true}, rows);
  double groups = estimator_.group_count({&first.column, 1}, rows->estimate.rows);
  // A condition on the key leaves fewer of its values.
  const Node* source = rows.get();
  while (!source->inputs.empty()) {
    source = &source->input();
  }
  if (const auto* scan = source->as<TableScan>(); scan != nullptr && !source->order.empty()) {
    const ColumnId key = source->order[0].column;
    Conditions on_key = scan->key_conditions;
    take_if(on_key, [&](const bound::Usage& read) { return !read.read.contains(key); });
    groups = std::clamp(
        estimator_.group_count({&key, 1}, kAllRows) * estimator_.selectivity(on_key), 1.0, groups);
  }
  const double ties = rows->estimate.rows / groups;
  tied.estimate.total = cost_of(*rows, Request{.goal = request.goal + ties});
  tied.estimate.rows = std::min(rows->estimate.rows, request.goal + ties);
  return sort(make_node(std::move(tied)), sorted->keys, request.needed, request.goal);
}

NodePtr Planner::plan(const RelPtr& rel, Request request) {
  stack_.check();
  runtime::yield_point();
  operators_on_trial_ += orders_on_trial_ != 0 ? 1 : 0;
  return std::visit([&](const auto& op) { return plan_op(op, std::move(request)); }, rel->node);
}

NodePtr Planner::plan_sorted(const RelPtr& rel, Request request, const std::vector<SortKey>& keys) {
  const ColumnSet needed = request.needed;
  const double goal = request.goal;
  request.needed.add(columns_of(keys));
  request.order = keys;
  return sort(plan(rel, std::move(request)), keys, needed, goal);
}

ColumnId Planner::column_for(const ExprPtr& expr, std::vector<NamedExpr>& computed) const {
  const auto found = std::ranges::find_if(
      computed, [&](const NamedExpr& other) { return same_expression(*other.expr, *expr); });
  if (found != computed.end()) {
    return found->id;
  }
  return computed.emplace_back(statement().add_column(expr->type), expr).id;
}

NodePtr Planner::project(NodePtr input, const ColumnSet& kept,
                         std::span<const NamedExpr> computed) const {
  if (computed.empty()) {
    return input;
  }
  std::vector<ColumnId> columns = keep_needed(input->columns, kept);
  std::vector<ExprPtr> list;
  list.reserve(columns.size() + computed.size());
  for (const ColumnId id : columns) {
    list.push_back(statement().reference(id));
  }
  for (const NamedExpr& column : computed) {
    columns.push_back(column.id);
    list.push_back(column.expr);
  }
  Node node = passing(Project{{std::move(list)}}, std::move(input), cost::kExpression);
  node.columns = std::move(columns);
  return make_node(std::move(node));
}

NodePtr Planner::filter(NodePtr input, Conditions conditions, const ColumnSet& needed) {
  if (conditions.empty()) {
    return input;
  }
  const double fraction = estimator_.selectivity(conditions);
  Node node = passing(Filter{all_of(std::move(conditions))}, std::move(input), cost::kExpression);
  node.columns = keep_needed(node.columns, needed);
  node.estimate.rows *= fraction;
  return make_node(std::move(node));
}

bool Planner::is_unrepeatable(const bound::Usage& usage) const {
  return usage.is_volatile || std::ranges::any_of(usage.cte_scans, [&](bound::CteId id) {
           const auto found = ctes_.find(id);
           return found != ctes_.end() && found->second.varies;
         });
}

NodePtr Planner::plan_op(const bound::Values& values, Request request) {
  const double rows = values.rows.size();
  return filter(make_node({Values{values.rows}, {}, values.columns, {rows, 0, rows}}),
                std::move(request.filters), request.needed);
}

NodePtr Planner::plan_op(const bound::ExternalRows& rows, Request request) {
  return filter(make_node({ExternalRows{}, {}, rows.columns, {kDefaultSetRows}}),
                std::move(request.filters), request.needed);
}

namespace {

// Whether no join, subquery or other branch lies above it, so that nothing can start it again.
bool is_only_source(const bound::Rel& root, const bound::ExpandSets& expand) {
  const bound::Rel* rel = &root;
  for (std::size_t inputs = 1; inputs == 1;) {
    if (rel->as<bound::ExpandSets>() == &expand) {
      return true;
    }
    inputs = 0;
    for_each_input(*rel, [&](const RelPtr& input) {
      rel = input.get();
      ++inputs;
    });
  }
  return false;
}

// A second run could give other rows, or none, as when the first has consumed a slot's changes.
bool must_keep_rows(const bound::Rel& root, const bound::ExpandSets& expand) {
  bound::Usage usage;
  for (const bound::SetCall& call : expand.calls) {
    usage.add(*call.call);
  }
  return expand.is_in_from && usage.is_volatile && usage.free().empty() &&
         usage.cte_scans.empty() && !is_only_source(root, expand);
}

}  // namespace

NodePtr Planner::plan_op(const bound::ExpandSets& expand, Request request) {
  if (expand.past_of != nullptr) {
    return plan_past(expand, std::move(request));
  }
  const bool keeps_rows = must_keep_rows(*statement().root, expand);
  std::vector<ColumnId> added;
  const ColumnSet needed = request.needed | columns_of(request.filters);
  Request below{.needed = needed};
  for (const bound::SetCall& call : expand.calls) {
    added.insert(added.end(), call.columns.begin(), call.columns.end());
    below.needed.add(free_columns(*call.call));
  }
  if (expand.ordinality) {
    added.push_back(*expand.ordinality);
  }
  const ColumnSet defined(added);
  below.filters = take_if(request.filters, [&](const bound::Usage& usage) {
    return !keeps_rows && !usage.read.overlaps(defined);
  });
  // A key that is computed further up may read the calls' columns, so only the input's will do.
  if (usage_of(*expand.input).defined.contains(columns_of(request.order))) {
    below.order = request.order;
    below.goal = request.filters.empty() ? request.goal : kAllRows;
  }
  Node node = passing(ExpandSets{&expand}, plan(expand.input, std::move(below)),
                      kDefaultSetRows * cost::kExpression);
  node.columns = keep_needed(node.columns, needed);
  node.columns.insert(node.columns.end(), added.begin(), added.end());
  node.estimate.rows *= kDefaultSetRows;
  if (keeps_rows) {
    node = passing(Materialize{}, make_node(std::move(node)));
  }
  return filter(make_node(std::move(node)), std::move(request.filters), request.needed);
}

// In one table's scan, it is enough to test the reader's conditions after the view's. So they can
// still choose an index, which takes none of them to a hidden row. Null if it is no such scan.
NodePtr Planner::plan_hiding_scan(const bound::Filter& plain, const Request& request) {
  const auto* table = plain.input->as<bound::Scan>();
  if (table == nullptr) {
    return nullptr;
  }
  Node node = *plan_op(plain, request);
  auto* scan = std::get_if<TableScan>(&node.step);
  if (scan == nullptr) {
    return nullptr;
  }
  if (scan->filter && scan->filter->as<bound::And>() != nullptr) {
    Conditions tests = scan->filter->args;
    std::ranges::stable_partition(tests, [&](const ExprPtr& test) {
      const auto parts = parts_to_try_first(test, ColumnSet(table->columns));
      return (parts && parts->empty()) || std::ranges::count(request.filters, test) == 0;
    });
    scan->filter = conjunction(std::move(tests));
  }
  return make_node(std::move(node));
}

NodePtr Planner::plan_hiding(const bound::Filter& filter, Request request) {
  const bound::Filter plain{filter.input, filter.condition};
  if (NodePtr scan = plan_hiding_scan(plain, request)) {
    return scan;
  }
  const ColumnSet hidden = usage_of(*filter.input).defined;
  // These read no row of the view, and may guard what is tried after them.
  Conditions first = in_order_of_testing(take_if(
      request.filters, [&](const bound::Usage& usage) { return !usage.read.overlaps(hidden); }));
  Conditions above;
  std::erase_if(request.filters, [&](const ExprPtr& test) {
    const auto parts = parts_to_try_first(test, hidden);
    if (!parts) {
      above.push_back(test);
      return true;
    }
    std::ranges::transform(*parts, std::back_inserter(first), true_once_evaluated);
    return false;
  });
  const ColumnSet needed = request.needed;
  request.needed.add(columns_of(above));
  request.goal /= estimator_.selectivity(above);
  NodePtr node = this->filter(plan_op(plain, std::move(request)), std::move(above), needed);
  return gated(std::move(node), conjunction(std::move(first)));
}

NodePtr Planner::plan_op(const bound::Filter& filter, Request request) {
  if (filter.hides_rows) {
    return plan_hiding(filter, std::move(request));
  }
  Conditions conditions;
  add_conditions(filter.condition, conditions);
  Conditions here =
      take_if(conditions, [](const bound::Usage& usage) { return usage.is_volatile; });
  const ColumnSet own = usage_of(*filter.input).defined;
  Conditions once =
      take_if(conditions, [&](const bound::Usage& usage) { return !usage.read.overlaps(own); });

  const ColumnSet needed = request.needed;
  request.needed.add(columns_of(here));
  request.goal /= estimator_.selectivity(here);
  request.filters.insert(request.filters.begin(), conditions.begin(), conditions.end());
  NodePtr node = this->filter(plan(filter.input, std::move(request)), std::move(here), needed);
  return gated(std::move(node), all_of(std::move(once)));
}

NodePtr Planner::plan_op(const bound::Compute& compute, Request request) {
  Request below{.order = order_below(request.order, compute.columns)};
  Conditions here = std::move(request.filters);
  below.filters = take_substituted(here, compute.columns);
  if (below.order.size() == request.order.size()) {
    below.goal = request.goal / estimator_.selectivity(here);
  }
  const ColumnSet needed = request.needed | columns_of(here);
  below.needed = needed;
  std::vector<NamedExpr> computed;
  for (const NamedExpr& column : compute.columns) {
    const bound::Usage usage = usage_of(*column.expr);
    if (needed.contains(column.id) || usage.is_volatile) {
      computed.push_back(column);
      below.needed.add(usage.free());
    }
  }
  const std::vector<SortKey> input_order = below.order;
  const NodePtr input = plan(compute.input, std::move(below));
  for (const NamedExpr& column : computed) {
    estimator_.note_copy(column.id, *column.expr);
  }
  NodePtr node = project(input, needed, computed);
  if (!input_order.empty() && input_order != request.order && is_sorted_by(*input, input_order)) {
    node = with_order(node, request.order);
  }
  return filter(std::move(node), std::move(here), request.needed);
}

NodePtr Planner::plan_op(const bound::Sort& sort, Request request) {
  // As in PostgreSQL, volatile and costly columns are computed after the sort, in its order and
  // only for the rows that a LIMIT takes.
  if (const auto* compute = sort.input->as<bound::Compute>()) {
    const ColumnSet keys = columns_of(sort.keys);
    std::vector<NamedExpr> before;
    std::vector<NamedExpr> after;
    for (const NamedExpr& column : compute->columns) {
      const bound::Usage usage = usage_of(*column.expr);
      const bool late = !keys.contains(column.id) && (usage.is_volatile || usage.has_subquery);
      (late ? after : before).push_back(column);
    }
    if (!after.empty()) {
      const RelPtr early = make_rel(bound::Compute{compute->input, std::move(before)});
      return plan_op(bound::Compute{make_rel(bound::Sort{early, sort.keys}), std::move(after)},
                     std::move(request));
    }
  }
  if (std::ranges::mismatch(request.order, sort.keys).in1 != request.order.end()) {
    request.goal = kAllRows;
  }
  return plan_sorted(sort.input, std::move(request), sort.keys);
}

NodePtr Planner::plan_first_rows(const bound::Limit& limit, const Request& request, bool is_wary) {
  const auto estimate = [&](const ExprPtr& clause) {
    const std::optional<types::Value> value = estimator_.preview(*clause);
    return value ? std::max<double>(0, value->as_int()) : kDefaultLimitRows;
  };
  const double offset = limit.offset ? estimate(limit.offset) : 0;
  const double count = limit.count ? estimate(limit.count) : kAllRows;
  Request below{.needed = request.needed | columns_of(request.filters),
                .goal = is_wary ? kAllRows : std::max(1.0, offset + count)};
  below.needed.add(limit.ties);
  double goal = below.goal;
  RelPtr rows = limit.input;
  if (const auto* sorted = rows->as<bound::Sort>();
      sorted != nullptr && limit.count && !limit.offset && !usage_of(*limit.count).is_volatile) {
    rows = map_inputs(limit.input, [&](const RelPtr& unsorted) {
      return rank_only_first(unsorted, sorted->keys, limit.count);
    });
  }
  NodePtr input = plan(rows, below);
  if (input->estimate.startup > cost::kWorthASecondLook && input->estimate.rows > goal) {
    input = cheaper(input, plan_partly_sorted(limit, below), below);
  }
  // A scan with no filter passes over an index's entries without fetching their rows.
  if (offset > 0 && !is_wary && input->estimate.startup > cost::kWorthASecondLook) {
    Request skipping = below;
    skipping.goal = count + offset * cost::kScanRow / (cost::kScanRow + cost::kBatchedLookup);
    const NodePtr other = try_another_plan(rows, skipping);
    const auto* scan = other ? other->as<TableScan>() : nullptr;
    if (scan != nullptr && !scan->filter && !scan->is_lookup() &&
        cost_of(*other, skipping) < cost_of(*input, below)) {
      input = other;
      goal = skipping.goal;
    }
  }
  Node node = passing(Limit{limit.count, limit.offset, limit.ties}, std::move(input));
  node.estimate.total = cost_of(node, Request{.goal = goal});
  node.estimate.rows = std::min(count, node.estimate.rows - offset);
  return make_node(std::move(node));
}

NodePtr Planner::plan_op(const bound::Limit& limit, Request request) {
  const auto make = [&](bool is_wary) { return plan_first_rows(limit, request, is_wary); };
  NodePtr node = limit.count ? with_attempt({limit}, make(false), make) : make(false);
  return filter(std::move(node), std::move(request.filters), request.needed);
}

}  // namespace baton::sql::plan

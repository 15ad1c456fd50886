// Chooses how to read one table.
#include <algorithm>
#include <cmath>
#include <utility>

#include "catalog/keys.h"
#include "catalog/postponed.h"
#include "sql/plan/cost.h"
#include "sql/plan/implications.h"
#include "sql/plan/key_conditions.h"
#include "sql/plan/key_lists.h"
#include "sql/plan/token_searches.h"
#include "sql/plan/virtual_scans.h"

namespace baton::sql::plan {
namespace {

constexpr double kEntriesInStripe = 5000;
constexpr std::size_t kMostAlternatives = 16;
// The rows that pass a filter are often clustered in an index's order, so a scan for the first few
// is charged this share of those that it may have to pass over.
constexpr double kClusteringRisk = 0.05;

ExprPtr is_not_true(const ExprPtr& test) {
  constexpr types::TypeId kBool = types::TypeId::kBool;
  const ExprPtr no = constant(types::Value::of_bool(false), kBool);
  return make_expr(bound::Not{}, kBool, {make_expr(bound::Coalesce{}, kBool, {test, no})});
}

// As a dump does. Printing then costs more than reading, and chunks would only fill the cache.
bool only_lists_rows(const bound::Rel& rel) {
  bool does = rel.as<bound::Scan>() != nullptr || rel.as<bound::Filter>() != nullptr ||
              rel.as<bound::Compute>() != nullptr || rel.as<bound::Sort>() != nullptr;
  for_each_input(rel, [&](const RelPtr& input) { does = does && only_lists_rows(*input); });
  return does;
}

class ScanPlanner {
 public:
  ScanPlanner(Planner& planner, const bound::Scan& scan, const Request& request)
      : planner_(planner), scan_(scan), table_(*scan.table), request_(request) {
    columns_ = keep_needed(scan.columns, request.needed);
    if (request.needed.contains(scan.row)) {
      columns_.push_back(scan.row);
    }
  }

  NodePtr choose(bool may_split_or) {
    const catalog::Index* primary = table_.primary_key();
    if (primary == nullptr) {
      add_path({.table = &scan_}, request_.filters, {});
    } else if (consider(*primary)) {
      return make_node(std::move(paths_.front()));
    }
    for (const catalog::Index& index : table_.indexes) {
      if (&index != primary && index.readable && may_serve(index)) {
        consider(index);
      }
    }
    for (const catalog::Index& index : table_.indexes) {
      if (!request_.filters.empty() && index.readable && can_skip_through(index)) {
        consider(index, true);
      }
    }
    if (std::optional<Node> searched =
            with_token_searches(planner_, paths_.front(), request_.filters)) {
      paths_.push_back(*std::move(searched));
    }
    if (tested_.contains(scan_.row)) [[unlikely]] {
      consider_ctids();
    }
    for (std::size_t i = 0; may_split_or && i < request_.filters.size(); ++i) {
      consider_alternatives(i);
    }
    // Every path gives the same rows, and the one whose key covers most has the best estimate.
    double rows = kAllRows;
    for (const Node& path : paths_) {
      rows = std::min(rows, std::max(1.0, path.estimate.rows));
    }
    for (Node& path : paths_) {
      path.estimate.rows = rows * planner_.estimator().share_present(table_);
    }
    const NodePtr best = make_node(*std::ranges::min_element(
        paths_, {}, [&](const Node& path) { return cost_of(path, request_); }));
    return may_split_or ? with_second_choice(best) : best;
  }

 private:
  static double entry_cost(const TableScan& scan) {
    const bool visits_table =
        scan.index != nullptr && !scan.index->is_primary() && !scan.index_only;
    return cost::kScanRow + (visits_table ? cost::kBatchedLookup : 0);
  }

  bool is_guessed(const Node& path) const {
    const auto* scan = path.as<TableScan>();
    return scan != nullptr && scan->has_key_range() &&
           std::ranges::all_of(scan->prefix, &KeyMatch::is_single) &&
           !planner_.estimator().measure_range(*scan);
  }

  // The size of a range that depends on a parameter was only guessed. So one that lost may be far
  // better than `best`, and one that won by its bounds far worse than the next.
  NodePtr with_second_choice(const NodePtr& best) const {
    const auto* chosen = best->as<TableScan>();
    if (chosen == nullptr) {
      return best;
    }
    if (const NodePtr either = with_way_round_common_value(best)) {
      return either;
    }
    if (cost_of(*best, request_) < cost::kWorthASecondLook) {
      return best;
    }
    const bool is_doubted = (chosen->low.value || chosen->high.value) && best->order.empty() &&
                            !chosen->index->is_primary() && is_guessed(*best);
    const Node* rival = nullptr;
    for (const Node& path : paths_) {
      const auto* scan = path.as<TableScan>();
      if (scan != nullptr && scan->index != chosen->index && is_guessed(path) != is_doubted &&
          (rival == nullptr || cost_of(path, request_) < cost_of(*rival, request_))) {
        rival = &path;
      }
    }
    if (rival == nullptr) {
      return best;
    }
    const NodePtr other = make_node(*rival);
    const NodePtr either = is_doubted ? either_of(best, other) : either_of(other, best);
    if (!either) {
      return best;
    }
    Node node = *either;
    node.estimate = (is_doubted ? node.input(0) : node.input(1)).estimate;
    return make_node(std::move(node));
  }

  // A parameter may be the value that much of the table has. Null unless another index would serve.
  NodePtr with_way_round_common_value(const NodePtr& best) const {
    const TableScan& chosen = *best->as<TableScan>();
    const Node* rival = nullptr;
    for (const Node& path : paths_) {
      const auto* scan = path.as<TableScan>();
      if (scan != nullptr && scan->index != chosen.index && !scan->prefix.empty() &&
          !scan->skips() &&
          (rival == nullptr || cost_of(path, request_) < cost_of(*rival, request_))) {
        rival = &path;
      }
    }
    if (rival == nullptr || chosen.prefix.empty() || chosen.is_lookup() ||
        !chosen.index->parts[0].column || !best->order.empty() || !rival->order.empty() ||
        !is_guessed(*best) || has_subquery(*best) ||
        !ColumnSet(scan_.columns).contains(columns_of(chosen.key_conditions))) {
      return nullptr;
    }
    const double worst = entry_cost(chosen) * planner_.estimator().rows_of_commonest(
                                                  scan_.columns[*chosen.index->parts[0].column]);
    if (worst < cost::kWorthASecondLook + 4 * rival->estimate.total) {
      return nullptr;
    }
    Node node = *either_of(best, make_node(*rival));
    node.estimate = best->estimate;
    return make_node(std::move(node));
  }

  NodePtr either_of(const NodePtr& range, const NodePtr& other) const {
    const ColumnSet columns(columns_);
    if (!columns.contains(columns_of(other->order))) {
      return nullptr;
    }
    const TableScan& scan = *range->as<TableScan>();
    const double each = entry_cost(scan);
    double most = other->estimate.total / each;
    if (!other->order.empty()) {
      // The more rows the range has, the sooner a scan in order finds enough of them.
      const double passing = scan.filter ? planner_.estimator().selectivity(*scan.filter) : 1;
      most = std::min(most,
                      other->estimate.startup / each + std::sqrt(most * request_.goal / passing));
    }
    return make_node({Either{most},
                      {sort(range, other->order, columns, request_.goal), other},
                      columns_,
                      {},
                      other->order});
  }

  bool may_serve(const catalog::Index& index) const {
    const std::optional<catalog::ColumnPosition> first = index.parts[0].column;
    return !first || index.is_partial() || tested_.contains(scan_.columns[*first]) ||
           std::ranges::count(request_.order, scan_.columns[*first], &SortKey::column) != 0;
  }

  bool can_skip_through(const catalog::Index& index) const {
    return !index.is_inverted() && index.parts.size() > 1 && index.parts[0].column &&
           index.parts[1].column && tested_.contains(scan_.columns[*index.parts[1].column]) &&
           catalog::key_column(index.parts[0]).reversible() &&
           paths_.front().estimate.total > cost::kWorthASecondLook;
  }

  // Returns true if nothing can beat this index.
  bool consider(const catalog::Index& index, bool skips = false) {
    const KeyMatcher matcher(planner_, scan_, index);
    Conditions rest = request_.filters;
    std::optional<TableScan> scan = matcher.match(rest, skips);
    if (!scan || (scan->within && scan->skips() &&
                  planner_.estimator().selectivity(scan->key_conditions) > 0.5 &&
                  !scan->has_implied_bounds())) {
      return false;
    }
    const auto direction = matcher.direction_for(*scan, request_.filters, request_.order);
    const bool gives_order = direction && !request_.order.empty();
    if (!index.is_primary() && !scan->has_key_range() && !gives_order && !index.is_partial()) {
      return false;
    }
    scan->direction = direction.value_or(txn::Direction::kForward);
    scan->index_only = !index.is_primary() && !scan->is_lookup() && matcher.holds(columns_) &&
                       !columns_of(rest).contains(scan_.row) &&
                       matcher.holds(keep_needed(scan_.columns, columns_of(rest)));
    const bool single_row = scan->is_lookup() && planner_.estimator().range_count(*scan) == 1;
    add_path(std::move(*scan), std::move(rest), gives_order);
    return single_row;
  }

  void consider_ctids() {
    TableScan scan{.table = &scan_, .index = table_.primary_key()};
    scan.ctids = match_ctids(scan_, request_.filters);
    if (scan.ctids) {
      add_path(std::move(scan), request_.filters, false);
    }
  }

  // For an OR, one scan for each branch. Each leaves out the rows of the branches before it.
  void consider_alternatives(std::size_t filter) {
    Conditions branches = branches_of(request_.filters[filter], kMostAlternatives);
    if (branches.size() > kMostAlternatives) {
      branches = branches_of(request_.filters[filter], kMostAlternatives / 2);
    }
    if (branches.size() < 2 || branches.size() > kMostAlternatives) {
      return;
    }
    Request others{.needed = request_.needed, .filters = request_.filters};
    others.filters.erase(others.filters.begin() + filter);
    Node all{Append{}, {}, columns_, {0, cost::kSeek, 0}};
    for (const ExprPtr& branch : branches) {
      Request one = others;
      add_conditions(branch, one.filters);
      planner_.add_implied_lists(scan_, one.filters);
      NodePtr rows = ScanPlanner(planner_, scan_, one).choose(false);
      if (const TableScan& scan = *rows->as<TableScan>();
          !scan.has_key_range() && scan.searches.empty() && !scan.ctids) {
        return;
      }
      all.estimate.rows += rows->estimate.rows;
      all.estimate.total += rows->estimate.total;
      if (std::ranges::any_of(paths_, [&](const Node& path) {
            return path.estimate.total < all.estimate.total &&
                   path.estimate.total < cost::kWorthASecondLook;
          })) {
        return;
      }
      all.inputs.push_back(std::move(rows));
      others.filters.push_back(is_not_true(branch));
    }
    // Those filters leave out few rows, whatever the estimator makes of them.
    all.estimate.rows = std::max(all.estimate.rows, paths_.front().estimate.rows);
    paths_.push_back(std::move(all));
  }

  // A filter on the bounded column, such as LIKE, has mostly been counted in the range.
  Conditions beyond_bounds(const TableScan& scan, Conditions filters) const {
    const bool is_bounded = scan.low.value || scan.high.value;
    if (const auto bounded =
            is_bounded ? scan.index->parts[scan.prefix.size()].column : std::nullopt) {
      const ColumnSet others = ColumnSet(scan_.columns) - ColumnSet({&scan_.columns[*bounded], 1});
      const bool is_closed = scan.low.value && scan.high.value;
      take_if(filters, [&](const bound::Usage& usage) {
        return (is_closed || scan.has_implied_bounds()) && !usage.read.overlaps(others) &&
               !usage.has_subquery;
      });
    }
    return filters;
  }

  static double cost_of_test(const Expr& test) {
    if (test.as<bound::Or>() == nullptr && test.as<bound::And>() == nullptr) {
      const auto* call = test.as<bound::Call>();
      const bool is_slow = (call != nullptr && call->function->name == "~") ||
                           std::ranges::any_of(test.args, [](const ExprPtr& arg) {
                             return arg->type.id == types::TypeId::kTimestampTz &&
                                    narrow_operand(*arg) && !free_columns(*arg).empty();
                           });
      return cost::kExpression * (is_slow ? 5 : 1);
    }
    double total = 0;
    for (const ExprPtr& part : test.args) {
      const bool is_hashed =
          part->as<bound::Or>() != nullptr && part->args.size() >= kLeastBranches;
      total += is_hashed ? cost::kHashProbe : cost_of_test(*part);
    }
    return total;
  }

  // As exec::StripeReader decides it.
  bool is_tried_on_codes(const Expr& test) const {
    constexpr double kValuesInDictionary = 250;
    const std::vector<ColumnId> read = free_columns(test).list();
    if (read.size() != 1 || test.args.empty()) {
      return read.size() == 1;
    }
    const types::Type type = planner_.statement().type_of(read[0]);
    const bool is_integer = same_ordering(type, types::TypeId::kInt8);
    const bool is_bare = std::ranges::any_of(test.args, &Expr::as<bound::ColumnRef>) &&
                         std::ranges::count_if(test.args, [](const ExprPtr& arg) {
                           return !free_columns(*arg).empty();
                         }) == 1;
    if (is_bare && as_comparison(test) && (is_integer || type.id == types::TypeId::kNumeric)) {
      return true;
    }
    return cannot_fail(test) &&
           ((is_bare && is_integer && test.as<bound::InList>() != nullptr) ||
            planner_.estimator().group_count(read, planner_.estimator().table_rows(table_)) <
                kValuesInDictionary);
  }

  // For each entry. The chunks may have to be made
  // first, which a statement that is short anyway should not risk.
  double cost_in_chunks(const Conditions& tests, double entries, double fraction) const {
    double each = cost::kWorthASecondLook / entries +
                  cost::kChunkValue * (0.5 + (0.2 + fraction) * columns_.size());
    for (const ExprPtr& test : tests) {
      each += cost_of_test(*test) * (is_tried_on_codes(*test) ? 0.1 : 3);
    }
    return each;
  }

  void add_path(TableScan scan, Conditions rest, bool gives_order) {
    const double entries = std::max(1.0, planner_.estimator().scanned_entries(scan));
    const double start = scan.is_lookup() ? cost::kLookup : cost::kSeek;
    double row_cost = entry_cost(scan);
    for (const ExprPtr& test : rest) {
      row_cost += cost_of_test(*test);
    }
    const double fraction = entries > 1 && !scan.ctids
                                ? planner_.estimator().selectivity(beyond_bounds(scan, rest))
                                : 1;
    // A range loses about a stripe at its ends.
    const double at_ends =
        scan.has_key_range() ? kEntriesInStripe * planner_.estimator().range_count(scan) : 0;
    scan.uses_stripes = scan.tree() == table_.tree && scan.direction == txn::Direction::kForward &&
                        !scan.is_lookup() && !scan.ctids && !request_.needed.contains(scan_.row) &&
                        entries > at_ends &&
                        !(rest.empty() && only_lists_rows(*planner_.statement().root));
    // A scan for each outer row would be ruinous with too many of those, or if the table changed.
    if (scan.uses_stripes && ColumnSet(scan_.columns).contains(tested_)) {
      scan.chunk_share = planner_.estimator().steady_share(table_) * (1 - at_ends / entries);
    }
    if (scan.chunk_share > 0) {
      row_cost +=
          scan.chunk_share * std::min(0.0, cost_in_chunks(rest, entries, fraction) - row_cost);
    }
    const double reached = std::max(fraction, planner_.estimator().share_within(scan));
    const double passed_over = gives_order && fraction < reached && planner_.must_allow_for_risk()
                                   ? entries * (reached - fraction) * kClusteringRisk
                                   : 0;
    const Estimate estimate{
        entries * fraction, start + passed_over * row_cost,
        start * planner_.estimator().range_count(scan) + entries * reached * row_cost};
    scan.filter = conjunction(planner_.condition_order().sort(std::move(rest)));
    paths_.push_back({std::move(scan),
                      {},
                      columns_,
                      estimate,
                      gives_order ? request_.order : std::vector<SortKey>()});
  }

  Planner& planner_;
  const bound::Scan& scan_;
  const catalog::Table& table_;
  const Request& request_;
  const ColumnSet tested_ = columns_of(request_.filters);
  std::vector<ColumnId> columns_;
  std::vector<Node> paths_;
};

}  // namespace

NodePtr Planner::plan_op(const bound::Scan& scan, Request request) {
  if (!scan.table->is_populated) {
    throw catalog::not_populated(scan.table->name);
  }
  if (scan.table->partitioning && !scan.only) {
    return plan_partitions(scan, std::move(request));
  }
  if (scan.table->virtual_rows == nullptr) {
    if (!in_partitions_) {
      estimator_.note_table(scan);
    }
    NodePtr rows =
        ScanPlanner(*this, scan, request).choose(request.filters.size() <= kMostAlternatives);
    if (cost_of(*rows, request) > cost::kWorthASecondLook) {
      const NodePtr listed = plan_key_list(scan, request);
      rows = cheaper(rows, listed, request);
      if (Request more = request; !listed && add_implied_lists(scan, more.filters)) {
        rows = cheaper(rows, ScanPlanner(*this, scan, more).choose(false), request);
      }
    }
    if (!in_partitions_ && !request.filters.empty() &&
        ColumnSet(scan.columns).contains(columns_of(request.filters))) {
      estimator_.note_filtered(scan, rows->estimate.rows);
    }
    // Binding the checks takes time, and pays only where each table holds a range of the rows.
    return in_union_ ? gated(rows, conjunction(allowed_by_checks(*this, scan, request.filters)))
                     : rows;
  }
  return plan_virtual_scan(*this, scan, std::move(request));
}

}  // namespace baton::sql::plan

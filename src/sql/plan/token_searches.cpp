#include "sql/plan/token_searches.h"

#include "sql/plan/cost.h"
#include "sql/plan/implications.h"
#include "sql/plan/key_conditions.h"

namespace baton::sql::plan {
namespace {

// With the indexed value on its left.
std::string_view operator_seen_from(std::size_t side, std::string_view name) {
  return side == 0 || name == "=" || name == "&&" ? name : name == "<@" ? "@>" : "";
}

void add_searches(Planner& planner, const catalog::Index& index, const Conditions& known,
                  TableScan& scan) {
  const KeyMatcher matcher(planner, *scan.table, index);
  for (const ExprPtr& condition : known) {
    const auto* call = condition->as<bound::Call>();
    for (std::size_t side = 0; call != nullptr && condition->args.size() == 2 && side < 2; ++side) {
      const ExprPtr& operand = condition->args[1 - side];
      const bound::Usage usage = bound::usage_of(*operand);
      if (usage.is_volatile || usage.has_subquery || usage.read.contains(scan.table->row) ||
          usage.read.overlaps(ColumnSet(scan.table->columns))) {
        continue;
      }
      for (std::size_t part = 0; part < index.parts.size(); ++part) {
        const auto test = types::token_test(index.parts[part].tokens,
                                            operator_seen_from(side, call->function->name));
        if (test && matcher.is_part(*condition->args[side], part)) {
          scan.searches.push_back({&index, part, *test, operand, condition});
        }
      }
    }
  }
}

}  // namespace

std::optional<Node> with_token_searches(Planner& planner, const Node& whole,
                                        const Conditions& known) {
  // Nobody makes such an index for what most rows have.
  constexpr double kShareOfSearch = 0.005;
  const bound::Scan& table = *whole.as<TableScan>()->table;
  if (std::ranges::none_of(table.table->indexes, &catalog::Index::is_inverted)) [[likely]] {
    return std::nullopt;
  }
  TableScan scan = *whole.as<TableScan>();
  for (const catalog::Index& index : table.table->indexes) {
    if (index.is_inverted() && index.readable && implies_predicate(planner, table, index, known)) {
      add_searches(planner, index, known, scan);
    }
  }
  if (scan.searches.empty() || scan.is_lookup() || scan.direction != txn::Direction::kForward) {
    return std::nullopt;
  }
  double share = 1;
  for (const TokenSearch& search : scan.searches) {
    share *= search.index->parts[search.part].tokens == types::TokenKind::kWhole
                 ? planner.estimator().selectivity(*search.condition)
                 : kShareOfSearch;
  }
  const double rows = share * planner.estimator().scanned_entries(scan);
  const double start = cost::kSeek * planner.estimator().range_count(scan);
  const Estimate estimate{std::min(rows, whole.estimate.rows), start,
                          start + share * whole.estimate.total + rows * cost::kBatchedLookup};
  return Node{std::move(scan), {}, whole.columns, estimate, whole.order};
}

}  // namespace baton::sql::plan

// Turns subqueries in WHERE into joins, so that they can use hash tables and indexes.
#include <utility>

#include "sql/plan/planner.h"

namespace baton::sql::plan {
namespace {

using bound::JoinKind;

// Each join deepens the tree, and the parser bounds only a statement's own nesting.
constexpr int kMaxJoinsForEachFilter = 8;

// x IN (an uncorrelated query) is an inner join with the query's distinct rows. Unlike a semi join,
// that can start from the query, and it keeps the matching row at hand for a READ COMMITTED
// re-check, which must not run a locking query again.
RelPtr join_with_distinct(const RelPtr& input, const RelPtr& query, const ExprPtr& test,
                          bound::Statement& statement) {
  const ColumnSet inner = usage_of(*query).defined;
  const ColumnSet outer = free_columns(*test) - inner;
  Conditions equalities;
  add_conditions(test, equalities);
  bound::Compute keys{query};
  std::vector<ColumnId> ids;
  for (ExprPtr& condition : equalities) {
    const auto equality = as_equality(*condition, outer, inner);
    if (!equality || equality->right != condition->args[1]) {
      return nullptr;
    }
    const auto* column = equality->right->as<bound::ColumnRef>();
    if (column != nullptr && statement.type_of(column->id).id == equality->right->type.id) {
      ids.push_back(column->id);
      continue;
    }
    ids.push_back(statement.add_column(equality->right->type));
    keys.columns.push_back({ids.back(), equality->right});
    condition = make_expr(condition->node, condition->type,
                          {equality->left, statement.reference(ids.back())});
  }
  if (ids.empty()) {
    return nullptr;
  }
  const RelPtr distinct = make_rel(bound::Distinct{make_rel(std::move(keys)), std::move(ids)});
  return make_rel(bound::Join{JoinKind::kInner, input, distinct, all_of(std::move(equalities))});
}

// Works if the query reads the enclosing row only in the filters at its top.
RelPtr join_to_test(JoinKind kind, const RelPtr& input, RelPtr query, const ExprPtr& test,
                    const VolatileCtes& ctes) {
  Conditions conditions;
  add_conditions(test, conditions);
  query = lift_conditions(std::move(query), conditions);
  const ColumnSet outer = usage_of(*input).defined;
  if (!query || free_columns(*query).overlaps(outer) || !columns_of(conditions).overlaps(outer)) {
    return nullptr;
  }
  // A join reads all of the query. With nothing to hash, PostgreSQL stops at the first match.
  if (ctes.are_read_by(*query) && std::ranges::none_of(conditions, [&](const ExprPtr& each) {
        return free_columns(*each).overlaps(outer) &&
               as_equality(*each, outer, usage_of(*query).defined);
      })) {
    return nullptr;
  }
  return make_rel(bound::Join{kind, input, query, all_of(std::move(conditions))});
}

// Null if the condition has to stay as it is.
RelPtr as_join(const RelPtr& input, const Expr& condition, bound::Statement& statement,
               const VolatileCtes& ctes) {
  const bool negated = condition.as<bound::Not>() != nullptr;
  const Expr& tested = negated ? *condition.args[0] : condition;
  const auto* subquery = tested.as<bound::Subquery>();
  if (subquery == nullptr || usage_of(tested).is_volatile) {
    return nullptr;
  }
  if (subquery->kind == bound::SubqueryKind::kExists) {
    return join_to_test(negated ? JoinKind::kAnti : JoinKind::kSemi, input, subquery->query, {},
                        ctes);
  }
  if (subquery->kind != bound::SubqueryKind::kAny || negated) {
    return nullptr;
  }
  return free_columns(*subquery->query).empty()
             ? join_with_distinct(input, subquery->query, tested.args[0], statement)
             : join_to_test(JoinKind::kSemi, input, subquery->query, tested.args[0], ctes);
}

}  // namespace

RelPtr lift_conditions(RelPtr query, Conditions& conditions) {
  for (;;) {
    if (const auto* filter = query->as<bound::Filter>(); filter != nullptr && !filter->hides_rows) {
      add_conditions(filter->condition, conditions);
    } else if (const auto* compute = query->as<bound::Compute>()) {
      Conditions lowered = take_substituted(conditions, compute->columns);
      if (!std::exchange(conditions, std::move(lowered)).empty()) {
        return nullptr;
      }
    } else if (query->as<bound::Sort>() == nullptr) {
      return query;
    }
    for_each_input(*RelPtr(query), [&](const RelPtr& below) { query = below; });
  }
}

bool VolatileCtes::are_read_by(const bound::Rel& query) const {
  return !ids.empty() && std::ranges::find_first_of(ids, usage_of(query).cte_scans) != ids.end();
}

RelPtr unnest_subqueries(const RelPtr& rel, bound::Statement& statement, VolatileCtes& ctes) {
  if (const auto* with = rel->as<bound::With>()) {
    for (const bound::Cte& cte : with->ctes) {
      if (usage_of(*cte.query.rel).is_volatile || ctes.are_read_by(*cte.query.rel)) {
        ctes.ids.push_back(cte.id);
      }
    }
  }
  const auto* filter = rel->as<bound::Filter>();
  if (filter != nullptr && filter->condition && usage_of(*filter->condition).has_subquery) {
    Conditions conditions;
    add_conditions(filter->condition, conditions);
    RelPtr input = filter->input;
    int joins = 0;
    std::erase_if(conditions, [&](const ExprPtr& condition) {
      const RelPtr joined =
          joins < kMaxJoinsForEachFilter ? as_join(input, *condition, statement, ctes) : nullptr;
      if (joined) {
        input = joined;
        ++joins;
      }
      return joined != nullptr;
    });
    input = unnest_subqueries(input, statement, ctes);
    return conditions.empty() && !filter->hides_rows
               ? input
               : make_rel(
                     bound::Filter{input, conjunction(std::move(conditions)), filter->hides_rows});
  }
  return map_inputs(rel,
                    [&](const RelPtr& input) { return unnest_subqueries(input, statement, ctes); });
}

}  // namespace baton::sql::plan

#include "sql/plan/recheck_builder.h"

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace baton::sql::plan {
namespace {

using bound::JoinKind;
constexpr types::TypeId kBool = types::TypeId::kBool;

const bound::Scan* find_scan(const bound::Rel& rel, ColumnId row) {
  const auto* found = rel.as<bound::Scan>();
  if (found != nullptr) {
    return found->row == row ? found : nullptr;
  }
  for_each_input(
      rel, [&](const RelPtr& input) { found = found != nullptr ? found : find_scan(*input, row); });
  return found;
}

const bound::Values* as_one_row(const bound::Rel& rel) {
  const auto* values = rel.as<bound::Values>();
  return values != nullptr && values->rows.size() == 1 ? values : nullptr;
}

bool works_row_by_row(const bound::Rel& rel) {
  return rel.as<bound::Filter>() != nullptr || rel.as<bound::Compute>() != nullptr ||
         as_one_row(rel) != nullptr;
}

bool has_only_expressions(const bound::Rel& rel) {
  bool only = works_row_by_row(rel);
  for_each_input(rel, [&](const RelPtr& input) { only = only && has_only_expressions(*input); });
  return only;
}

}  // namespace

RecheckBuilder::RecheckBuilder(bound::Statement& statement, const RelPtr& input,
                               std::span<const ColumnId> rows)
    : statement_(statement), rows_(rows) {
  for (const ColumnId row : rows) {
    const bound::Scan* scan = find_scan(*input, row);
    if (scan == nullptr || scan->table->virtual_rows != nullptr) {
      throw unsupported("locking rows of this relation");
    }
    recheck_.tables.push_back(scan);
    fresh_.add(scan->columns);
  }
  affected_ = fresh_;
  input_ = walk(input);
}

bool RecheckBuilder::is_affected(const ExprPtr& expr) const {
  return expr && (computes_all_ || free_columns(*expr).overlaps(affected_));
}

ExprPtr RecheckBuilder::read_if_joined(const ExprPtr& expr) {
  ExprPtr result =
      joined_ ? make_expr(bound::Case{}, expr->type, {joined_, expr, constant({}, expr->type)})
              : expr;
  read_.add(free_columns(*result));
  return result;
}

void RecheckBuilder::compute(ColumnId column, const ExprPtr& expr) {
  if (is_affected(expr)) {
    recheck_.steps.emplace_back(NamedExpr{column, read_if_joined(expr)});
    affected_.add(column);
    fresh_.add(column);
  }
}

void RecheckBuilder::require(const ExprPtr& condition) {
  Conditions parts;
  add_conditions(is_affected(condition) ? condition : nullptr, parts);
  for (const ExprPtr& part : in_order_of_testing(std::move(parts))) {
    if (joined_ && is_affected(part)) {
      const ColumnId still_joined = statement_.add_column(kBool);
      compute(still_joined, part);
      joined_ = statement_.reference(still_joined);
    } else if (!joined_) {
      // It may guard a computed column, so it comes before those that it does not read.
      const ColumnSet read = free_columns(*part);
      const auto last_needed = std::find_if(recheck_.steps.rbegin(), recheck_.steps.rend(),
                                            [&](const Recheck::Step& step) {
                                              const auto* column = std::get_if<NamedExpr>(&step);
                                              return column == nullptr || read.contains(column->id);
                                            });
      recheck_.steps.emplace(last_needed.base(), Recheck::Require{read_if_joined(part)});
    }
  }
}

RelPtr RecheckBuilder::walk_padded(const RelPtr& side, const ExprPtr& condition) {
  const bound::Usage usage = usage_of(*side);
  const ExprPtr yes = constant(types::Value::of_bool(true), kBool);
  const bool is_lateral = usage.free().overlaps(affected_);
  if (!is_lateral && !is_affected(condition)) {
    return side;
  }
  const ExprPtr outer_joined = joined_;
  RelPtr result = side;
  if (is_lateral) {
    computes_all_ = has_only_expressions(*side);
    const ColumnId had_row = statement_.add_column(kBool);
    joined_ = read_if_joined(computes_all_ ? yes : statement_.reference(had_row));
    result = walk(side);
    if (!std::exchange(computes_all_, false)) {
      result = make_rel(bound::Compute{result, {{had_row, yes}}});
    }
  }
  affected_.add(usage.defined);
  recheck_.steps.emplace_back(
      Recheck::NullUnless{read_if_joined(condition ? condition : yes), usage.defined});
  joined_ = outer_joined;
  return result;
}

RelPtr RecheckBuilder::walk_join(const RelPtr& rel) {
  const bound::Join& join = *rel->as<bound::Join>();
  bound::Join result = join;
  if (join.kind == JoinKind::kRight) {
    result.right = walk(join.right);
    result.left = walk_padded(join.left, join.condition);
  } else if (join.kind == JoinKind::kLeft) {
    result.left = walk(join.left);
    result.right = walk_padded(join.right, join.condition);
  } else if (join.kind == JoinKind::kInner) {
    result.left = walk(join.left);
    result.right = walk(join.right);
    require(join.condition);
  } else if (join.kind != JoinKind::kFull) {
    result.left = walk(join.left);
    const bound::Subquery exists{bound::SubqueryKind::kExists,
                                 make_rel(bound::Filter{join.right, join.condition})};
    const ExprPtr test = make_expr(exists, kBool);
    require(join.kind == JoinKind::kSemi ? test : make_expr(bound::Not{}, kBool, {test}));
  }
  return result.left == join.left && result.right == join.right ? rel : make_rel(std::move(result));
}

RelPtr RecheckBuilder::walk(const RelPtr& rel) {
  const bound::Usage usage = usage_of(*rel);
  const bool has_target = usage.defined.overlaps(rows_);
  if (!has_target && !computes_all_ && !usage.free().overlaps(affected_)) {
    return rel;
  }
  if (rel->as<bound::Join>() != nullptr) {
    return walk_join(rel);
  }
  if (!has_target && !works_row_by_row(*rel)) {
    return rel;
  }
  RelPtr result = map_inputs(rel, [&](const RelPtr& input) { return walk(input); });
  if (const auto* filter = rel->as<bound::Filter>()) {
    require(filter->condition);
  } else if (const auto* computed = rel->as<bound::Compute>()) {
    for (const NamedExpr& column : computed->columns) {
      compute(column.id, column.expr);
    }
  } else if (const bound::Values* values = as_one_row(*rel)) {
    for (std::size_t i = 0; i < values->columns.size(); ++i) {
      compute(values->columns[i], values->rows.front()[i]);
    }
  }
  return result;
}

}  // namespace baton::sql::plan

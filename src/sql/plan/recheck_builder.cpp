#include "sql/plan/recheck_builder.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "sql/bind/syntax_functions.h"
#include "types/ordering.h"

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

bool is_union_all(const bound::Rel& rel) {
  const auto* operation = rel.as<bound::SetOperation>();
  return operation != nullptr && operation->kind == bound::SetKind::kUnion && operation->all;
}

// A row type has an ordering even if one of its fields has none.
bool can_be_sorted(types::TypeId type, const catalog::Catalog& catalog) {
  const catalog::Table* rows =
      types::holds_rows(type) ? catalog.find_table(types::object_of(type)) : nullptr;
  return rows == nullptr ? types::find_ordering(type) != nullptr
                         : std::ranges::all_of(rows->columns, [&](const catalog::Column& field) {
                             return field.dropped || can_be_sorted(field.type.id, catalog);
                           });
}

// A value of the union's first row. The sort makes that the same row for each of its columns.
ExprPtr first_value(const RelPtr& rel, ColumnId column, const bound::Statement& statement,
                    const catalog::Catalog& catalog) {
  bound::Sort sort{rel};
  for (const ColumnId key : rel->as<bound::SetOperation>()->columns) {
    if (can_be_sorted(statement.type_of(key).id, catalog)) {
      sort.keys.push_back({key});
    }
  }
  const RelPtr first =
      make_rel(bound::Limit{sort.keys.empty() ? rel : make_rel(std::move(sort)),
                            constant(types::Value::of_int(1), types::TypeId::kInt8)});
  return make_expr(bound::Subquery{bound::SubqueryKind::kScalar, first, column},
                   statement.type_of(column));
}

bool is_test_of_sample(const ExprPtr& condition) {
  const auto* call = condition->as<bound::Call>();
  return call != nullptr && call->function == &binding::syntax_functions().is_sampled;
}

bool works_row_by_row(const bound::Rel& rel) {
  return rel.as<bound::Filter>() != nullptr || rel.as<bound::Compute>() != nullptr ||
         as_one_row(rel) != nullptr;
}

bool has_only_expressions(const bound::Rel& rel) {
  bool only = works_row_by_row(rel) || is_union_all(rel);
  for_each_input(rel, [&](const RelPtr& input) { only = only && has_only_expressions(*input); });
  return only;
}

}  // namespace

RecheckBuilder::RecheckBuilder(bound::Statement& statement, const catalog::Catalog& catalog,
                               const RelPtr& input, std::span<const ColumnId> rows)
    : statement_(statement), catalog_(catalog), rows_(rows) {
  for (const ColumnId row : rows) {
    const bound::Scan* scan = find_scan(*input, row);
    if (scan == nullptr || scan->table->virtual_rows != nullptr) {
      throw unsupported("locking rows of this relation");
    }
    recheck_.tables.push_back(scan);
    fresh_.add(scan->columns);
  }
  affected_ = statement.hashes_rows ? fresh_ | rows_ : fresh_;  // A ctid follows its row's values.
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
  std::erase_if(parts, is_test_of_sample);  // A row that was drawn stays in its sample.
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

ExprPtr RecheckBuilder::define(const ExprPtr& expr) {
  const ColumnId column = statement_.add_column(expr->type);
  recheck_.steps.emplace_back(NamedExpr{column, read_if_joined(expr)});
  affected_.add(column);
  fresh_.add(column);
  return statement_.reference(column);
}

// Gives whether the row came from this branch, and still does. The union gains a column for each of
// the branch's own that the steps need.
ExprPtr RecheckBuilder::walk_branch(bound::SetOperation& operation, bool is_left) {
  bound::Query& own = is_left ? operation.left : operation.right;
  bound::Query& other = is_left ? operation.right : operation.left;
  const ColumnId mark = statement_.add_column(kBool);
  const ExprPtr outer_joined = joined_;
  joined_ = read_if_joined(statement_.reference(mark));
  const std::size_t first_step = recheck_.steps.size();
  own.rel = make_rel(
      bound::Compute{walk(own.rel), {{mark, constant(types::Value::of_bool(true), kBool)}}});
  ExprPtr stays = std::exchange(joined_, outer_joined);

  read_.add(own.columns);
  bound::Compute nulls{other.rel};
  for (const ColumnId column : (carried() & usage_of(*own.rel).defined).list()) {
    const types::Type type = statement_.type_of(column);
    nulls.columns.push_back({statement_.add_column(type), constant({}, type)});
    own.columns.push_back(column);
    other.columns.push_back(nulls.columns.back().id);
    const ColumnId passed = operation.columns.emplace_back(statement_.add_column(type));
    recheck_.steps.emplace(recheck_.steps.begin() + static_cast<std::ptrdiff_t>(first_step),
                           NamedExpr{column, statement_.reference(passed)});
    read_.add(passed);
    fresh_.add(column);
  }
  other.rel = make_rel(std::move(nulls));
  return stays;
}

// A row stays with its branch if it can. Otherwise any row that the union gives now takes its
// place.
RelPtr RecheckBuilder::walk_union(const RelPtr& rel) {
  const bound::SetOperation& original = *rel->as<bound::SetOperation>();
  bound::SetOperation result = original;
  const ExprPtr in_left = walk_branch(result, true);
  const ExprPtr in_right = walk_branch(result, false);
  const auto by_branch = [&](const ExprPtr& left, const ExprPtr& right, const ExprPtr& neither) {
    return make_expr(bound::Case{}, neither->type, {in_left, left, in_right, right, neither});
  };
  const ExprPtr yes = constant(types::Value::of_bool(true), kBool);
  const ExprPtr any_row =
      make_expr(bound::Subquery{bound::SubqueryKind::kExists, make_rel(original)}, kBool);
  require(define(by_branch(yes, yes, any_row)));
  for (std::size_t i = 0; i < original.columns.size(); ++i) {
    const ColumnId column = original.columns[i];
    const ExprPtr null = constant({}, statement_.type_of(column));
    // A step of its own, as the subquery has columns with the same numbers as the branches'.
    const ExprPtr other_row =
        define(by_branch(null, null, first_value(rel, column, statement_, catalog_)));
    compute(column, by_branch(statement_.reference(original.left.columns[i]),
                              statement_.reference(original.right.columns[i]), other_row));
  }
  return make_rel(std::move(result));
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
  if (is_union_all(*rel)) {
    return walk_union(rel);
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

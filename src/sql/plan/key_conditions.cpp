#include "sql/plan/key_conditions.h"

#include <algorithm>
#include <utility>

#include "sql/bind/definition.h"
#include "types/ordering.h"

namespace baton::sql::plan {
namespace {

using Op = types::Comparison;

// Stored expressions name columns by position. Null if the expression defines a column of its own.
ExprPtr rename_positions(const ExprPtr& expr, const bound::Scan& table) {
  if (const auto* column = expr->as<bound::ColumnRef>()) {
    return raw(column->id) < table.columns.size()
               ? make_expr(bound::ColumnRef{table.columns[raw(column->id)]}, expr->type)
               : nullptr;
  }
  std::vector<ExprPtr> args;
  for (const ExprPtr& arg : expr->args) {
    if (!args.emplace_back(rename_positions(arg, table))) {
      return nullptr;
    }
  }
  return make_expr(expr->node, expr->type, std::move(args));
}

bool bounds_below(Op op) { return op == Op::kGt || op == Op::kGe; }
bool bounds_above(Op op) { return op == Op::kLt || op == Op::kLe; }

// A text that no match of a LIKE comes before, or after. Empty if there is none.
std::string like_bound(const Expr& condition, bool low) {
  const auto* call = condition.as<bound::Call>();
  if (call == nullptr || call->function->name != "~~" ||
      condition.args[0]->type.id != types::TypeId::kText) {
    return {};
  }
  const auto* pattern = condition.args[1]->as<bound::Constant>();
  const std::string_view text = pattern != nullptr ? pattern->value.as_bytes() : "";
  std::string prefix(text.substr(0, text.find_first_of("%_\\")));
  if (low) {
    return prefix;
  }
  // Raising only an ASCII character keeps it valid UTF-8.
  while (!prefix.empty() && static_cast<unsigned char>(prefix.back()) >= 0x7F) {
    prefix.pop_back();
  }
  if (!prefix.empty()) {
    ++prefix.back();
  }
  return prefix;
}

const Expr* tested_for_not_null(const Expr& condition) {
  return condition.as<bound::Not>() != nullptr && condition.args[0]->as<bound::IsNull>() != nullptr
             ? condition.args[0]->args[0].get()
             : nullptr;
}

}  // namespace

KeyMatcher::KeyMatcher(const Planner& planner, const bound::Scan& table,
                       const catalog::Index& index)
    : planner_(planner), table_(table), index_(index), own_(table.columns) {
  for (const catalog::IndexPart& part : index.parts) {
    expressions_.push_back(part.column ? nullptr : bind(part.expression_sql, part.type));
  }
  if (index.is_partial()) {
    const ExprPtr predicate = bind(index.predicate_sql, types::TypeId::kBool);
    add_conditions(predicate ? predicate : constant({}, types::TypeId::kBool), predicate_);
  }
}

ExprPtr KeyMatcher::bind(std::string_view sql, types::Type type) {
  bound::RowExpr stored = bind_stored_expression(sql, *table_.table, type, planner_.catalog());
  arenas_.push_back(std::move(stored.arena));
  return rename_positions(stored.expr, table_);
}

bool KeyMatcher::is_part(const Expr& expr, std::size_t part) const {
  const catalog::IndexPart& shape = index_.parts[part];
  if (!shape.column) {
    return expressions_[part] && same_expression(*expressions_[part], expr);
  }
  const auto* column = expr.as<bound::ColumnRef>();
  return column != nullptr && column->id == table_.columns[*shape.column] &&
         same_ordering(expr.type, shape.type);
}

bool KeyMatcher::is_fixed(const Expr& expr) const { return !usage_of(expr).read.overlaps(own_); }

std::optional<Comparison> KeyMatcher::compare_part(const Expr& condition, std::size_t part) const {
  std::optional<Comparison> comparison = as_comparison(condition);
  if (comparison && !is_part(*comparison->left, part)) {
    comparison = comparison->mirrored();
  }
  return comparison && is_part(*comparison->left, part) && is_fixed(*comparison->right)
             ? comparison
             : std::nullopt;
}

std::optional<KeyMatch> KeyMatcher::match_part(const Expr& condition, std::size_t part) const {
  using enum KeyMatch::Kind;
  if (const auto comparison = compare_part(condition, part)) {
    return comparison->op == Op::kEq ? std::optional(KeyMatch{kValues, {comparison->right}})
                                     : std::nullopt;
  }
  if (condition.as<bound::Or>() != nullptr) {
    return match_alternatives(condition, part);
  }
  if (condition.args.empty() || !is_part(*condition.args[0], part)) {
    return std::nullopt;
  }
  std::vector<ExprPtr> rest(condition.args.begin() + 1, condition.args.end());
  if (!std::ranges::all_of(rest, [&](const ExprPtr& item) { return is_fixed(*item); })) {
    return std::nullopt;
  }
  if (const auto* list = condition.as<bound::InList>();
      list != nullptr && list->equals->comparison == Op::kEq) {
    return KeyMatch{kValues, std::move(rest)};
  }
  if (const auto* any = condition.as<bound::ArrayCompare>();
      any != nullptr && !any->all && any->op->comparison == Op::kEq) {
    return KeyMatch{kArrayElements, std::move(rest)};
  }
  if (condition.as<bound::IsNull>() != nullptr && index_.parts[part].nullable) {
    return KeyMatch{kNull};
  }
  return std::nullopt;
}

std::optional<KeyMatch> KeyMatcher::match_alternatives(const Expr& condition,
                                                       std::size_t part) const {
  KeyMatch all{KeyMatch::Kind::kValues};
  for (const ExprPtr& arg : condition.args) {
    const std::optional<KeyMatch> one = match_part(*arg, part);
    if (!one || one->kind != KeyMatch::Kind::kValues) {
      return std::nullopt;
    }
    all.values.insert(all.values.end(), one->values.begin(), one->values.end());
  }
  return all;
}

// A value that the part must reach for the condition to hold. A row comparison is an OR whose
// branches all bound its first column by the same value.
ExprPtr KeyMatcher::implied_bound(const Expr& condition, std::size_t part, bool low) const {
  if (const auto comparison = compare_part(condition, part)) {
    const Op op = comparison->op;
    return op == Op::kEq || (low ? bounds_below(op) : bounds_above(op)) ? comparison->right
                                                                        : nullptr;
  }
  if (const std::string edge = like_bound(condition, low);
      !edge.empty() && is_part(*condition.args[0], part)) {
    return constant(types::Value::of_bytes(planner_.statement().arena.copy(edge)),
                    types::TypeId::kText);
  }
  const bool needs_all = condition.as<bound::Or>() != nullptr;
  if (!needs_all && condition.as<bound::And>() == nullptr) {
    return nullptr;
  }
  ExprPtr shared;
  for (const ExprPtr& arg : condition.args) {
    const ExprPtr value = implied_bound(*arg, part, low);
    if (needs_all && (!value || (shared && !same_expression(*shared, *value)))) {
      return nullptr;
    }
    shared = shared ? shared : value;
  }
  return shared;
}

void KeyMatcher::match_bounds(Conditions& conditions, TableScan& scan) const {
  const std::size_t part = scan.prefix.size();
  std::erase_if(conditions, [&](const ExprPtr& condition) {
    const auto comparison = compare_part(*condition, part);
    if (!comparison || !(bounds_below(comparison->op) || bounds_above(comparison->op))) {
      return false;
    }
    KeyBound& edge = bounds_below(comparison->op) ? scan.low : scan.high;
    if (edge.value) {
      return false;
    }
    edge = {comparison->right, comparison->op == Op::kGe || comparison->op == Op::kLe};
    scan.key_conditions.push_back(condition);
    return true;
  });
  for (const ExprPtr& condition : conditions) {
    for (KeyBound* edge : {&scan.low, &scan.high}) {
      if (!edge->value) {
        edge->value = implied_bound(*condition, part, edge == &scan.low);
      }
    }
  }
}

bool KeyMatcher::covers(const Conditions& conditions) const {
  return std::ranges::all_of(predicate_, [&](const ExprPtr& required) {
    const Expr* operand = tested_for_not_null(*required);
    if (operand != nullptr && operand->as<bound::ColumnRef>() != nullptr) {
      return rejects_nulls(conditions, free_columns(*operand));
    }
    return std::ranges::any_of(
        conditions, [&](const ExprPtr& known) { return same_expression(*known, *required); });
  });
}

std::optional<TableScan> KeyMatcher::match(Conditions& conditions) const {
  if (!covers(conditions)) {
    return std::nullopt;
  }
  TableScan scan{.table = &table_, .index = &index_};
  for (std::size_t part = 0; part < index_.parts.size(); ++part) {
    std::optional<KeyMatch> best;
    auto used = conditions.end();
    for (auto condition = conditions.begin(); condition != conditions.end(); ++condition) {
      std::optional<KeyMatch> found = match_part(**condition, part);
      if (found && (!best || (found->is_single() && !best->is_single()))) {
        best = std::move(found);
        used = condition;
      }
    }
    if (!best) {
      match_bounds(conditions, scan);
      break;
    }
    scan.prefix.push_back(std::move(*best));
    scan.key_conditions.push_back(*used);
    conditions.erase(used);
  }
  return scan;
}

std::optional<txn::Direction> KeyMatcher::direction_for(const TableScan& scan,
                                                        const Conditions& conditions,
                                                        std::span<const SortKey> order) const {
  const auto is_pinned = [&](std::size_t part) {
    return part < scan.prefix.size() && scan.prefix[part].is_single();
  };
  const auto names = [&](std::size_t part, ColumnId id) {
    return index_.parts[part].column && table_.columns[*index_.parts[part].column] == id;
  };
  const auto has_nulls = [&](std::size_t part) {
    const catalog::ColumnPosition position = *index_.parts[part].column;
    return !table_.table->columns[position].not_null && part >= scan.prefix.size() &&
           !rejects_nulls(conditions, ColumnSet({&table_.columns[position], 1}));
  };
  std::optional<bool> backward;
  std::size_t part = 0;
  bool one_row_left = index_.unique;
  for (const SortKey& key : order) {
    bool constant = false;
    for (std::size_t other = 0; other < scan.prefix.size(); ++other) {
      constant |= is_pinned(other) && names(other, key.column);
    }
    for (; is_pinned(part); ++part) {
      one_row_left &= scan.prefix[part].kind != KeyMatch::Kind::kNull;
    }
    if (constant || (part == index_.parts.size() && one_row_left)) {
      continue;
    }
    if (part == index_.parts.size() || !names(part, key.column)) {
      return std::nullopt;
    }
    const catalog::IndexPart& shape = index_.parts[part];
    const bool reversed = key.descending != shape.descending;
    if (backward.value_or(reversed) != reversed ||
        (has_nulls(part) && key.nulls_first != (shape.nulls_first != reversed))) {
      return std::nullopt;
    }
    one_row_left &= !has_nulls(part);
    backward = reversed;
    ++part;
  }
  return backward.value_or(false) ? txn::Direction::kBackward : txn::Direction::kForward;
}

bool KeyMatcher::holds(std::span<const ColumnId> columns) const {
  return std::ranges::all_of(columns, [&](ColumnId id) {
    return std::ranges::any_of(index_.parts, [&](const catalog::IndexPart& part) {
      return part.column && table_.columns[*part.column] == id &&
             types::KeyColumn(part.type.id, {}).reversible();
    });
  });
}

}  // namespace baton::sql::plan

#include "sql/plan/key_conditions.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <utility>

#include "sql/bind/syntax_functions.h"
#include "sql/plan/implications.h"
#include "types/ordering.h"
#include "types/scan.h"

namespace baton::sql::plan {
namespace {

using Op = types::Comparison;

bool bounds_below(Op op) { return op == Op::kGt || op == Op::kGe; }
bool bounds_above(Op op) { return op == Op::kLt || op == Op::kLe; }

// What every match of a regular expression starts with.
std::string_view regex_prefix(std::string_view pattern) {
  if (!pattern.starts_with('^') || pattern.find('|') != pattern.npos) {
    return {};
  }
  pattern.remove_prefix(1);
  const std::string_view plain = types::take_while(pattern, [](char c) {
    return absl::ascii_isalnum(c) || std::string_view("_-@/:# ").find(c) != std::string_view::npos;
  });
  // A comment in parentheses may stand between a character and its quantifier.
  const bool last_may_be_absent = pattern.find_first_of("*?{(") == 0 && !plain.empty();
  return plain.substr(0, plain.size() - (last_may_be_absent ? 1 : 0));
}

// The same for LIKE.
std::string like_prefix(std::string_view pattern) {
  std::string prefix;
  for (std::size_t at = 0; at < pattern.size() && pattern[at] != '%' && pattern[at] != '_'; ++at) {
    at += pattern[at] == '\\' ? 1 : 0;
    prefix += pattern.substr(at, 1);
  }
  return prefix;
}

// A text that no match of a pattern comes before, or after. Empty if there is none.
std::string like_bound(const Expr& condition, bool low) {
  const auto* call = condition.as<bound::Call>();
  const std::string_view name = call != nullptr ? call->function->name : std::string_view();
  if ((name != "~~" && name != "~" && name != "starts_with") || condition.args.size() != 2 ||
      condition.args[0]->type.id != types::TypeId::kText) {
    return {};
  }
  const auto* pattern = condition.args[1]->as<bound::Constant>();
  const std::string_view text =
      pattern != nullptr && !pattern->value.is_null() ? pattern->value.as_bytes() : "";
  std::string prefix =
      name == "~~" ? like_prefix(text) : std::string(name == "~" ? regex_prefix(text) : text);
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

ColumnSet columns_with_row(const bound::Scan& table) {
  return ColumnSet(table.columns) | ColumnSet({&table.row, 1});
}

}  // namespace

std::optional<KeyMatch> match_values(const Expr& condition,
                                     absl::FunctionRef<bool(const Expr&)> is_key,
                                     const ColumnSet& own) {
  using enum KeyMatch::Kind;
  std::optional<KeyMatch> match;
  const auto* list = condition.as<bound::InList>();
  const auto* any = condition.as<bound::ArrayCompare>();
  if (const std::optional<Comparison> written = as_comparison(condition)) {
    const Comparison test = is_key(*written->left) ? *written : written->mirrored();
    if (test.op == Op::kEq && is_key(*test.left)) {
      match = {kValues, {test.right}};
    }
  } else if (((list != nullptr && list->equals->comparison == Op::kEq) ||
              (any != nullptr && !any->all && any->op->comparison == Op::kEq)) &&
             is_key(*condition.args[0])) {
    match = {list != nullptr ? kValues : kArrayElements,
             {condition.args.begin() + 1, condition.args.end()}};
  }
  const auto reads_own = [&](const ExprPtr& value) { return usage_of(*value).read.overlaps(own); };
  return match && std::ranges::none_of(match->values, reads_own) ? match : std::nullopt;
}

std::optional<KeyMatch> match_ctids(const bound::Scan& table, const Conditions& conditions) {
  const auto is_ctid = [&](const Expr& expr) {
    const auto* call = expr.as<bound::Call>();
    if (call == nullptr || call->function != &binding::syntax_functions().version_of_row) {
      return false;
    }
    const auto* row = expr.args[0]->as<bound::ColumnRef>();
    return row != nullptr && row->id == table.row;
  };
  for (const ExprPtr& condition : conditions) {
    if (std::optional<KeyMatch> match = match_values(*condition, is_ctid, columns_with_row(table));
        match && !usage_of(*condition).is_volatile) {
      return match;
    }
  }
  return std::nullopt;
}

KeyMatcher::KeyMatcher(Planner& planner, const bound::Scan& table, const catalog::Index& index)
    : planner_(planner), table_(table), index_(index), own_(columns_with_row(table)) {
  for (const catalog::IndexPart& part : index.parts) {
    expressions_.push_back(
        part.column ? nullptr : bind_over_scan(planner, table, part.expression_sql, part.type));
  }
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
  if (std::optional<KeyMatch> values =
          match_values(condition, [&](const Expr& expr) { return is_part(expr, part); }, own_)) {
    return values;
  }
  const bool is_negated = condition.as<bound::Not>() != nullptr;
  if (is_part(is_negated ? *condition.args[0] : condition, part)) {
    return KeyMatch{kValues, {constant(types::Value::of_bool(!is_negated), types::TypeId::kBool)}};
  }
  if (condition.as<bound::Or>() != nullptr) {
    return match_alternatives(condition, part);
  }
  if (condition.as<bound::IsNull>() != nullptr && is_part(*condition.args[0], part) &&
      index_.parts[part].nullable) {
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
  if (const std::optional<Comparison> written = as_comparison(condition)) {
    for (const auto& [op, left, right] : {*written, written->mirrored()}) {
      const ExprPtr operand = narrow_operand(*left);
      if (operand && is_part(*operand, part) && is_fixed(*right) &&
          (op == Op::kEq || (low ? bounds_below(op) : bounds_above(op)))) {
        return narrowed_bound(right, operand->type, low);
      }
    }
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

// False if their values are not known.
bool KeyMatcher::is_tighter(const Expr& bound, const Expr& other, bool low) const {
  const auto others = planner_.estimator().preview(other);
  const auto value = others ? planner_.estimator().preview(bound) : std::nullopt;
  const int order = value && same_ordering(bound.type, other.type)
                        ? types::ordering_of(bound.type.id).compare(*value, *others)
                        : 0;
  return low ? order > 0 : order < 0;
}

// Of those that the conditions imply. The first, unless their values are known.
ExprPtr KeyMatcher::tightest_bound(const Conditions& conditions, std::size_t part, bool low) const {
  ExprPtr best;
  for (const ExprPtr& condition : conditions) {
    const ExprPtr next = implied_bound(*condition, part, low);
    if (!best || (next && is_tighter(*next, *best, low))) {
      best = next;
    }
  }
  return best;
}

void KeyMatcher::match_bounds(Conditions& conditions, TableScan& scan) const {
  const std::size_t part = scan.prefix.size();
  std::erase_if(conditions, [&](const ExprPtr& condition) {
    const auto comparison = compare_part(*condition, part);
    if (!comparison || !(bounds_below(comparison->op) || bounds_above(comparison->op))) {
      return false;
    }
    KeyBound& edge = bounds_below(comparison->op) ? scan.low : scan.high;
    if (edge.value && (edge.value->as<bound::Constant>() == nullptr ||
                       comparison->right->as<bound::Constant>() == nullptr ||
                       !is_tighter(*comparison->right, *edge.value, &edge == &scan.low))) {
      return false;
    }
    edge = {comparison->right, comparison->op == Op::kGe || comparison->op == Op::kLe};
    scan.key_conditions.push_back(condition);
    return true;
  });
  for (KeyBound* edge : {&scan.low, &scan.high}) {
    if (!edge->value) {
      edge->value = tightest_bound(conditions, part, edge == &scan.low);
    }
  }
  if (std::ranges::any_of(conditions, &Expr::as<bound::Or>)) {
    extend_bound(conditions, part, true, scan.low);
    extend_bound(conditions, part, false, scan.high);
  }
  // Any bound leaves out the NULLs.
  for (const ExprPtr& condition : conditions) {
    const ExprPtr least = index_.parts[part].nullable ? least_value_allowed(*condition) : nullptr;
    if (least && !scan.low.value && !scan.high.value &&
        is_part(*condition->args[0]->args[0], part)) {
      scan.low.value = least;
    }
  }
}

// What is left of the conditions for the rows whose part equals `value`.
Conditions KeyMatcher::given_equal(const Conditions& conditions, std::size_t part,
                                   const Expr& value) const {
  Conditions left;
  for (const ExprPtr& condition : conditions) {
    Conditions branches = condition->as<bound::Or>() != nullptr ? condition->args : Conditions();
    std::erase_if(branches, [&](const ExprPtr& branch) {
      const auto test = compare_part(*branch, part);
      return test && (test->op == Op::kLt || test->op == Op::kGt) &&
             same_expression(*test->right, value);
    });
    const std::size_t earlier = left.size();
    const bool is_narrowed = !branches.empty() && branches.size() < condition->args.size();
    add_conditions(!is_narrowed           ? condition
                   : branches.size() == 1 ? branches.front()
                                          : make_expr(bound::Or{}, condition->type, branches),
                   left);
    if (is_narrowed) {  // A page's bound moves on, and so is likely the tighter.
      std::rotate(left.begin(), left.begin() + earlier, left.end());
    }
  }
  return left;
}

// A row comparison bounds the later parts too, among the entries that lie on its bound.
void KeyMatcher::extend_bound(Conditions conditions, std::size_t part, bool low,
                              KeyBound& edge) const {
  const bool is_at_start = low != index_.parts[part].descending;
  for (ExprPtr value = edge.inclusive ? edge.value : nullptr;
       value && ++part < index_.parts.size();) {
    conditions = given_equal(conditions, part - 1, *value);
    value = tightest_bound(conditions, part, is_at_start != index_.parts[part].descending);
    if (value && cannot_fail(*value)) {
      edge.further.push_back(value);
    } else {
      value = nullptr;
    }
  }
}

// Null if there are none.
std::shared_ptr<const TableScan> KeyMatcher::bounds_on_first_part(Conditions conditions) const {
  TableScan scan{.table = &table_, .index = &index_};
  match_bounds(conditions, scan);
  const auto is_safe = [](const KeyBound& edge) { return !edge.value || cannot_fail(*edge.value); };
  return scan.has_key_range() && is_safe(scan.low) && is_safe(scan.high)
             ? std::make_shared<const TableScan>(std::move(scan))
             : nullptr;
}

std::optional<TableScan> KeyMatcher::match(Conditions& conditions, bool skips) const {
  if (index_.is_inverted()) {
    return std::nullopt;
  }
  if (!implies_predicate(planner_, table_, index_, conditions)) {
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
    if (skips && part == 0 && !best) {
      scan.within = bounds_on_first_part(conditions);
      scan.prefix.push_back({KeyMatch::Kind::kAnything});
      continue;
    }
    if (!best) {
      match_bounds(conditions, scan);
    }
    if (skips && (part == 0 || (part == 1 && !best && !scan.low.value && !scan.high.value))) {
      return std::nullopt;
    }
    if (!best) {
      break;
    }
    scan.prefix.push_back(std::move(*best));
    scan.key_conditions.push_back(*used);
    conditions.erase(used);
    if (part == 0 && !conditions.empty() && !table_.table->partitioning && !scan.is_lookup()) {
      scan.within = bounds_on_first_part(conditions);
    }
  }
  return scan;
}

// Rows that tie on a secondary index's own parts lie in the order of the primary key. Under a
// deferrable key, the one that came first lies before the others.
std::vector<const catalog::IndexPart*> KeyMatcher::sorting_parts() const {
  std::vector<const catalog::IndexPart*> parts;
  const catalog::Index* primary = index_.is_deferrable() ? nullptr : table_.table->primary_key();
  for (const catalog::Index* index : {&index_, index_.is_primary() ? nullptr : primary}) {
    for (std::size_t i = 0; index != nullptr && i < index->parts.size(); ++i) {
      const catalog::IndexPart& part = index->parts[i];
      if (index == &index_ ||
          std::ranges::count(index_.parts, part.column, &catalog::IndexPart::column) == 0) {
        parts.push_back(&part);
      }
    }
  }
  return parts;
}

std::optional<txn::Direction> KeyMatcher::direction_for(const TableScan& scan,
                                                        const Conditions& conditions,
                                                        std::span<const SortKey> order) const {
  if (order.empty()) {
    return txn::Direction::kForward;
  }
  const std::vector<const catalog::IndexPart*> parts = sorting_parts();
  const auto is_pinned = [&](std::size_t part) {
    return part < scan.prefix.size() && scan.prefix[part].is_single();
  };
  const auto names = [&](std::size_t part, ColumnId id) {
    if (parts[part]->column) {
      return table_.columns[*parts[part]->column] == id;
    }
    const Expr* computed = planner_.computed_sort_key(id);
    return computed != nullptr && is_part(*computed, part);
  };
  const auto has_nulls = [&](std::size_t part) {
    const std::optional<catalog::ColumnPosition> position = parts[part]->column;
    return (part >= scan.prefix.size() || scan.prefix[part].kind == KeyMatch::Kind::kAnything) &&
           (!position || (!table_.table->columns[*position].not_null &&
                          !rejects_nulls(conditions, ColumnSet({&table_.columns[*position], 1}))));
  };
  const bool ends_with_row = table_.table->primary_key() != nullptr && !index_.is_deferrable();
  std::optional<bool> backward;
  std::size_t part = 0;
  bool is_unique = index_.unique;
  for (const SortKey& key : order) {
    bool constant = std::ranges::any_of(conditions, [&](const ExprPtr& condition) {
      const std::optional<Comparison> test = as_comparison(*condition);
      const auto* column = test ? test->left->as<bound::ColumnRef>() : nullptr;
      return column != nullptr && column->id == key.column && own_.contains(key.column) &&
             test->op == Op::kEq &&
             same_ordering(test->left->type, planner_.statement().type_of(key.column)) &&
             (test->right->as<bound::Constant>() != nullptr ||
              test->right->as<bound::Parameter>() != nullptr);
    });
    for (std::size_t other = 0; other < scan.prefix.size(); ++other) {
      constant |= is_pinned(other) && names(other, key.column);
    }
    for (; is_pinned(part); ++part) {
      is_unique &= scan.prefix[part].kind != KeyMatch::Kind::kNull;
    }
    const bool one_row_left =
        (part >= index_.parts.size() && is_unique) || (part == parts.size() && ends_with_row);
    if (constant || one_row_left) {
      continue;
    }
    if (part == parts.size() || !names(part, key.column)) {
      return std::nullopt;
    }
    const catalog::IndexPart& shape = *parts[part];
    const bool reversed = key.descending != shape.descending;
    if (backward.value_or(reversed) != reversed ||
        (has_nulls(part) && key.nulls_first != (shape.nulls_first != reversed))) {
      return std::nullopt;
    }
    is_unique &= !has_nulls(part);
    backward = reversed;
    ++part;
  }
  return backward.value_or(false) ? txn::Direction::kBackward : txn::Direction::kForward;
}

bool KeyMatcher::holds(std::span<const ColumnId> columns) const {
  return std::ranges::all_of(columns, [&](ColumnId id) {
    const auto is_it = [&](catalog::ColumnPosition column) { return table_.columns[column] == id; };
    return (index_.stores_included && std::ranges::any_of(index_.included, is_it)) ||
           std::ranges::any_of(index_.parts, [&](const catalog::IndexPart& part) {
             return part.column && is_it(*part.column) &&
                    types::KeyColumn(part.type.id, {}).reversible();
           });
  });
}

}  // namespace baton::sql::plan

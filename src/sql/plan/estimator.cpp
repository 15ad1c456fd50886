#include "sql/plan/estimator.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "catalog/keys.h"
#include "runtime/task.h"

namespace baton::sql::plan {
namespace {

using Op = types::Comparison;

constexpr double kUnknownFraction = 0.5;
constexpr double kFunctionFraction = 0.2;
constexpr double kNullFraction = 0.05;
// A sample that has no such row says only that they are rare.
constexpr double kRareFraction = 0.001;

bool is_unique(const catalog::Table& table, catalog::ColumnPosition position) {
  return std::ranges::any_of(table.indexes, [&](const catalog::Index& index) {
    return index.unique && !index.is_partial() && index.parts.size() == 1 &&
           index.parts[0].column == position;
  });
}

// Whether it is cheap, and needs no more of a session than the time and a zone.
bool can_preview(const types::Function& function, const Expr& call) {
  const auto is_plain = [](types::Type type) {
    using enum types::Category;
    const types::Category category = types::type_info(type.id).category;
    return category == kDateTime || category == kTimespan || types::is_integer(type.id) ||
           type.id == types::TypeId::kNumeric || type.id == types::TypeId::kFloat8;
  };
  const bool plain_args = std::ranges::all_of(call.args, [&](const ExprPtr& arg) {
    return is_plain(arg->type) || arg->as<bound::Constant>() != nullptr;
  });
  const bool tells_time = types::type_info(call.type.id).category == types::Category::kDateTime;
  return is_plain(call.type) && plain_args && function.kernel != nullptr &&
         (function.kind == types::FunctionKind::kScalar
              ? tells_time && !function.needs_session &&
                    function.volatility != types::Volatility::kVolatile
              : function.volatility == types::Volatility::kImmutable || tells_time);
}

// With the column on the left, if it bounds one by something fixed.
std::optional<Comparison> as_bound(const Expr& condition, bool low) {
  std::optional<Comparison> found = as_comparison(condition);
  if (found && found->left->as<bound::ColumnRef>() == nullptr) {
    found = found->mirrored();
  }
  const bool fits = found && found->left->as<bound::ColumnRef>() != nullptr &&
                    (low ? found->op == Op::kGt || found->op == Op::kGe
                         : found->op == Op::kLt || found->op == Op::kLe);
  return fits ? found : std::nullopt;
}

}  // namespace

double Estimator::range_count(const TableScan& scan) {
  double ranges = 1;
  if (scan.skips()) {
    const ColumnId first = scan.table->columns[*scan.index->parts.front().column];
    const double rows = table_rows(*scan.table->table);
    ranges = 2 * distinct_values(*plan_.statement.reference(first)).value_or(rows);
  }
  for (const KeyMatch& match : scan.prefix) {
    ranges *= match.kind == KeyMatch::Kind::kArrayElements
                  ? kDefaultArrayLength
                  : std::max<double>(1, match.values.size());
  }
  return ranges;
}

void Estimator::note_table(const bound::Scan& scan) {
  for (std::size_t position = 0; position < scan.columns.size(); ++position) {
    facts_.try_emplace(scan.columns[position],
                       Facts{scan.table, static_cast<catalog::ColumnPosition>(position)});
  }
}

void Estimator::note_copy(ColumnId column, const Expr& source) {
  if (const Facts* facts = facts_of(source)) {
    facts_.insert_or_assign(column, Facts(*facts));
  }
}

double Estimator::table_rows(const catalog::Table& table) {
  auto& sizes = plan_.assumed_sizes;
  const auto found = std::ranges::find(sizes, table.tree, &TableSize::tree);
  if (found != sizes.end()) {
    return found->rows;
  }
  // An empty table rarely stays so for as long as its plan is cached.
  constexpr double kLeastRows = 100;
  const double rows = std::max(kLeastRows, view_.estimate_entries(table.tree, {}));
  sizes.push_back({table.tree, rows});
  return rows;
}

Estimator::Facts* Estimator::facts_of(const Expr& expr) {
  const auto* column = expr.as<bound::ColumnRef>();
  const auto found = column != nullptr ? facts_.find(column->id) : facts_.end();
  return found != facts_.end() ? &found->second : nullptr;
}

const ColumnSample* Estimator::sample_of(const Expr& expr) {
  Facts* facts = facts_of(expr);
  if (facts == nullptr || facts->table == nullptr || statistics_ == nullptr) {
    return nullptr;
  }
  const types::Type stored = facts->table->columns[facts->position].type;
  if (!same_ordering(stored, expr.type) || types::find_ordering(stored.id) == nullptr) {
    return nullptr;
  }
  if (!facts->sample) {
    facts->sample =
        statistics_->of(*facts->table, facts->position, table_rows(*facts->table), view_);
  }
  return !facts->sample || facts->sample->is_empty() ? nullptr : facts->sample.get();
}

std::optional<double> Estimator::distinct_values(const Expr& expr) {
  const Facts* facts = facts_of(expr);
  if (facts == nullptr || facts->table == nullptr) {
    return facts != nullptr ? facts->distinct : std::nullopt;
  }
  if (is_unique(*facts->table, facts->position)) {
    return table_rows(*facts->table);
  }
  const ColumnSample* sample = sample_of(expr);
  return sample != nullptr ? std::optional(sample->distinct_values()) : std::nullopt;
}

std::optional<types::Value> Estimator::preview(const Expr& expr) {
  types::Value value;
  if (const auto* fixed = expr.as<bound::Constant>()) {
    value = fixed->value;
  } else if (const auto* call = expr.as<bound::Call>();
             call && can_preview(*call->function, expr)) {
    std::vector<types::Value> args;
    std::vector<types::Type> arg_types;
    for (const ExprPtr& arg : expr.args) {
      if (args.emplace_back(preview(*arg).value_or(types::Value())).is_null()) {
        return std::nullopt;
      }
      arg_types.push_back(arg->type);
    }
    const std::int64_t now = types::current_timestamp();
    types::Context context{.arena = &previews_, .transaction_start = now, .statement_start = now};
    try {
      value = types::call_function(*call->function, context, args, arg_types, expr.type);
    } catch (const SqlError&) {
      return std::nullopt;  // The statement will meet the error itself, if it gets that far.
    }
  }
  return value.is_null() ? std::nullopt : std::optional(value);
}

std::optional<double> Estimator::sampled_fraction(const Comparison& comparison) {
  for (const Comparison& side : {comparison, comparison.mirrored()}) {
    const auto value = facts_of(*side.left) != nullptr ? preview(*side.right) : std::nullopt;
    if (const ColumnSample* sample = value ? sample_of(*side.left) : nullptr) {
      return sample->fraction(side.op, *value);
    }
  }
  return std::nullopt;
}

double Estimator::comparison_fraction(const Comparison& comparison) {
  if (const std::optional<double> sampled = sampled_fraction(comparison)) {
    return comparison.op == Op::kEq ? *sampled : std::max(*sampled, kRareFraction);
  }
  if (comparison.op != Op::kEq && comparison.op != Op::kNe) {
    return kOpenRangeFraction;
  }
  const std::optional<double> left = distinct_values(*comparison.left);
  const std::optional<double> right = distinct_values(*comparison.right);
  const double values =
      left || right ? std::max(left.value_or(1), right.value_or(1)) : kDefaultDistinctValues;
  return comparison.op == Op::kEq ? 1 / values : 1 - 0.5 / values;
}

double Estimator::range_fraction(const Comparison& low, const Comparison& high) {
  const std::optional<double> above = sampled_fraction(low);
  const std::optional<double> below = sampled_fraction(high);
  if (!above || !below) {
    return kClosedRangeFraction;
  }
  return std::max(kRareFraction, *above + *below - (1 - sample_of(*low.left)->null_fraction()));
}

double Estimator::membership_fraction(const Expr& condition) {
  const auto* compare = condition.as<bound::ArrayCompare>();
  if (compare != nullptr) {
    const double values = distinct_values(*condition.args[0]).value_or(kDefaultDistinctValues);
    return compare->all ? kUnknownFraction : std::min(1.0, kDefaultArrayLength / values);
  }
  double fraction = 0;
  for (const ExprPtr& item : std::span(condition.args).subspan(1)) {
    fraction += condition.as<bound::InList>()->equals->comparison == Op::kEq
                    ? comparison_fraction({Op::kEq, condition.args[0], item})
                    : 1 / kDefaultDistinctValues;
  }
  return std::min(1.0, fraction);
}

double Estimator::selectivity(const Expr& condition) {
  if (const std::optional<Comparison> comparison = as_comparison(condition)) {
    return comparison_fraction(*comparison);
  }
  return std::visit(bound::Overloaded{
                        [&](const bound::And&) { return selectivity(condition.args); },
                        [&](const bound::Or&) {
                          double missed = 1;
                          for (const ExprPtr& arg : condition.args) {
                            missed *= 1 - selectivity(*arg);
                          }
                          return std::max(1 - missed, 1e-12);
                        },
                        [&](const bound::Not&) {
                          return std::max(kRareFraction, 1 - selectivity(*condition.args[0]));
                        },
                        [&](const bound::IsNull&) {
                          const ColumnSample* sample = sample_of(*condition.args[0]);
                          return sample != nullptr
                                     ? std::max(kRareFraction, sample->null_fraction())
                                     : kNullFraction;
                        },
                        [&](const bound::InList&) { return membership_fraction(condition); },
                        [&](const bound::ArrayCompare&) { return membership_fraction(condition); },
                        [](const bound::Call&) { return kFunctionFraction; },
                        [](const auto&) { return kUnknownFraction; },
                    },
                    condition.node);
}

// Conditions are taken as independent, except the two ends of a range.
double Estimator::selectivity(const Conditions& conditions) {
  double fraction = 1;
  std::vector<Comparison> lows;
  for (const ExprPtr& condition : conditions) {
    if (std::optional<Comparison> low = as_bound(*condition, true)) {
      lows.push_back(std::move(*low));
    }
  }
  for (const ExprPtr& condition : conditions) {
    runtime::yield_point();
    const std::optional<Comparison> high = as_bound(*condition, false);
    const auto low = std::ranges::find_if(lows, [&](const Comparison& candidate) {
      return high && same_expression(*candidate.left, *high->left);
    });
    if (low != lows.end()) {
      fraction *= range_fraction(*low, *high);
      lows.erase(low);
    } else if (!as_bound(*condition, true)) {
      fraction *= selectivity(*condition);
    }
  }
  for (const Comparison& low : lows) {
    fraction *= comparison_fraction(low);
  }
  return std::max(fraction, 1e-12);
}

double Estimator::group_count(std::span<const ColumnId> keys, double input_rows) {
  double groups = 1;
  for (const ColumnId key : keys) {
    groups *= distinct_values(*plan_.statement.reference(key)).value_or(kDefaultDistinctValues);
  }
  return std::max(1.0, std::min(groups, input_rows));
}

std::optional<double> Estimator::measure_range(const TableScan& scan) {
  bool known = true;
  const auto value_of = [&](const ExprPtr& expr) {
    const std::optional<types::Value> value = preview(*expr);
    known &= value.has_value();
    return value.value_or(types::Value());
  };
  const auto bound_of = [&](const KeyBound& edge) {
    return edge.value ? std::optional(catalog::Bound{value_of(edge.value), edge.inclusive})
                      : std::nullopt;
  };
  std::vector<types::Value> prefix;
  for (const KeyMatch& match : scan.prefix) {
    known &= match.is_single();
    prefix.push_back(match.values.empty() ? types::Value() : value_of(match.values[0]));
  }
  const std::optional<catalog::Bound> low = bound_of(scan.low);
  const std::optional<catalog::Bound> high = bound_of(scan.high);
  if (!known) {
    return std::nullopt;
  }
  catalog::RangeBuilder builder;
  return view_.estimate_entries(scan.index->tree, builder.build(*scan.index, prefix, low, high));
}

double Estimator::scanned_entries(const TableScan& scan) {
  if (scan.is_lookup()) {
    return range_count(scan);
  }
  const double rows = table_rows(*scan.table->table);
  const bool is_partial = scan.index != nullptr && scan.index->is_partial();
  const double entries = is_partial ? view_.estimate_entries(scan.index->tree, {}) : rows;
  if (!scan.has_key_range()) {
    return entries;
  }
  const std::optional<double> measured = measure_range(scan);
  if (measured) {
    return *measured;
  }
  const double implied =
      scan.low.value && scan.high.value ? kClosedRangeFraction : kOpenRangeFraction;
  return entries * selectivity(scan.key_conditions) * (scan.has_implied_bounds() ? implied : 1);
}

}  // namespace baton::sql::plan

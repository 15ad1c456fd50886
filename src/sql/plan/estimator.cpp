#include "sql/plan/estimator.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/error.h"
#include "catalog/keys.h"
#include "catalog/misfit_index.h"
#include "catalog/partitions.h"
#include "runtime/interrupts.h"
#include "runtime/task.h"
#include "sql/plan/implications.h"
#include "sql/plan/simplify.h"
#include "txn/stripes.h"
#include "types/array.h"
#include "types/datetime/calendar.h"

namespace baton::sql::plan {
namespace {

using Op = types::Comparison;

constexpr double kUnknownFraction = 0.5;
constexpr double kFunctionFraction = 0.2;
constexpr double kNullFraction = 0.05;
// A sample that has no such row says only that they are rare.
constexpr double kRareFraction = 0.001;
constexpr double kLeastRowsToTry = 5000;
constexpr std::size_t kMostTrialBytes = 256 << 10;

bool is_unique(const catalog::Table& table, catalog::ColumnPosition position) {
  return std::ranges::any_of(table.indexes, [&](const catalog::Index& index) {
    return index.unique && !index.is_partial() && index.parts.size() == 1 &&
           index.parts[0].column == position;
  });
}

double length_of(const Expr& array) {
  const auto* fixed = array.as<bound::Constant>();
  return fixed != nullptr && !fixed->value.is_null()
             ? std::max<double>(1, types::Array::unpack(fixed->value).elements.size())
             : kDefaultArrayLength;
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

// For an estimate, a date or timestamp is as good as the wider type that it is compared as.
ExprPtr column_behind(const ExprPtr& operand) {
  const ExprPtr narrow = narrow_operand(*operand);
  return narrow ? narrow : operand;
}

// With the column on the left, if it bounds one by something fixed.
std::optional<Comparison> as_bound(const Expr& condition, bool low) {
  std::optional<Comparison> found = as_comparison(condition);
  if (found && column_behind(found->left)->as<bound::ColumnRef>() == nullptr) {
    found = found->mirrored();
  }
  const bool fits = found && column_behind(found->left)->as<bound::ColumnRef>() != nullptr &&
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
  for (const KeyMatch& match : scan.ctids ? std::span(&*scan.ctids, 1) : std::span(scan.prefix)) {
    ranges *= match.kind == KeyMatch::Kind::kArrayElements
                  ? length_of(*match.values.front())
                  : std::max<double>(1, match.values.size());
  }
  return ranges;
}

void Estimator::note(ColumnId column, Facts facts) {
  const auto meaning = [](const Facts& of) {
    return std::tie(of.table, of.position, of.distinct, of.most_values, of.scan);
  };
  if (const auto known = facts_.find(column);
      known == facts_.end() || meaning(known->second) != meaning(facts)) {
    facts_.insert_or_assign(column, std::move(facts));
    fractions_.clear();
  }
}

void Estimator::note_filtered(const bound::Scan& scan, double rows) {
  if (std::exchange(filtered_rows_[scan.row], rows) != rows) {
    fractions_.clear();
  }
}

void Estimator::note_table(const bound::Scan& scan) {
  if (!scan.columns.empty() && !facts_.contains(scan.columns.front())) {
    fractions_.clear();
  }
  for (std::size_t position = 0; position < scan.columns.size(); ++position) {
    facts_.try_emplace(scan.columns[position],
                       Facts{.table = scan.table,
                             .position = static_cast<catalog::ColumnPosition>(position),
                             .scan = scan.row});
  }
}

void Estimator::note_applied(const ExprPtr& condition, ExprPtr implied) {
  Conditions& known = applied_[condition];
  if (std::ranges::none_of(
          known, [&](const ExprPtr& other) { return same_expression(*other, *implied); })) {
    known.push_back(std::move(implied));
    fractions_.clear();
  }
}

void Estimator::note_copy(ColumnId column, const Expr& source) {
  if (const Facts* facts = facts_of(source)) {
    note(column, *facts);
  }
}

void Estimator::note_stored(ColumnId column, ColumnId source, double rows) {
  if (const auto found = facts_.find(source); found != facts_.end()) {
    Facts facts = found->second;
    facts.most_values = std::min(facts.most_values, rows);
    note(column, std::move(facts));
  }
}

double Estimator::table_rows(const catalog::Table& table) {
  if (const std::vector<catalog::Oid> partitions = catalog::partitions_of(table);
      !partitions.empty()) {
    double rows = 0;
    for (const catalog::Oid partition : partitions) {
      rows += table_rows(plan_.catalog->table(partition));
    }
    return rows;
  }
  constexpr double kLeastRows = 100;
  return std::max(kLeastRows, measured_rows(table));
}

// An empty table rarely stays so for as long as its plan is cached.
double Estimator::share_present(const catalog::Table& table) {
  return measured_rows(table) < 1 ? 1 : measured_rows(table) / table_rows(table);
}

double Estimator::measured_rows(const catalog::Table& table) {
  auto& sizes = plan_.assumed_sizes;
  const auto found = std::ranges::find(sizes, table.tree, &TableSize::tree);
  return found != sizes.end()
             ? found->rows
             : sizes.emplace_back(table.tree, view_.of(table.tree).estimate_entries()).rows;
}

double Estimator::steady_share(const catalog::Table& table) {
  constexpr double kLeastRows =
      20'000;  // A smaller table's plans do not depend on what ran before.
  if (measured_rows(table) < kLeastRows) {
    return 0;
  }
  TableSize& size = *std::ranges::find(plan_.assumed_sizes, table.tree, &TableSize::tree);
  if (!size.steady_share) {
    size.steady_share = txn::Stripes(view_.of(table.tree)).steady_share(size.rows);
  }
  return *size.steady_share;
}

double Estimator::rows_of_commonest(ColumnId column) {
  const ExprPtr reference = plan_.statement.reference(column);
  const ColumnSample* sample = sample_of(*reference);
  return sample != nullptr ? sample->commonest_fraction() * table_rows(*facts_of(*reference)->table)
                           : 0;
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
  // A row type has an ordering even if a field has none, so sorting a sample could fail.
  if (!same_ordering(stored, expr.type) || types::find_ordering(stored.id) == nullptr ||
      types::holds_rows(stored.id)) {
    return nullptr;
  }
  if (!facts->sample) {
    facts->sample =
        statistics_->of(*facts->table, facts->position, table_rows(*facts->table), view_);
  }
  return !facts->sample || facts->sample->is_empty() ? nullptr : facts->sample.get();
}

std::optional<double> Estimator::distinct_values(const Expr& expr) {
  if (const auto* call = expr.as<bound::Call>();
      call != nullptr && call->function->kind == types::FunctionKind::kCast &&
      types::is_integer(expr.args[0]->type.id) && expr.type.id != types::TypeId::kBool) {
    return distinct_values(*expr.args[0]);
  }
  const Facts* facts = facts_of(expr);
  if (facts == nullptr || facts->table == nullptr) {
    return facts != nullptr ? facts->distinct : std::nullopt;
  }
  if (is_unique(*facts->table, facts->position)) {
    return std::min(facts->most_values, table_rows(*facts->table) * share_present(*facts->table));
  }
  const ColumnSample* sample = sample_of(expr);
  return sample != nullptr ? std::optional(std::min(facts->most_values, sample->distinct_values()))
                           : std::nullopt;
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
    } catch (const SqlError& error) {
      if (runtime::is_interrupt(error)) {
        throw;
      }
      return std::nullopt;  // The statement will meet the error itself, if it gets that far.
    }
  }
  return value.is_null() ? std::nullopt : std::optional(value);
}

std::optional<double> Estimator::sampled_fraction(const Comparison& comparison) {
  for (const Comparison& side : {comparison, comparison.mirrored()}) {
    const ExprPtr column = column_behind(side.left);
    const auto value = facts_of(*column) != nullptr ? preview(*side.right) : std::nullopt;
    if (const ColumnSample* sample = value ? sample_of(*column) : nullptr) {
      const bool is_day = column != side.left && column->type.id == types::TypeId::kDate;
      return sample->fraction(
          side.op, is_day ? types::Value::of_int(types::day_of(value->as_int())) : *value);
    }
  }
  return std::nullopt;
}

double Estimator::fraction_before(const SortKey& key, ColumnId other) {
  const ExprPtr own = plan_.statement.reference(key.column);
  const ExprPtr others = plan_.statement.reference(other);
  const ColumnSample* sample = same_ordering(own->type, others->type) ? sample_of(*own) : nullptr;
  const ColumnSample* partners = sample != nullptr ? sample_of(*others) : nullptr;
  if (partners == nullptr || partners->values().empty()) {
    return 0;
  }
  return key.descending ? sample->fraction(Op::kGt, partners->values().back())
                        : sample->fraction(Op::kLt, partners->values().front());
}

// A calendar is far longer than the facts that refer to it, and people ask about days that have
// facts. So the rows that a filter leaves are taken to lie within the other side's range.
std::optional<double> Estimator::values_joined_with(const Expr& key, const Expr& other) {
  const std::optional<double> all = distinct_values(key);
  const Facts* facts = facts_of(key);
  if (!all || facts == nullptr || facts->table == nullptr || facts_of(other) == nullptr ||
      !is_unique(*facts->table, facts->position)) {
    return all;
  }
  const auto left = filtered_rows_.find(facts->scan);
  if (left == filtered_rows_.end()) {
    return all;
  }
  const ColumnId own = key.as<bound::ColumnRef>()->id;
  const ColumnId others = other.as<bound::ColumnRef>()->id;
  const double within = 1 - fraction_before({own}, others) - fraction_before({own, true}, others);
  return std::min(*all, std::max(*all * std::max(within, 2 * kRareFraction), left->second));
}

double Estimator::fraction_sharing_commonest(const Expr& left, const Expr& right) {
  const auto column_of = [this](const Expr& side) {
    const Facts* facts = facts_of(side);
    return facts != nullptr ? std::optional(std::pair(facts->table, facts->position))
                            : std::nullopt;
  };
  const ColumnSample* sample = column_of(left) == column_of(right) ? sample_of(left) : nullptr;
  return sample != nullptr ? sample->commonest_fraction() * sample->commonest_fraction() : 0;
}

double Estimator::comparison_fraction(const Comparison& comparison) {
  if (const std::optional<double> sampled = sampled_fraction(comparison)) {
    return comparison.op == Op::kEq ? *sampled : std::max(*sampled, kRareFraction);
  }
  if (comparison.op != Op::kEq && comparison.op != Op::kNe) {
    return kOpenRangeFraction;
  }
  const std::optional<double> left = values_joined_with(*comparison.left, *comparison.right);
  const std::optional<double> right = values_joined_with(*comparison.right, *comparison.left);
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
  return std::max(kRareFraction,
                  *above + *below - (1 - sample_of(*column_behind(low.left))->null_fraction()));
}

double Estimator::membership_fraction(const Expr& condition) {
  const auto* compare = condition.as<bound::ArrayCompare>();
  if (compare != nullptr) {
    const double values = distinct_values(*condition.args[0]).value_or(kDefaultDistinctValues);
    return compare->all ? kUnknownFraction : std::min(1.0, length_of(*condition.args[1]) / values);
  }
  double fraction = 0;
  for (const ExprPtr& item : std::span(condition.args).subspan(1)) {
    fraction += condition.as<bound::InList>()->equals->comparison == Op::kEq
                    ? comparison_fraction({Op::kEq, condition.args[0], item})
                    : 1 / kDefaultDistinctValues;
  }
  return std::min(1.0, fraction);
}

// The expression's value for each value of the sample, if it is made of quick calls.
std::optional<types::Argument> Estimator::try_on_sample(const Expr& expr,
                                                        const ColumnSample& sample, Arena& arena) {
  if (expr.as<bound::ColumnRef>() != nullptr) {
    return types::Argument::column(sample.values().data(), expr.type);
  }
  if (const auto* fixed = expr.as<bound::Constant>()) {
    constexpr std::size_t kMostBytes = 256;
    const bool is_short = !fixed->value.has_bytes() || fixed->value.as_bytes().size() <= kMostBytes;
    return is_short ? std::optional(types::Argument::constant(&fixed->value, expr.type))
                    : std::nullopt;
  }
  if (expr.as<bound::Call>() == nullptr || !can_fold(expr)) {
    return std::nullopt;
  }
  std::vector<types::Argument> args;
  for (const ExprPtr& arg : expr.args) {
    const std::optional<types::Argument> values = try_on_sample(*arg, sample, arena);
    if (!values || arena.reserved_bytes() > kMostTrialBytes) {
      return std::nullopt;
    }
    args.push_back(*values);
  }
  const std::span<types::Value> results =
      arena.allocate_array<types::Value>(sample.values().size());
  types::Context context{.arena = &arena};
  expr.as<bound::Call>()->function->kernel({context, args, expr.type, results.size()},
                                           results.data());
  runtime::yield_point();
  return types::Argument::column(results.data(), expr.type);
}

// For a call that reads one column.
std::optional<double> Estimator::tried_fraction(const Expr& condition) {
  const std::vector<ColumnId> columns = free_columns(condition).list();
  const ExprPtr column = columns.size() == 1 ? plan_.statement.reference(columns.front()) : nullptr;
  const Facts* facts = column ? facts_of(*column) : nullptr;
  if (facts == nullptr || facts->table == nullptr || table_rows(*facts->table) < kLeastRowsToTry) {
    return std::nullopt;
  }
  const auto [known, is_new] =
      tried_.try_emplace({condition.as<bound::Call>()->function, condition.args});
  const ColumnSample* sample = is_new ? sample_of(*column) : nullptr;
  if (sample == nullptr || sample->values().empty()) {
    return known->second;
  }
  try {
    Arena arena;
    if (const std::optional<types::Argument> tests = try_on_sample(condition, *sample, arena)) {
      const std::span passed(tests->values, sample->values().size());
      known->second = std::max<double>(0.5, std::ranges::count_if(passed, &types::Value::is_true)) /
                      static_cast<double>(passed.size()) * (1 - sample->null_fraction());
    }
  } catch (const SqlError& error) {
    if (!catalog::is_about_data(error)) {  // The rows that give such an error may never be read.
      throw;
    }
  }
  return known->second;
}

double Estimator::selectivity(const Expr& condition) {
  const bool is_direct =
      as_comparison(condition) && std::ranges::any_of(condition.args, &Expr::as<bound::ColumnRef>);
  const auto tried = condition.as<bound::Call>() != nullptr && !is_direct
                         ? tried_fraction(condition)
                         : std::nullopt;
  return tried ? *tried : plain_selectivity(condition);
}

double Estimator::plain_selectivity(const Expr& condition) {
  if (const std::optional<Comparison> comparison = as_comparison(condition)) {
    return comparison_fraction(*comparison);
  }
  return std::visit(
      bound::Overloaded{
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
            return sample != nullptr ? std::max(kRareFraction, sample->null_fraction())
                                     : kNullFraction;
          },
          [&](const bound::InList&) { return membership_fraction(condition); },
          [&](const bound::ArrayCompare&) { return membership_fraction(condition); },
          [&](const bound::ColumnRef&) {
            const ColumnSample* sample = sample_of(condition);
            return sample != nullptr
                       ? std::max(kRareFraction,
                                  sample->fraction(Op::kGe, types::Value::of_bool(true)))
                       : kUnknownFraction;
          },
          [](const bound::Call&) { return kFunctionFraction; },
          [](const auto&) { return kUnknownFraction; },
      },
      condition.node);
}

// Several equalities between two tables are nearly always one key. So they cannot tell more values
// apart than the smaller table has rows, unless one of them does alone.
double Estimator::composite_correction(const Conditions& conditions) {
  struct Key {
    double product = 1;
    double most = 1;
    double rows = 1;
  };
  std::map<std::pair<ColumnId, ColumnId>, Key> keys;
  for (const ExprPtr& condition : conditions) {
    const std::optional<Comparison> test = as_comparison(*condition);
    const Facts* left = test && test->op == Op::kEq ? facts_of(*test->left) : nullptr;
    const Facts* right = left != nullptr ? facts_of(*test->right) : nullptr;
    if (right == nullptr || left->scan == right->scan) {
      continue;
    }
    const auto rows_of = [&](const Facts& facts) {
      return facts.table != nullptr ? table_rows(*facts.table)
                                    : std::numeric_limits<double>::infinity();
    };
    Key& key = keys[std::minmax(left->scan, right->scan)];
    key.rows = std::min(rows_of(*left), rows_of(*right));
    const double values = 1 / comparison_fraction(*test);
    key.product *= values;
    key.most = std::max(key.most, values);
  }
  double correction = 1;
  for (const auto& [scans, key] : keys) {
    correction *= key.product / std::min(key.product, std::max(key.most, key.rows));
  }
  return correction;
}

// A search among joins asks about each condition many times.
double Estimator::remembered_selectivity(const ExprPtr& condition) {
  if (const auto known = fractions_.find(condition); known != fractions_.end()) {
    return known->second;
  }
  const auto applied = applied_.find(condition);
  const double fraction =
      std::min(1.0, selectivity(*condition) /
                        (applied != applied_.end() ? selectivity(applied->second) : 1));
  return fractions_[condition] = fraction;
}

// Conditions are taken as independent, except the two ends of a range and the parts of a key.
double Estimator::selectivity(const Conditions& conditions) {
  double fraction = conditions.size() > 1 ? composite_correction(conditions) : 1;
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
      return high && same_expression(*column_behind(candidate.left), *column_behind(high->left));
    });
    if (low != lows.end()) {
      fraction *= range_fraction(*low, *high);
      lows.erase(low);
    } else if (!as_bound(*condition, true)) {
      fraction *= remembered_selectivity(condition);
    }
  }
  for (const Comparison& low : lows) {
    fraction *= comparison_fraction(low);
  }
  return std::max(fraction, 1e-12);
}

double Estimator::group_count(std::span<const ColumnId> keys, double input_rows) {
  double groups = 1;
  std::map<ColumnId, double> by_scan;  // A table's columns make no more groups than it has rows.
  for (const ColumnId key : keys) {
    const ExprPtr column = plan_.statement.reference(key);
    const double values = distinct_values(*column).value_or(kDefaultDistinctValues);
    if (const Facts* facts = facts_of(*column); facts != nullptr && facts->table != nullptr) {
      double& product = by_scan.try_emplace(facts->scan, 1).first->second;
      product = std::min(product * values, table_rows(*facts->table));
    } else {
      groups *= values;
    }
  }
  for (const auto& [scan, values] : by_scan) {
    groups *= values;
  }
  return std::max(1.0, std::min(groups, input_rows));
}

std::optional<double> Estimator::measure_range(const TableScan& scan) {
  bool known = !plan_.is_blind;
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
  return ranges_.of(scan.index->tree, builder.build(*scan.index, prefix, low, high), view_);
}

double Estimator::share_within(const TableScan& scan) {
  return scan.within && scan.skips()
             ? std::min(1.0, scanned_entries(*scan.within) / table_rows(*scan.table->table))
             : 1;
}

double Estimator::scanned_entries(const TableScan& scan) {
  if (scan.is_lookup() || scan.ctids) {
    return range_count(scan);
  }
  const double rows = table_rows(*scan.table->table);
  const bool is_partial = scan.index != nullptr && scan.index->is_partial();
  const double entries = is_partial ? ranges_.of(scan.index->tree, {}, view_) : rows;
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

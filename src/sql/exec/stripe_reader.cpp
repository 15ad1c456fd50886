#include "sql/exec/stripe_reader.h"

#include <numeric>

#include "base/check.h"
#include "catalog/row_reader.h"
#include "runtime/task.h"
#include "sql/exec/table_access.h"
#include "sql/plan/cost.h"
#include "txn/scan.h"
#include "types/json/directory.h"
#include "types/numeric.h"

namespace baton::sql::exec {
namespace {

using StripeNote = txn::SteadyStripe::Note;

// A chunk that the pool gave up may go the same way again, so it is made again only this seldom.
constexpr int kMissesBeforeRemaking = 3;
constexpr int kStripesBetweenKeyTrials = 15;

// A column that was added and rolled back leaves its position to another, with no row changed.
std::uint64_t tag_of_column(const catalog::Table& table, catalog::ColumnPosition position) {
  const catalog::Column& column = table.columns[position];
  std::string meaning;
  ByteWriter(meaning).fixed(position).fixed(column.type.id).fixed(column.type.typmod);
  ByteWriter(meaning).fixed(column.added_in).bytes(column.missing_value.value_or(""));
  return types::hash_bytes(meaning) | 1;
}

// A note's kind is the scale plus one, or zero if the values have no bounds.
StripeNote note_for(const ColumnChunk& chunk) {
  const auto bounds = chunk.bounds();
  return bounds ? StripeNote{{bounds->range.least, bounds->range.greatest},
                             static_cast<std::uint16_t>(bounds->scale + 1)}
                : StripeNote{};
}

}  // namespace

StripeReader::StripeReader(const plan::TableScan& scan, Layout output,
                           std::span<const OfferedKeys> keys, State& state)
    : table_(*scan.table), state_(state), output_(output.size()), memory_(state.workspace()) {
  for (const ColumnId id : output) {
    given_.push_back(add_column(id));
  }
  if (scan.filter) {
    add_test(scan.filter);
  }
  for (const OfferedKeys& offered : keys) {
    joins_.push_back({add_column(offered.column), offered});
  }
  tested_.emplace(columns_.size());
  const catalog::Table& table = *table_.table;
  may_be_large_ =
      std::ranges::any_of(columns_,
                          [&](const Column& column) {
                            return types::Storage(table.columns[column.position].type).width() == 0;
                          }) &&
      catalog::may_have_large_values(state.view(), table);
}

void StripeReader::Column::gather(std::span<const StripeRow> rows, Value* out) const {
  chunk.gather(rows, out);
  for (Value& value : std::span(out, has_documents ? rows.size() : 0)) {
    value = value.is_null() ? value : types::json::value_of_stored(value.as_bytes());
  }
}

std::size_t StripeReader::add_column(ColumnId id) {
  const auto position = static_cast<catalog::ColumnPosition>(position_of(table_.columns, id));
  const std::size_t index =
      std::ranges::find(columns_, position, &Column::position) - columns_.begin();
  if (index == columns_.size()) {
    columns_.push_back({position, tag_of_column(*table_.table, position),
                        table_.table->columns[position].type.id == types::TypeId::kJsonb});
  }
  return index;
}

bool StripeReader::is_fixed(const Expr& expr) const {
  if (const auto* call = expr.as<bound::Call>()) {
    return call->function->volatility != types::Volatility::kVolatile &&
           !call->function->needs_session && !state_.plan->has_calls_in_order &&
           std::ranges::all_of(expr.args, [&](const ExprPtr& arg) { return is_fixed(*arg); });
  }
  const auto* column = expr.as<bound::ColumnRef>();
  return expr.as<bound::Constant>() != nullptr || expr.as<bound::Parameter>() != nullptr ||
         (column != nullptr && std::ranges::count(table_.columns, column->id) == 0);
}

void StripeReader::add_test(const ExprPtr& condition) {
  if (condition->as<bound::And>() != nullptr) {
    std::ranges::for_each(condition->args, [&](const ExprPtr& part) { add_test(part); });
    return;
  }
  // A test that is tried early would take rows away from a volatile one before it.
  const bool may_go_first = !follows_volatile_;
  follows_volatile_ = follows_volatile_ || usage_of(*condition).is_volatile;
  Test& test = tests_.emplace_back();
  test.layout = table_columns(table_, free_columns(*condition));
  test.condition = make_evaluator(condition, {state_, test.layout});
  for (const ColumnId id : test.layout) {
    test.columns.push_back(add_column(id));
  }
  if (test.columns.size() != 1 || !may_go_first) {
    return;
  }
  test.suits_dictionary = plan::cannot_fail(*condition) && !columns_[test.columns[0]].has_documents;
  if (condition->as<bound::InList>() != nullptr && test.suits_dictionary) {
    add_list(*condition, test.columns[0]);
  }
  std::optional<plan::Comparison> found = plan::as_comparison(*condition);
  if (found && is_fixed(*found->left)) {
    found = found->mirrored();
  }
  if (found && found->op != types::Comparison::kNe && is_fixed(*found->right) &&
      found->left->as<bound::ColumnRef>() != nullptr &&
      plan::same_ordering(found->left->type, found->right->type) &&
      (found->left->type.id == types::TypeId::kNumeric ||
       types::ordering_of(found->left->type.id).kind == types::OrderKind::kInteger)) {
    test.comparison = found->op;
    test.operand = make_evaluator(found->right, {state_});
  }
}

// A list of integers thins the rows as a join's keys do, and is then tested as usual.
void StripeReader::add_list(const Expr& list, std::size_t column) {
  const auto* operand = list.args[0]->as<bound::ColumnRef>();
  const auto items = std::span(list.args).subspan(1);
  const auto is_integer = [](const ExprPtr& arg) {
    return plan::same_ordering(arg->type, types::TypeId::kInt8);
  };
  const auto lasts = [](const ExprPtr& item) {
    return item->as<bound::Constant>() != nullptr || item->as<bound::Parameter>() != nullptr;
  };
  if (operand == nullptr || !std::ranges::all_of(list.args, is_integer) ||
      !std::ranges::all_of(items, lasts)) {
    return;
  }
  std::vector<std::int64_t> keys;
  for (const EvaluatorPtr& item : make_evaluators(items, {state_})) {
    keys.push_back(item->scalar(scratch_).as_int());
  }
  joins_.push_back({column, {operand->id, &lists_.emplace_back(std::in_place, keys), true}});
}

std::optional<IntegerRange> StripeReader::range_of(Test& test, std::uint32_t scale) {
  constexpr std::string_view kDataExceptions = "22";
  Value operand;
  try {
    operand = test.operand->scalar(scratch_);
  } catch (const SqlError& error) {
    if (!error.state.code.starts_with(kDataExceptions)) {
      throw;
    }
    return std::nullopt;  // The test will meet the error itself, if a row gets that far.
  }
  if (operand.is_null()) {
    return IntegerRange::none();
  }
  if (Value zero = Value::of_decimal(0, scale);
      !types::numeric::align(operand, zero) || operand.scale() != scale) {
    return std::nullopt;
  }
  switch (const std::int64_t number = operand.as_int(); test.comparison) {
    case types::Comparison::kLt:
      return number == INT64_MIN ? IntegerRange::none() : IntegerRange{.greatest = number - 1};
    case types::Comparison::kLe:
      return IntegerRange{.greatest = number};
    case types::Comparison::kGt:
      return number == INT64_MAX ? IntegerRange::none() : IntegerRange{.least = number + 1};
    case types::Comparison::kGe:
      return IntegerRange{.least = number};
    default:
      return IntegerRange{number, number};
  }
}

// Also turns the tests that it can into their columns' ranges.
bool StripeReader::may_have_rows() {
  const auto has_bounds = [](const Column& column) {
    return column.note && column.note->kind != 0;
  };
  const auto bounds_of = [](const Column& column) {
    return IntegerRange{column.note->numbers[0], column.note->numbers[1]};
  };
  for (Column& column : columns_) {
    column.range = has_bounds(column) ? bounds_of(column) : IntegerRange();
    column.is_bounded = false;
  }
  for (Test& test : tests_) {
    test.is_settled = false;
    Column* column = test.operand ? &columns_[test.columns[0]] : nullptr;
    if (const auto range = column != nullptr && has_bounds(*column)
                               ? range_of(test, column->note->kind - 1)
                               : std::nullopt) {
      test.is_settled = column->is_bounded = true;
      column->range = column->range.within(*range);
      if (column->range.is_empty()) {
        return false;
      }
    }
  }
  return std::ranges::none_of(joins_, [&](Join& join) {
    const Column& column = columns_[join.column];
    join.filter = has_bounds(column) && *join.keys.filter ? &**join.keys.filter : nullptr;
    return join.filter != nullptr && column.range.within(join.filter->range()).is_empty();
  });
}

bool StripeReader::open(const txn::SteadyStripe& stripe) {
  scratch_.reset();
  left_ = {};
  for (Column& column : columns_) {
    column.note = stripe.find(column.tag);
  }
  was_skipped_ = stripe.entries() == 0 || !may_have_rows();
  if (was_skipped_) {
    stripe.count_as_skipped();
    return true;
  }
  if (!load_chunks(stripe)) {
    return false;
  }
  stripe.count_as_read();
  if (may_have_rows()) {
    select(stripe.entries());
  }
  return true;
}

// Where the rows cannot all come from chunks, the bounds are still worth knowing.
bool StripeReader::load_chunks(const txn::SteadyStripe& stripe) {
  std::vector<Column*> missing;
  std::size_t bytes = stripe.entries() * (1 + sizeof(StripeRow));
  bool can_give_rows = !may_be_large_;
  for (Column& column : columns_) {
    bytes += column.note ? column.note->bytes : 0;
    if (!column.note) {
      missing.push_back(&column);
      can_give_rows = can_give_rows && stripe.is_popular();
    } else if (may_be_large_ || !memory_.allows(bytes)) {
      can_give_rows = false;
    } else if (stripe.copy_bytes(column.tag, *column.note,
                                 column.chunk.room_for(column.note->bytes))) {
      column.chunk.open();
    } else {
      missing.push_back(&column);
      can_give_rows = can_give_rows && column.note->misses >= kMissesBeforeRemaking;
    }
  }
  if (!can_give_rows) {
    std::erase_if(missing, [&](const Column* column) {
      return column->note || std::ranges::none_of(tests_, [&](const Test& test) {
               return test.operand && &columns_[test.columns[0]] == column;
             });
    });
  }
  return (missing.empty() || make(stripe, missing)) && can_give_rows;
}

bool StripeReader::make(const txn::SteadyStripe& stripe, std::span<Column* const> missing) {
  const std::size_t rows = stripe.entries();
  const std::size_t value_bytes = rows * missing.size() * sizeof(Value);
  Reservation memory(state_.workspace());
  if (!memory.allows(2 * value_bytes)) {
    return false;
  }
  Buffer<Value> values;
  values.reserve(rows * missing.size());
  std::vector<catalog::ColumnPosition> positions;
  std::vector<Value*> ends;
  for (const Column* column : missing) {
    ends.push_back(values.data() + positions.size() * rows);
    positions.push_back(column->position);
  }
  const txn::View& view = state_.view();
  catalog::RowReader reader(*table_.table, positions);
  tree::Wanted wanted;
  tree::ColumnRun run;
  txn::Scan scan(view.of(table_.table->tree), stripe.range(), txn::Direction::kForward);
  reader.add_wanted(wanted);
  scan.want(wanted);
  scan.accept(run);
  catalog::SideScan sides(view, *table_.table, txn::Direction::kForward);
  sides.restart(stripe.range());
  Arena arena;
  for (std::size_t done = 0, count = 0; done < rows; done += count) {
    const std::span<const txn::Entry> entries = scan.next(rows);
    count = entries.size() + run.size();
    CHECK(count > 0 && done + count <= rows, "a steady stripe has other entries than it had");
    entries.empty() ? reader.read_run(run, count, {}, ends)
                    : reader.read_batch(entries, sides, arena, ends);
    for (auto column = missing.begin(); Value * &end : ends) {
      if ((*column++)->has_documents) {
        std::transform(end, end + count, end, [&](Value value) {
          return value.is_null()
                     ? value
                     : Value::of_bytes(types::json::with_directory(value.as_bytes(), arena));
        });
      }
      end =
          std::transform(end, end + count, end, [&](Value value) { return value.copy_to(arena); });
    }
    if (!memory.allows(2 * value_bytes + 3 * arena.reserved_bytes())) {
      return false;
    }
  }
  for (const Value* first = values.data(); Column * column : missing) {
    column->chunk.assign({std::exchange(first, first + rows), rows});
    stripe.keep(column->tag, column->note.emplace(note_for(column->chunk)), column->chunk.bytes());
    runtime::yield_point();
  }
  return true;
}

void StripeReader::select(std::size_t rows) {
  const std::size_t padded = rows + ColumnChunk::kMaskStep;
  StripeRow* const selected = selected_.reserve(padded);
  left_ = {selected, rows};
  if (std::ranges::none_of(columns_, &Column::is_bounded)) {
    std::iota(left_.begin(), left_.end(), 0);
  } else {
    std::uint8_t* const mask = mask_.reserve(padded);
    std::fill(std::fill_n(mask, rows, 1), mask + padded, 0);
    for (const Column& column : columns_) {
      if (column.is_bounded) {
        column.chunk.mask_outside(column.range, mask);
      }
    }
    std::size_t count = 0;
    for (StripeRow first = 0; first < rows; first += sizeof(std::uint64_t)) {
      if (const auto eight = load<std::uint64_t>(reinterpret_cast<char*>(mask + first))) {
#pragma GCC unroll 8
        for (StripeRow i = 0; i < sizeof eight; ++i) {
          selected[count] = first + i;
          count += eight >> 8 * i & 1;
        }
      }
    }
    left_ = left_.first(count);
  }
  for (Join& join : joins_) {
    if (join.filter != nullptr && --join.stripes_to_rest < 0) {
      const std::size_t kept = columns_[join.column].chunk.keep_keys(*join.filter, left_);
      join.stripes_to_rest = kept * 16 > left_.size() * 15 ? kStripesBetweenKeyTrials : 0;
      left_ = left_.first(kept);
    }
  }
  for (Test& test : tests_) {
    if (test.suits_dictionary && !test.is_settled) {
      try_on_dictionary(test);
    }
  }
}

void StripeReader::try_on_dictionary(Test& test) {
  ColumnChunk& chunk = columns_[test.columns[0]].chunk;
  const std::span<const Value> values = chunk.dictionary();
  if (values.empty() || left_.size() < values.size()) {
    return;
  }
  const Value* column = values.data();
  std::array<std::uint8_t, 256> passes{};
  for (const RowIndex code : test.condition->select(Batch{values.size(), &column}, scratch_)) {
    passes[code] = 1;
  }
  left_ = left_.first(chunk.keep_codes(passes.data(), left_));
  test.is_settled = true;
}

std::span<StripeRow> StripeReader::apply(Test& test, std::span<StripeRow> rows, Arena& arena) {
  state_.spend(plan::cost::kScanRow * rows.size());
  tested_->reserve(rows.size());
  for (std::size_t i = 0; i < test.columns.size(); ++i) {
    columns_[test.columns[i]].gather(rows, (*tested_)[i]);
  }
  const std::span<const RowIndex> passed =
      test.condition->select(tested_->batch(rows.size()), arena);
  std::ranges::transform(passed, rows.begin(), [&](RowIndex i) { return rows[i]; });
  return rows.first(passed.size());
}

Batch StripeReader::next(std::size_t wanted, Arena& arena) {
  for (; !left_.empty(); wanted = std::min(2 * wanted, kBatchRows), arena.reset()) {
    std::span<StripeRow> rows = left_.first(std::min(wanted, left_.size()));
    left_ = left_.subspan(rows.size());
    for (Test& test : tests_) {
      rows = test.is_settled || rows.empty() ? rows : apply(test, rows, arena);
    }
    if (!rows.empty()) {
      output_.reserve(rows.size());
      for (std::size_t i = 0; i < given_.size(); ++i) {
        columns_[given_[i]].gather(rows, output_[i]);
      }
      return output_.batch(rows.size());
    }
    runtime::yield_point();
  }
  return {};
}

}  // namespace baton::sql::exec

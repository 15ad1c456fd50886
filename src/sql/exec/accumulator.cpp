#include "sql/exec/accumulator.h"

#include <utility>

#include "runtime/task.h"

namespace baton::sql::exec {
namespace {

using AggregateStage = plan::Aggregate::Stage;

std::vector<ColumnId> operands_of(const plan::AggregateCall& call, AggregateStage stage) {
  std::vector<ColumnId> columns =
      stage == AggregateStage::kFinal ? std::vector{call.id} : call.args;
  for (const bound::SortKey& key : call.order) {
    columns.push_back(key.column);
  }
  return columns;
}

// The partial step has already applied FILTER and DISTINCT.
plan::AggregateCall as_run(const plan::AggregateCall& call, AggregateStage stage) {
  return stage == AggregateStage::kFinal ? plan::AggregateCall{call.id, call.function, call.args}
                                         : call;
}

}  // namespace

// Spares the sort for a DISTINCT call most repeats of a few values. It forgets freely.
class Accumulator::RecentValues {
 public:
  explicit RecentValues(Layout operands) : fresh_(operands, operands) {}

  // The rows that may be new. Their groups replace the targets'.
  Batch drop_repeats(const Batch& operands, Targets& targets) {
    const Value* values = operands.columns[0];
    const std::size_t rows = operands.rows;
    rows_passed_ += rows;
    if (seen_.empty() && rows_passed_ > kEntries) {
      seen_.resize(kEntries);
    }
    RowIndex* fresh = rows_.reserve(rows);
    char** groups = groups_.reserve(rows);
    std::size_t count = 0;
    for (std::size_t row = 0; row < rows; ++row) {
      char* group = targets.groups[targets.one_for_all ? 0 : row];
      if (seen_.empty() || values[row].has_bytes() || !repeats(group, values[row])) {
        groups[count] = group;
        fresh[count++] = row;
      }
    }
    targets.groups = groups;
    return fresh_.some(operands, {fresh, count});
  }

  void clear() {
    seen_.clear();
    rows_passed_ = 0;
  }

 private:
  static constexpr std::size_t kEntries = 1 << 15;

  struct Entry {
    const char* group = nullptr;
    Value value;
  };

  bool repeats(const char* group, Value value) {
    const auto hash = types::combine_hashes(std::bit_cast<std::uint64_t>(group), value.as_int());
    const Entry old = std::exchange(seen_[hash % kEntries], {group, value});
    return old.group == group && old.value.identical(value);
  }

  Picker fresh_;
  std::vector<Entry> seen_;  // Made only for a large input.
  std::size_t rows_passed_ = 0;
  Buffer<RowIndex> rows_;
  Buffer<char*> groups_;
};

Accumulator::Accumulator(const plan::AggregateCall& call, AggregateStage stage, State& state,
                         Layout input, std::size_t offset)
    : stage_(stage),
      call_(as_run(call, stage)),
      function_(state, *call.function, call.args, call.id),
      offset_(offset),
      filter_(call_.filter ? std::optional(position_of(input, *call_.filter)) : std::nullopt),
      operands_(input, operands_of(call_, stage)),
      memory_(state.workspace()) {
  const std::vector<ColumnId> kept =
      stage == AggregateStage::kFinal ? std::vector{call_.id} : call_.args;
  if (call_.arrives_sorted) {
    in_order_.emplace(state.workspace(), call_.args.size());
  } else if (may_put_off(call_)) {
    sorter_.emplace(state, operands_of(call_, stage), call_.order, kept);
  }
  if (may_put_off(call_)) {
    sorted_slice_.emplace(kept, kept);
  }
  if (call_.distinct && call_.args.size() == 1) {
    recent_ = std::make_unique<RecentValues>(operands_of(call_, stage));
  }
}

Accumulator::~Accumulator() = default;

void Accumulator::start_pass() {
  is_putting_off_ = false;
  sorted_ = {};
  sorted_row_ = rows_read_ = 0;
  if (in_order_) {
    in_order_->clear();
  }
  if (recent_) {
    recent_->clear();
  }
}

Batch Accumulator::apply_filter(const Batch& batch, Targets& targets) {
  const auto rows = true_rows(batch.columns[*filter_], batch.rows, passed_rows_);
  if (!targets.one_for_all) {
    char** groups = passed_groups_.reserve(rows.size());
    std::ranges::transform(rows, groups, [&](RowIndex row) { return targets.groups[row]; });
    targets.groups = groups;
  }
  return operands_.some(batch, rows);
}

void Accumulator::add(const Batch& batch, Targets targets, bool memory_is_short, Arena& scratch) {
  Batch operands = filter_ ? apply_filter(batch, targets) : operands_.all(batch);
  if (operands && recent_) {
    operands = recent_->drop_repeats(operands, targets);
  }
  if (!operands) {
    return;
  }
  if (!call_.order.empty() || (sorter_ && memory_is_short)) {
    function_.preview(operands, targets.states(offset_), scratch);
    put_off(operands, targets);
  } else {
    accumulate(operands, targets.states(offset_), scratch);
  }
}

void Accumulator::accumulate(const Batch& operands, const types::States& states, Arena& scratch) {
  if (stage_ == AggregateStage::kFinal) {
    function_.merge({operands.columns[0], operands.rows}, states, scratch);
  } else {
    function_.update(operands, states, scratch);
  }
}

void Accumulator::put_off(const Batch& operands, const Targets& targets) {
  const bool is_first = !std::exchange(is_putting_off_, true);
  if (in_order_) {
    in_order_->append(operands);
    return;
  }
  if (is_first) {
    sorter_->start();
  }
  has_numbers_ = !targets.one_for_all;
  GroupNumber* numbers = has_numbers_ ? numbers_.reserve(operands.rows) : nullptr;
  for (std::size_t row = 0; has_numbers_ && row < operands.rows; ++row) {
    numbers[row] = load<GroupNumber>(targets.groups[row]);
  }
  sorter_->add(operands, numbers);
}

void Accumulator::end_pass() {
  if (is_putting_off_ && sorter_) {
    sorter_->finish();
  }
}

Batch Accumulator::next_put_off() {
  sorted_bytes_.reset();
  if (sorter_) {
    return sorter_->next(kBatchRows, sorted_bytes_, call_.distinct);
  }
  runtime::yield_point();
  rows_read_ += sorted_.rows;
  return rows_read_ < in_order_->size() ? reader_.read(*in_order_, rows_read_, kBatchRows)
                                        : Batch();
}

Value Accumulator::result_with_rest(char* group, Arena& arena) {
  const types::States state = types::States::single(&group, offset_, group_bytes_);
  for (;;) {
    if (sorted_row_ == sorted_.rows) {
      sorted_ = next_put_off();
      sorted_row_ = 0;
    }
    const std::size_t first = sorted_row_;
    while (sorted_row_ < sorted_.rows &&
           (!has_numbers_ || sorter_->groups()[sorted_row_] == load<GroupNumber>(group))) {
      ++sorted_row_;
    }
    if (sorted_row_ == first) {
      break;
    }
    accumulate(sorted_slice_->from(sorted_, first, sorted_row_ - first), state, sorted_bytes_);
    memory_.require(group_bytes_.reserved_bytes());
  }
  const Value value = plain_result(group, group_bytes_).copy_to(arena);
  group_bytes_.reset();
  memory_.release();
  return value;
}

}  // namespace baton::sql::exec

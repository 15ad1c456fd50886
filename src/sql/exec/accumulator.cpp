#include "sql/exec/accumulator.h"

#include <utility>

#include "runtime/task.h"
#include "sql/exec/key_table.h"

namespace baton::sql::exec {
namespace {

using AggregateStage = plan::Aggregate::Stage;

// Then DISTINCT needs a set, and no sort while that fits in memory.
bool hashes_values(const plan::AggregateCall& call) {
  const types::Aggregate& function = call.function->aggregate;
  return call.distinct && function.merge != nullptr && !function.merging_rounds;
}

bool share_a_sort(const plan::AggregateCall& one, const plan::AggregateCall& other) {
  return !one.order.empty() && one.order == other.order && one.filter == other.filter &&
         one.distinct == other.distinct && !hashes_values(one) && !hashes_values(other) &&
         !one.arrives_sorted && !other.arrives_sorted;
}

std::vector<ColumnId> kept_by(const plan::AggregateCall& call, const plan::Aggregate& step) {
  if (step.stage == AggregateStage::kFinal) {
    return {call.id};
  }
  std::vector<ColumnId> columns = call.args;
  for (const plan::AggregateCall& other : step.calls) {
    for (const ColumnId arg : other.args) {
      if (share_a_sort(call, other) && std::ranges::count(columns, arg) == 0) {
        columns.push_back(arg);
      }
    }
  }
  return columns;
}

std::vector<ColumnId> operands_of(std::vector<ColumnId> kept, const plan::AggregateCall& call) {
  for (const bound::SortKey& key : call.order) {
    kept.push_back(key.column);
  }
  return kept;
}

// The partial step has already applied FILTER and DISTINCT.
plan::AggregateCall as_run(const plan::AggregateCall& call, AggregateStage stage) {
  return stage == AggregateStage::kFinal ? plan::AggregateCall{call.id, call.function, call.args}
                                         : call;
}

}  // namespace

// The arguments that each group has had. Once memory is refused it takes no more, and the sort
// finds the repeats among the rest.
class Accumulator::SeenValues {
 public:
  SeenValues(State& state, std::span<const ColumnId> args, Layout operands)
      : table_(key_types(state, args), 0),
        memory_(state.workspace()),
        key_(args.size() + 1),
        fresh_(operands, operands) {}

  // Whether the next rows that it gives are sure to be new.
  bool is_exact() const { return !is_full_; }

  // The rows that it has not seen. Their groups replace the targets'.
  Batch drop_repeats(const Batch& operands, Targets& targets) {
    Value* numbers = numbers_.reserve(operands.rows);
    for (std::size_t row = 0; row < operands.rows; ++row) {
      numbers[row] =
          Value::of_int(targets.one_for_all ? 0 : load<GroupNumber>(targets.groups[row]));
    }
    *std::copy_n(operands.columns, key_.size() - 1, key_.begin()) = numbers;
    const Batch keys{operands.rows, key_.data()};
    std::span<const RowIndex> fresh;
    if (is_full_) {
      char* const* found = table_.find(keys);
      RowIndex* end = rows_.reserve(operands.rows);
      for (std::size_t row = 0; row < operands.rows; ++row) {
        *end = row;
        end += found[row] == nullptr ? 1 : 0;
      }
      fresh = {rows_.data(), end};
    } else {
      table_.find_or_add(keys);
      fresh = table_.added();
      is_full_ = !memory_.allows(table_.bytes());
    }
    if (!targets.one_for_all) {
      char** groups = groups_.reserve(operands.rows);
      std::ranges::transform(fresh, groups, [&](RowIndex row) { return targets.groups[row]; });
      targets.groups = groups;
    }
    return fresh_.some(operands, fresh);
  }

  void clear() {
    table_.clear();
    memory_.release();
    is_full_ = false;
  }

 private:
  static std::vector<types::Type> key_types(const State& state, std::span<const ColumnId> args) {
    std::vector<types::Type> types = state.types_of(args);
    types.emplace_back(types::TypeId::kInt8);
    return types;
  }

  KeyTable table_;
  Reservation memory_;
  bool is_full_ = false;
  std::vector<const Value*> key_;
  Buffer<Value> numbers_;
  Picker fresh_;
  Buffer<RowIndex> rows_;
  Buffer<char*> groups_;
};

Accumulator::Accumulator(const plan::Aggregate& step, const plan::AggregateCall& call, State& state,
                         Layout input, std::size_t offset)
    : stage_(step.stage),
      gives_states_(step.gives_states || stage_ == AggregateStage::kPartial),
      call_(as_run(call, stage_)),
      function_(state, *call.function, call.args, call.id),
      offset_(offset),
      kept_(kept_by(call_, step)),
      filter_(call_.filter ? std::optional(position_of(input, *call_.filter)) : std::nullopt),
      operands_(input, operands_of(kept_, call_)),
      memory_(state.workspace()) {
  if (call_.arrives_sorted) {
    in_order_.emplace(state.workspace(), call_.args.size());
  } else if (may_put_off(call_)) {
    sorter_.emplace(state, operands_of(kept_, call_), call_.order, kept_);
  }
  if (may_put_off(call_)) {
    sorted_slice_.emplace(kept_, kept_);
  }
  if (hashes_values(call_)) {
    seen_ = std::make_unique<SeenValues>(state, call_.args, operands_of(kept_, call_));
  }
}

void Accumulator::follow(Accumulator& earlier) {
  if (leader_ == nullptr && earlier.leader_ == nullptr && share_a_sort(call_, earlier.call_)) {
    leader_ = &earlier;
    earlier.followers_.push_back(this);
    sorter_.reset();
    sorted_slice_.emplace(earlier.kept_, call_.args);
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
  if (seen_) {
    seen_->clear();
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
  const bool is_exact = seen_ && seen_->is_exact();
  if (operands && seen_) {
    operands = seen_->drop_repeats(operands, targets);
  }
  if (!operands) {
    return;
  }
  if ((!call_.order.empty() && !is_exact) || (sorter_ && memory_is_short)) {
    function_.preview(operands, targets.states(offset_), scratch);
    if (leader_ == nullptr) {
      put_off(operands, targets);
    }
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
  if (seen_) {
    seen_->clear();
  }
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
    for (Accumulator* follower : followers_) {
      follower->accumulate(follower->sorted_slice_->from(sorted_, first, sorted_row_ - first),
                           types::States::single(&group, follower->offset_, group_bytes_),
                           sorted_bytes_);
    }
    memory_.require(group_bytes_.reserved_bytes());
  }
  const Value value = plain_result(group, group_bytes_).copy_to(arena);
  for (Accumulator* follower : followers_) {
    follower->shared_result_ = follower->plain_result(group, group_bytes_).copy_to(arena);
  }
  group_bytes_.reset();
  memory_.release();
  return value;
}

}  // namespace baton::sql::exec

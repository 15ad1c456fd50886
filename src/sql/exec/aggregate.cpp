// Aggregation by hashing. A call with DISTINCT or ORDER BY sorts its arguments by group first.
#include <cstring>
#include <deque>
#include <optional>
#include <utility>

#include "sql/exec/aggregate_call.h"
#include "sql/exec/grouper.h"
#include "sql/exec/row_sorter.h"

namespace baton::sql::exec {
namespace {

// Where rows are accumulated: in one group for each row, or all in the first.
struct Targets {
  types::States states(std::size_t offset) const {
    return one_for_all ? types::States::single(groups, offset, arena)
                       : types::States::grouped(groups, offset, arena);
  }

  char* const* groups;
  bool one_for_all;
  Arena& arena;
};

std::vector<ColumnId> operands_of(const plan::AggregateCall& call) {
  std::vector<ColumnId> columns = call.args;
  for (const bound::SortKey& key : call.order) {
    columns.push_back(key.column);
  }
  return columns;
}

// Spares the sort for a DISTINCT call most repeats of a few values. It forgets freely.
class RecentValues {
 public:
  // The rows that may be new. Their groups replace the targets'.
  std::span<const RowIndex> drop_repeats(const Value* values, std::size_t rows, Targets& targets) {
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
    return {fresh, count};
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

  std::vector<Entry> seen_;  // Made only for a large input.
  std::size_t rows_passed_ = 0;
  Buffer<RowIndex> rows_;
  Buffer<char*> groups_;
};

class Accumulator {
 public:
  Accumulator(const plan::AggregateCall& call, State& state, Layout input, std::size_t offset)
      : function_(state, *call.function, call.args, call.id),
        offset_(offset),
        distinct_(call.distinct),
        filter_(call.filter ? std::optional(position_of(input, *call.filter)) : std::nullopt),
        operands_(input, operands_of(call)) {
    if (!call.order.empty()) {
      sorter_.emplace(state, operands_of(call), call.order, call.args);
    }
    if (call.distinct && call.args.size() == 1) {
      unseen_.emplace(operands_of(call), operands_of(call));
    }
  }

  std::size_t end_offset() const { return offset_ + function_.state_bytes(); }

  void start_pass() {
    if (sorter_) {
      sorter_->start();
      recent_.clear();
    }
  }

  void add(const Batch& batch, Targets targets, Arena& scratch) {
    Batch operands = filter_ ? apply_filter(batch, targets) : operands_.all(batch);
    if (operands && unseen_) {
      operands = unseen_->some(operands,
                               recent_.drop_repeats(operands.columns[0], operands.rows, targets));
    }
    if (operands && sorter_) {
      sorter_->add(operands, targets.one_for_all ? nullptr : targets.groups);
    } else if (operands) {
      function_.update(operands, targets.states(offset_), scratch);
    }
  }

  void end_pass(Targets targets, Arena& scratch, absl::FunctionRef<void()> check_memory) {
    if (!sorter_) {
      return;
    }
    sorter_->finish();
    while (const Batch args = sorter_->next(kBatchRows, scratch, distinct_)) {
      targets.groups = targets.one_for_all ? targets.groups : sorter_->groups();
      function_.update(args, targets.states(offset_), scratch);
      scratch.reset();
      check_memory();
    }
  }

  Value result(const char* group, Arena& arena) const {
    return function_.finish(group + offset_, arena);
  }

 private:
  Batch apply_filter(const Batch& batch, Targets& targets) {
    const auto rows = true_rows(batch.columns[*filter_], batch.rows, passed_rows_);
    if (!targets.one_for_all) {
      char** groups = passed_groups_.reserve(rows.size());
      std::ranges::transform(rows, groups, [&](RowIndex row) { return targets.groups[row]; });
      targets.groups = groups;
    }
    return operands_.some(batch, rows);
  }

  AggregateFunction function_;
  std::size_t offset_;  // Of its state in a group.
  bool distinct_;
  std::optional<std::size_t> filter_;
  Picker operands_;  // The arguments, then the sort keys.
  std::optional<RowSorter> sorter_;
  RecentValues recent_;
  std::optional<Picker> unseen_;
  Buffer<RowIndex> passed_rows_;
  Buffer<char*> passed_groups_;
};

class Accumulating : public Operator {
 protected:
  Accumulating(const plan::Aggregate& step, const plan::Node& node, State& state)
      : Operator(node, state), memory_(state.workspace()), output_(layout().size()) {
    for (const plan::AggregateCall& call : step.calls) {
      group_bytes_ = calls_.emplace_back(call, state, input().layout(), group_bytes_).end_offset();
    }
  }

  void start_pass() {
    for (Accumulator& call : calls_) {
      call.start_pass();
    }
  }

  void add(const Batch& batch, const Targets& targets) {
    for (Accumulator& call : calls_) {
      call.add(batch, targets, arena_);
    }
    arena_.reset();
  }

  // The arena's first `counted` bytes are in some other reservation.
  void end_pass(const Targets& targets, std::size_t counted) {
    for (Accumulator& call : calls_) {
      call.end_pass(targets, arena_,
                    [&] { memory_.require(targets.arena.reserved_bytes() - counted); });
    }
  }

  void write_results(const char* group, std::size_t row) {
    for (std::size_t column = output_.width() - calls_.size(); const Accumulator& call : calls_) {
      output_[column++][row] = call.result(group, arena_);
    }
  }

  bool release() override { return false; }

  std::deque<Accumulator> calls_;
  std::size_t group_bytes_ = 0;
  Reservation memory_;  // For states that grow, such as array_agg's.
  Columns output_;
};

class WholeAggregate final : public Accumulating {
 public:
  WholeAggregate(const plan::Aggregate& step, const plan::Node& node, State& state)
      : Accumulating(step, node, state) {}

 private:
  void start() override {
    input().open();
    done_ = false;
  }

  Batch produce(std::size_t /*wanted*/) override {
    states_.reset();
    memory_.release();
    if (std::exchange(done_, true)) {
      return {};
    }
    char* const group = states_.allocate(group_bytes_);
    std::memset(group, 0, group_bytes_);
    const Targets targets{&group, true, states_};
    start_pass();
    while (const Batch batch = input().next(kBatchRows)) {
      add(batch, targets);
      memory_.require(states_.reserved_bytes());
    }
    end_pass(targets, 0);
    output_.reserve(1);
    write_results(group, 0);
    return output_.batch(1);
  }

  Arena states_;
  bool done_ = false;
};

class GroupAggregate final : public Accumulating {
 public:
  GroupAggregate(const plan::Aggregate& step, const plan::Node& node, State& state)
      : Accumulating(step, node, state),
        step_(step),
        grouper_(state.workspace(), input(), step.keys, types_of(step.keys), group_bytes_) {}

 private:
  void start() override {
    grouper_.start();
    for (const std::vector<Value>& key : step_.certain_groups) {
      std::vector<const Value*> columns;
      columns.reserve(key.size());
      for (const Value& part : key) {
        columns.push_back(&part);
      }
      grouper_.table().find_or_add({1, columns.data()});
    }
    has_read_ = false;
  }

  void read_pass() {
    Arena& states = grouper_.table().arena();
    memory_.release();
    start_pass();
    while (const Batch batch = grouper_.next(kBatchRows)) {
      add(batch, {grouper_.groups(), false, states});
    }
    end_pass({nullptr, false, states}, states.reserved_bytes());
    next_group_ = 0;
  }

  Batch produce(std::size_t wanted) override {
    const KeyTable& table = grouper_.table();
    while (!has_read_ || next_group_ == table.size()) {
      if (std::exchange(has_read_, true) && !grouper_.next_pass()) {
        return {};
      }
      read_pass();
    }
    const std::size_t rows = std::min(wanted, table.size() - next_group_);
    output_.reserve(rows);
    for (std::size_t row = 0; row < rows; ++row) {
      const char* group = table.group(next_group_++);
      for (std::size_t column = 0; column < step_.keys.size(); ++column) {
        output_[column][row] = table.key_of(group)[column];
      }
      write_results(group, row);
    }
    return output_.batch(rows);
  }

  const plan::Aggregate& step_;
  Grouper grouper_;
  bool has_read_ = false;
  std::size_t next_group_ = 0;
};

}  // namespace

OperatorPtr make_step(const plan::Aggregate& step, const plan::Node& node, State& state) {
  if (step.keys.empty()) {
    return std::make_unique<WholeAggregate>(step, node, state);
  }
  return std::make_unique<GroupAggregate>(step, node, state);
}

}  // namespace baton::sql::exec

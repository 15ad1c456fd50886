// Aggregation: of all rows, by hashing, or of sorted rows.
#include <array>
#include <cstring>
#include <deque>
#include <utility>

#include "sql/exec/accumulator.h"
#include "sql/exec/grouper.h"
#include "sql/exec/last_key.h"

namespace baton::sql::exec {
namespace {

class Accumulating : public Operator {
 protected:
  Accumulating(const plan::Aggregate& step, const plan::Node& node, State& state)
      : Operator(node, state),
        numbers_groups_(std::ranges::any_of(step.calls, Accumulator::may_put_off)),
        group_bytes_(numbers_groups_ ? alignof(Value) : 0),
        output_(layout().size()) {
    for (const plan::AggregateCall& call : step.calls) {
      Accumulator& added = calls_.emplace_back(step, call, state, input().layout(), group_bytes_);
      group_bytes_ = added.end_offset();
      std::for_each(calls_.begin(), calls_.end() - 1,
                    [&](Accumulator& earlier) { added.follow(earlier); });
    }
  }

  void start_pass() { std::ranges::for_each(calls_, &Accumulator::start_pass); }
  void end_pass() { std::ranges::for_each(calls_, &Accumulator::end_pass); }

  void add(const Batch& batch, const Targets& targets, bool memory_is_short) {
    for (Accumulator& call : calls_) {
      call.add(batch, targets, memory_is_short, arena_);
    }
    arena_.reset();
  }

  void give(std::span<const Value> key, char* group, std::size_t row) {
    Value* const* column = output_.starts().data();
    for (const Value part : key) {
      (*column++)[row] = part;
    }
    for (Accumulator& call : calls_) {
      (*column++)[row] = call.result(group, arena_);
    }
  }

  bool release() override { return false; }

  const bool numbers_groups_;
  std::size_t group_bytes_;
  std::deque<Accumulator> calls_;
  Columns output_;
};

class WholeAggregate final : public Accumulating {
 public:
  WholeAggregate(const plan::Aggregate& step, const plan::Node& node, State& state)
      : Accumulating(step, node, state), memory_(state.workspace()) {}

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
    start_pass();
    while (const Batch batch = input().next(kBatchRows)) {
      add(batch, {&group, true, states_}, false);
      memory_.require(states_.reserved_bytes());
    }
    end_pass();
    output_.reserve(1);
    for (std::size_t column = 0; Accumulator & call : calls_) {
      output_[column++][0] = call.result(group, arena_);
    }
    return output_.batch(1);
  }

  Arena states_;
  Reservation memory_;
  bool done_ = false;
};

class GroupAggregate final : public Accumulating {
 public:
  GroupAggregate(const plan::Aggregate& step, const plan::Node& node, State& state)
      : Accumulating(step, node, state),
        step_(step),
        grouper_(state.workspace(), input(), step.keys, types_of(step.keys), group_bytes_) {
    if (state.team == nullptr) {  // A piece has far fewer.
      grouper_.table().expect(node.estimate.rows);
    }
  }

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
    KeyTable& table = grouper_.table();
    start_pass();
    GroupNumber numbered = 0;
    while (const Batch batch = grouper_.next(kBatchRows)) {
      for (; numbers_groups_ && numbered < table.size(); ++numbered) {
        store(table.group(numbered), numbered);
      }
      add(batch, {grouper_.groups(), false, table.arena()}, grouper_.is_full());
    }
    end_pass();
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
    wanted = std::min(wanted, table.size() - next_group_);
    output_.reserve(wanted);
    if (std::ranges::all_of(calls_, &Accumulator::has_plain_results)) {
      return give_by_columns(wanted);
    }
    std::size_t rows = 0;
    for (; rows < wanted && arena_.reserved_bytes() <= kBatchBytes; ++rows) {
      char* group = table.group(next_group_++);
      give({table.key_of(group), step_.keys.size()}, group, rows);
    }
    return output_.batch(rows);
  }

  Batch give_by_columns(std::size_t most) {
    constexpr std::size_t kGroupsAtOnce = 64;
    const KeyTable& table = grouper_.table();
    std::array<char*, kGroupsAtOnce> room;
    std::size_t rows = 0;
    while (rows < most && arena_.reserved_bytes() <= kBatchBytes) {
      const std::span groups(room.data(), std::min(room.size(), most - rows));
      std::ranges::generate(groups, [&] { return table.group(next_group_++); });
      Value* const* column = output_.starts().data();
      for (std::size_t part = 0; part < step_.keys.size(); ++part) {
        std::ranges::transform(groups, *column++ + rows,
                               [&](const char* group) { return table.key_of(group)[part]; });
      }
      for (const Accumulator& call : calls_) {
        call.results(groups, arena_, *column++ + rows);
      }
      rows += groups.size();
    }
    return output_.batch(rows);
  }

  const plan::Aggregate& step_;
  Grouper grouper_;
  bool has_read_ = false;
  std::size_t next_group_ = 0;
};

// Each pass takes rows until a batch has a new group in it, and leaves the last group's for the
// next.
class SortedAggregate final : public Accumulating {
 public:
  SortedAggregate(const plan::Aggregate& step, const plan::Node& node, State& state)
      : Accumulating(step, node, state),
        key_positions_(positions_of(input().layout(), step.keys)),
        last_(state, input().layout(), step.keys),
        slice_(input().layout(), input().layout()),
        memory_(state.workspace()) {}

 private:
  void start() override {
    input().open();
    last_.clear();
    batch_ = {};
    groups_.clear();
    row_ = next_group_ = 0;
  }

  Value* key_of(char* group) const { return reinterpret_cast<Value*>(group + group_bytes_); }

  void add_group(std::size_t row) {
    char* const group = states_.allocate(group_bytes_ + key_positions_.size() * sizeof(Value));
    std::memset(group, 0, group_bytes_);
    if (numbers_groups_) {
      store(group, static_cast<GroupNumber>(groups_.size()));
    }
    for (std::size_t part = 0; part < key_positions_.size(); ++part) {
      key_of(group)[part] = batch_.columns[key_positions_[part]][row].copy_to(states_);
    }
    groups_.push_back(group);
  }

  // Returns whether the pass may go on.
  bool add_rows() {
    if (row_ == batch_.rows) {
      batch_ = input().next(kBatchRows);
      row_ = 0;
      if (!batch_) {
        return false;
      }
      begins_ = last_.advance(batch_);
    }
    const std::size_t first = std::exchange(row_, batch_.rows);
    for (std::size_t row = groups_.empty() ? first + 1 : first; row < batch_.rows; ++row) {
      row_ = begins_[row] ? row : row_;
    }
    char** targets = targets_.reserve(batch_.rows);
    for (std::size_t row = first; row < row_; ++row) {
      if (begins_[row]) {
        add_group(row);
      }
      targets[row - first] = groups_.back();
    }
    if (row_ != first) {
      add(slice_.from(batch_, first, row_ - first), {targets, false, states_}, false);
      memory_.require(states_.reserved_bytes());
    }
    return row_ == batch_.rows;
  }

  Batch produce(std::size_t wanted) override {
    if (next_group_ == groups_.size()) {
      groups_.clear();
      states_.reset();
      memory_.release();
      next_group_ = 0;
      start_pass();
      while (add_rows()) {
      }
      end_pass();
    }
    const std::size_t rows = std::min(wanted, groups_.size() - next_group_);
    output_.reserve(rows);
    for (std::size_t row = 0; row < rows; ++row) {
      char* const group = groups_[next_group_++];
      give({key_of(group), key_positions_.size()}, group, row);
    }
    return output_.batch(rows);
  }

  const std::vector<std::size_t> key_positions_;
  LastKey last_;
  Picker slice_;
  Batch batch_;
  const bool* begins_ = nullptr;
  std::size_t row_ = 0;
  Arena states_;
  Reservation memory_;
  std::vector<char*> groups_;  // Each is its states, then its key.
  Buffer<char*> targets_;
  std::size_t next_group_ = 0;
};

}  // namespace

OperatorPtr make_step(const plan::Aggregate& step, const plan::Node& node, State& state) {
  if (step.keys.empty()) {
    return std::make_unique<WholeAggregate>(step, node, state);
  }
  if (step.sorted) {
    return std::make_unique<SortedAggregate>(step, node, state);
  }
  return std::make_unique<GroupAggregate>(step, node, state);
}

}  // namespace baton::sql::exec

// One call of an Aggregate step.
//
// Most rows go straight into their group's state. They are put off, in a sort by group that can
// spill, if the call has DISTINCT or ORDER BY, or if its states grow and memory has run short.
// Each group's are then added just before its result is taken, so only one large state is in
// memory. Calls that want the same rows in the same order share the sort of the first of them.
#pragma once

#include <memory>
#include <optional>

#include "sql/exec/aggregate_call.h"
#include "sql/exec/row_sorter.h"
#include "sql/exec/row_store.h"

namespace baton::sql::exec {

// If any call may put rows off, a group starts with this. Results are taken in its order.
using GroupNumber = std::uint32_t;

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

class Accumulator {
 public:
  // For one of the step's calls. Its state lies at `offset` in each group.
  Accumulator(const plan::Aggregate& step, const plan::AggregateCall& call, State& state,
              Layout input, std::size_t offset);
  ~Accumulator();

  static bool may_put_off(const plan::AggregateCall& call) {
    using enum types::TypeId;
    const types::TypeId result =
        call.function->result;  // Of min and max, which merge and yet grow.
    return !call.order.empty() || call.function->aggregate.merge == nullptr || result == kText ||
           result == kBpchar || result == kAnyArray;
  }

  // Lets it use the sort of an earlier call, if it can. That one's result must be taken first.
  void follow(Accumulator& earlier);

  std::size_t end_offset() const { return offset_ + function_.state_bytes(); }

  void start_pass();
  void add(const Batch& batch, Targets targets, bool memory_is_short, Arena& scratch);
  void end_pass();

  // Once for each group. The result lasts as long as the group and the arena.
  Value result(char* group, Arena& arena) {
    if (leader_ != nullptr && leader_->is_putting_off_) {
      return shared_result_;
    }
    return is_putting_off_ ? result_with_rest(group, arena) : plain_result(group, arena);
  }
  // Whether results() may take that one's place in this pass. Each result is then small, and needs
  // nothing but its own state.
  bool has_plain_results() const { return !may_put_off(call_) && !gives_states_; }
  // As result() for each group.
  void results(std::span<char* const> groups, Arena& arena, Value* out) const {
    function_.finish_each(groups, offset_, arena, out);
  }

 private:
  class SeenValues;

  Batch apply_filter(const Batch& batch, Targets& targets);
  void accumulate(const Batch& operands, const types::States& states, Arena& scratch);
  void put_off(const Batch& operands, const Targets& targets);
  Batch next_put_off();
  Value result_with_rest(char* group, Arena& arena);
  Value plain_result(const char* group, Arena& arena) const {
    return gives_states_ ? function_.save(group + offset_, arena)
                         : function_.finish(group + offset_, arena);
  }

  const plan::Aggregate::Stage stage_;
  const bool gives_states_;
  const plan::AggregateCall call_;
  AggregateFunction function_;
  const std::size_t offset_;
  const std::vector<ColumnId> kept_;  // The columns of the rows that it puts off.
  std::optional<std::size_t> filter_;
  Picker operands_;  // The arguments, then any of its followers', then the sort keys.
  Buffer<RowIndex> passed_rows_;
  Buffer<char*> passed_groups_;
  std::unique_ptr<SeenValues> seen_;

  const Accumulator* leader_ = nullptr;  // Whose sort it shares.
  std::vector<Accumulator*> followers_;
  Value shared_result_;

  std::optional<RowSorter> sorter_;
  std::optional<RowStore> in_order_;  // In place of the sorter, for rows that arrive sorted.
  RowStore::Reader reader_;
  std::size_t rows_read_ = 0;
  bool is_putting_off_ = false;
  bool has_numbers_ = false;
  Buffer<GroupNumber> numbers_;
  Batch sorted_;
  std::size_t sorted_row_ = 0;
  std::optional<Picker> sorted_slice_;
  Arena sorted_bytes_;
  Arena group_bytes_;
  Reservation memory_;
};

}  // namespace baton::sql::exec

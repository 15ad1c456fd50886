// A correlated aggregate's results for every value of its keys, from one grouped run.
//
// That run reads rows which no single run may ask for, so their errors must not show. After one, or
// when memory is refused, it has no answers and the single runs go on. The keys of an EXISTS go to
// a file instead.
#pragma once

#include <optional>

#include "sql/exec/key_table.h"
#include "sql/exec/operator.h"
#include "sql/exec/spilled_set.h"

namespace baton::sql::exec {

class GroupedAnswers {
 public:
  // An EXISTS has no `result`.
  GroupedAnswers(const plan::SubqueryPlan::Grouped& plan, std::optional<ColumnId> result,
                 State& state)
      : plan_(plan), result_(result), state_(state), memory_(state.workspace()) {}

  // Whether it has the answers, or has found them worth getting now. `done` is the number of single
  // runs since the last call, and `coming` the most that would follow this one.
  bool is_ready(std::size_t done, std::size_t coming);

  // For each row, its answer, or null if it has no group. The answers last until the run ends.
  void look_up(const Batch& operands, const Value** out);

  // Ends a run. Returns whether it is small enough to keep.
  bool rest();

 private:
  bool fill();
  void spill();

  const plan::SubqueryPlan::Grouped& plan_;
  const std::optional<ColumnId> result_;
  State& state_;
  Reservation memory_;
  double runs_ = 0;
  bool was_tried_ = false;
  std::optional<KeyTable> table_;
  std::optional<SpilledSet> spilled_;  // In its place.
};

}  // namespace baton::sql::exec

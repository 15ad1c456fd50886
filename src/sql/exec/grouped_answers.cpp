#include "sql/exec/grouped_answers.h"

#include <algorithm>

#include "catalog/misfit_index.h"

namespace baton::sql::exec {

bool GroupedAnswers::is_ready(std::size_t done, std::size_t coming) {
  runs_ += static_cast<double>(done);
  if (!was_tried_ && runs_ + static_cast<double>(coming) > std::max(1.0, plan_.after_runs)) {
    was_tried_ = true;
    if (!fill()) {
      table_.reset();
      memory_.release();
    }
  }
  return table_.has_value();
}

bool GroupedAnswers::fill() {
  // An error leaves the subqueries inside half run, so the single runs must not share them.
  State own{.plan = state_.plan,
            .context = state_.context,
            .functions = state_.functions,
            .work_left = state_.work_left,
            .activity = state_.activity,
            .stack = state_.stack,
            .ctes = state_.ctes,
            .parallel = state_.parallel};
  const OperatorPtr groups =
      make_operator(state_.parallel.root_of(state_.plan->subqueries.at(plan_.query)), own);
  Picker keys(groups->layout(), plan_.keys);
  const std::size_t result = position_of(groups->layout(), result_);
  KeyTable table(state_.types_of(plan_.keys), sizeof(Value));
  try {
    groups->open();
    while (const Batch batch = groups->next(kBatchRows)) {
      char* const* places = table.find_or_add(keys.all(batch));
      for (std::size_t row = 0; row < batch.rows; ++row) {
        new (places[row]) Value(batch.columns[result][row].copy_to(table.arena()));
      }
      if (!memory_.allows(table.bytes())) {
        return false;
      }
    }
  } catch (const SqlError& error) {
    const bool lacks_room = error.state.code.starts_with("53") && !error.ends_session;
    if (!catalog::is_about_data(error) && !lacks_room) {
      throw;
    }
    return false;
  }
  state_.work_left = own.work_left;
  table_.emplace(std::move(table));
  return true;
}

void GroupedAnswers::look_up(const Batch& operands, const Value** out) {
  char* const* groups = table_->find(operands);
  for (std::size_t row = 0; row < operands.rows; ++row) {
    const bool has_null = std::any_of(operands.columns, operands.columns + plan_.keys.size(),
                                      [row](const Value* column) { return column[row].is_null(); });
    out[row] = has_null ? nullptr : reinterpret_cast<const Value*>(groups[row]);
  }
}

bool GroupedAnswers::rest() {
  runs_ = 0;
  return !was_tried_;
}

}  // namespace baton::sql::exec

#include "sql/exec/grouped_answers.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <numeric>

#include "catalog/misfit_index.h"
#include "runtime/task.h"

namespace baton::sql::exec {

bool GroupedAnswers::is_ready(std::size_t done, std::size_t coming) {
  runs_ += static_cast<double>(done);
  if (!was_tried_ && runs_ + static_cast<double>(coming) > std::max(1.0, plan_.after_runs)) {
    was_tried_ = true;
    absl::Cleanup forget = [&] {
      table_.reset();
      spilled_.reset();
      memory_.release();
    };
    if (fill()) {
      std::move(forget).Cancel();
    }
  }
  return table_ || spilled_;
}

bool GroupedAnswers::fill() {
  // An error leaves the subqueries inside half run, so the single runs must not share them.
  State own{.plan = state_.plan,
            .context = state_.context,
            .functions = state_.functions,
            .work_left = state_.work_left,
            .activity = state_.activity,
            .past_snapshots = state_.past_snapshots,
            .stack = state_.stack,
            .ctes = state_.ctes,
            .parallel = state_.parallel};
  const OperatorPtr groups =
      make_operator(state_.parallel.root_of(state_.plan->subqueries.at(plan_.query)), own);
  Picker keys(groups->layout(), plan_.keys);
  const std::size_t result = result_ ? position_of(groups->layout(), *result_) : 0;
  table_.emplace(state_.types_of(plan_.keys), sizeof(Value));
  try {
    groups->open();
    while (const Batch batch = groups->next(kBatchRows)) {
      if (spilled_) {
        spilled_->add(keys.all(batch));
        continue;
      }
      char* const* places = table_->find_or_add(keys.all(batch));
      for (std::size_t row = 0; row < batch.rows && result_; ++row) {
        new (places[row]) Value(batch.columns[result][row].copy_to(table_->arena()));
      }
      if (!memory_.allows(table_->bytes())) {
        if (result_) {
          return false;
        }
        spill();
      }
    }
    if (spilled_) {
      spilled_->finish();
    }
  } catch (const SqlError& error) {
    const bool lacks_room = error.state.code.starts_with("53") && !error.ends_session;
    if (!catalog::is_about_data(error) && !lacks_room) {
      throw;
    }
    return false;
  }
  state_.work_left = own.work_left;
  return true;
}

void GroupedAnswers::spill() {
  spilled_.emplace(state_.workspace(), state_.types_of(plan_.keys));
  std::vector<const Value*> columns(plan_.keys.size());
  for (std::size_t group = 0; group < table_->size(); ++group) {
    std::iota(columns.begin(), columns.end(), table_->key_of(table_->group(group)));
    spilled_->add({1, columns.data()});
    if (group % kBatchRows == 0) {
      runtime::yield_point();
    }
  }
  table_.reset();
  memory_.release();
}

void GroupedAnswers::look_up(const Batch& operands, const Value** out) {
  if (spilled_) {
    static const Value any_answer;
    std::vector<Value> found(operands.rows);
    std::vector<RowIndex> unanswered;
    spilled_->test(operands, found.data(), true, unanswered);
    std::ranges::transform(found, out,
                           [](Value is) { return is.is_true() ? &any_answer : nullptr; });
    return;
  }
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

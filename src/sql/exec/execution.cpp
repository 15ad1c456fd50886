#include "sql/exec/execution.h"

#include <utility>

#include "sql/exec/run.h"

namespace baton::sql::exec {

Execution::Execution(plan::PlanPtr plan) : plan_(std::move(plan)) {}
Execution::~Execution() = default;

void Execution::start(const Context& context) {
  finish();
  rows_changed_ = 0;
  if (run_ && !Run::may_split(*plan_, context)) {
    run_->restart(context);
  } else {
    run_ = std::make_unique<Run>(*plan_, context);
  }
  is_running_ = true;
}

Batch Execution::next(std::size_t limit) { return run_->next(limit); }

std::uint64_t Execution::rows_changed() const {
  return is_running_ ? run_->rows_changed() : rows_changed_;
}

void Execution::finish() noexcept {
  if (std::exchange(is_running_, false)) {
    rows_changed_ = run_->rows_changed();
    if (!run_->rest()) {
      run_.reset();
    }
  }
}

}  // namespace baton::sql::exec

#include "sql/exec/execution.h"

#include <utility>

#include "sql/exec/run.h"

namespace baton::sql::exec {

Execution::Execution(plan::PlanPtr plan) : plan_(std::move(plan)) {}
Execution::~Execution() = default;

bool Execution::should_plan_for_values() const {
  constexpr int kMostNeedlessPlans = 3;
  return plan_->use_of_values == plan::UseOfValues::kRequired ||
         (plan_->use_of_values == plan::UseOfValues::kMayHelp &&
          needless_plans_ < kMostNeedlessPlans);
}

void Execution::start(const Context& context) {
  finish();
  rows_changed_ = 0;
  if (plan_->use_of_values != plan::UseOfValues::kNone) {
    began_ = Clock::now();
  }
  if (should_plan_for_values()) {
    run_.reset();
    plan::PlanPtr special = plan::plan_for_values(plan_, context.parameters, context.view);
    const Duration spent = Clock::now() - began_;
    planning_time_ = planning_time_ == Duration() ? spent : std::min(planning_time_, spent);
    needless_plans_ = plan::is_like_generic(*special) ? needless_plans_ + 1 : 0;
    run_ = std::make_unique<Run>(*special, context);
    special_ = std::move(special);
  } else if (run_ && !Run::may_split(*plan_, context)) {
    run_->restart(context);
  } else {
    run_ = std::make_unique<Run>(*plan_, context);
  }
  is_running_ = true;
}

Batch Execution::next(std::size_t limit) { return run_->next(limit); }

types::Context& Execution::change_settings() { return run_->change_settings(); }

std::uint64_t Execution::rows_changed() const {
  return is_running_ ? run_->rows_changed() : rows_changed_;
}

void Execution::finish() noexcept {
  if (std::exchange(is_running_, false)) {
    rows_changed_ = run_->rows_changed();
    if (special_ || !run_->rest()) {
      run_.reset();
    }
    // Other values may have come, and beside so much running a plan costs little.
    constexpr int kRunningInPlans = 500;
    if (!special_ && needless_plans_ > 0) {
      running_time_ += Clock::now() - began_;
    }
    if (running_time_ > kRunningInPlans * planning_time_) {
      running_time_ = {};
      --needless_plans_;
    }
    special_.reset();
  }
}

}  // namespace baton::sql::exec

#pragma once

#include <optional>
#include <vector>

#include "sql/exec/operator.h"

namespace baton::sql::exec {

// A plan's operators, and the order in which a statement drives them.
class Run {
 public:
  // With `activity`, the operators record there what they do.
  Run(const plan::Plan& plan, const Context& context, Activity* activity = nullptr);

  // Whether a run would look for work to split among cores or replicas. Such a one is never
  // restarted.
  static bool may_split(const plan::Plan& plan, const Context& context);
  const plan::ParallelPlan& parallel() const { return state_.parallel; }

  void restart(const Context& context);
  types::Context& change_settings();
  Batch next(std::size_t limit);
  std::uint64_t rows_changed() const { return state_.rows_changed; }

  // Ends the run. Returns whether it can be restarted and is worth keeping for that.
  bool rest();

 private:
  void set_context(const Context& context);
  void split();
  void finish_writes();

  PastSnapshots past_snapshots_;
  State state_;
  OperatorPtr root_;
  std::optional<Picker> output_;
  bool is_open_ = false;
  bool failed_ = false;
};

}  // namespace baton::sql::exec

#include "sql/exec/operator.h"

#include <algorithm>

#include "catalog/large_values.h"
#include "runtime/heap.h"
#include "runtime/heap_sizes.h"
#include "runtime/task.h"

namespace baton::sql::exec {
namespace {

constexpr std::size_t kWorkForEachBatch = 8;
constexpr std::size_t kWorkBetweenYields = 512;
constexpr std::size_t kWorkOfShortStatement = 64;  // Which never waits for memory.

}  // namespace

Operator::Operator(const plan::Node& node, State& state) : Operator(node, state, Leaf()) {
  inputs_.reserve(node.inputs.size());
  for (const plan::NodePtr& input : node.inputs) {
    inputs_.push_back(make_operator(*input, state));
  }
}

Operator::Operator(const plan::Node& node, State& state, Leaf /*leaf*/)
    : node_(node), state_(state) {
  state.stack.check();
  if (state.activity != nullptr) {
    activity_ = &(*state.activity)[&node];
  }
}

void Operator::open() {
  state_.stack.check();
  current_ = {};
  given_ = 0;
  ended_ = false;
  if (activity_ == nullptr) [[likely]] {
    start();
    return;
  }
  const Deadline began = Clock::now();
  start();
  const Duration spent = Clock::now() - began;
  ++activity_->starts;
  activity_->in_all += spent;
  activity_->to_first_row += spent;
  awaits_first_row_ = true;
}

void Operator::expect_rows_of(const catalog::Table& table) {
  if (catalog::may_have_large_values(state_.view(), table)) {
    affordable_rows_ = 1;
  }
}

void Operator::offer(OfferedKeys keys) {
  if (const std::optional<std::size_t> index = keys.pass_through(node_);
      index && !inputs_.empty()) {
    input(*index).offer(keys);
  }
}

void Operator::start() { input().open(); }

void Operator::fetch(std::size_t wanted) {
  state_.stack.check();
  arena_.reset();
  work_since_yield_ += current_.rows + kWorkForEachBatch;
  if (work_since_yield_ >= kWorkOfShortStatement ||
      (runtime::heap::is_tight() && runtime::heap::has_deep_stack())) {
    runtime::heap::make_room();
  }
  if (work_since_yield_ >= kWorkBetweenYields) {
    work_since_yield_ = 0;
    runtime::yield_point();
  }
  const Deadline began = activity_ != nullptr ? Clock::now() : Deadline();
  current_ = produce(std::min(wanted, affordable_rows_));
  if (arena_.reserved_bytes() > kBatchBytes) [[unlikely]] {
    affordable_rows_ = 1 + current_.rows * kBatchBytes / arena_.reserved_bytes();
  } else {
    affordable_rows_ = std::min(2 * affordable_rows_, kBatchRows);
  }
  given_ = 0;
  ended_ = !current_;
  largest_batch_ = std::max(largest_batch_, current_.rows);
  if (activity_ != nullptr) [[unlikely]] {
    const Duration spent = Clock::now() - began;
    activity_->in_all += spent;
    activity_->to_first_row += std::exchange(awaits_first_row_, false) ? spent : Duration();
  }
}

Batch Operator::next(std::size_t limit) {
  if (given_ == current_.rows && !ended_) {
    fetch(limit);
  }
  Batch batch{std::min(limit, current_.rows - given_), current_.columns};
  if (given_ != 0) {
    remainder_.resize(layout().size());
    for (std::size_t column = 0; column < remainder_.size(); ++column) {
      remainder_[column] = current_.columns[column] + given_;
    }
    batch.columns = remainder_.data();
  }
  given_ += batch.rows;
  if (activity_ != nullptr) [[unlikely]] {
    activity_->rows += batch.rows;
  }
  return batch;
}

void Operator::skip(std::size_t rows) {
  const std::size_t passed = pass_over(rows);
  if (activity_ != nullptr) [[unlikely]] {
    activity_->rows += passed;
  }
  for (rows -= passed; rows != 0;) {
    const Batch skipped = next(std::min(rows, kBatchRows));
    rows = skipped ? rows - skipped.rows : 0;
  }
}

bool Operator::rest() {
  arena_.reset();
  work_since_yield_ = 0;
  return largest_batch_ <= kKeptRows && release() && std::ranges::all_of(inputs_, &Operator::rest);
}

OperatorPtr make_operator(const plan::Node& node, State& state) {
  return std::visit([&](const auto& step) { return make_step(step, node, state); }, node.step);
}

}  // namespace baton::sql::exec

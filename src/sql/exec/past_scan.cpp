#include "sql/exec/past_scan.h"

#include "sql/exec/operator.h"

namespace baton::sql::exec {
namespace {

// Keeps its snapshot from one start to the next, for as long as the same one is named.
class PastScan final : public Operator {
 public:
  PastScan(const plan::PastScan& step, const plan::Node& node, State& state)
      : Operator(node, state), snapshot_(make_evaluator(step.snapshot, {state})) {
    for (const bound::ExprPtr& argument : step.arguments) {
      arguments_.push_back(make_evaluator(argument, {state}));
    }
  }

 private:
  void start() override { has_started_ = false; }

  Batch produce(std::size_t wanted) override {
    if (!std::exchange(has_started_, true)) {
      start_rows();
    }
    return rows_->next(wanted);
  }

  void start_rows() {
    const Value snapshot = snapshot_->scalar(arena_);
    if (snapshot.is_null()) {  // No rows would pass for an empty table.
      throw SqlError(sqlstate::kNullValueNotAllowed, "baton_rows_at() needs a snapshot");
    }
    if (!rows_ || snapshot.as_bytes() != named_) {
      rows_.reset();
      named_ = snapshot.as_bytes();
      rows_ = state_.functions.host_as<PastHost>().open_past(*state_.plan, node_, named_);
    }
    bytes_.reset();
    values_.clear();
    for (const EvaluatorPtr& argument : arguments_) {
      values_.push_back(argument->scalar(arena_).copy_to(bytes_));
    }
    rows_->start(values_);
  }

  bool release() override {
    rows_.reset();
    return false;
  }

  const EvaluatorPtr snapshot_;
  std::vector<EvaluatorPtr> arguments_;
  Arena bytes_;
  std::vector<Value> values_;
  std::string named_;
  std::unique_ptr<PastRows> rows_;
  bool has_started_ = false;
};

}  // namespace

OperatorPtr make_step(const plan::PastScan& step, const plan::Node& node, State& state) {
  return std::make_unique<PastScan>(step, node, state);
}

}  // namespace baton::sql::exec

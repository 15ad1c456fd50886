#include "sql/exec/past_scan.h"

#include "sql/exec/operator.h"
#include "txn/token.h"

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
      rows_ = state_.functions.host_as<PastHost>().open_past(*state_.plan, node_, imported());
    }
    bytes_.reset();
    values_.clear();
    for (const EvaluatorPtr& argument : arguments_) {
      values_.push_back(argument->scalar(arena_).copy_to(bytes_));
    }
    rows_->start(values_);
  }

  // A statement resolves a name once, and holds its snapshot to the end. A token never stands for
  // another, so one that goes through very many holds only the first.
  std::shared_ptr<PastSnapshot> imported() {
    constexpr std::size_t kMostTokensHeld = 1000;
    PastSnapshots& held = *state_.past_snapshots;
    if (const auto found = held.find(named_); found != held.end()) {
      return found->second;
    }
    std::shared_ptr<PastSnapshot> snapshot =
        state_.functions.host_as<PastHost>().import_past(named_);
    if (held.size() < kMostTokensHeld || !txn::looks_like_token(named_)) {
      held.emplace(named_, snapshot);
    }
    return snapshot;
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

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
      auto& host = state_.functions.host_as<PastHost>();
      rows_ = host.open_past(*state_.plan, node_, hold_past(*state_.past_snapshots, named_, [&] {
        return host.import_past(named_);
      }));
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

// A token never stands for another snapshot, so of very many only the first are held.
std::shared_ptr<PastSnapshot> hold_past(PastSnapshots& held, std::string_view snapshot,
                                        absl::FunctionRef<std::shared_ptr<PastSnapshot>()> import) {
  constexpr std::size_t kMostTokensHeld = 1000;
  if (const auto found = held.find(std::string(snapshot)); found != held.end()) {
    return found->second;
  }
  std::shared_ptr<PastSnapshot> imported = import();
  if (held.size() < kMostTokensHeld || !txn::looks_like_token(snapshot)) {
    held.emplace(std::string(snapshot), imported);
  }
  return imported;
}

OperatorPtr make_step(const plan::PastScan& step, const plan::Node& node, State& state) {
  return std::make_unique<PastScan>(step, node, state);
}

}  // namespace baton::sql::exec

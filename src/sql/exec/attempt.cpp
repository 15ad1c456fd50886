// Runs one plan for as long as it is allowed, and then another.
#include "sql/exec/operator.h"
#include "sql/exec/row_store.h"

namespace baton::sql::exec {
namespace {

class Attempt final : public Operator {
 public:
  Attempt(const plan::Attempt& step, const plan::Node& node, State& state)
      : Operator(node, state),
        most_work_(step.most_work),
        rows_(state.workspace(), layout().size()),
        first_(input(0).layout(), layout()),
        second_(input(1).layout(), layout()) {}

 private:
  void start() override { has_succeeded_.reset(); }

  bool try_first() {
    rows_.clear();
    given_ = 0;
    bool is_done = true;
    state_.work_left = most_work_;
    try {
      for (input(0).open(); const Batch batch = input(0).next(kBatchRows);) {
        rows_.append(first_.all(batch));
      }
    } catch (const OutOfWork&) {
      is_done = false;
    }
    state_.work_left = State::kEndlessWork;
    return is_done;
  }

  Batch produce(std::size_t wanted) override {
    if (!has_succeeded_ && !has_succeeded_.emplace(try_first())) {
      input(1).open();
    }
    if (!*has_succeeded_) {
      const Batch batch = input(1).next(wanted);
      return batch ? second_.all(batch) : batch;
    }
    const Batch batch = given_ < rows_.size() ? reader_.read(rows_, given_, wanted) : Batch();
    given_ += batch.rows;
    return batch;
  }

  bool release() override { return false; }

  const double most_work_;
  std::optional<bool> has_succeeded_;
  RowStore rows_;
  RowStore::Reader reader_;
  std::size_t given_ = 0;
  Picker first_;
  Picker second_;
};

}  // namespace

OperatorPtr make_step(const plan::Attempt& step, const plan::Node& node, State& state) {
  return std::make_unique<Attempt>(step, node, state);
}

}  // namespace baton::sql::exec

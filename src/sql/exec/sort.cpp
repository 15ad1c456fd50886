#include <optional>
#include <utility>

#include "sql/exec/operator.h"
#include "sql/exec/row_sorter.h"

namespace baton::sql::exec {
namespace {

class Sort final : public Operator {
 public:
  Sort(const plan::Sort& step, const plan::Node& node, State& state)
      : Operator(node, state), sorter_(state, input().layout(), step.keys, layout()) {}

  void limit_total(std::size_t rows) override { keep_ = rows; }

 private:
  void start() override {
    input().open();
    keep_.reset();
    is_sorted_ = false;
  }

  Batch produce(std::size_t wanted) override {
    if (!std::exchange(is_sorted_, true)) {
      sorter_.start(keep_);
      while (const Batch batch = input().next(kBatchRows)) {
        sorter_.add(batch);
      }
      sorter_.finish();
    }
    return sorter_.next(wanted, arena_);
  }

  bool release() override { return false; }

  RowSorter sorter_;
  std::optional<std::size_t> keep_;
  bool is_sorted_ = false;
};

}  // namespace

OperatorPtr make_step(const plan::Sort& step, const plan::Node& node, State& state) {
  return std::make_unique<Sort>(step, node, state);
}

}  // namespace baton::sql::exec

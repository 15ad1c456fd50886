// Reads system tables, sequences and other tables whose rows are computed.
#include <optional>
#include <utility>

#include "runtime/heap.h"
#include "sql/bound/walk.h"
#include "sql/exec/operator.h"
#include "sql/exec/row_store.h"

namespace baton::sql::exec {
namespace {

// Computes the table once, however often it is scanned, unless a key reads an enclosing row.
class VirtualScan final : public Operator, private catalog::RowSink {
 public:
  VirtualScan(const plan::VirtualScan& step, const plan::Node& node, State& state)
      : Operator(node, state),
        scan_(*step.table),
        table_(*scan_.table),
        positions_(positions_of(step.table->columns, layout())),
        rows_(layout().size()),
        shown_(state.plan->catalog->without_hidden_tables()) {
    for (const auto& [key, value] : step.keys) {
      keys_.emplace_back(key, make_evaluator(value, {state_}));
      reads_outer_row_ |= !bound::usage_of(*value).read.empty();
    }
  }

 private:
  void start() override {
    next_row_ = 0;
    if (reads_outer_row_) {
      reader_ = {};
      stored_.reset();
      bytes_.reset();
    }
  }

  Batch produce(std::size_t wanted) override {
    if (!stored_) {
      runtime::heap::favour();
      const Context& context = *state_.context;
      stored_.emplace(context.workspace, positions_.size());
      std::vector<std::pair<catalog::VirtualKey, Value>> values;
      values.reserve(keys_.size());
      for (const auto& [key, value] : keys_) {
        if (values.emplace_back(key, value->scalar(bytes_)).second.is_null()) {
          return {};
        }
      }
      table_.virtual_rows({table_, shown_ ? *shown_ : *state_.plan->catalog, context.view,
                           context.session, context.facts, bytes_, values},
                          *this);
      store_rows();
    }
    const Batch batch =
        next_row_ < stored_->size() ? reader_.read(*stored_, next_row_, wanted) : Batch{};
    next_row_ += batch.rows;
    return batch;
  }

  void store_rows() {
    stored_->append(rows_.batch(std::exchange(count_, 0)));
    unstored_bytes_.reset();
  }

  void add(std::span<const Value> row) override {
    constexpr std::size_t kMostUnstoredBytes = 1 << 20;
    rows_.reserve(count_ + 1, count_);
    for (std::size_t column = 0; column < positions_.size(); ++column) {
      rows_[column][count_] = row[positions_[column]].copy_to(unstored_bytes_);
    }
    if (++count_ == kBatchRows || unstored_bytes_.reserved_bytes() > kMostUnstoredBytes) {
      store_rows();
    }
  }

  bool release() override { return false; }

  const bound::Scan& scan_;
  const catalog::Table& table_;
  const std::vector<std::size_t> positions_;
  std::vector<std::pair<catalog::VirtualKey, EvaluatorPtr>> keys_;
  bool reads_outer_row_ = false;
  Arena bytes_;
  Columns rows_;                     // The `count_` that are not stored yet.
  const catalog::CatalogPtr shown_;  // Null if it is the plan's.
  Arena unstored_bytes_;
  std::size_t count_ = 0;
  std::optional<RowStore> stored_;
  RowStore::Reader reader_;
  std::size_t next_row_ = 0;
};

}  // namespace

OperatorPtr make_step(const plan::VirtualScan& step, const plan::Node& node, State& state) {
  return std::make_unique<VirtualScan>(step, node, state);
}

}  // namespace baton::sql::exec

#include "sql/exec/virtual_scan.h"

#include <optional>
#include <utility>

#include "runtime/heap.h"
#include "sql/bound/walk.h"
#include "sql/exec/row_store.h"
#include "sql/plan/conditions.h"

namespace baton::sql::exec {
namespace {

// Computes the table once, however often it is scanned.
class VirtualScan final : public Operator, private catalog::RowSink {
 public:
  VirtualScan(const plan::VirtualScan& step, const plan::Node& node, State& state)
      : Operator(node, state),
        scan_(*step.table),
        table_(*scan_.table),
        positions_(positions_of(step.table->columns, layout())),
        rows_(layout().size()) {}

  // The rows are made once for a run, so only values that read no column count.
  void expect(const bound::Expr& condition) {
    if (condition.as<bound::And>() != nullptr) {
      for (const bound::ExprPtr& part : condition.args) {
        expect(*part);
      }
    }
    const std::optional<plan::Comparison> written = plan::as_comparison(condition);
    if (!written || written->op != types::Comparison::kEq) {
      return;
    }
    for (const plan::Comparison& each : {*written, written->mirrored()}) {
      const auto* column = each.left->as<bound::ColumnRef>();
      if (const bound::Usage usage = bound::usage_of(*each.right);
          column != nullptr && std::ranges::count(scan_.columns, column->id) != 0 &&
          usage.read.empty() && !usage.has_subquery && !usage.is_volatile) {
        equalities_.emplace_back(position_of(scan_.columns, column->id),
                                 make_evaluator(each.right, {state_}));
      }
    }
  }

 private:
  void start() override { next_row_ = 0; }

  Batch produce(std::size_t wanted) override {
    if (!stored_) {
      runtime::heap::favour();
      const Context& context = *state_.context;
      stored_.emplace(context.workspace, positions_.size());
      std::vector<std::pair<catalog::ColumnPosition, Value>> values;
      values.reserve(equalities_.size());
      for (const auto& [column, value] : equalities_) {
        values.emplace_back(column, value->scalar(bytes_));
      }
      const catalog::CatalogPtr shown = state_.plan->catalog->without_hidden_tables();
      table_.virtual_rows({table_, shown ? *shown : *state_.plan->catalog, context.view,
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
  std::vector<std::pair<catalog::ColumnPosition, EvaluatorPtr>> equalities_;
  Arena bytes_;
  Columns rows_;  // The `count_` that are not stored yet.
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

void narrow_virtual_scan(Operator& scan, const bound::Expr& condition) {
  if (auto* system = dynamic_cast<VirtualScan*>(&scan)) {
    system->expect(condition);
  }
}

}  // namespace baton::sql::exec

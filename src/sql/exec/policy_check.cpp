#include "sql/exec/policy_check.h"

#include "catalog/partitions.h"

namespace baton::sql::exec {
namespace {

class PolicyCheck final : public catalog::RowAdmission {
 public:
  PolicyCheck(const bound::Modify& change, const ExprPtr& check, State& state)
      : table_(*change.table),
        live_(table_.live_columns()),
        check_(make_evaluator(check, {state, change.result})),
        columns_(change.result.size(), &absent_) {}

  void admit(const catalog::Table& holder, std::span<const Value> row, Arena& arena) override {
    if (holder_ != &holder) {
      in_holder_ = catalog::positions_in(holder, table_, live_);
      holder_ = &holder;
    }
    for (std::size_t i = 0; i < live_.size(); ++i) {
      columns_[live_[i]] = &row[in_holder_[i]];
    }
    check_->evaluate(Batch{1, columns_.data()}, arena);
  }

 private:
  const catalog::Table& table_;
  const std::vector<catalog::ColumnPosition> live_;
  const EvaluatorPtr check_;
  const Value absent_;
  std::vector<const Value*> columns_;
  const catalog::Table* holder_ = nullptr;
  std::vector<catalog::ColumnPosition> in_holder_;
};

}  // namespace

std::unique_ptr<catalog::RowAdmission> make_policy_check(const bound::Modify& change,
                                                         const ExprPtr& check, State& state) {
  return check ? std::make_unique<PolicyCheck>(change, check, state) : nullptr;
}

}  // namespace baton::sql::exec

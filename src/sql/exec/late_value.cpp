// Evaluates plan::value_of_row().
#include "catalog/partition_reader.h"
#include "sql/exec/evaluator.h"
#include "sql/exec/table_access.h"

namespace baton::sql::exec {
namespace {

std::int64_t constant_at(const Expr& call, std::size_t argument) {
  return call.args[argument]->as<bound::Constant>()->value.as_int();
}

class LateValue final : public Evaluator {
 public:
  LateValue(const Expr& call, const Scope& scope)
      : Evaluator(call.type),
        state_(scope.state),
        table_(state_.plan->catalog->table(constant_at(call, 1))),
        row_(make_evaluator(call.args[0], scope)),
        reader_(table_, std::array{static_cast<catalog::ColumnPosition>(constant_at(call, 2))}) {}

  // Rows of one table are read together, so that their misses overlap.
  Argument evaluate(const Rows& rows, Arena& arena) override {
    const Argument packed = row_->evaluate(rows, arena);
    const auto holder_at = [&](std::size_t row) {
      return packed[row].is_null() ? nullptr : &holder_of(packed[row], table_, *state_.plan);
    };
    Value* const out = results(rows.count);
    const std::span entries = arena.allocate_array<txn::Entry>(rows.count);
    for (std::size_t first = 0, end = 0; first < rows.count; first = end) {
      const catalog::Table* holder = holder_at(end++);
      if (holder == nullptr) {
        out[first] = Value::null();
        continue;
      }
      for (entries[first] = unpack_entry(packed[first]);
           end < rows.count && holder_at(end) == holder; ++end) {
        entries[end] = unpack_entry(packed[end]);
      }
      reader_.of(*holder).read_batch(entries.subspan(first, end - first), state_.view(), arena,
                                     std::array{out + first});
    }
    return as_column();
  }

 private:
  State& state_;
  const catalog::Table& table_;
  EvaluatorPtr row_;
  catalog::PartitionReader reader_;
};

}  // namespace

EvaluatorPtr make_late_value(const Expr& call, const Scope& scope) {
  return std::make_unique<LateValue>(call, scope);
}

}  // namespace baton::sql::exec

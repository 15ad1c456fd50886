// IN over a list, and ANY and ALL over an array.
#include <optional>
#include <utility>

#include "sql/bound/walk.h"
#include "sql/exec/evaluator.h"
#include "sql/exec/row_set.h"
#include "types/array.h"

namespace baton::sql::exec {
namespace {

// Below this, comparing with each item is quicker than hashing.
constexpr std::size_t kMinHashedItems = 5;

class Membership final : public Evaluator {
 public:
  Membership(const Expr& expr, const types::Function& op, bool is_array, bool all,
             const Scope& scope)
      : Evaluator(expr.type),
        state_(scope.state),
        op_(op),
        is_array_(is_array),
        all_(all),
        item_type_(is_array ? types::element_of(expr.args[1]->type.id) : expr.args[1]->type),
        operand_(make_evaluator(expr.args[0], scope)),
        items_(make_evaluators(std::span(expr.args).subspan(1), scope)) {
    bound::Usage usage;
    for (const ExprPtr& item : std::span(expr.args).subspan(1)) {
      usage.add(*item);
    }
    const bool lasts = state_.plan != nullptr && usage.free().empty() && !usage.is_volatile &&
                       usage.cte_scans.empty();
    // Only comparing shows that two records have unlike fields.
    if (lasts && item_type_.id != types::TypeId::kRecord &&
        op.comparison == (all ? types::Comparison::kNe : types::Comparison::kEq) &&
        (is_array || items_.size() >= kMinHashedItems)) {
      set_.emplace(std::span(&item_type_, 1));
    }
  }

  Argument evaluate(const Rows& rows, Arena& arena) override {
    if (set_) {
      look_up(rows, arena);
    } else if (is_array_) {
      compare_elements(rows, arena);
    } else {
      compare_items(rows, arena);
    }
    return as_column();
  }

 private:
  void add_to_set(std::span<const Value> values) {
    for (std::size_t first = 0; first < values.size(); first += kBatchRows) {
      const Value* column = values.data() + first;
      set_->add({std::min(kBatchRows, values.size() - first), &column});
      state_.pace.step(std::min(kBatchRows, values.size()) * 8);
    }
  }

  void fill_set(Arena& arena) {
    set_->clear();
    for (const EvaluatorPtr& item : items_) {
      const Value value = item->scalar(arena);
      null_array_ = is_array_ && value.is_null();
      if (!is_array_) {
        add_to_set({&value, 1});
      } else if (!null_array_) {
        add_to_set(types::Array::unpack(value).elements);
      }
    }
    filled_in_run_ = state_.run_number;
  }

  void look_up(const Rows& rows, Arena& arena) {
    if (filled_in_run_ != state_.run_number) {
      fill_set(arena);
    }
    const Value* operands = operand_->column(rows, arena);
    Value* out = results(rows.count);
    set_->test({rows.count, &operands}, out);
    for (std::size_t i = 0; (all_ || null_array_) && i < rows.count; ++i) {
      out[i] = null_array_ || out[i].is_null() ? Value() : Value::of_bool(!out[i].as_bool());
    }
  }

  const Value* compare(Argument left, Argument right, std::size_t count, Arena& arena) {
    const Argument args[] = {left, right};
    Value* tests = tests_.reserve(count);
    call_kernel(state_, op_.kernel, {state_.functions_in(arena), args, types::TypeId::kBool, count},
                tests);
    return tests;
  }

  void compare_items(const Rows& rows, Arena& arena) {
    const Argument operands = operand_->evaluate(rows, arena);
    Value* out = results(rows.count);
    std::fill_n(out, rows.count, Value::of_bool(false));
    for (const EvaluatorPtr& item : items_) {
      const Value* tests = compare(operands, item->evaluate(rows, arena), rows.count, arena);
      for (std::size_t i = 0; i < rows.count; ++i) {
        if (tests[i].is_true() || (tests[i].is_null() && !out[i].is_true())) {
          out[i] = tests[i];
        }
      }
    }
  }

  void compare_elements(const Rows& rows, Arena& arena) {
    const Argument operands = operand_->evaluate(rows, arena);
    const Argument arrays = items_.front()->evaluate(rows, arena);
    Value* out = results(rows.count);
    std::vector<Value> elements;
    for (std::size_t i = 0; i < rows.count; ++i) {
      if (arrays[i].is_null()) {
        out[i] = Value();
        continue;
      }
      if (i == 0 || !arrays.is_constant()) {
        elements = types::Array::unpack(arrays[i]).elements;
      }
      const Value operand = operands[i];
      const Value* tests =
          compare(Argument::constant(&operand, operands.type),
                  Argument::column(elements.data(), item_type_), elements.size(), arena);
      Verdict verdict = all_ ? Verdict::all() : Verdict::any();
      for (std::size_t element = 0; element < elements.size(); ++element) {
        verdict.add(tests[element]);
      }
      out[i] = verdict.result();
    }
  }

  State& state_;
  const types::Function& op_;
  const bool is_array_;
  const bool all_;
  const types::Type item_type_;
  EvaluatorPtr operand_;
  std::vector<EvaluatorPtr> items_;
  Buffer<Value> tests_;
  std::optional<RowSet> set_;  // If the items are the same throughout a run.
  std::uint64_t filled_in_run_ = 0;
  bool null_array_ = false;
};

}  // namespace

EvaluatorPtr make_membership(const Expr& expr, const Scope& scope) {
  if (const auto* list = expr.as<bound::InList>()) {
    return std::make_unique<Membership>(expr, *list->equals, false, false, scope);
  }
  const auto& compare = *expr.as<bound::ArrayCompare>();
  return std::make_unique<Membership>(expr, *compare.op, true, compare.all, scope);
}

}  // namespace baton::sql::exec

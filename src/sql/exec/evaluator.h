// Expressions compiled against a batch's layout, and evaluated a batch at a time.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "sql/exec/state.h"
#include "types/function.h"

namespace baton::sql::exec {

using bound::Expr;
using bound::ExprPtr;
using types::Argument;

// The rows of a batch to evaluate for. There is at least one.
struct Rows {
  Rows(const Batch& batch) : columns(batch.columns), count(batch.rows) {}
  Rows(const Value* const* batch_columns, std::span<const RowIndex> rising)
      : columns(batch_columns), count(rising.size()), picked(rising.data()) {}

  RowIndex operator[](std::size_t i) const { return picked != nullptr ? picked[i] : i; }

  const Value* const* columns;
  std::size_t count;
  const RowIndex* picked = nullptr;  // Null for the first `count`.
};

class Evaluator {
 public:
  explicit Evaluator(types::Type type) : type_(type) {}
  virtual ~Evaluator() = default;

  // The i-th value is for rows[i]. Values last until the next call, and their bytes for as long as
  // the batch and the arena.
  virtual Argument evaluate(const Rows& rows, Arena& arena) = 0;

  // The rows for which it is true. They last until the next call.
  virtual std::span<const RowIndex> select(const Rows& rows, Arena& arena);

  // Like evaluate(), with a constant written out for each row.
  const Value* column(const Rows& rows, Arena& arena);

  // For an expression that reads no column of a batch.
  Value scalar(Arena& arena) { return evaluate(Batch{1}, arena)[0]; }

 protected:
  Value* results(std::size_t count) { return results_.reserve(count); }
  Argument as_column() const { return Argument::column(results_.data(), type_); }
  Argument as_constant(const Value* value) const { return Argument::constant(value, type_); }
  types::Type type() const { return type_; }

 private:
  types::Type type_;
  Buffer<Value> results_;
  Buffer<RowIndex> selected_;
};

using EvaluatorPtr = std::unique_ptr<Evaluator>;

// What an expression's columns mean. Any other column is an outer reference.
struct Scope {
  // A Let's value, by row of the batch.
  struct Named {
    ColumnId id;
    const Buffer<Value>* values;
  };

  State& state;
  Layout layout;
  std::vector<Named> named;
};

// Null for a null expression.
EvaluatorPtr make_evaluator(const ExprPtr& expr, const Scope& scope);
std::vector<EvaluatorPtr> make_evaluators(std::span<const ExprPtr> exprs, const Scope& scope);

// Runs a kernel with yield points between rows, the more often the larger their arguments are.
void call_kernel(State& state, types::Kernel kernel, const types::Call& call, Value* out);

// Parts of make_evaluator() that have their own files.
EvaluatorPtr make_late_value(const Expr& call, const Scope& scope);
EvaluatorPtr make_logic(const Expr& expr, const Scope& scope);
EvaluatorPtr make_membership(const Expr& expr, const Scope& scope);
EvaluatorPtr make_subquery(const Expr& expr, const Scope& scope);

// Accumulates SQL's three-valued OR, or its AND.
class Verdict {
 public:
  static Verdict any() { return Verdict(true); }
  static Verdict all() { return Verdict(false); }

  // Returns whether the answer is now certain.
  bool add(Value test) {
    unknown_ |= test.is_null();
    return decided_ |= !test.is_null() && test.as_bool() == decisive_;
  }
  Value result() const {
    return decided_ ? Value::of_bool(decisive_) : unknown_ ? Value() : Value::of_bool(!decisive_);
  }

 private:
  explicit Verdict(bool decisive) : decisive_(decisive) {}

  bool decisive_;
  bool decided_ = false;
  bool unknown_ = false;
};

}  // namespace baton::sql::exec

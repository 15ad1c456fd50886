// NOT, IS NULL, and the expressions that evaluate an argument for only some rows.
#include <utility>

#include "sql/exec/evaluator.h"
#include "sql/plan/key_lists.h"

namespace baton::sql::exec {
namespace {

template <Value (*kFunction)(Value)>
class Unary final : public Evaluator {
 public:
  Unary(const Expr& expr, const Scope& scope)
      : Evaluator(expr.type), operand_(make_evaluator(expr.args[0], scope)) {}

  Argument evaluate(const Rows& rows, Arena& arena) override {
    const Argument values = operand_->evaluate(rows, arena);
    const std::size_t count = values.is_constant() ? 1 : rows.count;
    Value* out = results(count);
    for (std::size_t i = 0; i < count; ++i) {
      out[i] = kFunction(values[i]);
    }
    return values.is_constant() ? as_constant(out) : as_column();
  }

 private:
  EvaluatorPtr operand_;
};

Value negated(Value test) { return test.is_null() ? test : Value::of_bool(!test.as_bool()); }
Value is_null(Value value) { return Value::of_bool(value.is_null()); }

// A shrinking part of some rows, which remembers where each one's result belongs.
class Undecided {
 public:
  void clear(const Rows& rows) {
    columns_ = rows.columns;
    rows_.reserve(rows.count);
    places_.reserve(rows.count);
    count_ = 0;
  }
  void add(RowIndex row, RowIndex place) {
    rows_[count_] = row;
    places_[count_++] = place;
  }
  void start(const Rows& rows) {
    clear(rows);
    for (std::size_t i = 0; i < rows.count; ++i) {
      add(rows[i], i);
    }
  }

  // Evaluates for these rows, and drops those for which settle(value, row, place) is true.
  template <typename Settle>
  void narrow(Evaluator& evaluator, Arena& arena, const Settle& settle) {
    if (count_ == 0) {
      return;
    }
    const Argument values = evaluator.evaluate({columns_, {rows_.data(), count_}}, arena);
    const std::size_t count = std::exchange(count_, 0);
    for (std::size_t i = 0; i < count; ++i) {
      if (!settle(values[i], rows_[i], places_[i])) {
        add(rows_[i], places_[i]);
      }
    }
  }

  void settle_all(Evaluator& evaluator, Arena& arena, Value* out) {
    narrow(evaluator, arena, [out](Value value, RowIndex /*row*/, RowIndex place) {
      out[place] = value;
      return true;
    });
  }

 private:
  const Value* const* columns_ = nullptr;
  Buffer<RowIndex> rows_;
  Buffer<RowIndex> places_;
  std::size_t count_ = 0;
};

class Branching : public Evaluator {
 public:
  Branching(const Expr& expr, const Scope& scope)
      : Evaluator(expr.type), args_(make_evaluators(expr.args, scope)) {}
  Branching(types::Type type, std::vector<EvaluatorPtr> args)
      : Evaluator(type), args_(std::move(args)) {}

 protected:
  std::vector<EvaluatorPtr> args_;
  Undecided undecided_;
};

// OR if kDecisive, else AND.
template <bool kDecisive>
class Connective : public Branching {
 public:
  using Branching::Branching;

  Argument evaluate(const Rows& rows, Arena& arena) override {
    Value* out = results(rows.count);
    std::fill_n(out, rows.count, Value::of_bool(!kDecisive));
    undecided_.start(rows);
    for (const EvaluatorPtr& arg : args_) {
      undecided_.narrow(*arg, arena, [out](Value test, RowIndex /*row*/, RowIndex place) {
        const bool decides = !test.is_null() && test.as_bool() == kDecisive;
        if (decides || test.is_null()) {
          out[place] = test;
        }
        return decides;
      });
    }
    return as_column();
  }
};

class Conjunction final : public Connective<false> {
 public:
  using Connective::Connective;

  std::span<const RowIndex> select(const Rows& rows, Arena& arena) override {
    std::span<const RowIndex> passed = args_.front()->select(rows, arena);
    for (std::size_t i = 1; i < args_.size() && !passed.empty(); ++i) {
      passed =
          args_[i]->select(passed.size() == rows.count ? rows : Rows(rows.columns, passed), arena);
    }
    return passed;
  }
};

class FirstNotNull final : public Branching {
 public:
  using Branching::Branching;

  Argument evaluate(const Rows& rows, Arena& arena) override {
    Value* out = results(rows.count);
    undecided_.start(rows);
    for (const EvaluatorPtr& arg : args_) {
      undecided_.narrow(*arg, arena, [out](Value value, RowIndex /*row*/, RowIndex place) {
        out[place] = value;
        return !value.is_null();
      });
    }
    return as_column();
  }
};

class Choice final : public Branching {
 public:
  using Branching::Branching;

  Argument evaluate(const Rows& rows, Arena& arena) override {
    Value* out = results(rows.count);
    undecided_.start(rows);
    for (std::size_t when = 0; when + 1 < args_.size(); when += 2) {
      chosen_.clear(rows);
      undecided_.narrow(*args_[when], arena, [this](Value test, RowIndex row, RowIndex place) {
        if (test.is_true()) {
          chosen_.add(row, place);
        }
        return test.is_true();
      });
      chosen_.settle_all(*args_[when + 1], arena, out);
    }
    undecided_.settle_all(*args_.back(), arena, out);
    return as_column();
  }

 private:
  Undecided chosen_;
};

// A hashed list spares most rows every branch of a long OR.
EvaluatorPtr make_disjunction(const Expr& expr, const Scope& scope) {
  EvaluatorPtr branches = std::make_unique<Connective<true>>(expr, scope);
  std::vector<EvaluatorPtr> tests;
  if (expr.args.size() >= plan::kLeastBranches && scope.state.plan != nullptr &&
      plan::cannot_fail(expr)) {
    for (const Expr& list : plan::implied_lists(expr.args, free_columns(expr))) {
      tests.push_back(make_membership(list, scope));
    }
  }
  if (tests.empty()) {
    return branches;
  }
  tests.push_back(std::move(branches));
  return std::make_unique<Conjunction>(expr.type, std::move(tests));
}

}  // namespace

EvaluatorPtr make_logic(const Expr& expr, const Scope& scope) {
  if (expr.as<bound::Not>() != nullptr) {
    return std::make_unique<Unary<negated>>(expr, scope);
  }
  if (expr.as<bound::IsNull>() != nullptr) {
    return std::make_unique<Unary<is_null>>(expr, scope);
  }
  if (expr.as<bound::And>() != nullptr && !expr.args.empty()) {
    return std::make_unique<Conjunction>(expr, scope);
  }
  if (expr.as<bound::And>() != nullptr) {
    return std::make_unique<Connective<false>>(expr, scope);
  }
  if (expr.as<bound::Or>() != nullptr) {
    return make_disjunction(expr, scope);
  }
  if (expr.as<bound::Coalesce>() != nullptr) {
    return std::make_unique<FirstNotNull>(expr, scope);
  }
  return std::make_unique<Choice>(expr, scope);
}

}  // namespace baton::sql::exec

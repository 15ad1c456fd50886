// Subqueries inside expressions. One runs again only for outer values that it has not kept a result
// for, so one with no outer reference runs once for each statement.
#include <numeric>
#include <optional>
#include <utility>

#include "base/error.h"
#include "catalog/misfit_index.h"
#include "sql/exec/grouped_answers.h"
#include "sql/exec/operator.h"
#include "sql/exec/row_set.h"
#include "sql/exec/spilled_set.h"
#include "types/array.h"

namespace baton::sql::exec {

using bound::SubqueryKind;

namespace {

// One side of a hashed test.
class KeyColumns {
 public:
  KeyColumns(std::span<const ExprPtr> parts, const Scope& scope)
      : parts_(make_evaluators(parts, scope)), columns_(parts.size()) {}

  bool empty() const { return parts_.empty(); }

  Batch evaluate(const Rows& rows, Arena& arena) {
    for (std::size_t part = 0; part < parts_.size(); ++part) {
      columns_[part] = parts_[part]->column(rows, arena);
    }
    return {rows.count, columns_.data()};
  }

 private:
  std::vector<EvaluatorPtr> parts_;
  std::vector<const Value*> columns_;
};

// The results of a correlated subquery's earlier runs, by the bytes of their outer values.
class EarlierResults {
 public:
  explicit EarlierResults(Workspace& workspace) : memory_(workspace) {}

  // Whether enough values come again to pay for looking.
  bool pays() const { return misses_ < kTrialMisses + 16 * hits_; }

  const Value* find(const std::string& key) {
    const auto found = results_.find(key);
    ++(found != results_.end() ? hits_ : misses_);
    return found != results_.end() ? &found->second : nullptr;
  }

  void add(const std::string& key, Value result) {
    const std::size_t bytes =
        bytes_ + kEntryBytes + key.size() + (result.has_bytes() ? result.as_bytes().size() : 0);
    if (bytes <= kMostBytes && memory_.allows(bytes)) {
      bytes_ = bytes;
      results_.emplace(key, result.copy_to(arena_));
    }
  }

 private:
  static constexpr std::size_t kTrialMisses = 20'000;
  static constexpr std::size_t kEntryBytes = 128;
  static constexpr std::size_t kMostBytes = 8 << 20;

  Reservation memory_;
  std::size_t bytes_ = 0;
  std::size_t hits_ = 0;
  std::size_t misses_ = 0;
  Arena arena_;
  absl::flat_hash_map<std::string, Value> results_;
};

}  // namespace

// Shared by every evaluator of one subquery, so that a re-check sees the result that the scan saw.
class SubqueryRun {
 public:
  SubqueryRun(const Expr& expr, const plan::SubqueryPlan& plan, State& state)
      : subquery_(*expr.as<bound::Subquery>()),
        type_(expr.type),
        plan_(plan),
        state_(state),
        root_(make_operator(state.parallel.root_of(plan), state)),
        memory_(state.workspace()),
        keys_(plan.keys, {state, root_->layout()}) {
    for (const ColumnId id : plan.outer_references) {
      references_.push_back({&state.outer[id], {}});
    }
  }

  Operator& rows() { return *root_; }

  // Not for one that has a test. The bytes last until it runs again.
  Value result() {
    if (is_current()) {
      return result_;
    }
    constexpr std::size_t kRunsWithoutKeeping = 16;  // So that a short statement allocates nothing.
    if (runs_ == kRunsWithoutKeeping && !earlier_ && plan_.repeatable &&
        !state_.plan->has_calls_in_order) {
      earlier_.emplace(state_.workspace());
    }
    const bool keeps = earlier_ && earlier_->pays();
    if (keeps) {
      key_.clear();
      for (const Reference& reference : references_) {
        types::pack_value(*reference.current, key_);
      }
      if (const Value* known = earlier_->find(key_)) {
        return *known;
      }
    }
    forget();
    ++runs_;
    root_->open();
    result_ = subquery_.kind == SubqueryKind::kExists   ? Value::of_bool(root_->next(1).rows != 0)
              : subquery_.kind == SubqueryKind::kScalar ? only_value()
                                                        : all_values();
    remember();
    if (keeps) {
      earlier_->add(key_, result_);
    }
    return result_;
  }

  std::size_t runs() const { return runs_; }

  // For a hashed ANY. As SpilledSet::test.
  void look_up(const Batch& operands, Value* out, bool two_valued,
               std::vector<RowIndex>& unanswered) {
    if (set_) {
      set_->test(operands, out, two_valued);
    } else {
      spilled_->test(operands, out, two_valued, unanswered);
    }
  }

  void prepare_set() {
    if (!is_current()) {
      forget();
      fill_set();
      remember();
    }
  }

  bool rest() {
    forget();
    runs_ = 0;
    earlier_.reset();
    key_ = std::string();
    return root_->rest();
  }

 private:
  struct Reference {
    const Value* current;
    Value remembered;
  };

  bool is_current() const {
    return computed_in_run_ == state_.run_number && plan_.repeatable &&
           std::ranges::all_of(references_, [](const Reference& reference) {
             return reference.current->identical(reference.remembered);
           });
  }

  void forget() {
    computed_in_run_ = 0;
    arena_.reset();
    set_.reset();
    spilled_.reset();
    memory_.release();
  }

  void remember() {
    for (Reference& reference : references_) {
      reference.remembered = reference.current->copy_to(arena_);
    }
    computed_in_run_ = state_.run_number;
  }

  Value value_at(const Batch& batch, std::size_t row) {
    const auto found = std::ranges::find(root_->layout(), subquery_.result);
    return (found != root_->layout().end() ? batch.columns[found - root_->layout().begin()][row]
                                           : state_.outer[subquery_.result])
        .copy_to(arena_);
  }

  Value only_value() {
    const Batch batch = root_->next(2);
    if (!batch) {
      return {};
    }
    const Value value = value_at(batch, 0);
    if (batch.rows > 1 || root_->next(1)) {
      throw SqlError(sqlstate::kCardinalityViolation,
                     "more than one row returned by a subquery used as an expression");
    }
    return value;
  }

  Value all_values() {
    std::vector<Value> values;
    while (const Batch batch = root_->next(kBatchRows)) {
      for (std::size_t row = 0; row < batch.rows; ++row) {
        values.push_back(value_at(batch, row));
      }
      memory_.require(arena_.reserved_bytes() + values.capacity() * sizeof(Value));
    }
    const types::TypeId element = types::element_of(type_.id);
    return state_.type_of(subquery_.result).id != element
               ? types::stack_arrays(element, values, arena_)
               : types::make_array(element, values, arena_);
  }

  void fill_set() {
    std::vector<types::Type> key_types(plan_.keys.size());
    std::ranges::transform(plan_.keys, key_types.begin(), &Expr::type);
    set_.emplace(key_types);
    if (!read_keys([&](const Batch& keys) {
          set_->add(keys);
          return memory_.allows(set_->bytes());
        })) {
      forget();
      spilled_.emplace(state_.workspace(), key_types);
      read_keys([&](const Batch& keys) {
        spilled_->add(keys);
        return true;
      });
      spilled_->finish();
    }
  }

  // Stops, and returns false, when `take` does.
  bool read_keys(absl::FunctionRef<bool(const Batch&)> take) {
    root_->open();
    while (const Batch batch = root_->next(kBatchRows)) {
      arena_.reset();
      if (!take(keys_.evaluate(batch, arena_))) {
        return false;
      }
    }
    return true;
  }

  const bound::Subquery& subquery_;
  const types::Type type_;
  const plan::SubqueryPlan& plan_;
  State& state_;
  OperatorPtr root_;
  Reservation memory_;
  KeyColumns keys_;
  std::vector<Reference> references_;
  std::uint64_t computed_in_run_ = 0;
  Arena arena_;
  Value result_;
  std::size_t runs_ = 0;
  std::optional<EarlierResults> earlier_;
  std::string key_;
  std::optional<RowSet> set_;
  std::optional<SpilledSet> spilled_;  // In its place.
};

namespace {

class SubqueryValue final : public Evaluator {
 public:
  SubqueryValue(const Expr& expr, const plan::SubqueryPlan& plan, SubqueryRun& run,
                const Scope& scope)
      : Evaluator(expr.type),
        run_(run),
        outer_(scope.state, scope.layout, plan.outer_references),
        runs_once_(plan.outer_references.empty() && plan.repeatable) {}

  Argument evaluate(const Rows& rows, Arena& arena) override {
    const std::size_t count = outer_.empty() ? 1 : rows.count;
    Value* out = results(count);
    for (std::size_t i = 0; i < count; ++i) {
      outer_.set(rows.columns, rows[i]);
      out[i] = runs_once_ ? run_.result() : run_.result().copy_to(arena);
    }
    return outer_.empty() ? as_constant(out) : as_column();
  }

 private:
  SubqueryRun& run_;
  OuterRow outer_;
  bool runs_once_;
};

// Runs for each row until the grouped answers are worth getting. Lanes share those.
class GroupedValue final : public Evaluator {
 public:
  GroupedValue(const Expr& expr, const plan::SubqueryPlan& plan, SubqueryRun& run,
               const Scope& scope)
      : Evaluator(expr.type),
        state_(scope.state),
        run_(run),
        single_(expr, plan, run, scope),
        operands_(plan.grouped->operands, scope),
        is_exists_(expr.as<bound::Subquery>()->kind == SubqueryKind::kExists) {
    State& owner = state_.team != nullptr ? state_.team->owner : state_;
    std::shared_ptr<GroupedAnswers>& answers = owner.grouped_answers[plan.grouped->query];
    if (!answers) {
      const auto kept =
          is_exists_ ? std::nullopt : std::optional(expr.as<bound::Subquery>()->result);
      answers = std::make_shared<GroupedAnswers>(*plan.grouped, kept, owner);
    }
    answers_ = answers.get();
  }

  Argument evaluate(const Rows& rows, Arena& arena) override {
    const Value** found = found_.reserve(rows.count);
    if (const Batch operands = try_operands(rows, arena); !operands || !look_up(operands, found)) {
      const std::size_t before = run_.runs();
      const Argument values = single_.evaluate(rows, arena);
      uncounted_runs_ = run_.runs() - before;
      return values;
    }
    Value* out = results(rows.count);
    for (std::size_t i = 0; i < rows.count; ++i) {
      if (is_exists_) {
        out[i] = Value::of_bool(found[i] != nullptr);
        continue;
      }
      if (found[i] == nullptr && !over_no_rows_) {
        const RowIndex row = rows[i];
        over_no_rows_ = single_.evaluate({rows.columns, {&row, 1}}, arena)[0].copy_to(bytes_);
      }
      out[i] = found[i] != nullptr ? *found[i] : *over_no_rows_;
    }
    return as_column();
  }

 private:
  // None if one fails. A single run may not need its value.
  Batch try_operands(const Rows& rows, Arena& arena) try {
    return operands_.evaluate(rows, arena);
  } catch (const SqlError& error) {
    if (!catalog::is_about_data(error)) {
      throw;
    }
    return {};
  }

  bool look_up(const Batch& operands, const Value** found) {
    std::optional<OwnerAccess> access;
    if (state_.team != nullptr) {
      access.emplace(*state_.team, state_.stack);
    }
    const bool is_ready = answers_->is_ready(std::exchange(uncounted_runs_, 0), operands.rows);
    if (is_ready) {
      answers_->look_up(operands, found);
    }
    return is_ready;
  }

  State& state_;
  SubqueryRun& run_;
  SubqueryValue single_;
  KeyColumns operands_;
  bool is_exists_;
  GroupedAnswers* answers_;
  std::size_t uncounted_runs_ = 0;
  Buffer<const Value*> found_;
  std::optional<Value> over_no_rows_;  // Set only in a run after which this is not kept.
  Arena bytes_;
};

// What this use of the subquery looks up in its set. None if the set cannot answer its test.
std::vector<ExprPtr> operands_for_set(const Expr& use, const plan::SubqueryPlan& plan,
                                      Layout rows) {
  plan::Equalities sides = plan::split_equalities(plan.test_for(use), bound::ColumnSet(rows));
  return sides.keys == plan.keys ? std::move(sides.operands) : std::vector<ExprPtr>();
}

class AnyRow final : public Evaluator {
 public:
  AnyRow(const Expr& expr, const plan::SubqueryPlan& plan, SubqueryRun& run, const Scope& scope)
      : Evaluator(expr.type),
        run_(run),
        outer_(scope.state, scope.layout, free_columns(expr).list()),
        test_(make_evaluator(plan.test_for(expr), {scope.state, run.rows().layout()})),
        operands_(operands_for_set(expr, plan, run.rows().layout()), scope),
        is_exists_(expr.as<bound::Subquery>()->kind == SubqueryKind::kExists) {}

  Argument evaluate(const Rows& rows, Arena& arena) override {
    Value* out = results(rows.count);
    unanswered_.resize(operands_.empty() ? rows.count : 0);
    std::iota(unanswered_.begin(), unanswered_.end(), RowIndex{0});
    if (!operands_.empty()) {
      run_.prepare_set();
      run_.look_up(operands_.evaluate(rows, arena), out, is_exists_, unanswered_);
    }
    for (const RowIndex i : unanswered_) {
      outer_.set(rows.columns, rows[i]);
      const Value found = search();
      out[i] = is_exists_ ? Value::of_bool(found.is_true()) : found;
    }
    return as_column();
  }

 private:
  // After a look in the set has found no match, the first NULL decides.
  Value search() {
    Verdict verdict = Verdict::any();
    run_.rows().open();
    while (const Batch batch = run_.rows().next(kBatchRows)) {
      scratch_.reset();
      const Argument tests = test_->evaluate(batch, scratch_);
      for (std::size_t row = 0; row < batch.rows; ++row) {
        if (verdict.add(tests[row]) || (!operands_.empty() && tests[row].is_null())) {
          return verdict.result();
        }
      }
    }
    return verdict.result();
  }

  SubqueryRun& run_;
  OuterRow outer_;
  EvaluatorPtr test_;  // Over the subquery's rows.
  KeyColumns operands_;
  bool is_exists_;
  std::vector<RowIndex> unanswered_;
  Arena scratch_;
};

// One that was left half run would stay so. So an Attempt is charged for it only afterwards.
class Unstoppable final : public Evaluator {
 public:
  Unstoppable(types::Type type, State& state, EvaluatorPtr subquery)
      : Evaluator(type), state_(state), subquery_(std::move(subquery)) {}

  Argument evaluate(const Rows& rows, Arena& arena) override {
    constexpr double kPlenty = 1e15;
    if (state_.work_left == State::kEndlessWork) {
      return subquery_->evaluate(rows, arena);
    }
    const double before = std::exchange(state_.work_left, kPlenty);
    const Argument values = subquery_->evaluate(rows, arena);
    state_.spend(std::max(0.0, kPlenty - std::exchange(state_.work_left, before)));
    return values;
  }

 private:
  State& state_;
  EvaluatorPtr subquery_;
};

// In a lane, for a subquery that runs once and so belongs to the team's owner.
class Shared final : public Evaluator {
 public:
  Shared(types::Type type, State& lane, EvaluatorPtr subquery)
      : Evaluator(type), lane_(lane), subquery_(std::move(subquery)) {}

  Argument evaluate(const Rows& rows, Arena& arena) override {
    const OwnerAccess access(*lane_.team, lane_.stack);
    return subquery_->evaluate(rows, arena);
  }

 private:
  State& lane_;
  EvaluatorPtr subquery_;
};

}  // namespace

EvaluatorPtr make_subquery(const Expr& expr, const Scope& scope) {
  const auto& subquery = *expr.as<bound::Subquery>();
  const plan::SubqueryPlan& plan = scope.state.plan->subqueries.at(subquery.query.get());
  const bool is_shared = scope.state.team != nullptr && plan.outer_references.empty();
  State& state = is_shared ? scope.state.team->owner : scope.state;
  if (!state.subqueries.contains(subquery.query.get())) {
    auto run = std::make_shared<SubqueryRun>(expr, plan, state);  // This may add nested ones.
    state.subqueries.emplace(subquery.query.get(), std::move(run));
  }
  SubqueryRun& run = *state.subqueries.at(subquery.query.get());
  EvaluatorPtr evaluator;
  if (plan.test_for(expr)) {
    evaluator = std::make_unique<AnyRow>(expr, plan, run, scope);
  } else if (plan.grouped &&
             (subquery.kind == SubqueryKind::kExists || !state.plan->has_calls_in_order)) {
    evaluator = std::make_unique<GroupedValue>(expr, plan, run, scope);
  } else {
    evaluator = std::make_unique<SubqueryValue>(expr, plan, run, scope);
  }
  evaluator = std::make_unique<Unstoppable>(expr.type, state, std::move(evaluator));
  return is_shared ? std::make_unique<Shared>(expr.type, scope.state, std::move(evaluator))
                   : std::move(evaluator);
}

bool rest_subqueries(State& state) {
  return std::ranges::all_of(state.subqueries,
                             [](const auto& entry) { return entry.second->rest(); }) &&
         std::ranges::all_of(state.grouped_answers,
                             [](const auto& entry) { return entry.second->rest(); });
}

}  // namespace baton::sql::exec

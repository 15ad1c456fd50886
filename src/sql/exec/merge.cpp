// MERGE. Its input has each source row beside the table's row that it matches, or beside NULLs.
//
// As in UPDATE, an action is chosen from the row that the view sees. If that has changed meanwhile,
// the choice is made again under its lock, and a row that is gone or has moved out of the join
// leaves its source row unmatched.
#include <deque>
#include <utility>

#include "base/error.h"
#include "sql/exec/modify.h"
#include "sql/exec/recheck.h"
#include "sql/exec/table_access.h"

namespace baton::sql::exec {
namespace {

using bound::ModifyKind;
using txn::Outcome;

SqlError second_change() {
  return SqlError(sqlstate::kCardinalityViolation, "MERGE command cannot affect row a second time")
      .with_hint("Ensure that not more than one source row matches any one target row.");
}

class Merge final : public Modify {
 public:
  Merge(const plan::Modify& step, const plan::Node& node, State& state)
      : Modify(step, node, state, {}),
        row_position_(position_of(input().layout(), step.change->row)) {
    for (const bound::MergeAction& source : step.change->actions) {
      Action& action = actions_.emplace_back(source, input_scope());
      if (source.kind && source.kind != ModifyKind::kDelete) {
        const bool updates = source.kind == ModifyKind::kUpdate;
        add_writer(action.writer.emplace(
            *state.plan->catalog, table_, compiler_,
            updates ? action.assignments.positions() : std::span<const catalog::ColumnPosition>(),
            state.plan->writes));
      }
    }
    for (Action& action : actions_) {
      for (const Action& other : actions_) {
        if (action.writer && other.source.kind == ModifyKind::kUpdate) {
          action.writer->count_as_assigned(other.assignments.positions());
        }
      }
    }
  }

 private:
  struct Action {
    Action(const bound::MergeAction& action, const Scope& scope)
        : source(action),
          condition(make_evaluator(action.condition, scope)),
          assignments(action.assignments, scope) {}

    const bound::MergeAction& source;
    EvaluatorPtr condition;
    Assignments assignments;
    std::optional<catalog::TableWriter> writer;  // Deletions share the operator's own.
  };

  void begin_changes() override {
    for (const auto& [kind, change] : {std::pair(ModifyKind::kInsert, catalog::kInsertChange),
                                       {ModifyKind::kUpdate, catalog::kUpdateChange},
                                       {ModifyKind::kDelete, catalog::kDeleteChange}}) {
      for (Action& action : actions_) {
        if (action.source.kind == kind) {
          (action.writer ? *action.writer : writer_).begin(next_write(), change);
        }
      }
    }
  }

  void change(const Batch& batch) override {
    for (std::size_t i = 0; i < batch.rows; ++i) {
      const RowIndex row = i;
      const Rows rows(batch.columns, {&row, 1});
      const Value target = batch.columns[row_position_][row];
      arena_.reset();
      if (target.is_null() || !change_match(unpack_entry(target), batch, row)) {
        if (Action* action = choose(false, rows)) {
          action->assignments.apply(0, table_row_);
          action->writer->insert(next_write(), table_row_);
          state_.rows_changed += action->writer->was_skipped() ? 0 : 1;
        }
      }
    }
  }

  // The first action that applies, with its values computed. Null if there is nothing to do.
  Action* choose(bool matched, const Rows& row) {
    for (Action& action : actions_) {
      if (action.source.matched == matched &&
          (!action.condition || action.condition->evaluate(row, arena_)[0].is_true())) {
        action.assignments.evaluate(row, arena_);
        return action.source.kind ? &action : nullptr;
      }
    }
    return nullptr;
  }

  Outcome write(Action* action, Value target, const txn::Entry& old, txn::Basis basis) {
    if (action == nullptr) {
      return Outcome::kDone;
    }
    turn_to_row(action->writer ? *action->writer : writer_, target);
    const Outcome outcome =
        action->writer ? action->writer->update(next_update(), old, action->assignments.values(0),
                                                basis, newest_)
                       : writer_.erase(next_write(), old, basis, newest_);
    state_.rows_changed +=
        outcome == Outcome::kDone && !(action->writer ? *action->writer : writer_).was_skipped()
            ? 1
            : 0;
    return outcome;
  }

  // Returns false if the row turns out to match no longer.
  bool change_match(const txn::Entry& old, const Batch& batch, RowIndex row) {
    Action* action = choose(true, {batch.columns, {&row, 1}});
    const Value target = batch.columns[row_position_][row];
    const catalog::Table& holder = holder_of(target, table_, *state_.plan);
    const Outcome first = write(action, target, old, txn::Basis::kView);
    if (first == Outcome::kDone) {
      return true;
    }
    std::string key(old.key);
    const txn::LockMode mode =
        action->writer ? txn::LockMode::kNoKeyUpdate : txn::LockMode::kUpdate;
    const Outcome locked =
        follow_row(state_, holder.tree, first, mode, txn::WaitPolicy::kWait, key, newest_);
    if (locked == Outcome::kSelfModified) {
      throw second_change();
    }
    if (locked != Outcome::kDone) {
      return false;
    }
    const std::string value = std::exchange(newest_, {});
    if (!recheck_) {
      recheck_.emplace(step_.recheck, state_, input().layout());
    }
    recheck_->load(batch, row);
    recheck_->replace(0, holder, {key, value}, state_.transaction(), arena_);
    if (!recheck_->passes(arena_)) {
      return false;
    }
    action = choose(true, recheck_->batch());
    if (write(action, target, {key, value}, txn::Basis::kNewest) != Outcome::kDone) {
      throw second_change();
    }
    return true;
  }

  const std::size_t row_position_;
  std::deque<Action> actions_;
  std::optional<RowRecheck> recheck_;
  std::string newest_;
};

}  // namespace

OperatorPtr make_merge(const plan::Modify& step, const plan::Node& node, State& state) {
  return std::make_unique<Merge>(step, node, state);
}

}  // namespace baton::sql::exec

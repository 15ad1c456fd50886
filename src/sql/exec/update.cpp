// UPDATE and DELETE.
//
// The new values are computed from the row that the view sees, before any lock is taken, and one
// call both locks and writes. Only if the row has changed meanwhile is it evaluated under its lock.
//
// The count of a change by key may reach the client before the row's last commit is saved, but only
// if it would be the same without that commit. So the statement is tried on the saved version too.
#include <optional>
#include <utility>

#include "runtime/interrupts.h"
#include "sql/exec/bulk_erase.h"
#include "sql/exec/modify.h"
#include "sql/exec/recheck.h"
#include "sql/exec/table_access.h"

namespace baton::sql::exec {
namespace {

using txn::Outcome;

constexpr std::size_t kBulkUpdateRows = 64;

class UpdateOrDelete final : public Modify {
 public:
  UpdateOrDelete(const plan::Modify& step, const plan::Node& node, State& state)
      : Modify(step, node, state, step.change->assignments),
        deletes_(step.change->kind == bound::ModifyKind::kDelete),
        row_position_(position_of(input().layout(), step.change->row)),
        assignments_(step.change->assignments, input_scope()) {
    if (!returned().empty()) {
      reader_.emplace(table_, returned());
    }
  }

 private:
  // Kept apart from the batch's, and made only once a row needs it.
  struct SecondTry {
    SecondTry(const plan::Modify& step, const Scope& scope)
        : recheck(step.recheck, scope.state, scope.layout),
          assignments(step.change->assignments, scope) {}

    RowRecheck recheck;
    Assignments assignments;
    std::string key;
    std::string value;
  };

  void start() override {
    input().open();
    rows_seen_ = 0;
  }

  void change(const Batch& batch) override {
    rows_seen_ += batch.rows;
    if (deletes_ && !bulk_ && rows_seen_ >= kBulkUpdateRows) {
      bulk_ = std::make_unique<BulkErase>(writer_, state_.context->workspace);
    }
    assignments_.evaluate(batch, arena_);
    for (std::size_t row = 0; row < batch.rows; ++row) {
      const txn::Entry old = unpack_entry(batch.columns[row_position_][row]);
      turn_to_row(writer_, batch.columns[row_position_][row]);
      const Outcome outcome = try_as_seen(old, row);
      if (outcome == Outcome::kDone) {
        changed(table_row_, batch, row);
        vouch_for_count(batch, row, old.key);
      } else if (outcome == Outcome::kChanged || outcome == Outcome::kMoved) {
        try_newest(batch, row, old.key, outcome);
      }
    }
    if (bulk_) {
      bulk_->write_if_due(next_write());
    }
  }

  void end_changes() override {
    if (state_.rows_changed == 0 && has_early_count() && has_condition()) {
      state_.transaction().reveal_contents();
    }
    if (bulk_) {
      bulk_->finish(next_write());
    }
  }

  bool release() override {
    bulk_.reset();
    return Modify::release();
  }

  // A serializable writer may take a newer version too, if the first try has left no trace.
  Outcome try_as_seen(const txn::Entry& old, std::size_t row) {
    std::optional<txn::Transaction::Recheck> recheck;
    if (state_.transaction().validates_reads() && !is_volatile()) [[unlikely]] {
      recheck.emplace(state_.transaction(), writer_.holder().tree, old.key);
    }
    return write(old, assignments_, row, txn::Basis::kView);
  }

  Outcome write(const txn::Entry& old, Assignments& assignments, std::size_t row,
                txn::Basis basis) {
    if (reader_) {
      if (basis == txn::Basis::kNewest && writer_.is_overtaken(state_.view(), old.key)) {
        return Outcome::kSelfModified;
      }
      reader_->read_row(writer_.holder(), old, {basis, state_.view(), state_.transaction()}, arena_,
                        table_row_);
      assignments.apply(row, table_row_);
    }
    return deletes_
               ? writer_.erase(next_write(), old, basis, newest_, bulk_ ? bulk_->sink() : nullptr)
               : writer_.update(next_update(), old, assignments.values(row), basis, newest_);
  }

  void try_newest(const Batch& batch, std::size_t row, std::string_view key, Outcome first) {
    if (!second_) {
      second_.emplace(step_, input_scope());
    }
    second_->key = key;
    const txn::LockMode mode = deletes_ ? txn::LockMode::kUpdate : txn::LockMode::kNoKeyUpdate;
    if (follow_row(state_, writer_.holder().tree, first, mode, txn::WaitPolicy::kWait, second_->key,
                   newest_) != Outcome::kDone) {
      return;
    }
    std::swap(second_->value, newest_);
    const txn::Entry entry{second_->key, second_->value};
    RowRecheck& recheck = second_->recheck;
    recheck.load(batch, row);
    recheck.replace(0, writer_.holder(), entry, state_.transaction(), arena_);
    if (!recheck.passes(arena_)) {
      if (state_.transaction().validates_reads()) {
        throw txn::concurrent_change("update");  // It might have joined other rows.
      }
      return;
    }
    second_->assignments.evaluate(recheck.batch(), arena_);
    if (write(entry, second_->assignments, 0, txn::Basis::kNewest) == Outcome::kDone) {
      changed(table_row_, recheck.batch(), 0);
      vouch_for_count(batch, row, entry.key);
    }
  }

  // The reply goes by the generic plan, even if this run has its own.
  bool has_early_count() const {
    const plan::Plan& plan = state_.plan->generic ? *state_.plan->generic : *state_.plan;
    return plan.reveals == txn::Reveals::kExistence &&
           !state_.transaction().is_saved(txn::Reveals::kContents);
  }

  // Whether more than its primary key decides if a row is changed.
  bool has_condition() const {
    const auto* scan = state_.plan->root->input().as<plan::TableScan>();
    return scan == nullptr || scan->filter || scan->index == nullptr || !scan->index->is_primary();
  }

  void vouch_for_count(const Batch& batch, std::size_t row, std::string_view key) {
    if (has_early_count() &&
        !(state_.context->may_reply_before_commit && is_same_when_saved(batch, row, key))) {
      state_.transaction().reveal_contents();
    }
  }

  bool is_volatile() {
    if (!is_volatile_) {
      is_volatile_ = bound::usage_of(*step_.change->input).is_volatile ||
                     std::ranges::any_of(step_.change->assignments, [](const auto& assignment) {
                       return bound::usage_of(*assignment.value).is_volatile;
                     });
    }
    return *is_volatile_;
  }

  bool can_be_repeated() {
    return table_.triggers.empty() && !state_.plan->writes.runs_user_code() && !is_volatile();
  }

  bool is_same_when_saved(const Batch& batch, std::size_t row, std::string_view key) try {
    using enum txn::SavedRow::Kind;
    const txn::TreeView changed = state_.view().of(table_.tree);
    txn::SavedRow saved = state_.transaction().find_saved_row(changed, key);
    if (saved.kind != kOlder || !can_be_repeated()) {
      return saved.kind == kSame;
    }
    if (!second_) {
      second_.emplace(step_, input_scope());
    }
    const txn::Entry entry{key, saved.value};
    RowRecheck& recheck = second_->recheck;
    recheck.load(batch, row);
    recheck.replace(0, table_, entry, *saved.view, arena_);
    recheck.assign(0, saved.own_changes);
    if (const bool passes = recheck.passes(arena_); !passes || deletes_) {
      return passes;
    }
    second_->assignments.evaluate(recheck.batch(), arena_);
    std::optional<std::string> changes =
        writer_.rehearse_update({state_.context->session, *saved.view, arena_, state_.functions},
                                entry, saved.own_changes, second_->assignments.values(0));
    if (!changes) {
      return false;
    }
    state_.transaction().note_own_changes(changed, key, saved, *std::move(changes));
    return true;
  } catch (const SqlError& error) {
    if (runtime::is_interrupt(error)) {
      throw;
    }
    return false;
  }

  const bool deletes_;
  const std::size_t row_position_;
  Assignments assignments_;
  std::optional<catalog::PartitionReader> reader_;  // For RETURNING.
  std::string newest_;
  std::size_t rows_seen_ = 0;
  std::unique_ptr<BulkErase> bulk_;
  std::optional<SecondTry> second_;
  std::optional<bool> is_volatile_;
};

}  // namespace

OperatorPtr make_update_or_delete(const plan::Modify& step, const plan::Node& node, State& state) {
  return std::make_unique<UpdateOrDelete>(step, node, state);
}

}  // namespace baton::sql::exec

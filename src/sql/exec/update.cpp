// UPDATE and DELETE.
//
// The new values are computed from the row that the view sees, before any lock is taken, and one
// call both locks and writes. Only if the row has changed meanwhile is it evaluated under its lock.
#include <optional>
#include <utility>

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
      const Outcome outcome = write(old, assignments_, row, txn::Basis::kView);
      if (outcome == Outcome::kDone) {
        changed(table_row_, batch, row);
      } else if (outcome == Outcome::kChanged || outcome == Outcome::kMoved) {
        try_newest(batch, row, old.key, outcome);
      }
    }
    if (bulk_) {
      bulk_->write_if_due(next_write());
    }
  }

  void end_changes() override {
    if (bulk_) {
      bulk_->finish(next_write());
    }
  }

  bool release() override {
    bulk_.reset();
    return Modify::release();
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
      return;
    }
    second_->assignments.evaluate(recheck.batch(), arena_);
    if (write(entry, second_->assignments, 0, txn::Basis::kNewest) == Outcome::kDone) {
      changed(table_row_, recheck.batch(), 0);
    }
  }

  const bool deletes_;
  const std::size_t row_position_;
  Assignments assignments_;
  std::optional<catalog::PartitionReader> reader_;  // For RETURNING.
  std::string newest_;
  std::size_t rows_seen_ = 0;
  std::unique_ptr<BulkErase> bulk_;
  std::optional<SecondTry> second_;
};

}  // namespace

OperatorPtr make_update_or_delete(const plan::Modify& step, const plan::Node& node, State& state) {
  return std::make_unique<UpdateOrDelete>(step, node, state);
}

}  // namespace baton::sql::exec

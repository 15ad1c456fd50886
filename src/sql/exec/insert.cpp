// INSERT, with ON CONFLICT.
#include <optional>
#include <utility>

#include "base/error.h"
#include "catalog/column_set.h"
#include "catalog/insert_leaves.h"
#include "catalog/partition_reader.h"
#include "catalog/upserts.h"
#include "sql/exec/bulk_insert.h"
#include "sql/exec/modify.h"

namespace baton::sql::exec {
namespace {

using txn::Outcome;

constexpr std::size_t kBulkRows = 64;

// What the two kinds share.
class Inserting : public Modify {
 protected:
  Inserting(const plan::Modify& step, const plan::Node& node, State& state,
            std::span<const bound::Assignment> updated)
      : Modify(step, node, state, updated),
        assignments_(step.change->assignments, input_scope()),
        leaves_(*state.plan->catalog, table_) {}

  // Sets `table_row_`. Call it for each of the evaluated rows in turn, and before some it fetches
  // the leaves of the next few.
  void take_row(std::size_t row, std::size_t rows) {
    if (row == 0 || row == fetched_end_) {
      fetched_end_ = leaves_.is_worth_trying() ? fetch_leaves(row, rows) : row + kRowsUntried;
    }
    assignments_.apply(row, table_row_);
  }

  void fetch_only_parents() { leaves_.keep_to_parents(); }

  Assignments assignments_;

 private:
  static constexpr std::size_t kRowsUntried = 16;

  std::size_t fetch_leaves(std::size_t row, std::size_t rows) {
    for (bool has_room = true; has_room && row < rows; ++row) {
      assignments_.apply(row, table_row_);
      has_room = leaves_.add(table_row_);
    }
    leaves_.fetch(state_.transaction().store());
    return row;
  }

  catalog::InsertLeaves leaves_;
  std::size_t fetched_end_ = 0;
};

class Insert final : public Inserting {
 public:
  Insert(const plan::Modify& step, const plan::Node& node, State& state)
      : Inserting(step, node, state, {}) {}

 private:
  void change(const Batch& batch) override {
    assignments_.evaluate(batch, arena_);
    if (!bulk_ && batch.rows >= kBulkRows && step_.counts_rows && !step_.returns_rows) {
      if (try_append(batch.rows)) {
        return count_inserted(batch.rows);
      }
      bulk_ = std::make_unique<BulkInsert>(writer_, state_.context->workspace, state_.rows_changed);
      fetch_only_parents();
    }
    for (std::size_t row = 0; row < batch.rows; ++row) {
      take_row(row, batch.rows);
      bulk_ ? bulk_->add(next_write(), table_row_) : writer_.insert(next_write(), table_row_);
      changed(table_row_, batch, row);
    }
    if (bulk_) {
      bulk_->write_if_due(next_write());
    }
  }

  bool try_append(std::size_t rows) {
    const Value null = Value::null();
    std::vector<Argument> columns(table_.columns.size(), Argument{&null});
    assignments_.apply(columns);
    if (!encoder_) {
      encoder_ = std::make_unique<catalog::BatchEncoder>(table_);
    }
    return writer_.try_append(next_write(), *encoder_, columns, rows);
  }

  void end_changes() override {
    if (bulk_) {
      bulk_->finish(next_write());
    }
  }

  bool release() override {
    bulk_.reset();
    encoder_.reset();
    return Modify::release();
  }

  std::unique_ptr<BulkInsert> bulk_;
  std::unique_ptr<catalog::BatchEncoder> encoder_;
};

std::vector<ColumnId> existing_then_excluded(const bound::Modify& change) {
  std::vector<ColumnId> both = change.on_conflict->existing;
  both.insert(both.end(), change.result.begin(), change.result.end());
  return both;
}

class Upsert final : public Inserting {
 public:
  Upsert(const plan::Modify& step, const plan::Node& node, State& state)
      : Inserting(step, node, state, step.change->on_conflict->assignments),
        clause_(*step.change->on_conflict),
        conflict_layout_(existing_then_excluded(*step.change)),
        condition_(make_evaluator(clause_.condition, {state, conflict_layout_})),
        updates_(clause_.assignments, {state, conflict_layout_}),
        lock_mode_(catalog::lock_to_assign(table_, updates_.positions())),
        reader_(table_, table_.live_columns()),
        existing_(clause_.existing.size()) {
    for (const std::vector<Value>* row : {&existing_, &table_row_}) {
      for (const Value& value : *row) {
        conflict_columns_.push_back(&value);
      }
    }
    conflict_columns_.push_back(&unknown_xmax_);
  }

 private:
  void change(const Batch& batch) override {
    assignments_.evaluate(batch, arena_);
    for (std::size_t row = 0; row < batch.rows; ++row) {
      take_row(row, batch.rows);
      locked_key_.reset();
      for (bool settled = false, is_retry = false; !settled; is_retry = true) {
        if (writer_.try_insert(next_write(), table_row_, arbiters(), key_, is_retry)) {
          changed(table_row_, batch, row);
          break;
        }
        settled = clause_.assignments.empty() ? skip_conflict() : update_conflict(batch, row);
      }
    }
  }

  std::span<const catalog::Index* const> arbiters() const {
    return std::span(clause_.arbiters)
        .first(table_.partitioning && clause_.names_no_key ? 0 : clause_.arbiters.size());
  }

  Outcome lock(txn::LockMode mode, txn::Basis basis = txn::Basis::kView) {
    return state_.transaction().lock(state_.view(), writer_.holder().tree, key_, mode,
                                     txn::WaitPolicy::kWait, basis, entry_);
  }

  bool is_as_in_view() {
    std::string newest;
    return catalog::read_joined(state_.view(), writer_.holder(), key_, entry_) &&
           catalog::read_joined(state_.transaction().newest_view(), writer_.holder(), key_,
                                newest) &&
           newest == entry_;
  }

  // Under REPEATABLE READ a version that the snapshot cannot see must not decide the outcome.
  bool skip_conflict() {
    if (state_.transaction().isolation() == txn::Isolation::kRepeatableRead && !is_as_in_view() &&
        lock(txn::LockMode::kKeyShare) == Outcome::kChanged) {
      throw txn::concurrent_change("update");
    }
    return true;
  }

  // Returns false if the row changed before it was locked, and so may no longer conflict.
  bool update_conflict(const Batch& batch, std::size_t row) {
    const bool was_locked = locked_key_ == key_;
    const Outcome outcome = was_locked ? Outcome::kDone : lock(lock_mode_);
    if (outcome == Outcome::kSelfModified ||
        (outcome != Outcome::kDone && state_.view().of(writer_.holder().tree).has_changed(key_))) {
      throw SqlError(sqlstate::kCardinalityViolation,
                     "ON CONFLICT DO UPDATE command cannot affect row a second time")
          .with_hint(
              "Ensure that no rows proposed for insertion within the same command have "
              "duplicate constrained values.");
    }
    if (outcome != Outcome::kDone) {
      // The row that the view saw may have left the key, and another have taken it since.
      const bool is_locked =
          outcome == Outcome::kChanged || lock(lock_mode_, txn::Basis::kNewest) == Outcome::kDone;
      locked_key_ = is_locked ? std::optional(key_) : std::nullopt;
      return false;
    }
    const txn::Entry entry{key_, entry_};
    reader_.read_row(writer_.holder(), entry, state_.transaction(), arena_, existing_);
    const Batch conflict{1, conflict_columns_.data()};
    if (condition_ && !condition_->evaluate(conflict, arena_)[0].is_true()) {
      return true;
    }
    updates_.evaluate(conflict, arena_);
    const std::span<const Value> values = updates_.values(0);
    if (writer_.update(next_update(), entry, values, txn::Basis::kNewest, newest_) !=
        Outcome::kDone) {
      return true;
    }
    for (std::size_t i = 0; i < values.size(); ++i) {
      existing_[updates_.positions()[i]] = values[i];
    }
    changed(existing_, batch, row);
    return true;
  }

  const bound::OnConflict& clause_;
  const std::vector<ColumnId> conflict_layout_;
  EvaluatorPtr condition_;
  Assignments updates_;
  const txn::LockMode lock_mode_;
  catalog::PartitionReader reader_;
  std::vector<Value> existing_;
  const Value unknown_xmax_;
  std::vector<const Value*> conflict_columns_;
  std::string key_;
  std::string entry_;
  std::string newest_;
  std::optional<std::string> locked_key_;
};

}  // namespace

OperatorPtr make_insert(const plan::Modify& step, const plan::Node& node, State& state) {
  if (step.change->on_conflict) {
    return std::make_unique<Upsert>(step, node, state);
  }
  return std::make_unique<Insert>(step, node, state);
}

}  // namespace baton::sql::exec

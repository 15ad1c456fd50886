// How a TableWriter changes rows when triggers, or other functions, can run in between.
#include "catalog/table_writer_impl.h"

namespace baton::catalog {

void TableWriter::Impl::begin(const WriteContext& context, ChangeKind kind) {
  if (triggers_) {
    triggers_->begin(context, kind);
  }
}

const types::Value* TableWriter::Impl::written_value(ColumnPosition column) const {
  const types::Value* generated = generated_.last_value(column);
  return generated == nullptr && has_triggered_row_ ? &triggers_->new_row()[column] : generated;
}

bool TableWriter::Impl::fire_before_insert(const WriteContext& context, Row& row) {
  triggers_->start_insert(row);
  has_triggered_row_ = true;
  skipped_ = !triggers_->fire_before(context);
  row = triggers_->new_row();
  return !skipped_;
}

// A BEFORE trigger must see the version that is then changed, and see it only once.
txn::Outcome TableWriter::Impl::lock_for_triggers(const WriteContext& context, ChangeKind kind,
                                                  std::string_view key, txn::Basis basis,
                                                  std::string& newest) {
  skipped_ = must_move_ = has_triggered_row_ = false;
  lock_for_triggers_ = 0;
  if (context.action != nullptr) {
    triggers_->begin(context, kind);  // A foreign key's action has no start of its own.
  }
  if (basis == txn::Basis::kNewest) {
    return is_overtaken(context.view, key) ? txn::Outcome::kSelfModified : txn::Outcome::kDone;
  }
  if (!triggers_->runs_before(kind)) {
    return txn::Outcome::kDone;
  }
  require_no_later_change(context.view, key);
  txn::Transaction& transaction = context.transaction();
  const std::size_t next_lock = transaction.row_lock_count() + 1;
  const txn::Outcome outcome =
      transaction.lock(context.view, table_.tree, key,
                       kind == kDeleteChange ? txn::LockMode::kUpdate : txn::LockMode::kNoKeyUpdate,
                       txn::WaitPolicy::kWait, basis, newest);
  lock_for_triggers_ = transaction.row_lock_count() == next_lock ? next_lock : 0;
  return outcome;
}

txn::Outcome TableWriter::Impl::update_with_triggers(const WriteContext& context,
                                                     const txn::Entry& old, Row values,
                                                     txn::Basis basis, std::string& newest) {
  txn::Outcome outcome = lock_for_triggers(context, kUpdateChange, old.key, basis, newest);
  if (outcome != txn::Outcome::kDone || !triggers_->needs_rows(kUpdateChange)) {
    return outcome == txn::Outcome::kDone ? update_row(context, old, values, basis, newest)
                                          : outcome;
  }
  triggers_->start_update(old, source_for(context, basis), values);
  has_triggered_row_ = true;
  skipped_ = !triggers_->fire_before(context);
  if (skipped_) {
    return txn::Outcome::kDone;
  }
  const std::span<types::Value> row = triggers_->new_row();
  must_move_ = allows_moves_ && bounds_ && !bounds_->passes(row, context.arena);
  if (must_move_) {
    return txn::Outcome::kDone;
  }
  absl::InlinedVector<types::Value, 16> given;
  for (const ColumnPosition column : assigned_) {
    given.push_back(row[column]);
  }
  outcome = update_row(context, old, given, basis, newest);
  if (outcome == txn::Outcome::kDone) {
    context.transaction().leave_lock_to_stamp(lock_for_triggers_);
    for (const ColumnPosition column : generated_.positions()) {
      const types::Value* computed = generated_.last_value(column);
      row[column] = computed != nullptr ? *computed : triggers_->old_row()[column];
    }
    triggers_->fire_after(context, turn_);
  }
  return outcome;
}

// Every column counts as assigned if a trigger can change it, but a large value that it has left
// alone must not be written again.
txn::Entry TableWriter::Impl::encode_differences(const WriteContext& context, const txn::Entry& old,
                                                 LargeValueSource source, std::string_view key,
                                                 Row values) {
  absl::InlinedVector<ColumnPosition, 16> columns;
  absl::InlinedVector<types::Value, 16> changed;
  for (std::size_t i = 0; i < assigned_.size(); ++i) {
    if (!values[i].identical(triggers_->old_row()[assigned_[i]])) {
      columns.push_back(assigned_[i]);
      changed.push_back(values[i]);
    }
  }
  return rows_.encoder().encode_changed(context, old, source, key, columns, changed);
}

txn::Outcome TableWriter::Impl::erase_with_triggers(const WriteContext& context,
                                                    const txn::Entry& old, txn::Basis basis,
                                                    std::string& newest, const Move* move) {
  txn::Outcome outcome = lock_for_triggers(context, kDeleteChange, old.key, basis, newest);
  const bool fires = outcome == txn::Outcome::kDone &&
                     triggers_->needs_rows(kDeleteChange | (move != nullptr ? kUpdateChange : 0));
  if (fires) {
    triggers_->start_erase(old, source_for(context, basis));
    skipped_ = !triggers_->fire_before(context);
  }
  if (outcome == txn::Outcome::kDone && !skipped_) {
    outcome = erase_row(context, old, basis, newest, nullptr, move);
    if (outcome == txn::Outcome::kDone && fires) {
      context.transaction().leave_lock_to_stamp(lock_for_triggers_);
      triggers_->fire_after(context, turn_);
    }
  }
  return outcome;
}

}  // namespace baton::catalog

// The members of Transaction that only a serializable writer needs.
#include "txn/core.h"
#include "txn/transaction.h"
#include "txn/validator.h"

namespace baton::txn {

void Transaction::validate_reads(bool validates) {
  const bool has_begun = has_snapshot_ || id() != TxnId{};
  if (validates == validates_reads() ||
      (!validates && has_begun && isolation_ == Isolation::kRepeatableRead)) {
    return;
  }
  if (!validates) {
    return end_validation();
  }
  if (has_begun) {
    throw SqlError(sqlstate::kActiveSqlTransaction,
                   "transaction read-write mode must be set before any query");
  }
  begin_validation();
}

void Transaction::validate_unrecorded_reads() {
  begin_validation();
  validator_->start_at(own_snapshot());
  validator_->note_everything();
}

void Transaction::begin_validation() {
  if (!spare_validator_) {
    spare_validator_ = std::make_unique<Validator>(core_, dependencies_, check_schema_);
    snapshot_use_ = std::make_shared<char>();
  }
  validator_ = spare_validator_.get();
  validator_->begin();
}

void Transaction::end_validation() {
  std::exchange(validator_, nullptr)->end();
  appended_snapshot_.reset();
}

// The snapshot is the appended one, since commits before the watch began have left no keys. The
// pin comes first, and so protects it.
bool Transaction::move_snapshot() {
  Pin pin = pin_published();
  Snapshot appended;
  if (!validator_->move_to_end(
          appended, snapshot_pin_ ? std::optional(own_snapshot().schema_version) : std::nullopt)) {
    return false;
  }
  if (appended.schema_version > pin.snapshot().position) {
    dependencies_.add(Reveals::kExistence, appended.schema_version);
  }
  appended_snapshot_.reset();
  if (appended.position > pin.snapshot().position) {
    appended_snapshot_ = std::move(appended);
  }
  snapshot_pin_.reset();
  snapshot_pin_.emplace(std::move(pin));
  return true;
}

bool Transaction::has_movable_snapshot() const {
  return validator_ != nullptr && snapshot_pin_ && !is_snapshot_fixed_ &&
         core_.order.newest_schema_version() == own_snapshot().schema_version;
}

bool Transaction::must_validate() const {
  return validator_ != nullptr &&
         (undo_.mark() != UndoList::Mark{} || tells_others() || validator_->is_ahead());
}

void Transaction::catch_up_with_commits(Intent intent) {
  if (may_move_snapshot() && (intent == Intent::kWrite || must_validate()) &&
      (core_.order.last_ending() != own_snapshot().position || validator_->is_ahead()) &&
      !move_snapshot()) {
    require_current_reads();
  }
}

void Transaction::require_current_reads() const {
  if (must_validate()) {
    validator_->require_current();
  }
}

bool Transaction::is_ahead_of_snapshot() const {
  return validator_ != nullptr && validator_->is_ahead();
}

void Transaction::check_one_state(Shown shown) const {
  if (!validator_->is_ahead()) {
    return;
  }
  validator_->require_current();
  if (shown == Shown::kError && snapshot_pin_ &&
      core_.order.newest_schema_version() != own_snapshot().schema_version) {
    throw concurrent_change("schema change");
  }
}

// Whoever is given the snapshot takes it for all that the transaction has seen.
void Transaction::fix_snapshot() {
  if (is_ahead_of_snapshot()) {
    throw concurrent_change("update").with_detail(
        "The transaction has locked a newer row than its snapshot has.");
  }
  is_snapshot_fixed_ = true;
}

void Transaction::note_newest_schema(Lsn version) {
  if (validator_ != nullptr) {
    validator_->note_schema(version, ReadUse::kUnderLock);
  }
}

void Transaction::note_unlocked_schema(Lsn version) {
  if (validator_ != nullptr) {
    validator_->note_schema(version, ReadUse::kResult);
  }
}

void Transaction::note_skipped(TreeId tree, std::string_view key) {
  if (validator_ != nullptr && holds_rows(tree)) {
    validator_->note_skipped(tree, key);
  }
}

void Transaction::keep_reads() {
  if (validator_ != nullptr) {
    validator_->begin_statement();
  }
}

bool Transaction::could_retry_statement() const {
  return has_movable_snapshot() && !is_doomed() && validator_->is_statement_behind();
}

bool Transaction::move_for_retry() {
  validator_->forget_statement();
  return !is_doomed() && may_move_snapshot() && move_snapshot();
}

bool Transaction::takes_newer_version(const LockName& row) {
  return validator_ != nullptr && !is_snapshot_fixed_ && rechecked_row_ != nullptr &&
         rechecked_row_->tree == row.tree && rechecked_row_->key == row.key &&
         validator_->replace_read(row.tree, row.key);
}

}  // namespace baton::txn

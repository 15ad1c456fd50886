#include "txn/transaction.h"

#include <absl/cleanup/cleanup.h>

#include <limits>

#include "base/check.h"
#include "base/error.h"
#include "base/schedule_point.h"
#include "runtime/interrupts.h"
#include "runtime/lock_holders.h"
#include "txn/core.h"
#include "txn/orphans.h"
#include "txn/private_trees.h"
#include "txn/row_access.h"
#include "txn/seen_stored_tree.h"
#include "txn/token.h"
#include "txn/validator.h"
#include "txn/write_room.h"

namespace baton::txn {
namespace {

using namespace std::chrono_literals;
using runtime::Interruptible;

// How long a cancelled commit may still turn out to be saved before its session is ended.
constexpr Duration kCancelledCommitGrace = 1s;
constexpr Duration kImportWait = 30s;

// A transaction may always have this many, so that a short one never touches the shared budget.
constexpr std::size_t kUncountedRowLocks = 64;

// In whole steps, so that a short transaction never touches the shared count.
std::uint64_t promise_for(std::uint64_t undo_log_bytes) {
  constexpr std::uint64_t kStepBytes = 8 << 10;
  return undo_log_bytes / kStepBytes * kStepBytes;
}

SqlError expired_snapshot() {
  return SqlError(sqlstate::kUndefinedObject, "the snapshot has expired")
      .with_detail("Every transaction that held it has ended, and cleanup has passed it.")
      .with_hint("Keep the exporting transaction open until every import has finished.");
}

}  // namespace

Transaction::Transaction(Store& store, std::string owner)
    : store_(store),
      core_(store.core()),
      advisory_(core_.locks, core_.lock_budget, self_.locker),
      written_(core_.lock_budget),
      changes_(core_.log) {
  self_.owner = std::move(owner);
  core_.participants.add(self_);
}

Transaction::~Transaction() {
  rollback();
  core_.participants.remove(self_);
}

bool Transaction::is_in_the_way() const { return core_.locks.is_in_the_way(self_.locker); }

bool Transaction::holds_locks() const {
  return id() != TxnId{} || !row_locks_.empty() || !bulk_locks_.empty() || !advisory_.is_empty() ||
         !self_.tables.empty();
}

void Transaction::begin(Isolation isolation) {
  CHECK(id() == TxnId{}, "a transaction begins inside another");
  set_isolation(isolation);
  validate_reads(false);
}

void Transaction::set_isolation(Isolation isolation) {
  CHECK(!has_snapshot_ || isolation == isolation_, "isolation changes after the first snapshot");
  isolation_ = isolation;
}

std::vector<Participant::Table> Transaction::table_locks() {
  const std::scoped_lock guard(self_.tables_lock);
  return self_.tables;
}

std::vector<LockWait> Transaction::all_lock_waits() const { return core_.locks.list_waits(); }

std::vector<const Locker*> Transaction::blockers() const {
  return core_.locks.list_blockers(locker());
}

Pin Transaction::pin_published() {
  Pin pin = core_.pins.pin_published(self_.owner);
  core_.read_lease.await();
  return pin;
}

void Transaction::require_not_doomed() const {
  if (failed_undo_) {
    throw SqlError(*failed_undo_);
  }
}

View Transaction::make_view() {
  require_not_doomed();
  if (statements_ == std::numeric_limits<std::uint32_t>::max()) {
    throw SqlError(sqlstate::kProgramLimitExceeded,
                   "cannot have more than 2^32-1 commands in a transaction");
  }
  View view(core_, self_.id, dependencies_, ++statements_);
  view.last_statement_ = &statements_;
  view.private_trees_ = &private_;
  if (private_) [[unlikely]] {
    view.private_state_ = private_->mark();
  }
  return view;
}

void Transaction::open_private_trees(std::unique_ptr<PrivateSpace> space) {
  private_ = std::make_unique<PrivateTrees>(std::move(space));
}

View Transaction::begin_statement(Intent intent) {
  if (isolation_ == Isolation::kReadCommitted) {
    has_snapshot_ = true;
    reads_appended_ = reads_appended_ || intent == Intent::kWrite;
    if (reads_appended_) {
      return newest_view();
    }
  }
  View view = make_view();
  if (!snapshot_pin_ && validator_ != nullptr) [[unlikely]] {
    while (!move_snapshot()) {
      validator_->require_current();
    }
  }
  if (!snapshot_pin_) {
    await_saved(Reveals::kContents);  // A session never goes back from what it has seen.
  }
  if (isolation_ == Isolation::kReadCommitted) {
    view.own_pin_.emplace(pin_published());
    return view;
  }
  if (!snapshot_pin_) {
    snapshot_pin_.emplace(pin_published());
  }
  has_snapshot_ = true;  // Only with its pin, since each wait for that can throw.
  return at_own_snapshot(std::move(view));
}

View Transaction::at_own_snapshot(View view) const {
  snapshot_pin_->check();
  view.transaction_pin_ = &*snapshot_pin_;
  if (validator_ != nullptr) [[unlikely]] {
    view.appended_ = appended_snapshot_;
    view.validator_ = validator_;
    view.snapshot_use_ = snapshot_use_;
  }
  return view;
}

View Transaction::committed_view() { return at_own_snapshot({core_, self_.id, dependencies_, 0}); }

// The flag is also set by a move in another tree, and by a writer that is being rolled back.
bool Transaction::misses_a_commit(const View& view, TreeId tree) {
  return view.met_newer_version_ && !is_private(tree) &&
         SeenStoredTree(view.of(tree)).misses_any_of(newest_committed_view().snapshot());
}

View Transaction::newest_view() {
  View view = make_view();
  if (validator_ != nullptr) [[unlikely]] {
    validator_->start();
    view.validator_ = validator_;
    view.use_ = ReadUse::kUnderLock;
  }
  return at_appended_end(std::move(view));
}

View Transaction::copy_view(const View& view) {
  View copy(core_, self_.id, dependencies_, view.statement_);
  if (view.own_pin_) {
    std::optional<Pin> pin = core_.pins.pin(view.own_pin_->shared_snapshot(), self_.owner);
    view.own_pin_->check();
    CHECK(pin.has_value(), "the floor passed a pin that was not revoked");
    copy.own_pin_.emplace(*std::move(pin));
  }
  copy.last_statement_ = view.last_statement_;
  copy.transaction_pin_ = view.transaction_pin_;
  copy.appended_ = view.appended_;
  copy.validator_ = view.validator_;
  copy.use_ = view.use_;
  copy.snapshot_use_ = view.snapshot_use_;
  copy.private_trees_ = view.private_trees_;
  copy.private_state_ = view.private_state_;
  return copy;
}

View Transaction::newest_committed_view() {
  return at_appended_end({core_, self_.id, dependencies_, 0});
}

View Transaction::at_appended_end(View view) {
  const Snapshot& saved = view.own_pin_.emplace(pin_published()).snapshot();
  if (core_.order.leading() && core_.order.last_ending() > saved.position) {
    core_.order.copy_appended(view.appended_.emplace());
    if (view.schema_version() > saved.position) {
      dependencies_.add(Reveals::kExistence, view.schema_version());
    }
  }
  return view;
}

Lsn Transaction::newest_schema_version() const { return core_.order.newest_schema_version(); }

void Transaction::await_saved(Reveals reveals) {
  if (!is_saved(reveals)) {
    core_.log.wait_saved(dependencies_.of(reveals), kNever, Interruptible::kYes);
  }
}

bool Transaction::is_saved(Reveals reveals) const {
  return dependencies_.of(reveals) <= core_.log.saved();
}

std::string Transaction::export_snapshot(const View& view) {
  if (has_written()) {
    throw SqlError(sqlstate::kActiveSqlTransaction,
                   "cannot export a snapshot from a transaction that has written")
        .with_detail("Importers could not see exactly its rows.")
        .with_hint("Export the snapshot before the first change.");
  }
  fix_snapshot();
  std::optional<Pin> pin = core_.pins.pin(std::make_shared<Snapshot>(view.snapshot()), self_.owner);
  view.pin().check();
  CHECK(pin, "the floor passed a pin that is not revoked");
  exported_pins_.push_back(std::move(*pin));
  depend_on(view.position());
  return make_token(core_.forest, view.snapshot());
}

void Transaction::import_snapshot(std::string_view token) {
  CHECK(isolation_ == Isolation::kRepeatableRead && !has_snapshot_,
        "only a new REPEATABLE READ transaction can import a snapshot");
  auto snapshot = std::make_shared<const Snapshot>(read_token(core_.forest, token));
  if (!store_.wait_published(snapshot->position, after(kImportWait))) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   "could not import the requested snapshot")
        .with_detail("This node has not replayed the log up to the snapshot's position.");
  }
  std::optional<Pin> pin = core_.pins.pin(snapshot, self_.owner);
  if (!pin) {
    throw expired_snapshot();
  }
  std::unique_lock lock(core_.confirmer_mutex);
  const std::function<bool(TxnId)> confirm = core_.confirm_pin;
  lock.unlock();
  if (!core_.order.leading() && confirm && !confirm(snapshot->horizon())) {
    throw expired_snapshot();
  }
  snapshot_pin_.emplace(std::move(*pin));
  has_snapshot_ = is_snapshot_fixed_ = true;
  if (validator_ != nullptr) {
    validator_->start_at(*snapshot);
  }
}

void Transaction::require_primary() const {
  if (!core_.order.leading()) {
    throw SqlError(sqlstate::kReadOnlySqlTransaction, "cannot write on a replica");
  }
}

TxnId Transaction::writer_id() {
  if (self_.id == TxnId{}) {
    if (runtime::Task& task = runtime::Task::current(); self_.task.get() != &task) {
      self_.task = task.shared_from_this();
    }
    self_.writing_since = Clock::now();
    writes_.lane = runtime::thread_index();
    self_.id = core_.order.assign_id();
    core_.participants.add_writer(self_);
    runtime::note_holding_locks(true);
  }
  return self_.id;
}

void Transaction::secure_id() {
  if (!has_written()) {
    core_.order.secure(writer_id());
  }
}

TxnId Transaction::show_id() {
  if (!id_is_shown_) {
    require_primary();
    secure_id();
    core_.order.await_calendar();
    vouch_for_marks(core_, id());
    depend_on(core_.log.appended());
    id_is_shown_ = true;
  }
  return id();
}

const Snapshot& Transaction::show_snapshot(const View& view) {
  core_.order.await_calendar();
  depend_on(view.position());
  if (view.transaction_pin_ != nullptr) {
    fix_snapshot();
  }
  return view.snapshot();
}

Fate Transaction::fate_of(TxnId id) {
  if (core_.order.leading() && !core_.order.is_assigned(id)) {
    throw SqlError(sqlstate::kInvalidParameterValue, "transaction ID {} is in the future", raw(id));
  }
  const View view = newest_view();
  return txn::fate_of(core_, show_snapshot(view), id);
}

void Transaction::note_version(TreeId tree, UndoList::Shelf shelf, tree::VersionAddress address) {
  if (const auto page = tree::page_number_of(address); page < self_.first_version_page) {
    self_.first_version_page = page;
  }
  undo_.add(shelf, address);
  const std::uint64_t before = self_.undo_log_bytes;
  const std::uint64_t now = before + log_bytes_to_undo(writes_.version);
  self_.undo_log_bytes.store(now, std::memory_order_relaxed);
  if (const std::uint64_t more = promise_for(now) - promise_for(before); more > 0) {
    core_.forest.pool.room().promise(more);
  }
  changed_schema_ = changed_schema_ || tree == kCatalogTree;
}

// Long before the budget is used up, only a lock that was waited for keeps an entry.
void Transaction::hold_row_lock(const Grant& grant) {
  row_locks_.push_back(grant);
  runtime::note_holding_locks(true);
  if (row_locks_.size() > kUncountedRowLocks) {
    core_.lock_budget.take(LockBudget::kEntryBytes);
  }
}

// A short transaction keeps its entries, since those who queue at one would lose their places.
void Transaction::leave_lock_to_stamp(std::size_t number) {
  if (number > kUncountedRowLocks && number == row_locks_.size()) {
    runtime::WakeBatch wakes;
    release_row_locks(number - 1, next_bulk_lock_, wakes);
  }
}

bool Transaction::locks_in_bulk() const {
  const LockBudget& budget = core_.lock_budget;
  return row_locks_.size() >= kUncountedRowLocks &&
         (row_locks_.size() * LockBudget::kEntryBytes >= budget.limit() / 8 ||
          budget.used() >= budget.limit() / 2);
}

bool Transaction::holds_for_update(const LockName& row) const {
  const auto is_in = [&](BulkLocks::Set* set) {
    return set->tree == row.tree && set->mode == LockMode::kUpdate && set->contains(row.key);
  };
  return (!row_locks_.empty() && core_.locks.holds(self_.locker, row, LockMode::kUpdate)) ||
         std::ranges::any_of(bulk_locks_, is_in);
}

void Transaction::hold_in_bulk(const LockName& row, LockMode mode) {
  core_.bulk_locks.hold(bulk_locks_, self_.locker, row, mode, next_bulk_lock_++);
}

void Transaction::make_room_in_bulk() {
  if (!bulk_locks_.empty()) {
    bulk_locks_.front()->keys->make_room();
  }
}

void Transaction::release_row_locks(std::size_t kept, std::uint64_t kept_in_bulk,
                                    runtime::WakeBatch& wakes) {
  if (!bulk_locks_.empty()) {
    core_.bulk_locks.release_from(bulk_locks_, kept_in_bulk, next_bulk_lock_, wakes);
  }
  for (; row_locks_.size() > kept; row_locks_.pop_back()) {
    core_.locks.release(self_.locker, row_locks_.back(), wakes);
    if (row_locks_.size() > kUncountedRowLocks) {
      core_.lock_budget.give_back(LockBudget::kEntryBytes);
    }
  }
}

void Transaction::release_locks_after(const Savepoint& kept, runtime::WakeBatch& wakes) {
  release_row_locks(kept.locks, kept.bulk_locks, wakes);
  core_.participants.release_tables(self_, kept.table_locks, wakes);
  advisory_.release_after(kept.advisory_locks, wakes);
}

bool Transaction::lock_advisory(const AdvisoryLock& lock, AdvisoryScope scope, WaitPolicy policy) {
  reads_appended_ = true;
  return advisory_.lock(lock, scope, policy == WaitPolicy::kWait, lock_deadline());
}

bool Transaction::lock_table(std::uint64_t table, TableLock mode, WaitPolicy policy) {
  return lock_table_until(table, mode, policy, lock_deadline());
}

void Transaction::lock_exclusively(std::uint64_t table, Deadline deadline, InDeadlock in_deadlock) {
  self_.locker.gives_way = in_deadlock == InDeadlock::kThisFails;
  const absl::Cleanup reset = [this] { self_.locker.gives_way = false; };
  lock_table_until(table, TableLock::kExclusive, WaitPolicy::kWait, deadline);
}

bool Transaction::lock_table_until(std::uint64_t table, TableLock mode, WaitPolicy policy,
                                   Deadline deadline) {
  if (is_private_table(table)) [[unlikely]] {
    return true;
  }
  require_primary();
  reads_appended_ = true;
  const bool granted =
      core_.participants.lock_table(self_, table, mode, policy == WaitPolicy::kWait, deadline);
  if (granted && bars_writers(mode)) {
    depend_on(core_.order.last_ending());  // Writers leave no trace of the lock that they shared.
  }
  return granted;
}

void Transaction::await_writer(const LockName& name) {
  await_release(core_.locks, self_.locker, name, lock_deadline());
}

void Transaction::await_oldest_writer(TxnId last) {
  const TxnId oldest = core_.participants.oldest_writer();
  const LockName name{TreeId{}, {reinterpret_cast<const char*>(&oldest), sizeof oldest}, oldest};
  if (oldest <= last && core_.participants.enter_row_lock(oldest, name, LockMode::kUpdate)) {
    await_writer(name);
  }
}

bool Transaction::may_be_barred_from_reading() const {
  return core_.participants.are_readers_barred();
}

bool Transaction::await_readable(std::uint64_t table) {
  const std::size_t kept = savepoint().table_locks;
  const auto lock = [&](bool may_wait) {
    return core_.participants.lock_table(self_, table, TableLock::kAccessShare, may_wait,
                                         lock_deadline());
  };
  const bool waits = !lock(false);
  if (waits) {
    lock(true);
  }
  runtime::WakeBatch wakes;
  core_.participants.release_tables(self_, kept, wakes);
  return waits;
}

Savepoint Transaction::savepoint() {
  const std::scoped_lock guard(self_.tables_lock);
  return {undo_.mark(),
          row_locks_.size(),
          self_.tables.size(),
          changes_.size(),
          next_bulk_lock_,
          advisory_.count_for_transaction(),
          private_ ? private_->mark() : nullptr,
          statements_,
          written_.mark()};
}

// Returns false if a page or room is not to be had, or chores are paused, now or in an earlier
// call.
bool Transaction::undo_after(const UndoList::Mark& kept, Undo undo) {
  try {
    if (!failed_undo_) {
      undo_.undo_after(core_.forest, id(), kept, core_.chores_paused);
    }
    if (!failed_undo_ && undo == Undo::kAll) {
      secure_id();
      core_.order.append_abort(id());
    }
  } catch (const SqlError& error) {
    failed_undo_ = std::make_unique<SqlError>(
        SqlError(error).with_hint("Changes could not be undone. Roll the transaction back."));
  }
  return !failed_undo_;
}

// Those who wait for a row that is still ours enter its lock again.
void Transaction::set_undone_from(std::uint64_t statement) {
  runtime::WakeBatch wakes;
  core_.participants.set_undone_from(self_, statement, wakes);
}

// Then locks go first. Whoever meets a change that is being undone undoes it, as after a crash.
bool Transaction::has_much_to_undo() const {
  constexpr std::uint64_t kMostUndoLogUnderLocks = 1 << 20;  // About 10 ms of work, in memory.
  return self_.undo_log_bytes > kMostUndoLogUnderLocks;
}

// A session that has changed the schema goes on only once its part of the catalog is as it was.
bool Transaction::leaves_rollback_to_background() const {
  return has_much_to_undo() && !changed_schema_ && core_.orphans->has_time();
}

void Transaction::rollback_to(const Savepoint& savepoint, Rollback whose) {
  const runtime::Uncancellable whole;  // An undo that stops half way dooms the transaction.
  if (private_) {
    private_->rollback_to(savepoint.private_state);
  }
  if (validator_ != nullptr && whose == Rollback::kUser) [[unlikely]] {
    validator_->note_locks_lost(written_);
  }
  const bool has_changes = undo_.mark() != savepoint.last_versions;
  if (!failed_undo_ && has_changes) {
    set_undone_from(std::uint64_t{savepoint.statements} + 1);
    if (has_much_to_undo()) {
      runtime::WakeBatch wakes;
      release_row_locks(savepoint.locks, savepoint.bulk_locks, wakes);
      advisory_.release_after(savepoint.advisory_locks, wakes);
    }
  }
  if (!undo_after(savepoint.last_versions, Undo::kPart)) {
    return;
  }
  changes_.cut_to(savepoint.change_bytes);
  written_.cut_to(savepoint.written);
  set_undone_from(Participant::kNothingUndone);
  // A retry keeps its turn at the row that it waited for. But if it lets go of rows that it had
  // changed before that one, it would take them in another order than its rivals do.
  if (whose != Rollback::kRetry || has_changes) {
    runtime::WakeBatch wakes;
    release_locks_after(savepoint, wakes);
  }
}

// Locks pass on here, when the last record has been appended and long before it is saved.
void Transaction::finish() {
  notified_from_ = {};
  runtime::WakeBatch wakes;
  if (id() != TxnId{}) {
    core_.participants.remove_writer(self_, wakes);
  }
  release_locks_after({}, wakes);
  runtime::note_holding_locks(false);

  self_.id = TxnId{};
  self_.first_version_page = Participant::kNoVersions;
  has_snapshot_ = reads_appended_ = changed_schema_ = id_is_shown_ = is_snapshot_fixed_ = false;
  if (validator_ != nullptr) [[unlikely]] {
    end_validation();
  }
  written_.clear();
  writes_.deleted_bytes = 0;
  statements_ = 0;
  snapshot_pin_.reset();
  exported_pins_.clear();
  undo_.clear();
  if (const std::uint64_t promised = promise_for(self_.undo_log_bytes.exchange(0)); promised > 0) {
    core_.forest.pool.room().withdraw(promised);
  }
  if (changes_.is_used()) {
    changes_.clear();
  }
  dependencies_.existence = dependencies_.contents;
}

void Transaction::rollback() {
  if (private_) {
    private_->rollback_to(nullptr);
  }
  if (id() != TxnId{}) {
    set_undone_from(0);
    if (has_much_to_undo()) {
      runtime::WakeBatch wakes;
      release_locks_after({}, wakes);
    }
  }
  if (id() != TxnId{} && (leaves_rollback_to_background() || !undo_after({}, Undo::kAll))) {
    core_.orphans->adopt(
        self_, {self_.first_version_page, tree::page_number_of(std::ranges::max(undo_.mark())),
                self_.undo_log_bytes});
    self_.id = TxnId{};
    failed_undo_.reset();
  }
  finish();
}

Lsn Transaction::commit() {
  const std::uint64_t deleted_bytes = changed_schema_ ? 0 : writes_.deleted_bytes;
  const Lsn position = commit_logged();
  if (deleted_bytes != 0 && core_.cleanup_brake.is_behind()) [[unlikely]] {
    cleanup_debt_ += deleted_bytes;
  }
  if (private_) [[unlikely]] {
    private_->commit();
  }
  return position;
}

void Transaction::pay_cleanup(std::optional<Duration> limit) {
  core_.cleanup_brake.pay_for(std::exchange(cleanup_debt_, 0), limit);
}

Lsn Transaction::commit_logged() {
  if (failed_undo_) {
    const SqlError cause = *failed_undo_;
    rollback();
    throw SqlError(cause).with_hint("The transaction has been rolled back.");
  }
  const auto rolling_back_on_error = [this](const auto& work) {
    try {
      return work();
    } catch (const SqlError&) {
      rollback();
      throw;
    }
  };
  if (id() == TxnId{}) {
    rolling_back_on_error([this] { require_current_reads(); });
    finish();
    await_saved(Reveals::kContents);
    return {};
  }
  if (changes_.is_used()) {
    changes_.log_rest(id(), core_.logged_shapes);
  }
  const Commit commit{id(), notified_from_, written_.pack(),
                      must_validate() ? validator_ : nullptr};
  // If all of its changes were undone, its place in the serial order is that of its snapshot.
  const bool was_only_reader = validator_ != nullptr && has_written() && !must_validate();
  const Lsn position = rolling_back_on_error([&] {
    return changed_schema_ ? commit_schema_change(core_, commit)
                           : core_.order.append_commit(commit);
  });
  depend_on(position);  // Before any lock passes on.
  finish();
  schedule_point("commit.appended");
  await_commit(position);
  return was_only_reader ? Lsn{} : position;
}

void Transaction::await_commit(Lsn position) {
  const runtime::BatchWait batch_wait;
  std::optional<SqlError> cause;
  try {
    core_.log.wait_saved(position, kNever, Interruptible::kYes);
    return;
  } catch (const SqlError& error) {
    cause = error;
  }
  if (!core_.log.wait_saved(position, after(kCancelledCommitGrace), Interruptible::kNo)) {
    throw SqlError(sqlstate::kTransactionResolutionUnknown, "the outcome of the commit is unknown")
        .with_detail(fmt::format("The wait for it to be saved ended: {}.", cause->message))
        .with_hint("Reconnect and check whether it took effect before you retry.")
        .fatal();
  }
  // It is too late for this commit, but not for a statement that goes on after it.
  if (cause->state == sqlstate::kQueryCanceled) {
    runtime::Task::current().interrupt(*std::move(cause));
  }
}

}  // namespace baton::txn

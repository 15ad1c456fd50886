#include "txn/row_access.h"

#include "base/check.h"
#include "base/error.h"
#include "base/schedule_point.h"
#include "log/file_format.h"
#include "tree/absent_leaf.h"
#include "tree/unread_leaf.h"
#include "txn/core.h"
#include "txn/graveyard.h"
#include "txn/patience.h"
#include "txn/seen_stored_tree.h"
#include "txn/token.h"
#include "txn/validator.h"

namespace baton::txn {
namespace {

using tree::Stamp;

// The lock that a stamp stands for while its writer is unfinished: the strongest that the writer
// had when it made the change.
LockMode mode_of(const Stamp& stamp) {
  return stamp.keeps_keys() ? LockMode::kNoKeyUpdate : LockMode::kUpdate;
}

void check_size(std::string_view what, std::size_t bytes, std::size_t limit) {
  if (bytes > limit) {
    throw SqlError(sqlstate::kProgramLimitExceeded, "{} size {} exceeds maximum {}", what, bytes,
                   limit);
  }
}

}  // namespace

RowAccess::RowAccess(Transaction& transaction, const View& view, TreeId tree, std::string_view key,
                     const std::optional<Stamp>& move)
    : transaction_(transaction),
      core_(transaction.core_),
      view_(view),
      row_{tree, key},
      locks_before_(transaction.row_locks_.size()),
      bulk_locks_before_(transaction.next_bulk_lock_),
      move_(move) {
  transaction.require_primary();
  transaction.make_room_in_bulk();
  transaction.reads_appended_ = true;
}

void RowAccess::check_sizes(std::string_view key, std::size_t value_bytes) {
  check_size("index row", key.size(), kMaxKeyBytes);
  check_size("row", value_bytes, kMaxValueBytes);
}

void RowAccess::latch(std::optional<std::size_t> value_bytes, tree::Scope scope) {
  check_sizes(row_.key, value_bytes.value_or(0));
  const auto is_being_undone = [this](const Stamp& stamp) {
    return core_.participants.is_being_undone(stamp);
  };
  while (true) {
    entry_ = SeenStoredTree(view_.of(row_.tree)).copy([&](tree::Forest& forest, TreeId id) {
      return tree::LatchedEntry::find(forest, id, row_.key, value_bytes, scope);
    });
    CHECK(entry_, "tree {} was freed while a transaction writes to it", raw(row_.tree));
    if (!entry_->exists()) {
      return;
    }
    const Stamp stamp = entry_->stamp();
    if (!may_be_locked_by(stamp) || !undoes_ahead_ || !is_being_undone(stamp)) [[likely]] {
      return;
    }
    entry_.reset();
    undoes_ahead_ = undo_ahead(core_.forest, row_.tree, row_.key, stamp, is_being_undone);
  }
}

bool RowAccess::enter_writer(const LockName& name, LockMode mode) {
  const Stamp stamp = entry_->stamp();
  return core_.participants.enter_row_lock(
      stamp.writer, name, mode, undoes_ahead_ ? std::optional(stamp.statement) : std::nullopt);
}

bool RowAccess::may_be_locked_by(const Stamp& stamp) const {
  return !view_.is_own(stamp) && !view_.snapshot().finished(stamp.writer);
}

bool RowAccess::has_open_writer() const {
  return entry_->exists() && may_be_locked_by(entry_->stamp()) &&
         core_.participants.is_writing(entry_->stamp().writer);
}

void RowAccess::give_back_lock() {
  runtime::WakeBatch wakes;
  transaction_.release_row_locks(locks_before_, bulk_locks_before_, wakes);
}

LockTable::Result RowAccess::request(LockMode mode, Hold hold, bool may_queue, Grant& grant) {
  const bool in_bulk = hold == Hold::kExplicitly && transaction_.locks_in_bulk();
  const LockTable::Result result =
      core_.locks.request(transaction_.self_.locker,
                          {.name = row_,
                           .mode = mode,
                           .may_wait = may_queue,
                           .will_stamp = hold == Hold::kByStamp || in_bulk,
                           .had_turn = had_turn_},
                          grant);
  const bool is_granted = result == LockTable::Result::kGranted;
  if (is_granted && !in_bulk) {
    transaction_.hold_row_lock(grant);
  } else if (in_bulk && (is_granted || result == LockTable::Result::kNotNeeded)) {
    if (is_granted) {
      runtime::WakeBatch wakes;
      core_.locks.release(transaction_.self_.locker, grant, wakes);
    }
    transaction_.hold_in_bulk(row_, mode);
  }
  return result;
}

// REPEATABLE READ cannot have a row that a later commit changed, a foreign key cannot rest on one
// that no commit has made, and whoever holds a key may hold it for another row.
std::optional<Outcome> RowAccess::find_loss(LockMode mode, Basis basis, std::string& newest) {
  if (!entry_->exists() || !may_be_locked_by(entry_->stamp())) {
    return std::nullopt;
  }
  const bool may_have_left = entry_->stamp().has(Stamp::kReborn) || entry_->stamp().deleted();
  const bool fails_early = is_repeatable() && !transaction_.validates_reads();
  if (basis == Basis::kView ? !fails_early && !may_have_left : mode != LockMode::kKeyShare) {
    return std::nullopt;
  }
  const Stamp committed = newest_committed(newest, true);
  if (basis == Basis::kView && !is_repeatable() && committed.deleted() && view_.sees(committed)) {
    return std::nullopt;  // The view has no row here, so the caller means the one that is coming.
  }
  const Outcome outcome = follow_newer_versions(committed, mode, basis, newest);
  return outcome == Outcome::kGone || outcome == Outcome::kMoved ? std::optional(outcome)
                                                                 : std::nullopt;
}

bool RowAccess::is_held_elsewhere(LockMode mode, bool will_queue) {
  bool is_stamped = false;
  if (entry_->exists()) {
    const Stamp stamp = entry_->stamp();
    if (may_be_locked_by(stamp) && conflict(mode_of(stamp), mode)) {
      is_stamped = will_queue ? enter_writer(row_, mode_of(stamp))
                              : core_.participants.is_writing(stamp.writer);
    }
  }
  return core_.bulk_locks.find_holders(transaction_.self_.locker, row_, mode, will_queue) ||
         is_stamped;
}

Outcome RowAccess::acquire(LockMode mode, Hold hold, WaitPolicy policy, Basis basis,
                           std::optional<std::size_t> value_bytes, std::string& newest) {
  Locker& locker = transaction_.self_.locker;
  std::optional<Patience> patience;
  for (bool may_queue = false;;) {
    latch(value_bytes);
    if (entry_->exists() && view_.is_own(entry_->stamp()) && mode_of(entry_->stamp()) >= mode) {
      return Outcome::kDone;
    }
    const TxnId writer = entry_->exists() ? entry_->stamp().writer : TxnId{};
    const bool is_held = is_held_elsewhere(mode, may_queue);
    if (is_held) {
      give_back_lock();  // We may have been woken by a rollback to a savepoint that kept this row.
      schedule_point(may_queue ? "row.holder_entered" : "row.holder_seen");
    }
    Grant grant;
    const LockTable::Result result =
        is_held && !may_queue ? LockTable::Result::kBusy : request(mode, hold, may_queue, grant);
    if (result == LockTable::Result::kNotNeeded || result == LockTable::Result::kGranted) {
      if (!is_held) {
        return Outcome::kDone;
      }
      entry_.reset();  // The holder's entry went. Only another look shows whether its lock did.
      continue;
    }
    if (result == LockTable::Result::kBusy) {
      if (const std::optional<Outcome> loss = find_loss(mode, basis, newest)) {
        return *loss;
      }
    }
    entry_.reset();
    if (result == LockTable::Result::kBusy) {
      if (policy != WaitPolicy::kWait) {
        return Outcome::kBusy;
      }
      if (!patience) {
        patience.emplace(transaction_.lock_deadline());
      }
      may_queue = core_.participants.is_writing_but_asleep(writer) ||
                  core_.locks.is_held_asleep(locker, row_, mode) || !patience->pause();
      continue;
    }
    schedule_point("row.before_wait");
    core_.locks.wait(locker, grant,
                     {patience ? patience->timeout() : transaction_.lock_deadline()});
    transaction_.hold_row_lock(grant);
    had_turn_ = true;
  }
}

void await_release(LockTable& locks, Locker& locker, const LockName& name, Deadline deadline) {
  Grant grant;
  if (locks.request(locker, {name, LockMode::kShare}, grant) == LockTable::Result::kQueued) {
    schedule_point("row.before_wait");
    locks.wait(locker, grant, {deadline});
  }
  runtime::WakeBatch wakes;
  locks.release(locker, grant, wakes);
}

// This is no wait for the row's lock, so those who hold or want only that are not in the way.
void RowAccess::outwait_writers(std::optional<std::size_t> value_bytes, Writer writer) {
  TxnId awaited{};
  Deadline deadline = kNever;
  while (has_open_writer()) {
    const LockName stamp{row_.tree, row_.key, entry_->stamp().writer};
    const bool is_open = enter_writer(stamp, LockMode::kUpdate);
    entry_.reset();
    if (is_open) {
      // Each of a writer's rollbacks to a savepoint wakes us, and gives us no more time.
      if (std::exchange(awaited, stamp.writer) != stamp.writer && writer == Writer::kAnyone) {
        deadline = transaction_.lock_deadline();
      }
      await_release(core_.locks, transaction_.self_.locker, stamp, deadline);
    }
    latch(value_bytes);
  }
}

void RowAccess::await_no_writer() {
  latch(std::nullopt);
  outwait_writers(std::nullopt);
}

void RowAccess::refuse_if_repeatable(std::string_view what) const {
  if (is_repeatable()) {
    throw concurrent_change(what);
  }
}

// A serializable writer first waits for its turn, since it can then recheck the row or try again.
bool RowAccess::may_use_newer_version() {
  return is_repeatable() && transaction_.validates_reads() &&
         (!is_acquired_ || transaction_.takes_newer_version(row_));
}

Outcome RowAccess::judge(LockMode mode, Basis basis, std::string& newest) {
  is_acquired_ = true;
  if (entry_->exists()) {
    const Stamp stamp = entry_->stamp();
    const bool own = view_.is_own(stamp);
    if (!own && !view_.sees(stamp)) {
      // An update of an existing row that needs no re-check, as of an index entry.
      if (basis == Basis::kNewest && !stamp.deleted() && mode > LockMode::kKeyShare) {
        view_.dependencies_->add(
            stamp.has(Stamp::kOnSavedRow) ? Reveals::kContents : Reveals::kExistence,
            core_.order.last_ending());
        return Outcome::kDone;
      }
      // The caller will come back for the row, so nobody else may take it meanwhile.
      Grant grant;
      request(mode, Hold::kExplicitly, false, grant);
      // Only a key-share lock gets past an unfinished writer, whose versions it must not read.
      const Stamp committed = newest_committed(newest, mode == LockMode::kKeyShare);
      return follow_newer_versions(committed, mode, basis, newest);
    }
    if (own && basis == Basis::kView && !view_.sees(stamp)) {
      return follow_newer_versions(newest_committed(newest, false), mode, basis, newest);
    }
    if (!stamp.deleted()) {
      return Outcome::kDone;
    }
  }
  entry_.reset();
  give_back_lock();
  return Outcome::kGone;
}

Stamp RowAccess::newest_committed(std::string& value, bool may_be_unfinished) {
  Stamp stamp = entry_->stamp();
  const TxnId writer = stamp.writer;
  value = entry_->value();
  const bool unfinished = may_be_unfinished && core_.participants.is_writing(writer);
  entry_.reset();
  while (unfinished && stamp.writer == writer) {
    if (stamp.previous == tree::VersionAddress{}) {
      return {.flags = Stamp::kDeleted};
    }
    view_.step_back(stamp, value, false);
  }
  return stamp;
}

// If the row that the caller means was deleted on the way to the key's last version, a later row
// with that key is another row. Gives its tombstone then, with its value, and otherwise `last`.
// A row that moved here is known by its mover's stamp, as a statement puts one row under a key.
Stamp RowAccess::find_fate(const Stamp& last, std::string& value) const {
  if (!last.has(Stamp::kReborn)) {
    return last;
  }
  const auto is_arrival = [&](const Stamp& stamp) {
    return move_ && !stamp.deleted() && stamp.writer == move_->writer &&
           stamp.statement == move_->statement;
  };
  Stamp stamp = last;
  std::string older = value;
  Stamp fate = last;
  std::string value_of_fate = value;
  while (!is_arrival(stamp) && !view_.sees(stamp)) {
    if (stamp.previous == tree::VersionAddress{}) {
      return last;
    }
    if (stamp.deleted()) {
      fate = stamp;
      value_of_fate = older;
    }
    view_.step_back(stamp, older, false);
  }
  if (stamp.deleted()) {
    return last;  // The view has no row here, so the caller means whichever has come since.
  }
  value = std::move(value_of_fate);
  return fate;
}

// `stamp` and `newest` are the key's newest version that is committed, or our own.
Outcome RowAccess::follow_newer_versions(Stamp stamp, LockMode mode, Basis basis,
                                         std::string& newest) {
  if (!stamp.deleted() && view_.sees(stamp)) {
    return Outcome::kDone;
  }
  const Stamp fate = basis == Basis::kView ? find_fate(stamp, newest) : stamp;
  if (view_.is_own(fate)) {
    return Outcome::kSelfModified;
  }
  const bool same_row = stamp.has(Stamp::kOnSavedRow) && !stamp.has(Stamp::kReborn);
  view_.dependencies_->add(same_row ? Reveals::kContents : Reveals::kExistence,
                           core_.order.last_ending());
  if (fate.deleted() && skips_deleted_) {
    give_back_lock();
    return Outcome::kBusy;
  }
  if (fate.deleted() || (mode != LockMode::kKeyShare && !may_use_newer_version())) {
    refuse_if_repeatable(fate.deleted() && !fate.has(Stamp::kMoved) ? "delete" : "update");
  }
  if (!fate.deleted()) {
    return basis == Basis::kView ? Outcome::kChanged : Outcome::kDone;
  }
  give_back_lock();
  move_ = fate;
  return fate.has(Stamp::kMoved) ? Outcome::kMoved : Outcome::kGone;
}

Outcome RowAccess::take(LockMode mode, Basis basis, std::optional<std::size_t> value_bytes,
                        std::string& newest) {
  const Outcome acquired =
      acquire(mode, Hold::kByStamp, WaitPolicy::kWait, basis, value_bytes, newest);
  const Outcome outcome = acquired == Outcome::kDone ? judge(mode, basis, newest) : acquired;
  if (outcome != Outcome::kDone) {
    note_read_under_lock();
  }
  return outcome;
}

// The caller learns of the newest version, and may have come to the row by an index alone.
void RowAccess::note_read_under_lock() const {
  if (transaction_.validator_ != nullptr && holds_rows(row_.tree)) [[unlikely]] {
    transaction_.validator_->note(KeySpan::of_key(row_.tree, row_.key), ReadUse::kUnderLock);
  }
}

std::uint8_t RowAccess::inherited_flags() const {
  const Stamp stamp = entry_->stamp();
  return stamp.writer < core_.order.logged_floor() ? 0 : stamp.flags & Stamp::kReborn;
}

Stamp RowAccess::begin_write(std::uint8_t flags) {
  const Stamp stamp{transaction_.writer_id(), view_.statement_, flags};
  tree::WriteContext& context = transaction_.writes_;
  context.floor = core_.order.logged_floor();
  context.may_settle_below = std::min(context.floor, view_.snapshot().xmin());
  context.floor_is_old =
      raw(stamp.writer) >= raw(context.floor) + core_.options.old_snapshot_transactions;
  return stamp;
}

void RowAccess::write(std::uint8_t flags, std::string_view value) {
  CHECK(!has_open_writer(), "a write would replace the version of an open transaction");
  // Only a restore changes the key for tokens. It never rolls back, and may have no other tree.
  const bool needs_copy =
      raw(row_.tree) <= tree::kFixedTrees && row_.tree != kTokenKeyTree && entry_->exists();
  // Not so for its own version, which may rest on one that its snapshot lacks. Nor for an insert,
  // which ON CONFLICT may take back.
  const bool replaces_snapshots = view_.snapshot_use_ != nullptr && entry_->exists() &&
                                  !entry_->stamp().deleted() &&
                                  view_.snapshot().finished(entry_->stamp().writer);
  tree::VersionAddress version{};
  std::move(*entry_).write(begin_write(flags), value, transaction_.writes_,
                           [&](auto shelf, tree::VersionAddress address) {
                             version = address;
                             transaction_.note_version(row_.tree, shelf, address);
                           });
  if (replaces_snapshots) [[unlikely]] {
    view_.validator_->note_changed(row_.tree, row_.key);
  }
  if (needs_copy) {  // Damage where the copy would go must not keep a table from being dropped.
    log::is_undamaged([&] {
      copy_version(core_.forest, transaction_.id(), version, transaction_.writes_.version);
    });
  }
}

bool RowAccess::try_insert_unread(std::string_view value, Key key) {
  check_sizes(row_.key, value.size());
  auto leaf = SeenStoredTree(view_.of(row_.tree)).copy([&](tree::Forest& forest, TreeId id) {
    return key == Key::kUnused
               ? tree::UnreadLeaf::find(forest, id, {row_.key, value})
               : tree::UnreadLeaf::find_if_lacking(forest, id, {row_.key, value}, needs_read_);
  });
  if (!leaf) {
    return false;
  }
  transaction_.found_key_unused_ |= key == Key::kUnknown;
  std::move(*leaf).insert(begin_write(0), transaction_.writes_,
                          [&](auto shelf, tree::VersionAddress address) {
                            transaction_.note_version(row_.tree, shelf, address);
                          });
  return true;
}

bool RowAccess::insert_unused(std::string_view value) {
  return try_insert_unread(value, Key::kUnused) || insert_in_leaf(value);
}

bool RowAccess::insert(std::string_view value) {
  return try_insert_unread(value, Key::kUnknown) || insert_in_leaf(value);
}

bool RowAccess::insert_in_leaf(std::string_view value) {
  latch(value.size());
  // An absent key has no lock, and a committed row is a duplicate whoever has locked it.
  outwait_writers(value.size());
  return insert_now(value);
}

std::optional<bool> RowAccess::try_insert(std::string_view value, std::string& unfinished) {
  if (try_insert_unread(value, Key::kUnknown)) {
    return true;
  }
  latch(value.size());
  if (!has_open_writer()) {
    return insert_now(value);
  }
  unfinished = entry_->stamp().deleted() ? "" : entry_->value();
  return std::nullopt;
}

bool RowAccess::insert_now(std::string_view value) {
  transaction_.found_key_unused_ = !entry_->exists();
  if (!entry_->exists()) {
    write(0, value);
    if (needs_read_) {
      core_.forest.pool.filters().credit(row_.tree);
    }
    return true;
  }
  const Stamp stamp = entry_->stamp();
  const bool unseen = !view_.is_own(stamp) && !view_.sees(stamp);
  if (unseen) {
    view_.dependencies_->add(Reveals::kExistence, core_.order.last_ending());
  }
  if (!stamp.deleted()) {
    return false;
  }
  if (unseen && is_repeatable() && !is_absent_from_view_) {
    entry_.reset();
    if (std::string unused; view_.of(row_.tree).read(row_.key, unused)) {
      throw concurrent_change("reuse of a key");  // The view would have to show two rows under it.
    }
    is_absent_from_view_ = true;
    return insert_in_leaf(value);
  }
  write(Stamp::kReborn, value);
  return true;
}

std::size_t RowAccess::insert_run(std::span<const Entry> rising) {
  const std::size_t count = insert_absent(rising);
  return count == 0 && insert_in_leaf(rising.front().value) ? 1 : count;
}

std::size_t RowAccess::insert_absent(std::span<const Entry> rising) {
  latch(rising.front().value.size(), rising.size() > 1 ? tree::Scope::kLeaf : tree::Scope::kEntry);
  if (entry_->exists()) {
    entry_.reset();
    return 0;
  }
  return std::move(*entry_).insert_run(begin_write(0), rising, transaction_.writes_,
                                       [&](auto shelf, tree::VersionAddress address) {
                                         transaction_.note_version(row_.tree, shelf, address);
                                       });
}

void RowAccess::replace(std::string_view value, LockMode mode) {
  const Stamp old = entry_->stamp();
  const bool saved_row = old.has(Stamp::kOnSavedRow) || view_.pin().snapshot().finished(old.writer);
  const bool keeps_keys = mode != LockMode::kUpdate && (!view_.is_own(old) || old.keeps_keys()) &&
                          !transaction_.holds_for_update(row_);
  const std::uint8_t kind =
      (saved_row ? Stamp::kOnSavedRow : 0) | (saved_row == keeps_keys ? 0 : Stamp::kOnNewRow);
  write(inherited_flags() | kind, value);
}

// The row is ours, so the only other writer that can be open here is a move.
void RowAccess::put(std::string_view value, Expect expected) {
  if (expected != Expect::kEntry &&
      try_insert_unread(value, expected == Expect::kUnusedKey ? Key::kUnused : Key::kUnknown)) {
    return;
  }
  latch(value.size());
  outwait_writers(value.size(), Writer::kChore);
  if (!entry_->exists()) {
    insert_now(value);
  } else if (entry_->stamp().deleted()) {
    write(Stamp::kReborn, value);
  } else {
    replace(value, LockMode::kNoKeyUpdate);
  }
}

Outcome RowAccess::update(std::string_view value, LockMode mode, Basis basis, std::string& newest) {
  const Outcome outcome = take(mode, basis, value.size(), newest);
  if (outcome == Outcome::kDone) {
    replace(value, mode);
  }
  return outcome;
}

Outcome RowAccess::erase(std::optional<std::string_view> moved_to, Basis basis,
                         std::string& newest) {
  const Outcome outcome = take(LockMode::kUpdate, basis,
                               moved_to ? std::optional(moved_to->size()) : std::nullopt, newest);
  if (outcome == Outcome::kDone) {
    // A tombstone keeps the value, so that deleting and undoing it move no bytes.
    write(inherited_flags() | Stamp::kDeleted | (moved_to ? Stamp::kMoved : 0),
          moved_to.value_or(entry_->value()));
  }
  return outcome;
}

// A foreign key's check often comes for the row that its transaction has just inserted.
bool RowAccess::is_own_unread_insert(Basis basis, std::string& value) const {
  Stamp stamp;
  const auto read = [&](tree::Forest& forest, TreeId id) {
    const auto found = tree::find_absent_leaf(forest, id, row_.key);
    return found && tree::read_without_leaf(forest, *found, row_.key, stamp, value).value_or(false);
  };
  return transaction_.id() != TxnId{} && core_.forest.pool.filters().serves(row_.tree) &&
         SeenStoredTree(view_.of(row_.tree)).copy(read) && view_.is_own(stamp) &&
         (basis == Basis::kNewest || view_.sees(stamp));
}

Outcome RowAccess::lock(LockMode mode, WaitPolicy policy, Basis basis, std::string& newest) {
  skips_deleted_ = policy == WaitPolicy::kSkipLocked && transaction_.validates_reads();
  if (policy != WaitPolicy::kSkipLocked) {
    note_read_under_lock();
  }
  if (std::string value; is_own_unread_insert(basis, value)) {
    newest = std::move(value);
    return Outcome::kDone;
  }
  const Outcome acquired = acquire(mode, Hold::kExplicitly, policy, basis, std::nullopt, newest);
  if (acquired != Outcome::kDone) {
    return acquired;
  }
  const Outcome outcome = judge(mode, basis, newest);
  if (entry_) {
    newest = entry_->value();
  }
  return outcome;
}

}  // namespace baton::txn

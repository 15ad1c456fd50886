// A session's transactions, one after another. Not thread-safe.
//
// Every wait in here is interruptible and may throw 40P01 (deadlock) or 55P03 (lock timeout).
// After any error, roll back the transaction or to a savepoint. Changes on a replica throw 25006.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "tree/latched_entry.h"
#include "txn/advisory_locks.h"
#include "txn/bulk_locks.h"
#include "txn/change_log.h"
#include "txn/outcomes.h"
#include "txn/participants.h"
#include "txn/saved_row.h"
#include "txn/types.h"
#include "txn/undo.h"
#include "txn/view.h"
#include "txn/write_set.h"

namespace baton::txn {

class Store;
class PrivateSpace;
class Validator;

enum class TreeKind : bool { kLogged, kPrivate };

struct Savepoint {
  UndoList::Mark last_versions{};
  std::size_t locks = 0;
  std::size_t table_locks = 0;
  std::uint64_t change_bytes = 0;
  std::uint64_t bulk_locks = 0;
  std::size_t advisory_locks = 0;
  PrivateStatePtr private_state;
  std::uint32_t statements = 0;
  WriteSet::Mark written;
};

// Whose a rollback to a savepoint is, which says what remains of the reads that it unlocks.
enum class Rollback : std::uint8_t {
  kUser,      // A client or a handler may know of them, so they count from now on.
  kRetry,     // The whole statement will run again, on a later snapshot.
  kInternal,  // Nothing rests on the undone work, or it will be done again.
};

class Transaction {
 public:
  // `owner` names the session in the list of who holds the horizon.
  explicit Transaction(Store& store, std::string owner = {});
  Transaction(const Transaction&) = delete;
  Transaction& operator=(const Transaction&) = delete;
  ~Transaction();  // Rolls back.

  Store& store() const { return store_; }

  // Takes no snapshot and no ID. Isolation can change until the first view or import.
  void begin(Isolation isolation);
  void set_isolation(Isolation isolation);
  Isolation isolation() const { return isolation_; }
  bool has_snapshot() const { return has_snapshot_; }
  TxnId id() const { return self_.id; }  // Zero until the first change.
  void set_lock_timeout(std::optional<Duration> timeout) { lock_timeout_ = timeout; }
  Deadline lock_deadline() const { return lock_timeout_ ? after(*lock_timeout_) : kNever; }

  // Whether it is queued for a lock. Any thread may ask.
  bool is_waiting() const { return self_.locker.awaited != nullptr; }
  // Whether another transaction is queued for one of its locks. Slow.
  bool is_in_the_way() const;
  // Of any kind, the session's advisory locks included.
  bool holds_locks() const;
  // As Locker::before_turn.
  void set_before_turn(std::function<void()> call) { self_.locker.before_turn = std::move(call); }

  // For showing locks. Any thread may ask. The last lists every transaction's waits.
  const Locker* locker() const { return &self_.locker; }
  std::vector<Participant::Table> table_locks();
  std::vector<LockWait> all_lock_waits() const;
  std::vector<const Locker*> blockers() const;  // As LockTable::list_blockers() has them.

  // Destroy every view first. Returns once the commit is saved, with its position, or zero if
  // nothing was written. If the wait is interrupted it throws an error that ends the session,
  // because the outcome is unknown.
  Lsn commit();
  // Whether its commits have deleted rows while cleanup was behind, and have not waited for that.
  bool owes_cleanup() const { return cleanup_debt_ != 0; }
  // Between transactions. See cleanup_brake.h.
  void pay_cleanup(std::optional<Duration> limit = std::nullopt);
  void rollback();

  Savepoint savepoint();
  // Undoes later changes and releases later locks.
  void rollback_to(const Savepoint& savepoint, Rollback whose);

  // Starts a statement, which sees this transaction's earlier statements but not its own changes.
  // Under READ COMMITTED a statement that writes or locks, and any statement after one, reads at
  // the log's appended end. Others read at the saved position.
  enum class Intent : bool { kRead, kWrite };
  View begin_statement(Intent intent);

  // ---- Serializable writers (README.md) ----

  // Makes this REPEATABLE READ transaction one, on a primary, or with false an ordinary one again.
  // Once there is a snapshot or a change, the first throws 25001 and the second does nothing.
  void validate_reads(bool validates);
  bool validates_reads() const { return validator_ != nullptr; }
  // `check` is called before such a commit if the catalog has changed since it began. It throws
  // 40001 if that matters, and otherwise returns the schema version that it has compared.
  void set_schema_check(std::function<Lsn()> check) { check_schema_ = std::move(check); }
  // Call before begin_statement(). A writer that read old rows could not commit, so this moves its
  // snapshot to the appended end, if no view is open. Throws as require_current_reads().
  void catch_up(Intent intent) {
    if (validator_ != nullptr) [[unlikely]] {
      catch_up_with_commits(intent);
    }
  }
  // Throws 40001 if its commit is sure to, for a row that it has read.
  void require_current_reads() const;
  // Whether it has used a newer row than its snapshot has. Then what it has read, rows or
  // definitions, may be of no one state.
  bool is_ahead_of_snapshot() const;
  // Call before anything is shown to the client. Throws 40001 if it is ahead, unless all that it
  // has read is still the newest. An error may rest on any definition, or on the lack of one.
  enum class Shown : bool { kReply, kError };
  void require_one_state(Shown shown) const {
    if (validator_ != nullptr) [[unlikely]] {
      check_one_state(shown);
    }
  }
  // A schema change has read the catalog of that version, which was the newest. With no lock, or
  // once a rollback has freed its locks, it is ahead if it has also read any other.
  void note_newest_schema(Lsn version);
  void note_unlocked_schema(Lsn version);
  // Whether its commit will tell listeners or change streams of anything.
  bool tells_others() const { return changes_.is_used() || notified_from_ != Lsn{}; }
  // Just before the commit of one that has a snapshot, but has recorded no reads. It then fails if
  // any row has changed since, or a definition that the schema's check objects to.
  void validate_unrecorded_reads();
  // SKIP LOCKED has not taken that row, so nothing rests on what it was.
  void note_skipped(TreeId tree, std::string_view key);
  // The last insert has put back an index's entry, for the same row, that was erased just before.
  // So it adds nothing to what a scan for SKIP LOCKED finds.
  void note_same_entry(TreeId tree, std::string_view key) { written_.count_as_erased(tree, key); }
  // Call as each statement of the client's begins. A retry forgets only what is read afterwards.
  void keep_reads();
  // Whether nothing but open views keeps its snapshot where it is.
  bool has_movable_snapshot() const;
  // Whether a later snapshot would help the statement that has failed.
  bool could_retry_statement() const;
  // Call once that has been undone, and its views destroyed. Returns false if the snapshot cannot
  // be moved after all.
  bool move_for_retry();

  // While it lives, a change or lock of that row may give kChanged in place of 40001. The caller
  // has read the row by its key, and would then evaluate the statement anew on the newer version.
  class [[nodiscard]] Recheck {
   public:
    Recheck(Transaction& transaction, TreeId tree, std::string_view key)
        : transaction_(transaction), row_{tree, key} {
      transaction.rechecked_row_ = &row_;
    }
    Recheck(const Recheck&) = delete;
    Recheck& operator=(const Recheck&) = delete;
    ~Recheck() { transaction_.rechecked_row_ = nullptr; }

   private:
    Transaction& transaction_;
    const LockName row_;
  };

  // ---- Views ----

  // Sees every commit that has been appended and all of this transaction's changes so far, at
  // either isolation level. For constraint checks, DDL and writers' shapes.
  View newest_view();
  // Sees what one of its views does, for as long as it lives itself.
  View copy_view(const View& view);
  Lsn newest_schema_version() const;
  // After a partial rollback that could not be finished, it can only be rolled back. Its own
  // changes are then in no state to be read, so the only view that it gives is one without them.
  bool is_doomed() const { return failed_undo_ != nullptr; }
  void require_not_doomed() const;  // Throws what stopped that rollback.
  View newest_committed_view();
  // Sees its snapshot, which it must have, without its own changes.
  View committed_view();
  // Whether a commit that the view does not see has changed the tree. The view must have read all
  // of that, and a lock must keep writers out.
  bool misses_a_commit(const View& view, TreeId tree);

  // Call before bytes leave for the client. Waits until the commits that they depend on are saved.
  void await_saved(Reveals reveals);
  bool is_saved(Reveals reveals) const;
  // Makes replies that reveal contents, and the transaction's end, wait for `position` too.
  void depend_on(Lsn position) { dependencies_.add(Reveals::kContents, position); }

  // Makes every reply wait as one that reveals contents does, for what has been read so far.
  void reveal_contents() { dependencies_.add(Reveals::kExistence, dependencies_.contents); }
  // For a row that the tree's view has just changed or erased.
  SavedRow find_saved_row(const TreeView& changed, std::string_view key);
  // Keeps that row's `own_changes` for its next change, unless they are long. It keeps only a few.
  void note_own_changes(const TreeView& changed, std::string_view key, const SavedRow& saved,
                        std::string changes);

  // For clients. An ID that one has seen never names another transaction, after any failover. The
  // first assigns one if need be.
  TxnId show_id();
  const Snapshot& show_snapshot(const View& view);
  // Throws 22023 for an ID that the primary has not given.
  Fate fate_of(TxnId id);

  // Keeps the snapshot until the transaction ends, and returns a token that any node can import.
  std::string export_snapshot(const View& view);
  void import_snapshot(std::string_view token);

  // Returns false if a live entry has the key. Waits for an unfinished writer of that key.
  bool insert(const View& view, TreeId tree, std::string_view key, std::string_view value);
  // Gives nothing where insert() would wait. `unfinished` is then the value that the key's writer
  // has given it, or empty if that one has deleted it.
  std::optional<bool> try_insert(const View& view, TreeId tree, const Entry& entry,
                                 std::string& unfinished);
  // Whether the last insert() found not even a tombstone. Then no snapshot sees an earlier row with
  // that key, nor any index entry of one.
  bool found_key_unused() const { return found_key_unused_; }
  // As insert(), for a key that no snapshot sees and no other writer can want, such as that row's
  // in an index that is not unique. It need not read the leaf, and then replaces whatever is there.
  bool insert_unused(const View& view, TreeId tree, const Entry& entry);
  // Inserts the first entry, and as many of the next as rise and go in the same leaf, for little
  // more than the cost of one. Returns how many, or zero where insert() would return false.
  std::size_t insert_run(const View& view, TreeId tree, std::span<const Entry> rising);
  // Writes entries that belong to rows which it has just written, in place of whatever is there.
  // The row's stamp is their only lock, so this judges nothing, and no lock timeout ends its wait
  // for a chore. Keys should rise. What is expected of the first may save reading its leaf.
  void put_for_rows(const View& view, TreeId tree, std::span<const Entry> entries, Expect expected);
  // `mode` is kUpdate if the value holds keys that the update changes.
  Outcome update(const View& view, TreeId tree, std::string_view key, std::string_view value,
                 Basis basis, std::string& newest, LockMode mode = LockMode::kNoKeyUpdate);
  // `moved_to` is the row's new key when an update changes it. Waiting writers follow it.
  Outcome erase(const View& view, TreeId tree, std::string_view key, Basis basis,
                std::string& newest, std::optional<std::string_view> moved_to = std::nullopt);
  // Sets `newest` for kDone as well.
  Outcome lock(const View& view, TreeId tree, std::string_view key, LockMode mode,
               WaitPolicy policy, Basis basis, std::string& newest);

  // Waits until the entry has no other open writer. It takes no lock.
  void outwait_writers(TreeId tree, std::string_view key);
  // Calls under one name run one after another. `brief` must wait for no transaction.
  void run_alone(const LockName& name, absl::FunctionRef<void()> brief);

  // A lock's number is what this gives once it has been added.
  std::size_t row_lock_count() const { return row_locks_.size(); }
  // Says that the statement which took that lock has changed its row, as strongly.
  void leave_lock_to_stamp(std::size_t number);

  // Locks the row that the view sees under `key`, wherever it is now, and sets `key` and `newest`
  // to its entry. Other rows may have had its keys meanwhile. Never gives kChanged or kMoved.
  Outcome follow(const View& view, TreeId tree, std::string& key, LockMode mode, WaitPolicy policy,
                 std::string& newest);

  // Held to the end. `table` is any number that names it. Returns false only for kNoWait.
  bool lock_table(std::uint64_t table, TableLock mode, WaitPolicy policy = WaitPolicy::kWait);
  // As that, in kExclusive, with a deadline in place of the lock timeout.
  enum class InDeadlock : bool { kAnyoneFails, kThisFails };
  void lock_exclusively(std::uint64_t table, Deadline deadline, InDeadlock in_deadlock);
  std::size_t table_lock_count() const { return self_.tables.size(); }
  // A reader takes no lock, but waits for one in kAccessExclusive. The first is cheap, and false
  // nearly always. The second returns whether it had to wait.
  bool may_be_barred_from_reading() const;
  bool await_readable(std::uint64_t table);

  // Waits, as for a lock, for the oldest open writer up to `last`. It may return early.
  void await_oldest_writer(TxnId last);

  // Works on a replica too. Returns false only for kNoWait.
  bool lock_advisory(const AdvisoryLock& lock, AdvisoryScope scope, WaitPolicy policy);
  AdvisoryLocks& advisory_locks() { return advisory_; }

  // Needed once, before the first private tree.
  void open_private_trees(std::unique_ptr<PrivateSpace> space);
  bool has_private_trees() const { return private_ != nullptr; }
  PrivateTrees& private_trees() const { return *private_; }

  // A rollback frees the new tree.
  TreeId create_tree(TreeKind kind = TreeKind::kLogged);
  // Fills a new tree page by page from entries in strictly rising key order. Any view that can
  // reach the tree sees them. An entry must stay valid until the next call.
  TreeId build_tree(absl::FunctionRef<std::optional<Entry>()> next,
                    TreeKind kind = TreeKind::kLogged);
  // The tree is freed once this commits and no snapshot can reach it.
  void drop_tree(TreeId tree);

  // Tells change streams of a change that this transaction has made, and of each shape it names.
  void log_change(std::string_view change) { changes_.add(id(), change); }
  // The same for something that changes no entry.
  void log_message(std::string_view message);
  // For listeners on every node. Only the commit or a whole rollback may follow.
  void log_notifications(std::string_view packed);
  void name_shape(const ChangeShapePtr& shape) { changes_.name_shape(shape); }

  // Counters lie outside transactions: a write takes effect at once and is never undone. The
  // caller orders writes to one key. Returns the position to depend on.
  Lsn write_counter(std::string_view key, std::string_view value);
  // But a counter is erased if its creation rolls back, or once its drop commits, as a tree is.
  void create_counter(std::string_view key);
  void drop_counter(std::string_view key);
  bool read_counter(std::string_view key, std::string& value) const;

 private:
  friend class RowAccess;

  View make_view();
  View at_appended_end(View view);
  View at_own_snapshot(View view) const;
  const Snapshot& own_snapshot() const {
    return appended_snapshot_ ? *appended_snapshot_ : snapshot_pin_->snapshot();
  }
  Pin pin_published();
  bool must_validate() const;
  bool may_move_snapshot() const {
    return has_movable_snapshot() && snapshot_use_.use_count() == 1;
  }
  bool move_snapshot();
  void catch_up_with_commits(Intent intent);
  void check_one_state(Shown shown) const;
  void fix_snapshot();
  // For a row that it has locked, whose newest version its snapshot does not see.
  bool takes_newer_version(const LockName& row);
  void begin_validation();
  void end_validation();
  void note_written(const KeySpan& span);
  bool note_insert(const TreeView& tree, std::string_view key, bool is_done);
  void require_primary() const;
  TxnId writer_id();
  bool has_written() const { return self_.first_version_page != Participant::kNoVersions; }
  void secure_id();
  std::string next_grave_key();
  bool lock_table_until(std::uint64_t table, TableLock mode, WaitPolicy policy, Deadline deadline);
  // Waits until the writer that was entered under this name ends, or rolls back to a savepoint.
  void await_writer(const LockName& name);
  void note_version(TreeId tree, UndoList::Shelf shelf, tree::VersionAddress address);
  void hold_row_lock(const Grant& grant);
  bool holds_for_update(const LockName& row) const;
  bool locks_in_bulk() const;
  void hold_in_bulk(const LockName& row, LockMode mode);
  void make_room_in_bulk();
  void release_row_locks(std::size_t kept, std::uint64_t kept_in_bulk, runtime::WakeBatch& wakes);
  void release_locks_after(const Savepoint& kept, runtime::WakeBatch& wakes);
  enum class Undo : bool { kPart, kAll };  // The second also appends the abort record.
  bool undo_after(const UndoList::Mark& kept, Undo undo);
  void set_undone_from(std::uint64_t statement);
  bool has_much_to_undo() const;
  bool leaves_rollback_to_background() const;
  Lsn commit_logged();
  void finish();
  void await_commit(Lsn position);

  Store& store_;
  Core& core_;
  std::optional<Duration> lock_timeout_;
  Participant self_;
  Dependencies& dependencies_ = self_.locker.dependencies;

  Isolation isolation_ = Isolation::kReadCommitted;
  bool has_snapshot_ = false;
  bool found_key_unused_ = false;
  bool reads_appended_ = false;
  Lsn notified_from_{};
  bool changed_schema_ = false;
  bool id_is_shown_ = false;
  std::uint32_t statements_ = 0;
  std::optional<Pin> snapshot_pin_;  // Under REPEATABLE READ.
  std::vector<Pin> exported_pins_;
  Validator* validator_ = nullptr;  // Only a serializable writer has one, and uses the next five.
  std::optional<Snapshot> appended_snapshot_;  // Its snapshot, if that is later than its pin's.
  std::shared_ptr<const void> snapshot_use_;   // Each view of that has a copy.
  bool is_snapshot_fixed_ = false;             // A client knows which it is.
  const LockName* rechecked_row_ = nullptr;
  std::function<Lsn()> check_schema_;
  std::unique_ptr<Validator> spare_validator_;
  std::vector<Grant> row_locks_;
  BulkLocks::Sets bulk_locks_;
  std::uint64_t next_bulk_lock_ = 0;  // Numbers them. It only rises.
  AdvisoryLocks advisory_;
  std::vector<OwnChanges> own_changes_;  // Oldest first. Some may be of earlier transactions.

  tree::WriteContext writes_;
  std::uint64_t cleanup_debt_ = 0;
  WriteSet written_;
  UndoList undo_;
  std::unique_ptr<SqlError> failed_undo_;  // Then the transaction can only be rolled back.
  ChangeBuffer changes_;
  std::unique_ptr<PrivateTrees> private_;
};

}  // namespace baton::txn

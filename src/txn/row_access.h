// One attempt by a transaction to lock or change one row: it waits for the row's lock, and judges
// the newest version against the one that the statement's view saw.
//
// Locks are requested and stamps are made under the leaf's latch, so each sees the other.
//
// Invariant: nobody gets a row against the stamp of another open writer. The lock table only orders
// the waiters: a rollback may drop a writer's entry there at any moment, and its stamp still
// counts.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "tree/latched_entry.h"
#include "txn/transaction.h"

namespace baton::txn {

class RowAccess {
 public:
  // With `move`, the tombstone that a row left under another key, Basis::kView means that row.
  RowAccess(Transaction& transaction, const View& view, TreeId tree, std::string_view key,
            const std::optional<tree::Stamp>& move = std::nullopt);

  // Throws 54000 for an entry that a tree cannot hold.
  static void check_sizes(std::string_view key, std::size_t value_bytes);

  bool insert(std::string_view value);
  std::optional<bool> try_insert(std::string_view value, std::string& unfinished);
  bool insert_unused(std::string_view value);
  std::size_t insert_run(std::span<const Entry> rising);
  // The same, but it gives zero at once if the first key has an entry of any kind.
  std::size_t insert_absent(std::span<const Entry> rising);
  // As Transaction::put_for_rows().
  void put(std::string_view value, Expect expected);
  Outcome update(std::string_view value, LockMode mode, Basis basis, std::string& newest);
  Outcome erase(std::optional<std::string_view> moved_to, Basis basis, std::string& newest);
  Outcome lock(LockMode mode, WaitPolicy policy, Basis basis, std::string& newest);
  void await_no_writer();
  // After kMoved.
  const std::optional<tree::Stamp>& move() const { return move_; }

 private:
  enum class Hold : bool { kByStamp, kExplicitly };

  // First undoes whatever another writer's rollback has yet to undo there.
  void latch(std::optional<std::size_t> value_bytes, tree::Scope scope = tree::Scope::kEntry);
  // Leaves the leaf latched and the lock ours. Otherwise it gives kBusy, kGone or kMoved.
  Outcome acquire(LockMode mode, Hold hold, WaitPolicy policy, Basis basis,
                  std::optional<std::size_t> value_bytes, std::string& newest);
  // As that, for a change, and then judges the row.
  Outcome take(LockMode mode, Basis basis, std::optional<std::size_t> value_bytes,
               std::string& newest);
  // Under the latch. Keeps the lock if it gets it at once.
  LockTable::Result request(LockMode mode, Hold hold, bool may_queue, Grant& grant);
  // Under the latch. Whether another has the row against `mode` by a stamp or in bulk. For a caller
  // that will queue, it enters those in the lock table.
  bool is_held_elsewhere(LockMode mode, bool will_queue);
  // Under the latch. Returns with it too, once no other open writer's stamp is on the entry.
  enum class Writer : bool { kAnyone, kChore };  // No lock timeout ends a wait for the second.
  void outwait_writers(std::optional<std::size_t> value_bytes, Writer writer = Writer::kAnyone);
  // Returns false, having changed nothing, if the leaf must be read.
  enum class Key : bool { kUnused, kUnknown };
  bool try_insert_unread(std::string_view value, Key key);
  // Whether the entry is this transaction's own insert into a leaf that is still unread, and so
  // locked in every mode. Then it sets `value`.
  bool is_own_unread_insert(Basis basis, std::string& value) const;
  // Reads the leaf if need be, and waits for the key's open writer.
  bool insert_in_leaf(std::string_view value);
  // Under the latch, with no such stamp there.
  bool insert_now(std::string_view value);
  // Under the latch. As Participants::enter_row_lock(), for the entry's stamp.
  bool enter_writer(const LockName& name, LockMode mode);
  bool has_open_writer() const;
  bool may_be_locked_by(const tree::Stamp& stamp) const;
  // May release the latch. Gives kGone or kMoved, or throws, if no wait here can get us the row.
  std::optional<Outcome> find_loss(LockMode mode, Basis basis, std::string& newest);
  void give_back_lock();
  // For a serializable writer, unless it writes the row.
  void note_read_under_lock() const;

  // Anything but kDone releases the latch.
  Outcome judge(LockMode mode, Basis basis, std::string& newest);
  // Releases the latch. Sets `value` too. A row that no commit has made comes as deleted.
  tree::Stamp newest_committed(std::string& value, bool may_be_unfinished);
  tree::Stamp find_fate(const tree::Stamp& last, std::string& value) const;
  Outcome follow_newer_versions(tree::Stamp stamp, LockMode mode, Basis basis, std::string& newest);
  bool is_repeatable() const { return view_.transaction_pin_ != nullptr; }
  // Whether a live version that the view does not see is no reason for 40001, or not yet.
  bool may_use_newer_version();
  void refuse_if_repeatable(std::string_view what) const;

  tree::Stamp begin_write(std::uint8_t flags);
  void write(std::uint8_t flags, std::string_view value);
  // Under the latch, for a live entry that is ours to change.
  void replace(std::string_view value, LockMode mode);
  std::uint8_t inherited_flags() const;

  Transaction& transaction_;
  Core& core_;
  const View& view_;
  const LockName row_;
  const std::size_t locks_before_;
  const std::uint64_t bulk_locks_before_;
  std::optional<tree::Stamp> move_;
  // The catalog is undone by its writer alone, which has second copies of those versions.
  bool undoes_ahead_ = raw(row_.tree) > tree::kFixedTrees;
  bool is_acquired_ = false;
  bool skips_deleted_ = false;  // For a serializable writer's SKIP LOCKED.
  bool had_turn_ = false;
  bool is_absent_from_view_ = false;
  bool needs_read_ = false;  // An insert's leaf was not in the pool.
  std::optional<tree::LatchedEntry> entry_;
};

// Waits until a writer's lock is free, and keeps nothing of it.
void await_release(LockTable& locks, Locker& locker, const LockName& name, Deadline deadline);

}  // namespace baton::txn

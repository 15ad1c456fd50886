// Turns the log's one order of commits into snapshots. Thread-safe.
//
// Invariant: the published snapshot is that of a saved prefix of the log. On a primary it is the
// whole saved prefix at the time of asking, so a client that was told of a commit finds it there.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/spin_lock.h"
#include "log/log.h"
#include "runtime/sync.h"
#include "txn/recent_writes.h"
#include "txn/records.h"
#include "txn/snapshot.h"

namespace baton::txn {

class Validator;

// A transaction's request to commit.
struct Commit {
  TxnId id;
  Lsn notified_from{};
  std::string_view written_keys;  // As WriteSet packs them.
  Validator* reads = nullptr;     // Of a serializable writer.
};

class CommitOrder {
 public:
  // `before_abort` runs before each abort record is appended, and may throw instead. If that is for
  // damage, the record is appended all the same, as unmarked.
  CommitOrder(log::Log& log, const Snapshot& start, std::size_t page_memory_bytes,
              std::function<void(TxnId)> before_abort);

  // Replaces `copy` with a private copy of the published snapshot, unless it is that already.
  void refresh(std::shared_ptr<const Snapshot>& copy);
  std::shared_ptr<const Snapshot> published();
  // Brings the published snapshot up to date, and returns its position.
  Lsn publish_saved();

  // Oldest first.
  std::vector<SkippedIds> skipped();
  // Call before showing an ID. Waits, interruptibly, if a jump has just passed the calendar.
  void await_calendar() const;

  // ---- On a follower ----

  void note_skipped(SkippedIds ids);
  void publish(const Snapshot& replayed);
  // Never behind a snapshot that has been handed out.
  Lsn published_position() const { return published_position_; }

  // ---- On a primary ----

  // What is known outside the log of how far IDs have jumped (id_jumps.h). A restore says where
  // they are to go on, before lead(). A cluster passes on etcd's lead and mark, before that and
  // whenever they change, and raises them to those that are wanted.
  void restore_ids_from(TxnId least) { restored_from_ = least; }
  void set_noted(std::uint64_t lead, TxnId mark) {
    noted_lead_ = lead;
    noted_mark_ = mark;
  }
  std::uint64_t wanted_lead() const;
  TxnId wanted_mark() const;

  // If nothing has ended since a loss, this skips every ID that the lost log can have given.
  void lead(const ReplayState& replayed, std::chrono::milliseconds least_lost);
  bool leading() const { return leading_; }

  TxnId assign_id() {
    const std::uint64_t id = next_id_++;
    return (id & kSkipping) == 0 ? TxnId{id} : assign_id_after_skip();
  }
  TxnId last_id() const { return TxnId{(next_id_ & ~kSkipping) - 1}; }
  bool is_assigned(TxnId id) const { return id <= last_id(); }
  // Gives no ID up to `last` from now on, nor does a next primary once the position that this
  // returns is saved. `last` must be no more than highest_skip(). It may skip further, so that
  // their low bits run on. A long skip waits for etcd, and throws SqlError if that is away.
  Lsn skip_ids_through(TxnId last);
  // A next primary goes on from the highest ID in the log. This keeps it from giving `id` again,
  // once all that has been appended is saved, though `id` may have no record yet.
  void secure(TxnId id);
  // For a transaction that has written nothing.
  Lsn append_commit(TxnId id) { return append_commit(Commit{id}); }
  // Throws 40001, having appended nothing, if its reads are not the newest.
  Lsn append_commit(const Commit& commit);
  // The same, and otherwise as Log::append_within().
  Lsn append_schema_change(const Commit& commit, Lsn latest);
  Lsn append_abort(TxnId id);
  void append_stranding(TxnId id);
  void append_floor(const FloorRecord& record);

  // The snapshot at the log's appended end, and single facts about it.
  void copy_appended(Snapshot& copy);
  // As copy_appended(), and starts the watch there. Returns false, having done neither, if the
  // schema is no longer at that version.
  bool watch_from_end(RecentWrites::Watch& watch, Snapshot& copy,
                      std::optional<Lsn> schema_version = std::nullopt);
  // Starts the watch at an earlier position, from which commits may have been forgotten.
  void watch_from(RecentWrites::Watch& watch, Lsn position);
  Lsn last_ending() const { return last_ending_; }
  Lsn newest_schema_version() const { return newest_schema_version_; }
  TxnId logged_floor() const { return logged_floor_; }

  // Calls `capture(position, state)` while no transaction can end, with the fields of the state
  // that this class knows.
  template <typename Capture>
  void at_appended_end(const Capture& capture) {
    const std::scoped_lock lock(mutex_);
    const Lsn position = log_.appended();
    capture(position, ReplayState{.snapshot = appended_,
                                  .floor = logged_floor_,
                                  .next_id = TxnId{next_id_.load()},
                                  .skipped = skipped()});
  }

 private:
  // Set in next_id_, under mutex_, so that no later ID gets into the log before the skip does.
  static constexpr std::uint64_t kSkipping = std::uint64_t{1} << 63;

  TxnId assign_id_after_skip();
  TxnId mark_for(TxnId id) const;
  Lsn skip_ids(TxnId last, Loss after_loss);
  void skip_unsaved_ids(std::uint64_t epochs);
  Lsn append_ending(log::RecordType type, Ending ending);
  Lsn append_if_valid(const Commit& commit, bool changed_schema, Lsn latest);
  Lsn append_locked(log::RecordType type, Ending ending, Lsn latest = Lsn{UINT64_MAX},
                    std::string_view written_keys = {}) REQUIRES_LOCK(mutex_);

  log::Log& log_;
  const std::function<void(TxnId)> before_abort_;
  std::atomic<bool> leading_ = false;
  std::atomic<Lsn> newest_schema_version_;
  std::atomic<TxnId> logged_floor_{};
  std::optional<TxnId> restored_from_;
  Epoch last_loss_{};  // Fixed before leading_ is set.
  std::atomic<std::uint64_t> noted_lead_ = 0;
  std::atomic<std::uint64_t> asked_lead_ = 0;
  std::atomic<TxnId> noted_mark_{};
  std::atomic<TxnId> asked_mark_{};
  std::atomic<Deadline> shown_from_{};

  alignas(kCacheLineBytes) std::atomic<std::uint64_t> next_id_ = 0;

  alignas(kCacheLineBytes) runtime::Mutex mutex_;
  std::atomic<Lsn> last_ending_{};
  Snapshot appended_ GUARDED_BY_LOCK(mutex_);
  std::deque<Ending> unpublished_ GUARDED_BY_LOCK(mutex_);
  Snapshot saved_ GUARDED_BY_LOCK(mutex_);
  RecentWrites recent_writes_ GUARDED_BY_LOCK(mutex_);

  alignas(kCacheLineBytes) std::atomic<Lsn> published_through_{};
  std::atomic<Lsn> published_position_;
  SpinLock published_lock_;
  std::shared_ptr<const Snapshot> published_ GUARDED_BY_LOCK(published_lock_);
  std::vector<SkippedIds> skipped_;  // The same.
};

}  // namespace baton::txn

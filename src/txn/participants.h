// The transactions on this node as others need to find them: by ID, to wait for a row that one has
// stamped, and all together, to wait for a table's writers. Thread-safe.
//
// Such locks cost their holder nothing shared. Whoever has to wait enters them in the lock table
// and leaves the holder a note to release them.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "base/spin_lock.h"
#include "runtime/sync.h"
#include "tree/stamp.h"
#include "txn/lock_table.h"
#include "txn/pins.h"
#include "txn/records.h"

namespace baton::txn {

struct Participant {
  static constexpr tree::VersionPageNumber kNoVersions = UINT64_MAX;

  struct Table {
    std::uint64_t table;
    TableLock mode;
    std::optional<Grant> grant;  // None while only this list knows of the lock.
  };

  static constexpr std::uint64_t kNothingUndone = UINT64_MAX;

  Locker locker;
  std::string owner;
  TxnId id{};
  bool is_stranded = false;  // As in stranded.h. Set before it is listed.
  // Its changes from this statement on are being undone. Guarded by the shard of `id` once listed.
  std::uint64_t undone_from = kNothingUndone;
  Deadline writing_since = Clock::now();
  std::atomic<tree::VersionPageNumber> first_version_page = kNoVersions;
  std::atomic<std::uint64_t> undo_log_bytes = 0;  // As in VersionSpan.
  std::shared_ptr<runtime::Task> task;            // Runs the transaction, if a session does.
  std::vector<Grant> entered_rows;                // Guarded by the shard of `id`.

  SpinLock tables_lock;
  std::vector<Table> tables;  // Guarded by tables_lock. Its owner may count them without.
};

class Participants {
 public:
  explicit Participants(LockTable& locks) : locks_(locks) {}

  void add(Participant& participant);
  void remove(Participant& participant);

  // A writer is listed before its first stamp, and until its commit or abort has been appended.
  void add_writer(Participant& writer);
  // Releases the row locks that waiters have entered for the writer.
  void remove_writer(Participant& writer, runtime::WakeBatch& wakes);

  // Lists `heir` in the place of the writer with its ID, whose waiters then wait for the heir.
  void hand_over(Participant& writer, Participant& heir, runtime::WakeBatch& wakes);

  // The writer begins to undo its changes from that statement on, or with kNothingUndone has done
  // so. Either way it releases the row locks that were entered for it, so that waiters look again.
  void set_undone_from(Participant& writer, std::uint64_t statement, runtime::WakeBatch& wakes);
  // Whether the stamp's change is among those, so that anyone may undo it. The answer holds for as
  // long as the caller keeps the stamp's leaf latched.
  bool is_being_undone(const tree::Stamp& stamp);

  bool is_writing(TxnId id);
  bool is_writing_but_asleep(TxnId id);
  TxnId oldest_writer();  // The greatest ID if there is none but the stranded.
  // Enters the row lock of the writer `id`, unless that has finished. The row's leaf is latched.
  // Throws SqlError (XX001) for a stranded one. A caller that would undo the row's change itself
  // gives its `statement`. If that is being undone, nothing is entered, so the caller looks again.
  bool enter_row_lock(TxnId id, const LockName& row, LockMode mode,
                      std::optional<std::uint32_t> statement = std::nullopt);
  void interrupt_writer(TxnId id, const SqlError& error);
  void list_writers(tree::VersionPageNumber last_page, std::map<TxnId, VersionSpan>& writers);
  // An unfinished writer keeps the floor down as a pin does.
  void list_holders(std::vector<PinRegistry::Holder>& holders);

  // For a short transaction that writes to the table in the background. Until end_chore(), a
  // request that would bar it waits, up to a second, before NOWAIT or a lock timeout counts.
  // Returns false, with nothing to end, if there may be such a request already.
  bool begin_chore(std::uint64_t table);
  void end_chore(std::uint64_t table) { --exclusives_of(table).chores; }

  bool lock_table(Participant& participant, std::uint64_t table, TableLock mode, bool may_wait,
                  Deadline deadline);
  // Whether anybody holds or awaits any table in kAccessExclusive.
  bool are_readers_barred() const { return readers_barred_ != 0; }
  // Releases all but the first `kept` table locks.
  void release_tables(Participant& participant, std::size_t kept, runtime::WakeBatch& wakes);

 private:
  struct alignas(kCacheLineBytes) Shard {
    SpinLock lock;
    std::atomic<int> undoing = 0;  // Of its writers. Changed under the lock.
    absl::flat_hash_map<TxnId, Participant*> writers;
  };

  // What a writer must know of the locks that bar it from some tables, to stay out of the lock
  // table.
  struct Exclusives {
    std::atomic<int> requests = 0;  // Held or awaited.
    std::atomic<int> chores = 0;    // As in begin_chore().
    LeftDependencies left;
  };

  Shard& shard_of(TxnId id) { return shards_[raw(id) % shards_.size()]; }
  Exclusives& exclusives_of(std::uint64_t table) { return exclusives_[table % exclusives_.size()]; }
  static int count_undoing(const Participant& writer) {
    return writer.undone_from != Participant::kNothingUndone ? 1 : 0;
  }
  void release_rows(Participant& writer, runtime::WakeBatch& wakes);
  void enter_table_locks(std::uint64_t table);
  void count_request(std::uint64_t table, TableLock mode, int change);

  LockTable& locks_;
  std::array<Shard, 64> shards_;
  std::array<Exclusives, 251> exclusives_;
  std::atomic<int> readers_barred_ = 0;
  runtime::Mutex all_mutex_;
  absl::flat_hash_set<Participant*> all_ GUARDED_BY_LOCK(all_mutex_);
};

}  // namespace baton::txn

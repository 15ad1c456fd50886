// One node's transactional store. Thread-safe.
//
// It always opens as a follower that replays whatever the log says is saved, which is also how it
// recovers from a crash. promote() makes it the primary. There is no way back but to reopen it.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <thread>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"
#include "pages/storage.h"
#include "runtime/sync.h"
#include "txn/fresh_reads.h"
#include "txn/pins.h"

namespace baton::tree {
struct Forest;
}  // namespace baton::tree

namespace baton::txn {

struct StoreOptions {
  pages::StorageOptions storage;
  // Old versions kept for snapshots. Past this, the oldest snapshot is ended with an error.
  std::uint64_t retention_bytes = 32ULL << 30;
  // Log kept for a consumer of changes. Past this, its slot is invalidated.
  std::uint64_t slot_log_bytes = 16ULL << 30;
  // How far back any moment's snapshot can be had (recent_past.h). The primary's counts.
  Duration history{};
  // A snapshot this many transactions old gets a shortcut to its version of each changed row.
  std::uint64_t old_snapshot_transactions = 1 << 17;
  // Off only in tests that call Store::clean_up() themselves.
  bool background_cleanup = true;
  // Has the node stop using its data, and copy a peer's. Empty if it cannot. It blocks.
  std::function<void()> disown_data;
};

// A session's snapshot, or a replica's lease, that keeps old versions.
struct HorizonHolder {
  std::string owner;
  TxnId xmin;
  Duration age;
  std::uint64_t retained_bytes;
};

struct KeyInTree {
  TreeId tree;
  std::string key;
  bool is_unused = false;  // It is for Transaction::insert_unused().
  // If this is another tree, the entry's value is a key there, and that leaf is wanted too.
  TreeId rows{};
};

struct Core;
class ReadLease;
class Cleanup;
class FloorKeeper;
class KeptSnapshots;
class Orphans;
class Replay;
class Slots;

class Store {
 public:
  explicit Store(const StoreOptions& options);
  // Destroy every Transaction first. Takes no checkpoint.
  ~Store();

  // A primary with no replicas, recovered and open for writes.
  static std::unique_ptr<Store> open_standalone(const StoreOptions& options);

  pages::Storage& storage();
  // Where replay could start on pages that are at least as new as this node's are now. On a primary
  // that position may not be saved yet.
  pages::Checkpoint capture_state();
  log::Log& log();
  Slots& slots();
  KeptSnapshots& kept();
  std::uint64_t identifier() const;  // Of the cluster.

  // Call once Log::lead()'s record is saved. Finishes replay, opens for writes, and rolls back
  // unfinished transactions in the background. If that record follows a loss, the loss counts as
  // at least `least_lost` long.
  void promote(std::chrono::milliseconds least_lost = {});
  bool is_primary() const;
  // For a primary that serves nobody, since what it changes now may never be saved. Cleanup stops,
  // and so does any large rollback, whose session can then end at once. That transaction keeps its
  // rows until the pause ends, or until the next primary finds it unfinished.
  void pause_chores(bool paused);
  // The same from before promote(), for a store that lacks some of its pages.
  void pause_chores_for_good();
  bool are_chores_paused() const;

  // The position that a new snapshot reads at. The wait is interruptible.
  Lsn published();
  bool wait_published(Lsn position, Deadline deadline);
  // Whether replay has passed every stored page. Until then they are from different moments, as
  // after a crash or a copy, and no snapshot can be read from them.
  bool has_recovered() { return published() >= recovered_at_; }
  Lsn recovered_at() const { return recovered_at_; }
  // The time of the last commit there, in microseconds since 1970. Zero if none has a time.
  std::int64_t last_commit_time();
  // On a follower: replay takes no more records that end past `position`, until the next call.
  void limit_replay(Lsn position);

  // On a replica: the oldest xmin that it uses or could hand out now, to report to the primary.
  TxnId oldest_xmin();

  // On the primary, or before promote(): keeps the floor at or below `xmin` for a replica, in place
  // of that replica's last hold. If the floor has passed `xmin`, holds it where it is and returns
  // false.
  bool hold_floor(const std::string& replica, TxnId xmin);
  void release_floor(const std::string& replica);
  TxnId floor() const;

  // On a replica, an import pins its snapshot and then calls this with the xmin. It must report
  // to the primary and return whether the primary holds the floor there. It may throw SqlError.
  void set_pin_confirmer(std::function<bool(TxnId)> confirm);

  // A rough count reads no page, so it never waits for another node. It leaves dropped tables out,
  // and may give a holder all that is retained.
  enum class Count : bool { kRough, kFromPages };
  // Oldest first.
  std::vector<HorizonHolder> horizon_holders(Count count = Count::kFromPages) const;
  // With what only waits for cleanup. For more, see snapshot_costs.h.
  std::uint64_t retained_bytes(Count count = Count::kFromPages) const;
  // The pages of all trees and of the version store, before compression.
  std::uint64_t stored_bytes() const;
  // Events on this node since the store opened, by name.
  std::map<std::string_view, std::uint64_t> counters() const;
  std::uint64_t checkpoints_begun() const { return checkpoints_begun_; }

  // On the primary: once `until` has passed, new snapshots wait for a later call. One caller.
  void set_read_lease(Deadline until);

  // On the primary: reclaims now all that background cleanup could.
  void clean_up();
  // Runs `work` while cleanup waits, so that no tree is freed meanwhile.
  void without_cleanup(const std::function<void()>& work);

  // How many pages it has had to read or borrow.
  std::uint64_t page_misses() const {
    return storage_.tally().misses.load(std::memory_order_relaxed);
  }
  // Brings the leaves of these keys into memory together. Needs no snapshot, as it gives no entry.
  // Returns how many were absent.
  std::size_t fetch_leaves(std::span<const KeyInTree> keys);
  // The same for the first of many rising keys of one tree, which are about to be changed. Returns
  // for how many, which is at least one if there are any.
  std::size_t prepare_leaves(TreeId tree, std::span<const std::string_view> rising);

  // The writer of an entry's newest version, finished or not. Zero if the key has no entry.
  TxnId last_writer_of(TreeId tree, std::string_view key);

  const StoreOptions& options() const;
  // For work on pages as such: checking, repairing, lending and copying them. Entries are read only
  // through a View, which protects them from cleanup.
  tree::Forest& forest();
  // The snapshots, and the IDs that have been given or skipped.
  CommitOrder& order();
  ReadLease& read_lease();
  FreshReads& fresh_reads() { return fresh_reads_; }
  // The sessions that hold a snapshot, with its xmin.
  std::vector<PinRegistry::Holder> snapshot_holders();
  // The sessions that have written, each with its ID as the xmin.
  std::vector<PinRegistry::Holder> open_writers();
  // Whether writes get 53100 or 53400 now, for lack of room.
  bool refuses_writes();
  // The most log that a slot may keep, where `kept` bytes are kept now.
  std::uint64_t log_limit(std::uint64_t kept) const;

  // For the rest of this layer. The build lets no other include core.h.
  Core& core() const { return *core_; }

 private:
  pages::Checkpoint capture_checkpoint();

  std::atomic<std::uint64_t> checkpoints_begun_ = 0;
  pages::Storage storage_;
  const Lsn recovered_at_ = storage_.log().saved();
  std::unique_ptr<Core> core_;
  runtime::Mutex role_mutex_;  // Keeps a checkpoint from being captured in mid-promotion.
  FreshReads fresh_reads_{*this};
  std::unique_ptr<Replay> replay_;
  std::unique_ptr<Orphans> orphans_;
  std::unique_ptr<FloorKeeper> floor_keeper_;
  runtime::Mutex cleanup_mutex_;
  std::unique_ptr<Cleanup> cleanup_ GUARDED_BY_LOCK(cleanup_mutex_);
  std::jthread rollback_thread_;
  std::jthread stranded_thread_;
  std::jthread history_thread_;
  std::jthread retention_thread_;
  std::jthread cleanup_thread_;
};

}  // namespace baton::txn

// Keeps a node from owing its disk more than that has room for. Thread-safe.
//
// The *debt* is the log since the last checkpoint, and each page that became dirty, at its full
// size, until it is stored and committed. A page needs new blocks even if it has old ones, and only
// a commit frees those. Once the debt is half of what the disk can spare, the checkpointer hurries,
// and writers slow to its pace. Beyond all of it they wait. What is *promised* is not paid by a
// checkpoint, and counts as taken: the log that open transactions would need to roll back, and the
// journals.
//
// Invariant: unless something else fills the disk, the debt fits in what is free. So when writes
// are refused, a checkpoint still gets through, and rollback and cleanup go on between checkpoints.
//
// If something else does fill it, a start still has the room that replay needs (io/reserve.h).
//
// With no room at all it is useless to wait for a checkpoint. Changes then go on in memory, for as
// long as they leave readers some frames.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <filesystem>
#include <mutex>
#include <optional>
#include <vector>

#include "io/background.h"
#include "log/log.h"
#include "pages/chunk_pool.h"
#include "pages/evictor.h"
#include "pages/folder.h"
#include "pages/room_report.h"
#include "pages/tally.h"
#include "pages/throttle.h"
#include "runtime/delay.h"

namespace baton::pages {

class Room {
 public:
  // How many pages have become dirty.
  enum class Mark : std::uint64_t {};

  Room(const StorageOptions& options, const Frames& frames, Evictor& evictor,
       const ChunkPool& chunks, const log::Log& log, Tally& tally, Lsn checkpoint);

  // ---- For whoever changes pages. Ask before each row, leaf or record, holding no latch ----

  // Waits once, briefly and interruptibly, if the checkpointer or the peers are falling behind. One
  // who holds locks keeps others waiting too, and so is slowed only when slowing those is not
  // enough. Where the page servers are too far behind, the wait may take a second.
  enum class Holds : bool { kNothing, kLocks };
  void slow_down(Holds holds);
  // Whether nothing more may be changed for now. Never waits, and may be asked under any lock.
  bool must_wait() { return reason_to_wait().has_value(); }
  // If that is so, makes one short, interruptible wait and returns true. Then ask again.
  bool pause_if_due();
  // For rollback and cleanup, which are never refused and can be taken up again. Throws SqlError
  // if it is interrupted after an unusually long wait, or if a full disk keeps it for longer still.
  void await();

  void promise(std::uint64_t bytes) { promised_ += bytes; }
  void withdraw(std::uint64_t bytes) { promised_ -= bytes; }
  // The same for a rollback that has no session. It refuses writes likewise, but never makes the
  // disk count as full: a full primary hands over, and each successor would inherit it in turn.
  void inherit(std::uint64_t bytes) { inherited_ += bytes; }
  void withdraw_inherited(std::uint64_t bytes) { inherited_ -= bytes; }
  // The log that all of those would take.
  std::uint64_t rollback_bytes() const {
    return promised_.load(std::memory_order_relaxed) + inherited_.load(std::memory_order_relaxed);
  }
  // Whether this node lacks the room for new data.
  bool is_short() const;
  std::uint64_t available() const { return available_; }
  // On a follower. The log beyond this has made no debt yet.
  void note_replayed(Lsn position) { replayed_.store(position, std::memory_order_relaxed); }
  // Whether replay has yet to pass the saved log that the start found.
  bool is_recovering() const {
    return replayed_.load() < std::min(recovery_end_.load(), log_.saved());
  }
  void note_leading() {
    recovery_end_ = Lsn{};
    note_replayed(kAnyPosition);
  }
  // From now on nobody who waits can expect a checkpoint.
  void stop() { stopped_ = true; }

  // ---- Between nodes ----

  RoomReport report() const;
  enum class Peers : bool { kVoters, kPageServers };
  // On a primary: those that are within reach. Commits go on while one copy of each shard has room.
  void set_peers(Peers kind, std::vector<PeerRoom> peers);
  // Whether they lack the room for new data, once every open transaction had rolled back.
  bool are_full(Peers kind) const {
    return static_cast<std::int64_t>(rollback_bytes()) >
           group(kind).spare.load(std::memory_order_relaxed);
  }
  // Whether any voter has so many bytes free, or none has said.
  bool has_a_voter_free(std::uint64_t bytes) const;
  // On this node's account or on theirs.
  bool refuses_writes() const {
    return is_short() || are_full(Peers::kVoters) || are_full(Peers::kPageServers);
  }
  // Those that what is kept for snapshots and slots has to fit, with the shards whose pages they
  // store. One that is full already, and that commits do without, is left out.
  std::vector<PeerRoom> peers_to_fit() const;
  std::uint64_t promised() const { return rollback_bytes() + 2 * chunks_.used_bytes(); }

  // ---- For the checkpointer ----

  // Measures the disk, unless that was done a moment ago.
  void look();
  bool wants_checkpoint() const { return debt() > allowed_.load(std::memory_order_relaxed) / 2; }
  // Take it before the checkpoint's position is chosen, and hand it back once that is committed.
  Mark mark_pages() const { return Mark{frames_.dirtied()}; }
  void settle(Mark pages, Lsn checkpoint);
  // After any commit: how many pages it had written, in all, when that began.
  void note_committed(std::uint64_t pages);

  io::Doorbell doorbell;  // The checkpointer's.

 private:
  struct Group {
    std::vector<PeerRoom> peers;                  // Guarded by mutex_.
    std::atomic<std::int64_t> spare = INT64_MAX;  // Negative if they are full.
    std::atomic<Lsn> log_limit = kAnyPosition;
  };

  const Group& group(Peers kind) const { return groups_[raw(kind)]; }
  Lsn applied() const;
  std::uint64_t debt() const;
  bool is_leading() const { return replayed_.load(std::memory_order_relaxed) == kAnyPosition; }
  Lsn peers_limit() const;
  bool outruns_peers() const { return log_.batched() > peers_limit(); }
  std::optional<runtime::Delay> reason_to_wait();
  void await_page_servers();
  void note_delay(runtime::Delay reason, Duration delay);
  void measure();
  void keep_room_for_replay() const;

  io::Disk& disk_;
  const std::filesystem::path dir_;
  const bool keeps_pages_;
  const Frames& frames_;
  Evictor& evictor_;
  const ChunkPool& chunks_;
  const log::Log& log_;
  const PageSource* const lenders_;
  Tally& tally_;

  std::atomic<Lsn> replayed_ = kAnyPosition;
  std::atomic<Lsn> checkpoint_;
  std::atomic<Lsn> recovery_end_;  // Of the log that the start found. Zero once it leads.
  std::atomic<std::uint64_t> committed_pages_ = 0;
  std::atomic<std::uint64_t> other_clean_pages_ = 0;  // At least so many were evicted or dropped.
  std::atomic<Deadline> relieved_at_ = Clock::now();  // By a commit, or by having little debt.
  std::atomic<Duration> between_reliefs_{};
  std::atomic<Deadline> next_warning_{};
  std::atomic<std::uint64_t> allowed_ = 0;
  std::atomic<std::uint64_t> free_ = 0;
  std::atomic<std::uint64_t> available_ = 0;
  std::atomic<std::uint64_t> inherited_ = 0;
  std::atomic<std::uint64_t> capacity_ = 0;
  std::atomic<Deadline> next_look_{};
  std::atomic<bool> stopped_ = false;
  alignas(kCacheLineBytes) std::atomic<std::uint64_t> promised_ = 0;
  alignas(kCacheLineBytes) Throttle for_disk_;
  Throttle for_peers_;

  mutable std::mutex mutex_;  // Never held across a wait, so a fiber may take it.
  std::array<Group, 2> groups_;
  std::array<DeviceRoom, 2> devices_;  // As in RoomReport. Guarded by mutex_.
};

}  // namespace baton::pages

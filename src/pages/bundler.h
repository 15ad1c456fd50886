// Decides which queues are stored in bundles (bundles.h). Thread-safe, with one background thread.
//
// A start reads the journals but no bundle. So once the journals are long, the thread stores the
// queues of the slice with the longest, and after a start it copies bundles back into memory.
// It also gives back the extra memory that recovery borrowed for queues.
//
// Where queues have so little memory that each page would be rewritten for a change or two, the
// merger *spills* them instead: they leave memory, and a miss reads its page's piece too.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <span>
#include <thread>

#include "base/thread_mutex.h"
#include "io/background.h"
#include "log/log.h"
#include "pages/local_store.h"
#include "pages/room.h"

namespace baton::pages {

// The slice whose queues should be stored next, or null if the journals are short enough. They may
// always have `least_bytes`.
Slice* choose_journal_to_shorten(std::span<const std::shared_ptr<Slice>> slices,
                                 std::uint64_t least_bytes, std::uint64_t spilled_bytes);

class Bundler {
 public:
  Bundler(LocalStore& local, ChunkPool& chunks, const log::Log& log, const Room& room, Tally& tally,
          const StorageOptions& options);
  ~Bundler();

  // Call once the store may be written to.
  void start();

  // Takes what all slices have now, and has the thread look for work. Call every second or so
  // while anything is queued.
  void note(const Slice::Queued& total);
  // The bytes of queues that only the disk had then.
  std::uint64_t bytes_on_disk() const { return on_disk_; }
  // So many of the misses were merging's own.
  void note_merging_reads(std::size_t pages) { merging_reads_ += pages; }

  // Whether memory is to be freed by spill() and not by merging.
  bool spills() const;
  // Takes the first pages of groups, in order. If that frees nothing, it spills no more for a
  // while.
  void spill(std::span<const PageId> groups);

 private:
  bool may_write() const;
  void decide(const Slice::Queued& total);
  void run();
  bool shorten_a_journal();
  bool go_through(Slice& slice, Slice::Bundling how);
  std::size_t bundle(Slice& slice, std::span<const std::size_t> groups, Slice::Bundling how);

  LocalStore& local_;
  ChunkPool& chunks_;
  const log::Log& log_;
  const Room& room_;
  const io::Disk& disk_;
  Tally& tally_;
  const Spilling spilling_;
  const std::uint64_t least_journal_bytes_;

  std::atomic<std::uint64_t> on_disk_ = 0;
  std::atomic<std::uint64_t> merging_reads_ = 0;
  std::atomic<bool> is_spilling_worthwhile_ = false;
  std::atomic<Deadline> no_spilling_until_{};

  ThreadMutex mutex_;  // These are as they were when that was last decided.
  std::uint64_t queued_before_ GUARDED_BY_LOCK(mutex_) = 0;
  std::uint64_t reads_before_ GUARDED_BY_LOCK(mutex_) = 0;

  std::atomic<bool> stopping_ = false;
  io::Doorbell doorbell_;
  std::jthread thread_;
};

}  // namespace baton::pages

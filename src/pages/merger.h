// Makes room for queued changes, by writing pages that have many. One background thread, and
// helpers that join in, one after another, as it falls behind.
//
// It goes round the pages in order, and takes the eighth whose queues are longest. So under
// even traffic a page is written once it has about twice its share of the queues' memory.
// Neighbours that are all being changed go together (queued_run.h). It only loads pages and has
// them written whole, as any task may, and so adds no rule of its own. Those that it loaded leave
// a full pool at once, or they would push out the pages that are in use. Where writers load pages,
// the evictor offers it enough of those, and it need not go round.
//
// While the bundler spills, the hand takes groups of queues for that instead, and only long queues
// are merged. Groups that are often read (busy_groups.h) are never spilled.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <mutex>
#include <random>
#include <thread>
#include <vector>

#include "base/thread_mutex.h"
#include "pages/buffer_pool.h"
#include "pages/bundler.h"
#include "pages/local_store.h"
#include "pages/write_batch.h"

namespace baton::pages {

class Merger {
 public:
  Merger(Frames& frames, Evictor& evictor, BufferPool& pool, LocalStore& local, PageStore& store,
         ChunkPool& chunks, log::Log& log, Tally& tally, const StorageOptions& options);
  ~Merger();

  // Call once the store may be written to.
  void start() WITHOUT_LOCK_CHECKS;

 private:
  struct Work {
    bool empty() const { return pages.empty() && groups.empty(); }

    std::vector<PageId> pages;   // To merge.
    std::vector<PageId> groups;  // To spill after that, by their first pages.
  };

  bool has_queues() const { return chunks_.used_bytes() != 0 || bundler_.bytes_on_disk() != 0; }
  void run(std::size_t rank);
  void call_helpers();
  bool is_short_of_disk() const;
  bool is_due(std::size_t rank) const;
  void follow_growth();
  Slice::Queued measure() REQUIRES_LOCK(hand_mutex_);
  std::size_t sample(absl::FunctionRef<std::size_t(const QueuedRun&, PageId)> worth)
      REQUIRES_LOCK(hand_mutex_);
  bool is_quiet();
  Work choose(std::size_t most, std::size_t rank);
  QueuedRun run_with(PageId page) const;
  void add_new(std::span<const PageId> found, std::vector<PageId>& pages)
      REQUIRES_LOCK(hand_mutex_);
  void add_if_long(PageId page, const QueuedRun& run, std::vector<PageId>& pages)
      REQUIRES_LOCK(hand_mutex_);
  std::size_t worth_spilling(const QueuedRun& run, PageId page) const;
  void add_to_spill(const QueuedRun& run, Work& work) REQUIRES_LOCK(hand_mutex_);
  void add_long_queues(std::size_t most, std::vector<PageId>& pages) REQUIRES_LOCK(hand_mutex_);
  void add_offered(std::size_t most, std::vector<PageId>& pages) REQUIRES_LOCK(hand_mutex_);
  void begin_stripe() REQUIRES_LOCK(hand_mutex_);
  void survey() REQUIRES_LOCK(hand_mutex_);
  void mark_for_writing(PageId page);
  std::size_t write(std::span<const PageId> pages, WriteBatch& batch);

  Frames& frames_;
  Evictor& evictor_;
  MergeOffers& offers_;
  BufferPool& pool_;
  LocalStore& local_;
  PageStore& store_;
  ChunkPool& chunks_;
  log::Log& log_;
  Tally& tally_;
  Bundler bundler_;

  ThreadMutex hand_mutex_;
  std::vector<std::shared_ptr<Slice>> slices_ GUARDED_BY_LOCK(hand_mutex_);
  std::size_t stripe_ GUARDED_BY_LOCK(hand_mutex_) =
      0;  // The hand is at this stripe of that slice, at that page.
  std::size_t slice_ GUARDED_BY_LOCK(hand_mutex_) = 0;
  std::size_t index_ GUARDED_BY_LOCK(hand_mutex_) = 0;
  std::size_t least_bytes_ GUARDED_BY_LOCK(hand_mutex_) = 1;  // Of a queue that is worth merging.
  std::size_t least_to_spill_ GUARDED_BY_LOCK(hand_mutex_) = 1;  // That a group must be worth.
  std::uint64_t done_at_sample_ GUARDED_BY_LOCK(hand_mutex_) = UINT64_MAX;
  absl::flat_hash_set<PageId> under_way_ GUARDED_BY_LOCK(hand_mutex_);  // Chosen, and not written.
  std::minstd_rand random_ GUARDED_BY_LOCK(hand_mutex_);

  // The first thread's own.
  std::uint64_t queued_before_ = 0;
  Deadline period_end_;
  Deadline next_survey_;
  Deadline next_measuring_;
  bool is_quiet_ = false;

  std::atomic<bool> stopping_ = false;
  struct Helper {
    io::Doorbell doorbell;
    std::jthread thread;  // Started when it is first needed.
  };
  std::vector<Helper> helpers_;
  std::jthread thread_;
};

}  // namespace baton::pages

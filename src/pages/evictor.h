// Keeps some frames free, by the clock algorithm, so that a miss seldom waits for a write.
// Thread-safe. It passes over pages with unsaved changes.
//
// A page earns credit by being used again in a later turn, and more by being changed again, since
// a writer or the merger would have to read it back. So a scan's pages, those that took one change,
// and those that are filled once and left, go first. A packed page earns more, the less memory it
// takes. A whole one that has earned credit and spent it is packed, and so gets a second life.
#pragma once

#include <atomic>
#include <cstddef>
#include <deque>
#include <thread>

#include "io/background.h"
#include "log/log.h"
#include "pages/absent_space.h"
#include "pages/busy_groups.h"
#include "pages/forms.h"
#include "pages/frames.h"
#include "pages/key_filters.h"
#include "pages/merge_offers.h"
#include "pages/newcomers.h"
#include "pages/page_store.h"
#include "pages/tally.h"
#include "pages/write_batch.h"

namespace baton::pages {

class Evictor {
 public:
  Evictor(Frames& frames, PageStore& store, ChunkPool& chunks, log::Log& log, const io::Disk& disk,
          Tally& tally, Packing packing, KeyFilters::Use filter_use);
  ~Evictor();

  Forms& forms() { return forms_; }
  MergeOffers& offers() { return offers_; }
  const BusyGroups& busy_groups() const { return busy_groups_; }

  // Returns a latched frame with no page. Evicts one itself if it has to, or waits until it can.
  // It can be interrupted only once it has waited unusually long.
  Frame& take_frame(runtime::Interruptible interruptible = runtime::Interruptible::kNo);
  // The same, but it never waits, and so may give nothing.
  Frame* try_take_frame();

  // Whether a frame is free, beside the last few, or could be freed without a write.
  bool can_spare_frame();
  // Then pages that were read ahead could only push out each other.
  bool is_down_to_last_frames() const {
    return disk_.is_out_of_room() && frames_.free_count() == 0;
  }

  // The only way into the pool. Gives a taken frame its page, and leaves it latched. Returns false,
  // and gives the frame back, if the page has another or is reserved (absent_space.h). Never waits.
  bool admit(Frame& frame, PageId page);

  // Frees the frame unless it is dirty or in use.
  bool try_free(Frame& frame);

  // How many tree pages have had to be written, to be evicted or merged.
  std::uint64_t tree_pages_written() const { return tree_pages_written_.load() + tally_.merges; }

  // At shutdown the log may never be saved. From now on, a pool with nothing else to evict writes
  // unsaved pages. The store must not commit after that, so they are gone at the next start.
  void allow_spilling() { may_spill_.store(true); }
  bool has_spilled() const { return spilled_.load(); }
  bool has_evicted() const { return has_evicted_.load(std::memory_order_relaxed); }
  AbsentSpace& absent_space() const { return absent_space_; }
  KeyFilters& filters() const { return filters_; }
  // Stops trusting what was noted of the page as it left. Call it before the page can change.
  void doubt_summary(PageId page) {
    absent_space_.set(page, 0);
    filters_.doubt(page);
  }

 private:
  struct Sweeper {
    io::Doorbell doorbell;
    std::jthread thread;
  };

  void run(io::Doorbell& doorbell);
  Frame* take_if_free();
  void evict_or_wait();
  bool free_any_clean();
  bool try_pack(Frame& frame);
  bool counts_too_many_inner_nodes();
  bool offer_to_merger(Frame& frame);
  Lsn limit() const { return spilled_.load() ? kAnyPosition : log_.saved(); }
  void note_shortage();
  void give_way();
  std::size_t evict(WriteBatch& batch, std::size_t wanted);
  void evict_every_leaf(WriteBatch& batch);

  Frames& frames_;
  PageStore& store_;
  log::Log& log_;
  const io::Disk& disk_;
  Tally& tally_;
  Forms forms_;
  MergeOffers offers_;
  mutable AbsentSpace absent_space_;
  mutable KeyFilters filters_;
  const bool is_eager_;        // See StorageOptions.
  const std::size_t reserve_;  // Free frames to keep.
  Newcomers newcomers_;
  BusyGroups busy_groups_;
  std::atomic<bool> has_evicted_ = false;
  alignas(kCacheLineBytes) std::atomic<std::size_t> hand_ = 0;
  std::atomic<std::size_t> counted_turn_ = 0;
  std::atomic<std::size_t> whole_inner_nodes_ = 0;  // That the hand has met in that turn.
  std::atomic<std::uint64_t> tree_pages_written_ = 0;
  std::atomic<bool> may_spill_ = false;
  std::atomic<bool> spilled_ = false;
  std::atomic<bool> stopping_ = false;
  std::deque<Sweeper> sweepers_;
};

}  // namespace baton::pages

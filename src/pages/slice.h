// A fixed range of page numbers: where each is in the slice's file, and the changes that are queued
// beside it. Thread-safe.
//
// A page is never overwritten: each write takes free blocks and changes the map in memory. A
// checkpoint stores the map's changed entries in the same way, and with them what has been queued
// since the last one, as pages of a journal. Its file names them all (slice_checkpoint.cpp). A
// queue's older changes may be in a bundle instead, which the journal names (slice_bundles.cpp).
//
// Invariant: a page's queue follows exactly the stored page that the map names. Writing the page
// empties the queue in the same step, and the journal names each queue's page by its checksum.
//
// A file that has lost many pages shrinks: a checkpoint frees their blocks, the pages at the file's
// end move into those, another checkpoint frees the end, and that is cut off. On a full disk so
// does any file with gaps, whatever made them. A wasteful file is *compacted*: the pages of its
// emptiest regions move together, and it shrinks if many regions are then empty (slice_space.cpp).
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <filesystem>
#include <mutex>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/spinning_mutex.h"
#include "pages/bundles.h"
#include "pages/change_queues.h"
#include "pages/extent.h"
#include "pages/queued_run.h"
#include "pages/recovered_changes.h"
#include "pages/slice_file.h"
#include "pages/slice_root.h"

namespace baton::pages {

// Version slices are smaller, because their space comes back a whole file at a time.
constexpr std::uint64_t pages_in_slice(PageId page) {
  return ((is_version_page(page) ? 64 : 1024) << 20) / kPageBytes;
}
constexpr PageId slice_start(PageId page) {
  return PageId{raw(page) / pages_in_slice(page) * pages_in_slice(page)};
}
constexpr PageId slice_end(PageId page) {
  return PageId{raw(slice_start(page)) + pages_in_slice(page)};
}

// Pages as they are stored. Their bytes lie one after another.
struct PackedPages {
  std::vector<PageId> ids;
  std::vector<Extent> extents;
  std::string bytes;

  void add(PageId id, Extent extent, std::string_view packed);
  void add(const PageFormat* format, PageId id, const char* page);
  void clear();
};

class Slice {
 public:
  // With an empty root, the slice is new. It loads only as many queues as `chunks` has room for.
  // Recovery will start at `redo`.
  Slice(io::Disk& disk, std::filesystem::path path, PageId first, SliceRoot root, Lsn redo,
        ChunkPool& chunks);

  SliceFile& file() { return file_; }

  // The pages before this index have their queues. Until all do, no other page may be read or
  // written, nothing may be queued, and checkpoints leave the journal as it is.
  std::size_t loaded_end() const { return loaded_end_; }
  bool is_loaded() const { return loaded_end_ == pages_in_slice(first_); }
  // Loads the next pages' queues, for as long as all slices' together take no more than that.
  void load_queues(const ChunkPool& chunks, std::size_t most_bytes) WITHOUT_LOCK_CHECKS;

  Extent find(PageId page) const;
  // With the part of its queue that has to be read too.
  std::pair<Extent, StoredQueue> find_with_queue(PageId page) const;
  std::optional<PageId> first_stored_from(PageId page) const;
  struct Stored {
    PageId page;
    Extent extent;
  };
  std::vector<Stored> list_stored() const;
  std::uint64_t live_bytes() const;
  // Appends what memory has of the page's queue, and gives the part that comes before that. Gives
  // nothing if the page is no longer at that extent.
  std::optional<StoredQueue> copy_queue(PageId page, Extent extent, std::string& list) const;
  // Returns the queue's new length, or zero if it had those changes already. Gives nothing if the
  // page is not stored or there is no room.
  std::optional<std::size_t> queue(PageId page, std::string_view list, ChunkPool::Force force);
  // A change to an absent page that may be unsaved. It follows the page's queue, and joins that
  // once it is known to be saved. Until then only the pool sees it.
  bool can_hold_unsaved(PageId page) const;
  void hold_unsaved(PageId page, std::string list);
  void copy_unsaved(PageId page, std::string& list) const;
  void queue_saved(Lsn saved);
  // Does nothing unless the page is still at that extent, with the queue `old` in memory.
  void replace_queue(PageId page, Extent extent, std::string_view old, std::string_view list);
  void write(std::span<const PageId> pages, std::span<Extent> extents, const char* packed);
  // These are for a stored page. It becomes absent, or fails every read, until it is written again.
  void erase(PageId page);
  void spoil(PageId page);

  // A backup notes each page that it has read, with its position before its queue, so that the next
  // need not read it. Writing the page forgets that, and so does a restart.
  void settle(PageId page, Extent extent, Lsn position);
  // If memory is known to have all the page's changes after the position, they replace `list`.
  bool copy_queue_if_settled(PageId page, Lsn position, std::string& list) const;

  struct Queued {
    std::uint64_t bytes = 0;
    std::uint64_t pages = 0;
    std::uint64_t stored_pages = 0;   // With or without a queue.
    std::uint64_t bytes_on_disk = 0;  // And only there. The first two are of what memory has.
  };
  Queued queued() const;
  // Of the run that has the page at that index.
  QueuedRun queued_run(std::size_t index) const;
  // Adds pages that have a queue, from one index up to another, until there are `most`. Returns the
  // index that it reached.
  std::size_t list_queued(std::size_t index, std::size_t end, std::size_t most,
                          std::vector<PageId>& found) const;

  // What to do with the queues of a group of neighbours.
  enum class Bundling : std::uint8_t {
    kSpill,  // Add them to its bundle, and free their memory.
    kStore,  // Add them to it. If memory had all of them, it keeps them.
    kMove,   // The same, but write the bundle again even if it gains nothing.
    kLoad,   // Copy the bundle into memory.
  };
  static constexpr std::size_t kGroupsAtOnce = 64;
  // Gives the first indexes of so many groups for which that would do something, from `next` on,
  // and moves that past them.
  std::vector<std::size_t> list_groups(std::size_t& next, std::size_t most, Bundling how) const;
  struct Bundled {
    std::size_t groups = 0;
    std::uint64_t bytes_written = 0;
  };
  // Blocks, and fails as write() does. It passes over a group whose bundle is damaged, or one of
  // whose pages is written meanwhile. The slice must be loaded.
  Bundled bundle(std::span<const std::size_t> groups, Bundling how);
  // Moves the queues out of extra chunks (chunk_pool.h), as far as the others have room.
  void renew_chunks();
  // Whether a checkpoint may name a bundle, so that earlier formats will not do.
  bool has_had_bundles() const;
  // What a start would read of the journal.
  std::uint64_t journal_bytes() const { return journal_bytes_; }

  // The most that a checkpoint may do to the journal. After kNothing the log must still be replayed
  // from the last checkpoint's position.
  enum class Journaling { kNothing, kAppend, kRenew };
  // What there is room for, as SliceFile::make_room() finds.
  Journaling fit_journal(std::uint64_t& spare_bytes);
  // One thread at a time. Writes what the root names, which must then be synced, and keeps both
  // those pages and the last checkpoint's until end_checkpoint(). Returns whether anything changed.
  bool begin_checkpoint(Journaling journaling);
  // Whether that has any work, or else had none a moment ago.
  bool has_changed() const;
  const SliceRoot& root() const { return root_; }
  void end_checkpoint();
  // Whether a copy of the root's pages is damaged, or a bundle that memory has too. If so, the next
  // checkpoint has them all anew.
  bool check_own_pages();
  // The next checkpoint's journal has nothing of the queues that are gone.
  void renew_journal() { renews_journal_ = true; }
  bool wants_renewal() const { return renews_journal_; }

  // Whether shrinking is waiting for a checkpoint.
  bool awaits_checkpoint() const;
  // Moves or cuts off a few megabytes. Returns false if there was nothing to do. One thread at a
  // time, and never between the two calls above.
  bool shrink_a_little();
  // The same. Call while the room is worth the writes.
  bool compact_a_little();

 private:
  using Index = std::uint16_t;
  static_assert(pages_in_slice(PageId{}) - 1 <= UINT16_MAX);
  static constexpr int kMostMovedForOneWritten = 6;
  static constexpr std::size_t kEntriesPerMapPage = kPageBytes / sizeof(Extent);

  struct Unsaved {
    PageId page;
    Lsn position;
    std::string list;
  };

  struct Regrouping;

  std::size_t index_of(PageId page) const { return raw(page) - raw(first_); }
  PageId own_page_id(std::uint64_t kind, std::size_t index) const;
  bool read_copy(PageId id, Extent extent, char* out) const;
  void read_own_page(PageId id, const Twins& twins, char* out);
  std::vector<Twins> write_own_pages(PackedPages& pages);
  void read_own_pages(std::uint64_t kind, std::span<const Twins> pages, char* out);
  std::string read_own_pages(std::uint64_t kind, std::span<const Twins> pages);
  void append_own_pages(std::uint64_t kind, std::string_view bytes, std::vector<Twins>& to);
  void load(const ChunkPool& chunks) WITHOUT_LOCK_CHECKS;
  void load_map() WITHOUT_LOCK_CHECKS;
  void unfold_journal() WITHOUT_LOCK_CHECKS;
  void load_bundle(std::size_t first, ByteReader& from, std::size_t start) WITHOUT_LOCK_CHECKS;
  void count_journal();
  bool write_journal(bool may_renew);
  std::vector<Regrouping> begin_regrouping(std::span<const std::size_t> groups) const;
  void read_bundles(std::span<Regrouping> all, bool those_in_memory) const;
  bool end_regrouping(const Regrouping& each);
  bool mend_bundles();
  bool move_bundles_down();
  void fold_journal();
  void pin_map(BlockAllocator& blocks) const;
  bool move_pages_down();
  void move_pages(std::vector<Stored> movers);
  // These need mutex_.
  template <typename Choose>
  void queue_unsaved_if(const Choose& choose) REQUIRES_LOCK(mutex_);
  void renew_own_pages() REQUIRES_LOCK(mutex_);
  void add_to_journal(std::size_t first, bool renews, std::string& stream) REQUIRES_LOCK(mutex_);
  std::uint64_t bytes_to_journal() const REQUIRES_SHARED_LOCK(mutex_);
  bool is_journal_wasteful() const REQUIRES_SHARED_LOCK(mutex_);
  bool is_worth_storing_map() const REQUIRES_SHARED_LOCK(mutex_);
  std::string list_amendments() REQUIRES_LOCK(mutex_);
  void note_remapped(std::size_t index) REQUIRES_LOCK(mutex_);
  void remap(std::size_t index, Extent extent) REQUIRES_LOCK(mutex_);
  void drop_queue(std::size_t index) REQUIRES_LOCK(mutex_);  // Whenever the page is replaced.
  bool has_lost_many_pages() const REQUIRES_SHARED_LOCK(mutex_);
  bool has_gaps() const REQUIRES_SHARED_LOCK(mutex_);
  bool has_moved_enough() const REQUIRES_LOCK(mutex_);
  std::vector<Stored> close_emptiest_regions(std::vector<std::size_t>& groups)
      REQUIRES_SHARED_LOCK(mutex_);

  const PageId first_;
  SliceFile file_;
  std::size_t loaded_end_ = 0;  // These two are fixed before the slice is shared.
  bool has_loaded_bundles_ = false;
  // These are used only by the checkpointing thread.
  SliceRoot root_;
  std::atomic<bool> renews_journal_ = false;      // Any thread may look.
  std::atomic<std::uint64_t> journal_bytes_ = 0;  // Here too.
  std::size_t next_group_to_move_ = 0;            // In shrinking.
  std::vector<Index> last_amended_;               // By the last page of amendments.
  std::set<std::size_t> unmovable_;  // The pages that could not be read since it began to shrink.

  // Never held across I/O, so a fiber may take it.
  mutable Checked<SpinningMutex> mutex_;
  std::vector<Unsaved> unsaved_ GUARDED_BY_LOCK(mutex_);  // Each page's are in order.
  std::atomic<bool> has_unsaved_ = false;
  PageArray<Extent> map_ GUARDED_BY_LOCK(mutex_);               // Whole map pages.
  std::vector<bool> map_page_changed_ GUARDED_BY_LOCK(mutex_);  // Since that page was stored.
  std::vector<bool> settled_ GUARDED_BY_LOCK(mutex_);           // Empty before the first backup.
  Lsn settled_through_ GUARDED_BY_LOCK(mutex_){};               // The newest position among those.
  std::vector<Index> remapped_ GUARDED_BY_LOCK(mutex_);         // Since the last checkpoint.
  bool renews_map_ GUARDED_BY_LOCK(mutex_) = false;             // In place of listing those.
  std::size_t stored_pages_ GUARDED_BY_LOCK(mutex_) = 0;
  ChangeQueues queues_ GUARDED_BY_LOCK(mutex_);
  Bundles bundles_ GUARDED_BY_LOCK(mutex_);
  bool has_new_changes_ GUARDED_BY_LOCK(mutex_) = false;  // Since the journal was last written.
  std::uint64_t added_at_journal_ GUARDED_BY_LOCK(mutex_) = 0;  // To the queues, by then.
  RecoveredChanges recovered_ GUARDED_BY_LOCK(mutex_);
  std::uint32_t most_live_blocks_ GUARDED_BY_LOCK(mutex_) = 0;  // Since it last began to shrink.
  std::uint32_t wanted_limit_ GUARDED_BY_LOCK(mutex_) = 0;      // Of the last shrinking.
  std::uint32_t lasting_gaps_ GUARDED_BY_LOCK(mutex_) = 0;  // The blocks by which it missed that.
  // What compacting may yet write. Each write earns some.
  std::int64_t sectors_to_move_ GUARDED_BY_LOCK(mutex_) = INT32_MAX;
  std::uint32_t sectors_moved_ GUARDED_BY_LOCK(mutex_) = 0;  // Since the last checkpoint.
  bool wants_fewer_regions_ GUARDED_BY_LOCK(mutex_) = false;
  enum class Shrinking { kNo, kMoving, kMoved } shrinking_ GUARDED_BY_LOCK(mutex_) = Shrinking::kNo;
};

}  // namespace baton::pages

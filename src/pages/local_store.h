// The page store on this node's own disk: one file for each slice, and a checkpoint file that names
// them with their maps. Replacing that file is the one step that makes new pages count.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "base/thread_mutex.h"
#include "io/disk.h"
#include "io/remover.h"
#include "pages/folder.h"
#include "pages/page_store.h"
#include "pages/queue_files.h"
#include "pages/slice.h"
#include "pages/tally.h"

namespace baton::pages {

// Throws SqlError (0A000) if the folder's checkpoint has a format that this build does not read.
// Changes nothing, and leaves damage for whoever opens the folder to find.
void require_known_format(const std::filesystem::path& dir);

class LocalStore : public PageStore {
 public:
  // A slice's map, with what it knows of its blocks and queues, takes about a megabyte. The pool
  // leaves room for those of all tree slices but the first.
  static std::size_t bytes_ceded_for(PageId first) {
    return first == PageId{} || is_version_page(first) ? 0 : 16 * pages_in_slice(first);
  }

  // Changes nothing on disk, so that a folder that is refused stays untouched. If `chunks` has a
  // limit, no page may be read before prepare().
  enum class DamagedSlices : bool { kRefuse, kLeaveOut };
  LocalStore(const Folder& folder, ChunkPool& chunks, Tally& tally,
             DamagedSlices damaged = DamagedSlices::kRefuse);
  // These two are for a copy that keeps what it can, and come before prepare().
  bool has_left_slices_out() const { return has_left_slices_out_; }
  void forget_versions();
  // Call before writing. Creates a new store, or removes files that the checkpoint does not name.
  // One of an earlier format is given today's. Queues that do not fit are written into their pages.
  void prepare() WITHOUT_LOCK_CHECKS;

  // For slices that are added from now on.
  void take_room_for_maps_from(Frames& frames) {
    const std::scoped_lock lock(mutex_);
    frames_ = &frames;
  }

  const PageFormat* format() const { return format_; }

  // For reading a page elsewhere. The slice is null only if the page is absent.
  struct Place {
    std::shared_ptr<Slice> slice;
    Extent extent;
    StoredQueue queue;  // Which has to be read with it (place_reads.h).
  };
  Place locate(PageId page) const;
  // Replaces `list` with the whole queue of the page that was read there, given what was read of
  // that. Never waits, so a queue that is damaged, very long or partly in files needs read().
  enum class Queue { kCopied, kPageHasMoved, kNeedsDisk };
  Queue queue_for(PageId page, const Place& place, std::string_view read, std::string& list) const;
  // For copying a folder. Adds what read() gives, and packs it again only if it has a queue.
  void read(PageId page, PackedPages& to);
  void write(PackedPages& pages);
  // The pages of the slice that starts there.
  std::vector<Slice::Stored> list_in_file_order(PageId first) const;
  // That the slices from that one on take in their files.
  std::uint64_t bytes_from(PageId first) const;

  // For merging. A page is listed as long when its queue becomes so.
  std::vector<std::shared_ptr<Slice>> tree_slices() const;
  std::vector<PageId> take_long_queues(std::size_t most);

  // Reads the checkpoint file and all that it names but pages, and describes each damage. That is
  // mended by the next commit. For the thread that commits, or under the same lock.
  std::vector<std::string> check_own_files();

  // As in Slice.
  bool can_hold_unsaved(PageId page, Lsn saved);
  void hold_unsaved(PageId page, std::string list);
  void copy_unsaved(PageId page, std::string& list) const;
  void queue_saved(Lsn saved);
  void erase(PageId page);
  void spoil(PageId page);
  // For a page that cannot be read now. It may take more memory than queues are allowed.
  bool queue_anyway(PageId page, std::string_view list);
  // Whether the next call would make room for so many more bytes in the page's queue.
  bool needs_room(PageId page, std::size_t bytes) const;
  // Moves the queue to a file if need be.
  void make_room(PageId page, std::size_t bytes);

  bool has(PageId page) const override;
  std::optional<PageId> first_stored_from(PageId page) const override;
  Checkpoint last_checkpoint() const override;
  void drop_versions_before(PageId end) override;
  bool has_dropped_files() const override;
  bool give_back_space() override;
  bool compact(std::uint64_t free_bytes) override;
  void read(PageId page, char* out) override;
  void write(std::span<const PageImage> pages) override;
  bool queue(PageId page, std::string_view list) override;
  bool commit(const Checkpoint& checkpoint, const std::function<bool()>& approve) override;

 private:
  using Slices = std::map<PageId, std::shared_ptr<Slice>>;

  std::filesystem::path path_of(PageId first) const;
  std::shared_ptr<Slice> find(PageId page) const;
  std::shared_ptr<Slice> find_or_add(PageId page);
  // As in Slice, but it replaces `list`.
  std::optional<StoredQueue> copy_queue(PageId page, Extent extent, std::string& list) const;
  bool apply_queue(PageId page, const Place& place, char* out) const;
  std::vector<QueueFiles::Chain> find_unused_chains();
  // These three need mutex_.
  std::shared_ptr<Slice> add(PageId first, std::shared_ptr<Slice> slice) REQUIRES_LOCK(mutex_);
  bool is_dropped(PageId page) const REQUIRES_SHARED_LOCK(mutex_) {
    return is_version_page(page) && page < versions_start_;
  }
  bool is_slice_dropped(PageId first) const REQUIRES_SHARED_LOCK(mutex_);

  io::Disk& disk_;
  const std::filesystem::path checkpoint_file_;
  const std::filesystem::path dir_;
  const PageFormat* const format_;
  ChunkPool& chunks_;
  Tally& tally_;
  std::size_t compacting_turns_ = 0;  // Used by compact() alone.
  io::Remover remover_;
  const QueueFiles queue_files_;
  std::mutex chains_mutex_;  // Held from making a chain's file until its queue names it.
  bool is_of_earlier_format_ = false;
  std::atomic<bool> needs_mending_ = false;
  std::atomic<bool> has_left_slices_out_ = false;

  // The first tree slices again, by number. They are never removed, so finding one takes no lock.
  static constexpr std::size_t kQuickSlices = 1 << 20;
  PageArray<std::atomic<Slice*>> quick_slices_{kQuickSlices};

  SpinLock long_queues_lock_;
  std::vector<PageId> long_queues_ GUARDED_BY_LOCK(long_queues_lock_);

  // Never held across I/O, so a fiber may take it.
  mutable ThreadMutex mutex_;
  Slices slices_ GUARDED_BY_LOCK(mutex_);
  Frames* frames_ GUARDED_BY_LOCK(mutex_) = nullptr;
  PageId versions_start_ GUARDED_BY_LOCK(mutex_) = kFirstVersionPage;
  Checkpoint checkpoint_ GUARDED_BY_LOCK(mutex_);
};

}  // namespace baton::pages

// A fixed range of page numbers and the one file that stores them. Thread-safe.
//
// A page is never overwritten: each write takes free blocks and changes the map in memory. A
// checkpoint stores the map's changed pages in the same way, and its file names them all.
//
// A file that has lost many pages shrinks: a checkpoint frees their blocks, the pages at the file's
// end move into those, another checkpoint frees the end, and that is cut off.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "log/disk.h"
#include "pages/block_allocator.h"
#include "pages/extent.h"
#include "pages/page_store.h"

namespace baton::pages {

// Version slices are smaller, because their space comes back a whole file at a time.
constexpr std::uint64_t pages_in_slice(PageId page) {
  return ((is_version_page(page) ? 64 : 1024) << 20) / kPageBytes;
}
constexpr PageId slice_start(PageId page) {
  return PageId{raw(page) / pages_in_slice(page) * pages_in_slice(page)};
}

class Slice {
 public:
  // Where each page of the map is stored.
  using Root = std::vector<Extent>;

  // With an empty root, the slice is new and has no file until it is written to.
  Slice(log::Disk& disk, std::filesystem::path path, PageId first, Root root);

  bool has(PageId page) const { return !find(page).is_absent(); }
  std::optional<PageId> first_stored_from(PageId page) const;
  // Returns false if the page is damaged.
  bool read(PageId page, char* out);
  void write(std::span<const PageImage> pages);
  // These are for a stored page. It becomes absent, or fails every read, until it is written again.
  void erase(PageId page);
  void spoil(PageId page);

  // One thread at a time. Makes the pages written so far durable, and keeps both them and those of
  // the checkpoint before until end_checkpoint().
  Root begin_checkpoint();
  void end_checkpoint();

  // Whether shrinking is waiting for a checkpoint.
  bool awaits_checkpoint() const;
  // Moves or cuts off a few megabytes. Returns false if there was nothing to do. One thread at a
  // time, and never between the two calls above.
  bool shrink_a_little();

 private:
  static constexpr std::size_t kEntriesPerMapPage = kPageBytes / sizeof(Extent);

  Extent find(PageId page) const;
  PageId map_page_id(std::size_t index) const;
  bool read_extent(PageId page, Extent extent, char* out);
  void load_map();
  std::vector<Extent> write_to_free_blocks(std::span<const PageImage> pages);
  void write_packed(std::span<Extent> extents, const char* packed);
  void ensure_file_has(std::uint32_t blocks);
  bool move_pages_down();
  bool cut_file();
  // These two need mutex_.
  void remap(std::size_t index, Extent extent);
  bool has_lost_many_pages() const;

  log::Disk& disk_;
  const std::filesystem::path path_;
  const PageId first_;
  Root root_;  // Used only by the checkpointing thread.

  // Never held across I/O, so a fiber may take it.
  mutable std::mutex mutex_;
  std::vector<Extent> map_;             // Guarded by mutex_. Whole map pages.
  std::vector<bool> map_page_changed_;  // Guarded by mutex_.
  BlockAllocator blocks_;               // Guarded by mutex_.
  std::uint32_t most_live_blocks_ = 0;  // Guarded by mutex_. Since it last began to shrink.
  enum class Shrinking { kNo, kMoving, kMoved } shrinking_ = Shrinking::kNo;  // Guarded by mutex_.

  std::mutex growth_mutex_;
  std::unique_ptr<log::File> file_;  // Set before any extent is in the map.
  std::uint64_t file_bytes_ = 0;     // Guarded by growth_mutex_.
};

}  // namespace baton::pages

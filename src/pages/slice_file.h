// One slice's file: room for packed pages, which are never overwritten. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "base/thread_mutex.h"
#include "io/disk.h"
#include "pages/block_allocator.h"
#include "pages/extent.h"

namespace baton::pages {

class SliceFile {
 public:
  // A new one has no file until it is written to.
  enum class Age : bool { kNew, kStored };
  SliceFile(io::Disk& disk, std::filesystem::path path, Age age);

  const std::filesystem::path& path() const { return path_; }
  // Only once something has been written.
  io::File& file() const { return *file_; }
  std::uint64_t bytes() const;
  bool is_disk_full() const { return !disk_.allows(io::DiskUse::kSlack); }
  bool can_fill_gaps() const { return can_fill_gaps_; }

  // These block. The second gives at most a page's bytes.
  std::string read(Extent extent) const { return read(extent.offset(), extent.bytes()); }
  std::string read(std::uint64_t offset, std::size_t bytes) const;
  // Chooses each extent's first sector and marks it live. They lie one after another in `packed`.
  // If it throws, none is live. With kOwnBlocks they share no block with what was written before.
  // Given their pages, in order, it tries to keep those of one run (shards.h) together.
  enum class Placing : bool { kAnywhere, kOwnBlocks };
  void write(std::span<Extent> extents, const char* packed, Placing placing = Placing::kAnywhere,
             std::span<const PageId> pages = {});
  // Cuts a few megabytes of free blocks off the end. Returns false if there are none.
  bool cut();

  // The lock is never held across I/O. A slice takes it inside its own.
  template <typename Use>
  auto with_blocks(const Use& use) const {
    const std::scoped_lock lock(blocks_mutex_);
    return use(blocks_);
  }
  std::uint32_t count_live() const { return with_blocks(std::mem_fn(&BlockAllocator::count_live)); }
  std::uint32_t limit() const { return with_blocks(std::mem_fn(&BlockAllocator::limit)); }
  // Whether so many bytes can be written with no wait. It makes the file longer if it can, unless
  // what it lacks can be taken from `spare_bytes`.
  bool make_room(std::uint64_t wanted, std::uint64_t& spare_bytes);

 private:
  void free(std::span<const Extent> extents);
  void grow_to(std::uint32_t blocks);
  void write_runs(std::span<const BlockAllocator::Run> runs, std::span<const Extent> extents,
                  const char*& packed);

  io::Disk& disk_;
  const std::filesystem::path path_;

  mutable ThreadMutex blocks_mutex_;
  mutable BlockAllocator blocks_ GUARDED_BY_LOCK(blocks_mutex_);

  mutable ThreadMutex growth_mutex_;
  std::unique_ptr<io::File> file_;  // Set before any extent is handed out.
  std::atomic<bool> can_fill_gaps_ = false;
  std::uint64_t bytes_ GUARDED_BY_LOCK(growth_mutex_) = 0;
};

}  // namespace baton::pages

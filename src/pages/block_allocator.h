// Which blocks of one slice's file are free. Not thread-safe.
//
// Invariant: a block that the last checkpoint names, or the one being committed, is never handed
// out. So no write can tear anything that recovery needs. Pages that are written together share
// blocks, and a block is free only once all of its pages are gone.
//
// A page that is rewritten alone frees less than it needs again in whole blocks. So the *gaps* that
// such pages leave, to the sector, can be handed out too. Where they cannot, the slice empties
// whole *regions* of blocks instead.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "pages/extent.h"

namespace baton::pages {

class BlockAllocator {
 public:
  BlockAllocator();

  // The file must have this many blocks before anything is written to what find_run() returned.
  std::uint32_t size() const;
  std::uint32_t count_live() const { return live_count_; }
  std::uint64_t live_bytes() const { return std::uint64_t{live_sectors_} * kSectorBytes; }

  // New blocks come from below the limit, which rises when there are too few. Lowering it to fit
  // the live blocks lets size() fall, once those above it have been freed and no longer are pinned.
  std::uint32_t limit() const { return limit_; }
  enum class Slack { kAmple, kLittle, kFewRegions };
  std::uint32_t limit_with(Slack slack) const;
  void lower_limit(Slack slack);
  // After the file could not grow: the next runs come from any gaps in the part that is in use.
  void retreat();

  // Free blocks in a row, from `least` to `most` of them. It goes on from the last run where it
  // can. Mark what is put there as live before the next call.
  struct Run {
    std::uint32_t first_sector;
    std::uint32_t end_sector;
  };
  Run find_run(std::uint32_t least, std::uint32_t most);
  // The same, but only where the file has such a run already.
  std::optional<Run> find_long_run(std::uint32_t least, std::uint32_t most);
  // A gap that fits so many sectors well, if the file is wasteful enough to look for one.
  std::optional<Run> find_gap(std::uint32_t sectors);
  void mark_live(Extent extent);
  void free(Extent extent);

  static constexpr std::uint32_t kRegionSectors = 64 * kSectorsInBlock;
  // Unused ones in regions that have a page.
  std::uint32_t count_scattered_sectors() const;
  // The blocks below `end` whose whole region is free.
  std::uint32_t count_in_empty_regions(std::uint32_t end) const;
  // For each region. One that is being filled counts as full.
  std::vector<std::uint32_t> count_live_sectors() const;
  // Nothing more is put there until the next checkpoint.
  void close_region(std::size_t region) { pinned_[region] = ~std::uint64_t{0}; }

  // The new checkpoint names every live block, and whatever is pinned next.
  void begin_checkpoint();
  void pin(Extent extent);
  // Frees the blocks that only earlier checkpoints named.
  void end_checkpoint();

 private:
  using Bits = std::vector<std::uint64_t>;
  static constexpr std::uint32_t kWordBits = 64;
  static_assert(kRegionSectors == kWordBits * kSectorsInBlock);

  static void assign(Bits& bits, std::uint32_t block, bool value);
  std::uint64_t taken(std::size_t word) const { return live_[word] | pinned_[word]; }
  static bool is_set(const Bits& bits, std::uint32_t block) {
    return (bits[block / kWordBits] >> block % kWordBits & 1) != 0;
  }
  bool is_taken(std::uint32_t block) const {
    return (taken(block / kWordBits) >> block % kWordBits & 1) != 0;
  }
  bool seek_free_run(std::uint32_t blocks);
  std::uint8_t free_sectors_in(std::uint32_t block) const;
  std::optional<Run> find_gap_from(std::uint32_t first_block, std::uint32_t sectors) const;
  bool has_enough_free() const;
  void set_live(std::uint32_t block, std::uint8_t sectors);
  void raise_limit(std::uint32_t blocks);

  std::vector<std::uint8_t> sectors_;  // For each block, a bit for each that is live.
  Bits live_;
  Bits pinned_;
  Bits newest_checkpoint_;
  // Blocks with a sector that is not live, but that the newest checkpoint, or any, may name.
  Bits vacated_since_newest_;
  Bits vacated_;
  std::uint32_t cursor_ = 0;
  std::uint32_t gap_cursor_ = 0;
  std::uint32_t no_gap_fits_ = UINT32_MAX;  // So many sectors, until the next checkpoint.
  std::uint32_t no_run_fits_ = UINT32_MAX;  // So many blocks, until then or until the file grows.
  std::uint32_t live_sectors_ = 0;
  std::uint32_t limit_ = 0;  // Whole words.
  std::uint32_t live_count_ = 0;
};

}  // namespace baton::pages

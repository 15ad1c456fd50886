// Cuts the pool's memory into pieces: blocks for whole pages, and smaller ones for packed pages.
// Not thread-safe.
//
// A run is a few adjacent blocks, and is cut into pieces of one size. The longer it is, the more
// sizes divide it, and the less a piece wastes: a run of one block has only 4,184 and 5,576 bytes
// to offer a leaf of 4,225, and a run of sixteen has 4,264.
//
// Memory is never unmapped, so a reader that follows a stale pointer to a piece reads garbage and
// no worse. Freed pieces leave holes, which new ones fill first. When too many are left, moving
// pieces into them empties whole runs.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/cpu.h"
#include "pages/page.h"

namespace baton::pages {

inline constexpr std::size_t kMostListedBytes = 6 * kCacheLineBytes;

// The memory of a whole page with its list of changes. The stride is an odd number of cache lines,
// which spreads page headers over every cache set.
struct alignas(kCacheLineBytes) Block {
  std::array<char, kCacheLineBytes> ends_with_label;
  std::array<char, kPageBytes + kMostListedBytes> bytes;
};
static_assert(sizeof(Block) / kCacheLineBytes % 2 == 1);

class Pieces {
 public:
  // Comes just before each piece.
  struct Label {
    std::uint32_t owner;  // The frame's index.
    std::uint32_t bytes;  // As many as were asked for.
  };
  // Blocks that can never move have runs of their own, or they would keep others from emptying.
  enum class Size : std::uint8_t { kBlock, kLastingBlock };
  using RunIndex = std::uint32_t;

  // How long runs should be in a pool of so many blocks. Each size wastes half a run on average.
  static std::size_t blocks_in_run_for(std::size_t blocks);

  Pieces(char* memory, std::size_t runs, std::size_t blocks_in_run);

  // Any thread may call these four.
  // The least size that has room for so many bytes, up to a page's.
  Size size_for(std::size_t bytes) const;
  // How many bytes a piece of that size has.
  std::size_t room_in(Size size) const { return classes_[raw(size)].stride - sizeof(Label); }
  // Those in use that are not blocks.
  std::size_t count() const { return count_.load(std::memory_order_relaxed); }
  // The memory of as many holes as could be made into free runs.
  std::size_t blocks_in_holes() const {
    return runs_in_holes_.load(std::memory_order_relaxed) * blocks_in_run_;
  }

  // How many pieces take() can give.
  std::size_t holes(Size size) const { return classes_[raw(size)].holes; }
  // Null if there is no hole for it.
  char* take(Size size, Label label);
  // Makes such holes of a free run.
  void cut(RunIndex index, Size size);
  // Returns the piece's run if that is now free.
  std::optional<RunIndex> give_back(char* piece);

  // ---- Emptying a run: close it, move its pieces, and reopen it ----

  // One whose pieces all fit the holes of others. There must be blocks_in_holes().
  RunIndex choose_to_empty() const;
  // Keeps new pieces out of it. Returns false if it is free, closed already or cannot be emptied.
  bool try_close(RunIndex index);
  Size size_of(RunIndex index) const { return runs_[index].size; }
  // The closed run's first piece in use after that one, which may be null. Null if there is none.
  char* next_in_use(RunIndex index, const char* after) const;
  // Returns whether it is empty, and so free.
  bool reopen(RunIndex index);

 private:
  static constexpr RunIndex kNoRun = UINT32_MAX;
  // A hole's label has this owner, and the next hole in place of its bytes.
  static constexpr std::uint32_t kNoOwner = UINT32_MAX;
  static constexpr std::uint16_t kNoHole = UINT16_MAX;

  struct Run {
    enum class State : std::uint8_t { kFree, kOpen, kClosed };
    RunIndex earlier = kNoRun;  // Among the open ones of its size that have a hole.
    RunIndex later = kNoRun;
    std::uint16_t in_use = 0;
    std::uint16_t labelled = 0;  // Later pieces have never been used.
    std::uint16_t first_hole = kNoHole;
    Size size{};
    State state = State::kFree;
  };
  // Holes are filled from the first run, and pieces are moved from the last.
  struct SizeClass {
    std::uint32_t stride = 0;
    std::uint32_t pieces_in_run = 0;
    RunIndex first = kNoRun;
    RunIndex last = kNoRun;
    std::size_t holes = 0;  // Of open runs.
  };

  char* piece_at(RunIndex index, std::size_t number) const;
  std::size_t holes_in(const Run& run) const {
    return classes_[raw(run.size)].pieces_in_run - run.in_use;
  }
  std::size_t runs_in_holes_of(Size size) const;
  void add_holes(Size size, std::ptrdiff_t holes);
  void add_to_count(Size size, int pieces);
  void offer_holes(RunIndex index);
  void withdraw_holes(RunIndex index);
  void link(RunIndex index);
  void unlink(RunIndex index);

  char* const memory_;
  const std::size_t blocks_in_run_;
  std::vector<Run> runs_;
  std::vector<SizeClass> classes_;
  std::array<Size, kPageBytes / sizeof(Label) + 1> size_by_labels_;
  std::atomic<std::size_t> count_ = 0;
  std::atomic<std::size_t> runs_in_holes_ = 0;
};

}  // namespace baton::pages

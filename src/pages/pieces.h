// Cuts the pool's blocks into pieces of one size each, for packed pages. Not thread-safe.
//
// Memory is never unmapped, so a reader that follows a stale pointer to a piece reads garbage and
// no worse. Freed pieces leave holes, which new ones fill first. When too many are left, moving
// pieces into them empties whole blocks.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <span>

#include "base/cpu.h"
#include "pages/page.h"

namespace baton::pages {

inline constexpr std::size_t kMostListedBytes = 6 * kCacheLineBytes;

// Holds a whole page with its list of changes, or else pieces. The stride is an odd number of cache
// lines, which spreads page headers over every cache set.
struct alignas(kCacheLineBytes) Block {
  std::uint64_t free_pieces = 0;
  Block* earlier = nullptr;  // Among those of its size with a free piece.
  Block* later = nullptr;
  std::uint8_t size = 0;
  bool is_cut = false;
  alignas(kCacheLineBytes) std::array<char, kPageBytes + kMostListedBytes> bytes;
};
static_assert(sizeof(Block) / kCacheLineBytes % 2 == 1);

class Pieces {
 public:
  // Comes just before each piece.
  struct Label {
    std::uint32_t owner;  // The frame's index.
    std::uint32_t bytes;  // As many as were asked for.
  };

  // How many bytes a piece has if it was taken for so many.
  static std::size_t room_for(std::size_t bytes);

  // Null if there is no hole for it.
  char* take(Label label);
  // Makes such holes of a free block.
  void cut(Block& block, std::size_t bytes);
  // Returns whether that was the block's last piece. It is then whole again.
  bool give_back(Block& block, const char* piece);

  // A piece whose move into a hole would help to empty a block, or null.
  char* choose_to_move();

  // Any thread may ask.
  std::size_t count() const { return count_.load(std::memory_order_relaxed); }
  // Of the holes, as many as could be made into whole blocks.
  std::size_t blocks_in_holes() const;

 private:
  static constexpr std::array<std::uint8_t, 21> kPiecesInBlock{
      64, 52, 43, 36, 30, 25, 21, 18, 15, 13, 11, 10, 9, 8, 7, 6, 5, 4, 3, 2, 1};

  // Holes are filled from the first block, and pieces are moved from the last.
  struct Size {
    Block* first = nullptr;
    Block* last = nullptr;
    std::size_t holes = 0;
  };

  static constexpr std::size_t stride(std::size_t size) {
    return sizeof(Block::bytes) / kPiecesInBlock[size] / sizeof(Label) * sizeof(Label);
  }
  static std::uint64_t all_pieces(std::size_t size) {
    return ~std::uint64_t{0} >> (64 - kPiecesInBlock[size]);
  }
  static std::size_t size_for(std::size_t bytes);
  void link(Block& block);
  void unlink(Block& block);

  std::array<Size, kPiecesInBlock.size()> sizes_;
  std::atomic<std::size_t> count_ = 0;
};

}  // namespace baton::pages

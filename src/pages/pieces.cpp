#include "pages/pieces.h"

#include <bit>

#include "base/check.h"

namespace baton::pages {

std::size_t Pieces::size_for(std::size_t bytes) {
  static constexpr auto kSizeByLabels = [] {
    std::array<std::uint8_t, stride(kPiecesInBlock.size() - 1) / sizeof(Label)> sizes;
    for (std::size_t labels = 0, size = 0; labels < sizes.size(); ++labels) {
      size += stride(size) <= labels * sizeof(Label) ? 1 : 0;
      sizes[labels] = size;
    }
    return sizes;
  }();
  const std::size_t labels = (bytes + sizeof(Label) - 1) / sizeof(Label);
  CHECK(labels < kSizeByLabels.size(), "a piece of {} bytes does not fit a block", bytes);
  return kSizeByLabels[labels];
}

std::size_t Pieces::room_for(std::size_t bytes) { return stride(size_for(bytes)) - sizeof(Label); }

void Pieces::link(Block& block) {
  Size& size = sizes_[block.size];
  block.earlier = nullptr;
  block.later = size.first;
  (size.first != nullptr ? size.first->earlier : size.last) = &block;
  size.first = &block;
}

void Pieces::unlink(Block& block) {
  Size& size = sizes_[block.size];
  (block.earlier != nullptr ? block.earlier->later : size.first) = block.later;
  (block.later != nullptr ? block.later->earlier : size.last) = block.earlier;
}

char* Pieces::take(Label label) {
  Size& size = sizes_[size_for(label.bytes)];
  Block* block = size.first;
  if (block == nullptr) {
    return nullptr;
  }
  char* start = &block->bytes[std::countr_zero(block->free_pieces) * stride(block->size)];
  block->free_pieces &= block->free_pieces - 1;
  if (block->free_pieces == 0) {
    unlink(*block);
  }
  --size.holes;
  ++count_;
  store(start, label);
  return start + sizeof label;
}

void Pieces::cut(Block& block, std::size_t bytes) {
  block.is_cut = true;
  block.size = size_for(bytes);
  block.free_pieces = all_pieces(block.size);
  sizes_[block.size].holes += kPiecesInBlock[block.size];
  link(block);
}

bool Pieces::give_back(Block& block, const char* piece) {
  if (block.free_pieces == 0) {
    link(block);
  }
  block.free_pieces |= std::uint64_t{1} << (piece - block.bytes.data()) / stride(block.size);
  ++sizes_[block.size].holes;
  --count_;
  if (block.free_pieces != all_pieces(block.size)) {
    return false;
  }
  unlink(block);
  sizes_[block.size].holes -= kPiecesInBlock[block.size];
  block.is_cut = false;
  return true;
}

std::size_t Pieces::blocks_in_holes() const {
  std::size_t blocks = 0;
  for (std::size_t size = 0; size < sizes_.size(); ++size) {
    blocks += sizes_[size].holes / kPiecesInBlock[size];
  }
  return blocks;
}

// With a block's worth of holes, those outside any one block can take all its pieces.
char* Pieces::choose_to_move() {
  std::size_t best = 0;
  const auto blocks = [this](std::size_t size) {
    return sizes_[size].holes / kPiecesInBlock[size];
  };
  for (std::size_t size = 1; size < sizes_.size(); ++size) {
    best = blocks(size) > blocks(best) ? size : best;
  }
  if (blocks(best) == 0) {
    return nullptr;
  }
  Block& block = *sizes_[best].last;
  return &block.bytes[std::countr_one(block.free_pieces) * stride(best) + sizeof(Label)];
}

}  // namespace baton::pages

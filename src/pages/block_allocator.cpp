#include "pages/block_allocator.h"

#include <algorithm>
#include <bit>

namespace baton::pages {
namespace {

constexpr Extent kFileHeader{.first_block = 0, .blocks = 1};

// A file grows until this share of it is free, since a full one has only scattered holes.
constexpr std::uint32_t kSlackDivisor = 16;
constexpr std::uint32_t kMostGrowthBlocks = 2048;

}  // namespace

BlockAllocator::BlockAllocator() { mark_live(kFileHeader); }

void BlockAllocator::assign(Bits& bits, Extent extent, bool value) {
  for (std::uint32_t each = 0; each < extent.blocks; ++each) {
    const std::uint32_t block = extent.first_block + each;
    const std::uint64_t bit = std::uint64_t{1} << block % kWordBits;
    std::uint64_t& word = bits[block / kWordBits];
    word = value ? word | bit : word & ~bit;
  }
}

void BlockAllocator::grow_to(std::uint32_t blocks) {
  const std::size_t words = (std::max(blocks, size()) + kWordBits - 1) / kWordBits;
  for (Bits* bits : {&live_, &pinned_, &newest_checkpoint_}) {
    bits->resize(words);
  }
}

bool BlockAllocator::seek_free_run(std::uint32_t blocks) {
  for (std::uint32_t block = cursor_; block < size();) {
    const std::uint64_t ahead = taken(block / kWordBits) >> block % kWordBits;
    if ((ahead & 1) != 0) {
      block += std::countr_one(ahead);
      cursor_ = block;
    } else if (++block - cursor_ == blocks) {
      return true;
    }
  }
  return false;
}

std::uint32_t BlockAllocator::count_free() const {
  std::uint32_t count = 0;
  for (std::size_t word = 0; word < live_.size(); ++word) {
    count += std::popcount(~taken(word));
  }
  return count;
}

std::uint32_t BlockAllocator::allocate(std::uint32_t blocks) {
  bool found = seek_free_run(blocks);
  if (!found && count_free() > size() / kSlackDivisor) {
    cursor_ = 0;
    found = seek_free_run(blocks);
  }
  if (!found) {
    grow_to(size() + std::clamp(size() / kSlackDivisor, kWordBits, kMostGrowthBlocks));
  }
  const Extent extent{.first_block = cursor_, .blocks = blocks};
  assign(live_, extent, true);
  cursor_ += blocks;
  return extent.first_block;
}

void BlockAllocator::mark_live(Extent extent) {
  grow_to(extent.first_block + extent.blocks);
  assign(live_, extent, true);
}

void BlockAllocator::free(Extent extent) { assign(live_, extent, false); }

void BlockAllocator::begin_checkpoint() {
  newest_checkpoint_ = live_;
  std::ranges::transform(pinned_, live_, pinned_.begin(), std::bit_or());
}

void BlockAllocator::pin(Extent extent) {
  grow_to(extent.first_block + extent.blocks);
  assign(pinned_, extent, true);
  assign(newest_checkpoint_, extent, true);
}

void BlockAllocator::end_checkpoint() { pinned_ = newest_checkpoint_; }

}  // namespace baton::pages

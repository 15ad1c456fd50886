#include "pages/block_allocator.h"

#include <algorithm>
#include <bit>

namespace baton::pages {
namespace {

constexpr Extent kFileHeader{.first_sector = 0, .sectors = kSectorsInBlock};

// A file grows until this share of it is free, since a full one has only scattered holes.
constexpr std::uint32_t kSlackDivisor = 16;
constexpr std::uint32_t kMostGrowthBlocks = 2048;

}  // namespace

BlockAllocator::BlockAllocator() { mark_live(kFileHeader); }

void BlockAllocator::assign(Bits& bits, std::uint32_t block, bool value) {
  const std::uint64_t bit = std::uint64_t{1} << block % kWordBits;
  std::uint64_t& word = bits[block / kWordBits];
  word = value ? word | bit : word & ~bit;
}

std::uint32_t BlockAllocator::size() const {
  std::size_t words = live_.size();
  while (words * kWordBits > limit_ && taken(words - 1) == 0) {
    --words;
  }
  return words * kWordBits;
}

void BlockAllocator::raise_limit(std::uint32_t blocks) {
  const std::size_t words = (std::max(blocks, limit_) + kWordBits - 1) / kWordBits;
  limit_ = words * kWordBits;
  for (Bits* bits : {&live_, &pinned_, &newest_checkpoint_}) {
    bits->resize(std::max(bits->size(), words));
  }
  pages_.resize(live_.size() * kWordBits);
}

void BlockAllocator::lower_limit(Slack slack) {
  const std::uint32_t usual = live_count_ / kSlackDivisor;
  const std::uint32_t wanted = live_count_ + (slack == Slack::kAmple ? 2 * usual : usual / 4);
  limit_ = std::min(limit_, (wanted / kWordBits + 1) * kWordBits);
  cursor_ = 0;
}

void BlockAllocator::retreat() {
  while (taken(limit_ / kWordBits - 1) == 0) {
    limit_ -= kWordBits;
  }
  cursor_ = 0;
}

bool BlockAllocator::seek_free_run(std::uint32_t blocks) {
  for (std::uint32_t block = cursor_; block < limit_;) {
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
  for (std::size_t word = 0; word < limit_ / kWordBits; ++word) {
    count += std::popcount(~taken(word));
  }
  return count;
}

BlockAllocator::Run BlockAllocator::find_run(std::uint32_t least, std::uint32_t most) {
  bool found = seek_free_run(least);
  if (!found && count_free() > limit_ / kSlackDivisor) {
    cursor_ = 0;
    found = seek_free_run(least);
  }
  for (; !found; found = seek_free_run(least)) {
    raise_limit(limit_ + std::clamp(limit_ / kSlackDivisor, kWordBits, kMostGrowthBlocks));
  }
  Run run{cursor_, least};
  while (run.blocks < most && run.first + run.blocks < limit_ &&
         !is_taken(run.first + run.blocks)) {
    ++run.blocks;
  }
  return run;
}

void BlockAllocator::mark_live(Extent extent) {
  if (extent.end_block() > limit_) {
    raise_limit(extent.end_block());
  }
  for (std::uint32_t block = extent.first_block(); block < extent.end_block(); ++block) {
    live_count_ += pages_[block]++ == 0 ? 1 : 0;
    assign(live_, block, true);
  }
}

void BlockAllocator::free(Extent extent) {
  for (std::uint32_t block = extent.first_block(); block < extent.end_block(); ++block) {
    if (--pages_[block] == 0) {
      assign(live_, block, false);
      --live_count_;
    }
  }
}

void BlockAllocator::begin_checkpoint() {
  newest_checkpoint_ = live_;
  std::ranges::transform(pinned_, live_, pinned_.begin(), std::bit_or());
}

void BlockAllocator::pin(Extent extent) {
  if (extent.end_block() > live_.size() * kWordBits) {
    raise_limit(extent.end_block());
  }
  for (std::uint32_t block = extent.first_block(); block < extent.end_block(); ++block) {
    assign(pinned_, block, true);
    assign(newest_checkpoint_, block, true);
  }
}

void BlockAllocator::end_checkpoint() { pinned_ = newest_checkpoint_; }

}  // namespace baton::pages

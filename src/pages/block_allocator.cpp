#include "pages/block_allocator.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace baton::pages {
namespace {

constexpr Extent kFileHeader{.first_sector = 0, .sectors = kSectorsInBlock};

// A file grows until this share of it is free, since a full one has only scattered holes.
constexpr std::uint32_t kSlackDivisor = 16;
constexpr std::uint32_t kMostGrowthBlocks = 2048;
// Gaps are filled once more than the slack is not live. A file that only grows stays below that.
constexpr std::uint32_t kLeastWastedSectors = 128 * kSectorsInBlock;
// So far past a gap that fits, the search for a better one ends.
constexpr std::uint32_t kBlocksCompared = 512;
constexpr std::uint32_t kLongestGapSectors = 64 * kSectorsInBlock;

static_assert(kSectorsInBlock == 8);
std::uint8_t sectors_of(Extent extent, std::uint32_t block) {
  const std::uint64_t all = ((std::uint64_t{1} << extent.sectors) - 1)
                            << extent.first_sector % kSectorsInBlock;
  return all >> (block - extent.first_block()) * kSectorsInBlock;
}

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
  no_run_fits_ = UINT32_MAX;
  for (Bits* bits : {&live_, &pinned_, &newest_checkpoint_, &vacated_since_newest_, &vacated_}) {
    bits->resize(std::max(bits->size(), words));
  }
  sectors_.resize(live_.size() * kWordBits);
}

std::uint32_t BlockAllocator::limit_with(Slack slack) const {
  const std::uint32_t usual = live_count_ / kSlackDivisor;
  const std::uint32_t used = slack == Slack::kFewRegions
                                 ? (live_sectors_ + count_scattered_sectors()) / kSectorsInBlock
                                 : live_count_;
  const std::uint32_t wanted = used + (slack == Slack::kAmple ? 2 * usual : usual / 4);
  return (wanted / kWordBits + 1) * kWordBits;
}

void BlockAllocator::lower_limit(Slack slack) {
  limit_ = std::min(limit_, limit_with(slack));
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

std::uint32_t BlockAllocator::count_in_empty_regions(std::uint32_t end) const {
  std::uint32_t count = 0;
  for (std::size_t word = 0; word < end / kWordBits; ++word) {
    count += word >= live_.size() || taken(word) == 0 ? kWordBits : 0;
  }
  return count;
}

// Many scattered blocks are of no use, but every one in an empty region is.
bool BlockAllocator::has_enough_free() const {
  std::uint32_t count = 0;
  for (std::size_t word = 0; word < limit_ / kWordBits; ++word) {
    count += std::popcount(~taken(word));
  }
  return count > limit_ / kSlackDivisor ||
         count_in_empty_regions(limit_) > limit_ / kSlackDivisor / kSlackDivisor;
}

std::uint32_t BlockAllocator::count_scattered_sectors() const {
  return (live_.size() - std::ranges::count(live_, 0)) * kRegionSectors - live_sectors_;
}

std::vector<std::uint32_t> BlockAllocator::count_live_sectors() const {
  std::vector<std::uint32_t> counts(live_.size());
  for (std::size_t block = 0; block < sectors_.size(); block += sizeof(std::uint64_t)) {
    counts[block / kWordBits] +=
        std::popcount(load<std::uint64_t>(reinterpret_cast<const char*>(&sectors_[block])));
  }
  for (const std::size_t region : {cursor_ / kWordBits, cursor_ / kWordBits + 1}) {
    if (region < counts.size()) {
      counts[region] = kRegionSectors;
    }
  }
  return counts;
}

BlockAllocator::Run BlockAllocator::find_run(std::uint32_t least, std::uint32_t most) {
  bool found = seek_free_run(least);
  if (!found && has_enough_free()) {
    cursor_ = 0;
    found = seek_free_run(least);
  }
  for (; !found; found = seek_free_run(least)) {
    raise_limit(limit_ + std::clamp(limit_ / kSlackDivisor / 4, kWordBits, kMostGrowthBlocks));
  }
  std::uint32_t end = cursor_ + least;
  while (end < std::min(cursor_ + most, limit_) && !is_taken(end)) {
    ++end;
  }
  return {cursor_ * kSectorsInBlock, end * kSectorsInBlock};
}

std::optional<BlockAllocator::Run> BlockAllocator::find_long_run(std::uint32_t least,
                                                                 std::uint32_t most) {
  if (least >= no_run_fits_) {
    return std::nullopt;
  }
  const std::uint32_t before = cursor_;
  for (const std::uint32_t start : {before, 0U}) {
    cursor_ = start;
    if (seek_free_run(least)) {
      return find_run(least, most);
    }
  }
  cursor_ = before;
  no_run_fits_ = least;
  return std::nullopt;
}

std::uint8_t BlockAllocator::free_sectors_in(std::uint32_t block) const {
  const std::uint8_t free = ~sectors_[block];
  return free == 0 || is_set(sectors_[block] == 0 ? pinned_ : vacated_, block) ? 0 : free;
}

std::optional<BlockAllocator::Run> BlockAllocator::find_gap_from(std::uint32_t first_block,
                                                                 std::uint32_t sectors) const {
  std::optional<Run> best;
  std::uint32_t end_block = limit_;
  Run gap{0, 0};
  const auto consider_gap = [&] {
    const std::uint32_t length = gap.end_sector - gap.first_sector;
    if (length >= sectors && (!best || length < best->end_sector - best->first_sector)) {
      best = gap;
      end_block = std::min(
          end_block, gap.end_sector / kSectorsInBlock + (length > sectors ? kBlocksCompared : 0));
    }
  };
  for (std::uint32_t block = first_block; block < end_block; ++block) {
    for (unsigned free = free_sectors_in(block); free != 0; free &= free + (free & -free)) {
      const int skipped = std::countr_zero(free);
      const std::uint32_t start = block * kSectorsInBlock + skipped;
      if (start != gap.end_sector || start - gap.first_sector >= kLongestGapSectors) {
        consider_gap();
        gap.first_sector = start;
      }
      gap.end_sector = start + std::countr_one(free >> skipped);
    }
  }
  consider_gap();
  return best;
}

std::optional<BlockAllocator::Run> BlockAllocator::find_gap(std::uint32_t sectors) {
  const std::uint32_t all = limit_ * kSectorsInBlock;
  if (sectors >= no_gap_fits_ ||
      all < live_sectors_ + std::max(all / kSlackDivisor, kLeastWastedSectors)) {
    return std::nullopt;
  }
  std::optional<Run> gap = find_gap_from(gap_cursor_, sectors);
  gap = gap ? gap : find_gap_from(0, sectors);
  if (gap) {
    gap_cursor_ = gap->end_sector / kSectorsInBlock;
  } else {
    no_gap_fits_ = sectors;
  }
  return gap;
}

void BlockAllocator::mark_live(Extent extent) {
  if (extent.end_block() > limit_) {
    raise_limit(extent.end_block());
  }
  for (std::uint32_t block = extent.first_block(); block < extent.end_block(); ++block) {
    set_live(block, sectors_[block] | sectors_of(extent, block));
  }
}

void BlockAllocator::free(Extent extent) {
  for (std::uint32_t block = extent.first_block(); block < extent.end_block(); ++block) {
    set_live(block, sectors_[block] & ~sectors_of(extent, block));
    assign(vacated_, block, true);
    assign(vacated_since_newest_, block, true);
  }
}

void BlockAllocator::set_live(std::uint32_t block, std::uint8_t sectors) {
  const std::uint8_t before = std::exchange(sectors_[block], sectors);
  live_sectors_ += std::popcount(sectors) - std::popcount(before);
  live_count_ += (sectors != 0 ? 1 : 0) - (before != 0 ? 1 : 0);
  assign(live_, block, sectors != 0);
}

void BlockAllocator::begin_checkpoint() {
  newest_checkpoint_ = live_;
  std::ranges::fill(vacated_since_newest_, 0);
  std::ranges::transform(pinned_, live_, pinned_.begin(), std::bit_or());
}

void BlockAllocator::pin(Extent extent) {
  if (extent.end_block() > live_.size() * kWordBits) {
    raise_limit(extent.end_block());
  }
  for (std::uint32_t block = extent.first_block(); block < extent.end_block(); ++block) {
    for (Bits* bits : {&pinned_, &newest_checkpoint_, &vacated_, &vacated_since_newest_}) {
      assign(*bits, block, true);
    }
  }
}

void BlockAllocator::end_checkpoint() {
  pinned_ = newest_checkpoint_;
  vacated_ = vacated_since_newest_;
  no_gap_fits_ = no_run_fits_ = UINT32_MAX;
}

}  // namespace baton::pages

#include "pages/chunk_pool.h"

#include <algorithm>
#include <mutex>
#include <utility>

namespace baton::pages {
namespace {

// With this much for each page, one is written for about every fifteenth change. More would gain
// little, and leave less to cache.
constexpr std::uint64_t kWantedBytesForAPage = 256;
// They may have up to a quarter of the pool in any case, if the pages would fit the rest.
constexpr std::size_t kPackedPagesInBlock = 4;
constexpr std::size_t kSlabsOfSmallPool = 256;
// While the limit falls, a few threads merge, and replay does not pause.
constexpr double kFullnessInFall = 0.945;
// Fewer extra slabs than this share of the others are not worth emptying.
constexpr std::size_t kSlackDivisor = 16;
// As many as a ChunkId can name: 512 GiB.
constexpr std::size_t kMostSlabs = UINT32_MAX / (kPageBytes / sizeof(Chunk));

}  // namespace

ChunkPool::ChunkPool(Frames* frames)
    : frames_(frames),
      most_slabs_(frames == nullptr ? 0 : std::min(frames->capacity(), kMostSlabs) / 2),
      allowed_slabs_(most_slabs_ / 2),
      slab_memory_(kMostSlabs * sizeof(Chunk*)),
      slabs_(reinterpret_cast<Chunk**>(slab_memory_.data())) {}

void ChunkPool::fit_to(std::uint64_t stored_pages, Recovering recovering) {
  const std::size_t half = std::min(most_slabs_, (frames_->capacity() - frames_->ceded()) / 2);
  const std::size_t most = half - left_to_filters_;
  const std::size_t unwanted = 2 * most - std::min(2 * most, stored_pages / kPackedPagesInBlock);
  const std::size_t least = std::min(most / 2, std::max({unwanted, most / 8, kSlabsOfSmallPool}));
  const std::size_t usual =
      std::clamp<std::size_t>(stored_pages * kWantedBytesForAPage / kPageBytes, least, most);
  bytes_for_a_page_ = stored_pages == 0 ? 0 : usual * kPageBytes / stored_pages;
  const std::scoped_lock lock(lock_);
  if (first_extra_slab_ == kNoExtraSlabs) {
    first_extra_slab_ = usual + usual / kSlackDivisor;
    used_extra_ = (count_slabs() - std::min(count_slabs(), first_extra_slab_)) * kChunksInSlab;
    for (ChunkId unsorted = std::exchange(free_, ChunkId::kNone); unsorted != ChunkId::kNone;) {
      move_to_free_list(unsorted);
    }
  }
  const auto in_use =
      static_cast<std::size_t>(static_cast<double>(used_bytes()) / kFullnessInFall) / kPageBytes;
  allowed_slabs_ = recovering == Recovering::kYes
                       ? half
                       : std::clamp(std::min(in_use, allowed_slabs_.load()), usual, half);
}

// Journals are written one after another, so together they may have more than the queues ever had.
std::size_t ChunkPool::most_loaded_bytes() const {
  constexpr std::size_t kLeastSlackBytes = 4 << 20;
  const std::size_t share = most_slabs_ * kPageBytes;
  return frames_ == nullptr ? SIZE_MAX : share + std::max(share / 16, kLeastSlackBytes);
}

bool ChunkPool::is_short_of_memory() const {
  return bytes_for_a_page() < kWantedBytesForAPage * 7 / 8;
}

std::size_t ChunkPool::limit_bytes() const {
  return std::max<std::size_t>(allowed_slabs_.load(std::memory_order_relaxed), 1) * kPageBytes;
}

double ChunkPool::fullness() const {
  return static_cast<double>(used_bytes()) / static_cast<double>(limit_bytes());
}

std::size_t ChunkPool::add_slab(Frame* frame) {
  const std::size_t slab = count_slabs();
  slabs_[slab] = frame != nullptr ? reinterpret_cast<Chunk*>(borrowed_.emplace_back(frame)->data())
                                  : forced_.emplace_back().data();
  return slab;
}

ChunkId ChunkPool::link_slab(std::size_t slab, ChunkId older) const {
  for (std::uint32_t index = kChunksInSlab; index-- > 0;) {
    slabs_[slab][index].older = std::exchange(older, ChunkId(slab * kChunksInSlab + index + 1));
  }
  return older;
}

ChunkId ChunkPool::take_slab() {
  Frame* frame = most_slabs_ > 0 ? frames_->try_take_free(Frames::Take::kLasting) : nullptr;
  std::unique_lock lock(lock_);
  if (frame != nullptr && borrowed_.size() >= most_slabs_) {
    frames_->give_back(*std::exchange(frame, nullptr));
  }
  const std::size_t slab = add_slab(frame);
  used_ += kChunksInSlab;
  used_extra_ += slab < first_extra_slab_ ? 0 : kChunksInSlab;
  lock.unlock();
  return link_slab(slab, ChunkId::kNone);
}

bool ChunkPool::grow(ChunkId& newest, std::size_t count, Force force) {
  std::unique_lock lock(lock_);
  const std::size_t before = used_.load(std::memory_order_relaxed);
  bool fits = force == Force::kYes || before + count <= allowed_slabs_ * kChunksInSlab;
  while (fits && before + count > count_slabs() * kChunksInSlab) {
    Frame* frame =
        borrowed_.size() < most_slabs_ ? frames_->try_take_free(Frames::Take::kLasting) : nullptr;
    fits = frame != nullptr || force == Force::kYes;
    ChunkId& list = count_slabs() < first_extra_slab_ ? free_ : free_extra_;
    list = fits ? link_slab(add_slab(frame), list) : list;
  }
  for (std::size_t each = 0; fits && each < count; ++each) {
    used_extra_ += free_ == ChunkId::kNone ? 1 : 0;
    ChunkId& list = free_ == ChunkId::kNone ? free_extra_ : free_;
    const ChunkId taken = list;
    list = std::exchange((*this)[taken].older, std::exchange(newest, taken));
  }
  used_.store(before + (fits ? count : 0), std::memory_order_relaxed);
  lock.unlock();
  if (before == 0 || fullness() > kMergingDue) {
    doorbell.ring();
  }
  return fits;
}

void ChunkPool::free(ChunkId& newest, std::size_t count) {
  if (count == 0) {
    return;
  }
  const std::scoped_lock lock(lock_);
  for (std::size_t each = 0; each < count; ++each) {
    move_to_free_list(newest);
  }
  used_.store(used_.load(std::memory_order_relaxed) - count, std::memory_order_relaxed);
}

void ChunkPool::move_to_free_list(ChunkId& first) {
  const bool is_extra = (raw(first) - 1) / kChunksInSlab >= first_extra_slab_;
  used_extra_ -= is_extra ? 1 : 0;
  const ChunkId freed = first;
  first = std::exchange((*this)[freed].older, std::exchange(is_extra ? free_extra_ : free_, freed));
}

bool ChunkPool::wants_extra_chunks_back() const {
  const std::scoped_lock lock(lock_);
  const std::size_t others = first_extra_slab_;
  return count_slabs() > others && count_slabs() - others > others / kSlackDivisor &&
         allowed_slabs_ <= others && used_bytes() <= allowed_slabs_ * kPageBytes;
}

void ChunkPool::shrink() {
  const std::scoped_lock lock(lock_);
  if (used_bytes() == 0) {
    for (Frame* frame : std::exchange(borrowed_, {})) {
      frames_->give_back(*frame);
    }
    forced_.clear();
    free_ = free_extra_ = ChunkId::kNone;
  } else if (used_extra_ == 0 && allowed_slabs_ <= first_extra_slab_) {
    while (count_slabs() > first_extra_slab_) {
      if (!forced_.empty() && slabs_[count_slabs() - 1] == forced_.back().data()) {
        forced_.pop_back();
      } else {
        frames_->give_back(*borrowed_.back());
        borrowed_.pop_back();
      }
    }
    free_extra_ = ChunkId::kNone;
  }
}

}  // namespace baton::pages

#include "pages/frames.h"

#include <algorithm>
#include <bit>
#include <mutex>
#include <new>

#include "runtime/residence.h"

namespace baton::pages {
namespace {

// An optimistic reader can follow a torn offset past its page before it finds out.
constexpr std::size_t kOverrunBytes = 128 << 10;

constexpr std::size_t kShareKeptDivisor = 32;
constexpr std::size_t kMostKeptFrames = 256;

constexpr std::size_t kWarmStepBytes = 2 << 20;
constexpr std::size_t kMostWarmAheadBytes = 16 << 20;

}  // namespace

Frames::Frames(std::size_t capacity)
    : capacity_(capacity),
      kept_(std::min(capacity / kShareKeptDivisor, kMostKeptFrames)),
      bucket_mask_(std::bit_ceil(capacity) - 1),
      frame_memory_(capacity * sizeof(Frame) + kOverrunBytes, io::Mapping::HugePages::kYes),
      bucket_memory_((bucket_mask_ + 1) * sizeof(std::atomic<Frame*>),
                     io::Mapping::HugePages::kYes),
      frames_(reinterpret_cast<Frame*>(frame_memory_.data())),
      buckets_(reinterpret_cast<std::atomic<Frame*>*>(bucket_memory_.data())),
      free_count_(capacity) {
  free_.reserve(capacity);
  // Nothing else may settle in the memory that the cache will want.
  runtime::residence::adjust_ordinary(-static_cast<std::int64_t>(frame_memory_.size()));
}

Frames::~Frames() {
  runtime::residence::adjust_ordinary(static_cast<std::int64_t>(frame_memory_.size() - warm_));
}

SpinLock& Frames::bucket_lock(PageId page) {
  return bucket_locks_[bucket_index(page) % bucket_locks_.size()];
}

// The link that points to the page's frame, or the null one that ends its bucket.
std::atomic<Frame*>& Frames::link_to(PageId page) {
  std::atomic<Frame*>* link = &bucket(page);
  while (link->load() != nullptr && link->load()->page.load() != page) {
    link = &link->load()->next;
  }
  return *link;
}

Frame* Frames::find(PageId page) {
  const std::scoped_lock lock(bucket_lock(page));
  return link_to(page).load();
}

bool Frames::insert(Frame& frame, PageId page) {
  const std::scoped_lock lock(bucket_lock(page));
  std::atomic<Frame*>& link = link_to(page);
  if (link.load() != nullptr) {
    return false;
  }
  frame.page.store(page);
  frame.next.store(nullptr);
  link.store(&frame);
  return true;
}

void Frames::remove(Frame& frame) {
  if (const PageId page = frame.page.load(); page != kNoPage) {
    const std::scoped_lock lock(bucket_lock(page));
    link_to(page).store(frame.next.load());
    frame.page.store(kNoPage);
  }
}

Frame* Frames::try_take_free(Take take) {
  // A first touch under the lock would keep every other taker spinning for as long.
  if (const std::size_t next = used() * sizeof(Frame);
      used() < capacity_ && next >= warm_.load(std::memory_order_relaxed)) {
    frame_memory_.populate(next / io::kBlockBytes * io::kBlockBytes, io::kBlockBytes);
  }
  const std::scoped_lock lock(free_lock_);
  const std::size_t count = free_count_.load(std::memory_order_relaxed);
  if (count <= (take == Take::kSpare ? kept_ : 0)) {
    return nullptr;
  }
  free_count_.store(count - 1, std::memory_order_relaxed);
  if (!free_.empty()) {
    Frame* frame = free_.back();
    free_.pop_back();
    return frame;
  }
  const std::size_t index = used();
  auto* frame = new (&frames_[index]) Frame;
  frame->dirtied = &dirtied_;
  used_.store(index + 1);
  return frame;
}

// In proportion to what is in use, so that a small node stays small.
std::size_t Frames::warm_target() const {
  const std::size_t used_bytes = used() * sizeof(Frame);
  const std::size_t wanted = used_bytes + std::min(used_bytes, kMostWarmAheadBytes);
  return std::min(wanted, frame_memory_.size()) / kWarmStepBytes * kWarmStepBytes;
}

void Frames::warm() {
  for (; needs_warming(); warm_ += kWarmStepBytes) {
    frame_memory_.populate(warm_, kWarmStepBytes);
    runtime::residence::adjust_ordinary(kWarmStepBytes);
  }
}

void Frames::give_back(Frame& frame) {
  frame.dirty.store(false);
  frame.listed_bytes.store(0, std::memory_order_relaxed);
  const std::scoped_lock lock(free_lock_);
  free_.push_back(&frame);
  free_count_.store(free_count_.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
}

}  // namespace baton::pages

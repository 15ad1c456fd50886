#include "pages/frames.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <memory>
#include <mutex>
#include <new>
#include <utility>

#include "runtime/residence.h"

namespace baton::pages {
namespace {

constexpr std::size_t kShareKeptDivisor = 32;
constexpr std::size_t kMostKeptFrames = 256;

// Queues may take half of the rest, and hot rows an eighth of it all.
constexpr std::size_t kShareCededDivisor = 4;
constexpr std::size_t kFewestBlocksThatCede = 1024;
// Some blocks never come free, so for each that is yet to be retired, any of so many will do.
constexpr std::size_t kCandidatesForRetiring = 8;

constexpr std::size_t kWarmStepBytes = 2 << 20;
constexpr std::size_t kMostWarmAheadBytes = 16 << 20;

}  // namespace

Frames::Frames(std::size_t capacity, const PageFormat* format)
    : capacity_(capacity),
      kept_(std::min(capacity / kShareKeptDivisor, kMostKeptFrames)),
      bucket_mask_(std::bit_ceil(capacity * kMostFramesInBlock) - 1),
      block_memory_(capacity * sizeof(Block) + kOverrunBytes, io::Mapping::HugePages::kYes),
      frame_memory_(capacity * kMostFramesInBlock * sizeof(Frame), io::Mapping::HugePages::kYes),
      bucket_memory_((bucket_mask_ + 1) * sizeof(std::atomic<Frame*>),
                     io::Mapping::HugePages::kYes),
      blocks_(reinterpret_cast<Block*>(block_memory_.data())),
      frames_(reinterpret_cast<Frame*>(frame_memory_.data())),
      buckets_(reinterpret_cast<std::atomic<Frame*>*>(bucket_memory_.data())),
      shared_{.format = format},
      free_count_(capacity),
      end_of_blocks_(capacity) {
  free_blocks_.reserve(capacity);
  // Nothing else may settle in the memory that the cache will want.
  runtime::residence::adjust_ordinary(-static_cast<std::int64_t>(block_memory_.size()));
}

Frames::~Frames() {
  runtime::residence::adjust_ordinary(static_cast<std::int64_t>(block_memory_.size() - warm_));
}

SpinLock& Frames::bucket_lock(PageId page) {
  return bucket_locks_[bucket_index(page) % bucket_locks_.size()];
}

// The link that points to the page's frame, or the null one that ends its bucket.
std::atomic<Frame*>& Frames::link_to(PageId page) {
  std::atomic<Frame*>* link = &bucket(page);
  while (link->load() != nullptr && link->load()->page() != page) {
    link = &link->load()->next_;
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
  frame.become(Frame::State::kInTable);
  frame.page_.store(page);
  frame.next_.store(nullptr);
  link.store(&frame);
  return true;
}

void Frames::remove(Frame& frame) {
  if (const PageId page = frame.page(); page != kNoPage) {
    const std::scoped_lock lock(bucket_lock(page));
    link_to(page).store(frame.next_.load());
    frame.page_.store(kNoPage);
    frame.become(Frame::State::kRemoved);
  }
}

// A first touch under the lock would keep every other taker spinning for as long.
void Frames::touch_next_block() {
  if (const std::size_t index = used_blocks_.load(std::memory_order_relaxed);
      index < end_of_blocks_ && index * sizeof(Block) >= warm_.load(std::memory_order_relaxed)) {
    block_memory_.populate(index * sizeof(Block) / io::kBlockBytes * io::kBlockBytes,
                           io::kBlockBytes);
  }
}

Block* Frames::take_block(Take take) {
  const std::size_t count = free_count_.load(std::memory_order_relaxed);
  if (count <= (take == Take::kSpare ? kept_ : 0)) {
    return nullptr;
  }
  free_count_.store(count - 1, std::memory_order_relaxed);
  if (free_blocks_.empty()) {
    return new (&blocks_[used_blocks_++]) Block;
  }
  Block* block = free_blocks_.back();
  free_blocks_.pop_back();
  return block;
}

char* Frames::take_piece(const Frame& owner, std::size_t bytes) {
  if (pieces_left() == 0) {
    return nullptr;
  }
  const Pieces::Label label{static_cast<std::uint32_t>(&owner - frames_),
                            static_cast<std::uint32_t>(bytes)};
  if (char* piece = pieces_.take(label)) {
    return piece;
  }
  Block* block = take_block(Take::kSpare);
  if (block == nullptr) {
    return nullptr;
  }
  pieces_.cut(*block, bytes);
  return pieces_.take(label);
}

// Returns whether that freed a block.
bool Frames::give_back_memory(char* memory) {
  if (memory == nullptr || memory == kNoPackedBytes) {
    if (memory != nullptr) {
      --parts_;
    }
    return false;
  }
  Block& block = blocks_[(memory - block_memory_.data()) / sizeof(Block)];
  if (block.is_cut && !pieces_.give_back(block, memory)) {
    return false;
  }
  if (const std::size_t owed = ceded() - retired_, index = &block - blocks_;
      owed > 0 && index + ceded() + kCandidatesForRetiring * owed >= capacity_ && free_count() > 0)
      [[unlikely]] {
    retire(index);
    return true;
  }
  free_blocks_.push_back(&block);
  free_count_.store(free_count_.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
  return true;
}

bool Frames::cede(std::size_t bytes) {
  const std::scoped_lock lock(free_lock_);
  const std::size_t wanted = ceded() + bytes / sizeof(Block);
  ceded_ =
      std::min(wanted, capacity_ >= kFewestBlocksThatCede ? capacity_ / kShareCededDivisor : 0);
  while (retired_ < ceded() && used_blocks_ < end_of_blocks_ && free_count() > 0) {
    retire(--end_of_blocks_);
    --free_count_;
  }
  return ceded() == wanted;
}

void Frames::retire(std::size_t block) {
  ++retired_;
  newly_retired_.push_back(block);
  has_newly_retired_ = true;
}

// A block shares its first and last pages of memory with its neighbours. A stale reader gets zeros.
void Frames::release_retired() {
  std::unique_lock lock(free_lock_);
  has_newly_retired_ = false;
  const std::vector<std::size_t> blocks = std::exchange(newly_retired_, {});
  lock.unlock();
  const std::size_t page = getpagesize();
  is_released_.resize(capacity_ + 1);
  for (const std::size_t block : blocks) {
    is_released_[block] = true;
    const std::size_t first = block - (block > 0 && is_released_[block - 1] ? 1 : 0);
    const std::size_t from = (first * sizeof(Block) + page - 1) / page * page;
    const std::size_t to =
        (block + (is_released_[block + 1] ? 2 : 1)) * sizeof(Block) / page * page;
    // Or the kernel would fill the gap again, to make a huge page.
    madvise(block_memory_.data() + from, block_memory_.size() - from, MADV_NOHUGEPAGE);
    madvise(block_memory_.data() + from, to - from, MADV_DONTNEED);
  }
}

Frame* Frames::try_take_free(Take take) {
  touch_next_block();
  const std::scoped_lock lock(free_lock_);
  Block* block = take_block(take);
  if (block == nullptr) {
    return nullptr;
  }
  Frame* frame = free_frames_;
  if (frame != nullptr) {
    free_frames_ = frame->next_.load(std::memory_order_relaxed);
  } else {
    frame = new (&frames_[used()]) Frame(shared_);
    ++used_;
  }
  frame->become(Frame::State::kTaken);
  frame->use_block(block->bytes.data());
  return frame;
}

bool Frames::try_reshape(Frame& frame, std::string_view packed, std::string_view overlay,
                         std::size_t overlay_room, std::size_t more_list_room) {
  constexpr std::size_t kUnit = Frame::kListUnitBytes;
  frame.check_latched();
  const std::size_t listed = frame.listed_bytes();
  std::size_t list_room = (listed + more_list_room + kUnit - 1) / kUnit * kUnit;
  const std::size_t needed = std::max(overlay_room, overlay.size()) + list_room;
  const std::size_t room = Pieces::room_for(needed);
  list_room = std::min(list_room + (room - needed) / 3 / kUnit * kUnit, kMostListedBytes);
  char* first = nullptr;
  char* second = nullptr;
  {
    const std::scoped_lock lock(free_lock_);
    first = take_piece(frame, room);
    second = first != nullptr && !packed.empty() ? take_piece(frame, packed.size()) : nullptr;
    if (first == nullptr || (second == nullptr && !packed.empty())) {
      give_back_memory(first);
      return false;
    }
  }
  overlay.copy(first, overlay.size());
  std::memcpy(first + room - list_room, frame.list(), listed);
  char* const old_first = frame.data();
  char* const old_second = second != nullptr ? frame.packed_.load(Frame::kRelaxed) : nullptr;
  if (second != nullptr) {
    packed.copy(second, packed.size());
    frame.packed_.store(second, Frame::kRelaxed);
  }
  frame.bytes_.store(first, Frame::kRelaxed);
  frame.page_room_.store(room - list_room, Frame::kRelaxed);
  frame.list_units_ = list_room / kUnit;
  frame.usage_.set_density(sizeof(Block) / (room + frame.packed_bytes().size()));
  const std::scoped_lock lock(free_lock_);
  give_back_memory(old_first);
  give_back_memory(old_second);
  return true;
}

void Frames::take_block_of(Frame& spare, Frame& frame) {
  std::memcpy(spare.list(), frame.list(), frame.listed_bytes());
  char* const block = spare.data();
  spare.bytes_.store(frame.data(), Frame::kRelaxed);
  spare.packed_.store(frame.packed_.load(Frame::kRelaxed), Frame::kRelaxed);
  frame.use_block(block);
  give_back(spare);
}

void Frames::mark_as_part(Frame& frame) {
  frame.check_latched();
  ++parts_;
  frame.packed_.store(kNoPackedBytes, Frame::kRelaxed);
}

// The piece may have been freed, and taken by another, since it was chosen. Returns whether it
// moved, and sets `freed_block` if that emptied its block.
bool Frames::try_move(Frame& frame, char* piece, bool& freed_block) {
  if (!frame.try_latch()) {
    return false;
  }
  std::atomic<char*>& memory = frame.packed() == piece ? frame.packed_ : frame.bytes_;
  char* moved = nullptr;
  if (frame.is_packed() && memory.load() == piece) {
    const auto label = load<Pieces::Label>(piece - sizeof(Pieces::Label));
    std::unique_lock lock(free_lock_);
    if (moved = pieces_.take(label); moved != nullptr) {
      lock.unlock();
      std::memcpy(moved, piece, label.bytes);
      memory.store(moved, Frame::kRelaxed);
      lock.lock();
      freed_block = give_back_memory(piece);
    }
  }
  frame.unlatch();
  return moved != nullptr;
}

bool Frames::close_holes(std::size_t slack) {
  constexpr int kMostMoves = 64;
  bool freed_block = false;
  for (int moves = 0; moves < kMostMoves && !freed_block; ++moves) {
    std::unique_lock lock(free_lock_);
    if (pieces_.blocks_in_holes() <= slack) {
      break;
    }
    char* piece = pieces_.choose_to_move();
    Frame& owner = frames_[load<Pieces::Label>(piece - sizeof(Pieces::Label)).owner];
    lock.unlock();
    if (!try_move(owner, piece, freed_block)) {
      break;
    }
  }
  return freed_block;
}

// In proportion to what is in use, so that a small node stays small.
std::size_t Frames::warm_target() const {
  const std::size_t used_bytes = used_blocks_.load(std::memory_order_relaxed) * sizeof(Block);
  const std::size_t wanted = used_bytes + std::min(used_bytes, kMostWarmAheadBytes);
  return std::min(wanted, block_memory_.size()) / kWarmStepBytes * kWarmStepBytes;
}

void Frames::warm() {
  for (; warm_ < warm_target(); warm_ += kWarmStepBytes) {
    if (warm_ + kWarmStepBytes <= (capacity_ - ceded()) * sizeof(Block)) {
      block_memory_.populate(warm_, kWarmStepBytes);
    }
    runtime::residence::adjust_ordinary(kWarmStepBytes);
  }
  if (has_newly_retired_) {
    release_retired();
  }
}

void Frames::give_back(Frame& frame) {
  frame.become(Frame::State::kFree);
  frame.dirty_.store(false);
  frame.listed_bytes_.store(0, std::memory_order_relaxed);
  const std::scoped_lock lock(free_lock_);
  give_back_memory(frame.data());
  give_back_memory(frame.packed_.load(Frame::kRelaxed));
  frame.packed_.store(nullptr, Frame::kRelaxed);
  frame.next_.store(std::exchange(free_frames_, &frame), std::memory_order_relaxed);
}

}  // namespace baton::pages

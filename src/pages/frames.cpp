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
// Some runs never come free, so for each that is yet to be retired, any of so many will do.
constexpr std::size_t kCandidatesForRetiring = 8;

// A pool that can cede pays in that way for as many frames as leaves of 600 bytes need.
constexpr std::size_t kMostPaidFramesInBlock = 24;

constexpr std::size_t kWarmStepBytes = 2 << 20;
constexpr std::size_t kMostWarmAheadBytes = 16 << 20;

}  // namespace

Frames::Frames(std::size_t capacity, const PageFormat* format)
    : blocks_in_run_(Pieces::blocks_in_run_for(capacity)),
      capacity_(capacity / blocks_in_run_ * blocks_in_run_),
      most_frames_(capacity_ * (capacity_ >= kFewestBlocksThatCede ? kMostPaidFramesInBlock
                                                                   : kMostFramesInBlock)),
      kept_(std::min(capacity / kShareKeptDivisor, kMostKeptFrames)),
      bucket_mask_(std::bit_ceil(capacity * kMostFramesInBlock) - 1),
      block_memory_(capacity * sizeof(Block) + kOverrunBytes, io::Mapping::HugePages::kYes),
      frame_memory_(most_frames_ * sizeof(Frame), io::Mapping::HugePages::kYes),
      bucket_memory_((bucket_mask_ + 1) * sizeof(std::atomic<Frame*>),
                     io::Mapping::HugePages::kYes),
      frames_(reinterpret_cast<Frame*>(frame_memory_.data())),
      buckets_(reinterpret_cast<std::atomic<Frame*>*>(bucket_memory_.data())),
      shared_{.format = format},
      pieces_(block_memory_.data(), capacity_ / blocks_in_run_, blocks_in_run_),
      end_of_runs_(capacity_ / blocks_in_run_) {
  free_runs_.reserve(end_of_runs_);
  count_free();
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
void Frames::touch_next_run() {
  if (const std::size_t run = used_runs_.load(std::memory_order_relaxed);
      run < end_of_runs_ && (run + 1) * run_bytes() > warm_.load(std::memory_order_relaxed)) {
    block_memory_.populate(run * run_bytes() / io::kBlockBytes * io::kBlockBytes,
                           run_bytes() / io::kBlockBytes * io::kBlockBytes);
  }
}

void Frames::count_free() {
  const std::size_t runs = free_runs_.size() + end_of_runs_ - used_runs_;
  free_runs_count_.store(runs, std::memory_order_relaxed);
  free_count_.store(runs * blocks_in_run_ + pieces_.holes(Pieces::Size::kBlock),
                    std::memory_order_relaxed);
}

char* Frames::take_memory(Pieces::Size size, Pieces::Label label, std::size_t blocks_to_leave) {
  const bool needs_run = pieces_.holes(size) == 0;
  const std::size_t blocks = size == Pieces::Size::kBlock ? 1 : needs_run ? blocks_in_run_ : 0;
  if ((blocks > 0 && free_count_ < blocks_to_leave + blocks) ||
      (needs_run && free_runs_count_ == 0)) {
    return nullptr;
  }
  if (needs_run && free_runs_.empty()) {
    pieces_.cut(used_runs_++, size);
  } else if (needs_run) {
    pieces_.cut(free_runs_.back(), size);
    free_runs_.pop_back();
  }
  char* const memory = pieces_.take(size, label);
  count_free();
  return memory;
}

char* Frames::take_piece(const Frame& owner, std::size_t bytes) {
  return pieces_left() == 0 ? nullptr
                            : take_memory(pieces_.size_for(bytes), label_for(owner, bytes), kept_);
}

void Frames::give_back_memory(char* memory) {
  if (memory == kNoPackedBytes) {
    --parts_;
  } else if (memory != nullptr) {
    if (const std::optional<Pieces::RunIndex> run = pieces_.give_back(memory)) {
      give_back_run(*run);
    }
    count_free();
  }
}

void Frames::give_back_run(Pieces::RunIndex run) {
  if (run >= first_run_to_retire() && spare_count() > 0) [[unlikely]] {
    retire(run);
  } else {
    free_runs_.push_back(run);
  }
}

// Past the last run if none is owed.
std::size_t Frames::first_run_to_retire() const {
  const std::size_t runs = capacity_ / blocks_in_run_;
  const std::size_t due = (ceded() + blocks_in_run_ - 1) / blocks_in_run_;
  const std::size_t owed = due - retired_runs_;
  return owed == 0 ? runs : runs - std::min(runs, due + kCandidatesForRetiring * owed);
}

bool Frames::cede(std::size_t bytes) {
  const std::scoped_lock lock(free_lock_);
  const std::size_t wanted = ceded_ + bytes / sizeof(Block);
  ceded_ =
      std::min(wanted, capacity_ >= kFewestBlocksThatCede ? capacity_ / kShareCededDivisor : 0);
  while (retired_runs_ * blocks_in_run_ < ceded() && used_runs_ < end_of_runs_ &&
         free_count() >= blocks_in_run_) {
    retire(--end_of_runs_);
    count_free();
  }
  return ceded_ == wanted;
}

void Frames::retire(Pieces::RunIndex run) {
  ++retired_runs_;
  newly_retired_.push_back(run);
  has_newly_retired_ = true;
}

// A run shares its first and last pages of memory with its neighbours. A stale reader gets zeros.
void Frames::release_retired() {
  std::unique_lock lock(free_lock_);
  has_newly_retired_ = false;
  const std::vector<Pieces::RunIndex> runs = std::exchange(newly_retired_, {});
  lock.unlock();
  const std::size_t page = getpagesize();
  is_released_.resize(capacity_ / blocks_in_run_ + 1);
  for (const std::size_t run : runs) {
    is_released_[run] = true;
    const std::size_t first = run - (run > 0 && is_released_[run - 1] ? 1 : 0);
    const std::size_t from = (first * run_bytes() + page - 1) / page * page;
    const std::size_t to = (run + (is_released_[run + 1] ? 2 : 1)) * run_bytes() / page * page;
    // Or the kernel would fill the gap again, to make a huge page.
    madvise(block_memory_.data() + from, block_memory_.size() - from, MADV_NOHUGEPAGE);
    madvise(block_memory_.data() + from, to - from, MADV_DONTNEED);
  }
}

Frame* Frames::try_take_free(Take take) {
  touch_next_run();
  const std::scoped_lock lock(free_lock_);
  Frame* const frame = free_frames_ != nullptr ? free_frames_ : frames_ + used();
  char* const block =
      take_memory(take == Take::kLasting ? Pieces::Size::kLastingBlock : Pieces::Size::kBlock,
                  label_for(*frame, sizeof(Block::bytes)), take == Take::kEvenLast ? 0 : kept_);
  if (block == nullptr) {
    return nullptr;
  }
  if (frame == free_frames_) {
    free_frames_ = frame->next_.load(std::memory_order_relaxed);
  } else {
    new (frame) Frame(shared_);
    ++used_;
  }
  frame->become(Frame::State::kTaken);
  frame->use_block(block);
  return frame;
}

bool Frames::try_reshape(Frame& frame, std::string_view packed, std::string_view overlay,
                         std::size_t overlay_room, std::size_t more_list_room) {
  constexpr std::size_t kUnit = Frame::kListUnitBytes;
  frame.check_latched();
  const std::size_t listed = frame.listed_bytes();
  std::size_t list_room = (listed + more_list_room + kUnit - 1) / kUnit * kUnit;
  const std::size_t needed = std::max(overlay_room, overlay.size()) + list_room;
  const std::size_t room = std::min(pieces_.room_in(pieces_.size_for(needed)), kPageBytes);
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
  {
    const std::scoped_lock lock(free_lock_);
    store(block - sizeof(Pieces::Label), label_for(frame, sizeof(Block::bytes)));
  }
  give_back(spare);
}

void Frames::mark_as_part(Frame& frame) {
  frame.check_latched();
  ++parts_;
  frame.packed_.store(kNoPackedBytes, Frame::kRelaxed);
}

// Moves the closed run's next piece after that one, and returns it, or null if it did not. Only a
// frame's latch holder changes its memory, so an owner that can be latched does have the piece.
const char* Frames::try_move_next(Pieces::RunIndex run, const char* after) {
  std::unique_lock lock(free_lock_);
  char* const piece = pieces_.next_in_use(run, after);
  if (piece == nullptr) {
    return nullptr;
  }
  const auto label = load<Pieces::Label>(piece - sizeof(Pieces::Label));
  Frame& frame = frames_[label.owner];
  if (!frame.try_latch()) {
    return nullptr;
  }
  const Pieces::Size size = pieces_.size_of(run);
  char* const moved = take_memory(size, label, size == Pieces::Size::kBlock ? 0 : kept_);
  if (moved == nullptr) {
    frame.unlatch_unchanged();
    return nullptr;
  }
  lock.unlock();
  std::atomic<char*>& memory = frame.packed() == piece ? frame.packed_ : frame.bytes_;
  CHECK(memory.load() == piece, "a piece's label names the wrong frame");
  std::memcpy(moved, piece, label.bytes);
  memory.store(moved, Frame::kRelaxed);
  lock.lock();
  give_back_memory(piece);
  frame.unlatch();
  return piece;
}

// `choose` is called under the lock, and may give no run.
template <typename Choose>
bool Frames::try_empty(const Choose& choose) {
  std::unique_lock lock(free_lock_);
  const std::optional<Pieces::RunIndex> run = choose();
  if (!run || !pieces_.try_close(*run)) {
    return false;
  }
  count_free();
  lock.unlock();
  for (const char* piece = try_move_next(*run, nullptr); piece != nullptr;) {
    piece = try_move_next(*run, piece);
  }
  lock.lock();
  const bool is_empty = pieces_.reopen(*run);
  if (is_empty) {
    give_back_run(*run);
  }
  count_free();
  return is_empty;
}

std::size_t Frames::close_holes(std::size_t slack) {
  const auto choose = [&] {
    return pieces_.blocks_in_holes() > slack ? std::optional(pieces_.choose_to_empty())
                                             : std::nullopt;
  };
  return try_empty(choose) ? blocks_in_run_ : 0;
}

// New pieces fill holes first, so a long run would never come free by itself.
void Frames::empty_runs_to_retire() {
  constexpr int kMostTries = 16;
  bool is_owed = true;
  for (int tries = 0; tries < kMostTries && is_owed; ++tries) {
    try_empty([&]() -> std::optional<Pieces::RunIndex> {
      const std::size_t first = first_run_to_retire();
      is_owed = first < used_runs_ && spare_count() > blocks_in_run_;
      return is_owed ? std::optional(used_runs_ - 1 - tries_to_retire_++ % (used_runs_ - first))
                     : std::nullopt;
    });
  }
}

// In proportion to what is in use, so that a small node stays small.
std::size_t Frames::warm_target() const {
  const std::size_t used_bytes = used_runs_.load(std::memory_order_relaxed) * run_bytes();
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
  empty_runs_to_retire();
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

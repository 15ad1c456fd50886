#include "pages/evictor.h"

#include <algorithm>
#include <optional>
#include <vector>

#include "io/long_wait.h"
#include "io/waiting_disk.h"
#include "runtime/task.h"
#include "runtime/wait_event.h"

namespace baton::pages {
namespace {

constexpr std::size_t kBackgroundBatchPages = 32;
constexpr std::size_t kForegroundBatchPages = 2;

// Compression limits a thread, so a larger pool, which means a larger machine, gets more.
constexpr std::size_t kFramesPerSweeper = 8192;
constexpr std::size_t kMostSweepers = 4;

// A pool with so many pages lists changes from the start, or a checkpoint would write each page
// whole for one small change.
constexpr std::size_t kFramesInLargePool = 4096;
// Whole inner nodes may take this share of the pool.
constexpr std::size_t kInnerShareDivisor = 16;

constexpr Duration kEagerPause = std::chrono::milliseconds(2);

// More than the leaves of a thousand open transactions.
constexpr std::size_t kMostNewcomers = 8192;

// Such a group's queues take about 4 kB, so all of them fit in an eighth of the pool.
constexpr std::size_t kBlocksForABusyGroup = 2;

// It must last through the clock's first turn, which frees nothing.
std::size_t reserve_for(std::size_t capacity) {
  return std::max({std::clamp<std::size_t>(capacity / 16, 2, 64),
                   std::min<std::size_t>(capacity / 32, 256),
                   std::min<std::size_t>(capacity / 64, 1024), capacity / 256});
}

// New pages fill holes soon enough, so this much of the reserve may be left as those.
std::size_t slack_in(std::size_t reserve) { return reserve / 3; }

using Visit = FrameUsage::Verdict;

bool holds_inner_node(const Frame& frame) {
  const PageFormat* format = frame.format();
  const io::RacyReads racy;
  return !frame.is_part() && frame.page() < kFirstVersionPage && format != nullptr &&
         format->is_inner != nullptr && format->is_inner(frame.data());
}

Visit visit(Frame& frame, const Newcomers& newcomers) {
  using enum FrameUsage::Holding;
  if (frame.page() == kNoPage) {
    return Visit::kUnwanted;
  }
  frame.set_lists_changes(true);
  const auto holding = frame.is_part() ? kPart : frame.is_packed() ? kPackedPage : kWholePage;
  const Visit verdict = frame.usage().visit(holding, holds_inner_node(frame));
  return verdict == Visit::kUnwanted && newcomers.has(frame.page()) ? Visit::kUsed : verdict;
}

}  // namespace

Evictor::Evictor(Frames& frames, PageStore& store, ChunkPool& chunks, log::Log& log,
                 const io::Disk& disk, Tally& tally, Packing packing, KeyFilters::Use filter_use)
    : frames_(frames),
      store_(store),
      log_(log),
      disk_(disk),
      tally_(tally),
      forms_(frames, packing, disk, tally),
      offers_(chunks),
      filters_(frames, chunks, filter_use),
      is_eager_(filter_use == KeyFilters::Use::kAlways),
      reserve_(reserve_for(frames.capacity())),
      newcomers_(std::min(frames.capacity() / 8, kMostNewcomers)),
      busy_groups_(frames.capacity() / kBlocksForABusyGroup),
      sweepers_(std::min(1 + frames.capacity() / kFramesPerSweeper, kMostSweepers)) {
  for (Sweeper& sweeper : sweepers_) {
    sweeper.thread = io::start_thread("evictor", [this, &sweeper] { run(sweeper.doorbell); });
  }
}

Evictor::~Evictor() {
  stopping_.store(true);
  for (Sweeper& sweeper : sweepers_) {
    sweeper.doorbell.ring();
  }
}

void Evictor::run(io::Doorbell& doorbell) {
  WriteBatch batch(store_, log_, std::min(reserve_, kBackgroundBatchPages));
  while (!stopping_.load()) {
    if (&doorbell == &sweepers_.front().doorbell) {
      frames_.warm();
    }
    const std::size_t free = frames_.spare_count(slack_in(reserve_));
    const std::uint64_t refusals = batch.refusals();
    const bool is_done = free >= reserve_ || evict(batch, reserve_ - free) == 0;
    if (batch.refusals() != refusals) {
      std::this_thread::sleep_for(kPauseWithoutRoom);
    } else if (is_done && is_eager_) {
      evict_every_leaf(batch);
      doorbell.wait_until(after(kEagerPause));
    } else if (is_done) {
      doorbell.wait_until(kNever);
    }
  }
}

// One sweeper is enough unless most pages have to be written.
Frame* Evictor::take_if_free() {
  Frame* frame = frames_.try_take_free();
  const std::size_t free = frames_.spare_count(slack_in(reserve_));
  if (free < reserve_ / 2) {
    for (Sweeper& sweeper : sweepers_) {
      sweeper.doorbell.ring();
    }
  } else if (free < reserve_ * 3 / 4 || frames_.needs_warming()) {
    sweepers_.front().doorbell.ring();
  }
  return frame;
}

// Looks only so far, since the caller may be a worker's loop.
Frame* Evictor::try_take_frame() {
  constexpr int kMostVisits = 64;
  Frame* taken = take_if_free();
  for (int visits = 0; taken == nullptr && visits < kMostVisits; ++visits) {
    Frame& frame = frames_[hand_.fetch_add(1, std::memory_order_relaxed) % frames_.used()];
    if (visit(frame, newcomers_) == Visit::kUnwanted && try_free(frame)) {
      taken = take_if_free();
    }
  }
  return taken;
}

// Writes, not reads, limit a pool that is mostly dirty, so whoever loads pages helps with them.
Frame& Evictor::take_frame(runtime::Interruptible interruptible) {
  static constexpr runtime::WaitEvent kEviction{"IO", "DataFileWrite"};
  io::LongWait wait;
  std::optional<runtime::Waiting> waiting;
  for (runtime::Backoff backoff;; backoff.pause()) {
    if (Frame* frame = try_take_frame()) {
      return *frame;
    }
    if (!waiting) {
      waiting.emplace(kEviction);
    }
    if (!disk_.is_out_of_room()) {
      runtime::run_blocking([this] { evict_or_wait(); });
    } else {
      io::give_up_if_out_of_room(disk_);  // The last frames are not for work that can be put off.
      if (Frame* frame = frames_.try_take_free(Frames::Take::kEvenLast)) {
        return *frame;
      }
      free_any_clean();
    }
    if (interruptible == runtime::Interruptible::kYes) {
      wait.check_interrupt();
    }
  }
}

// Clean pages take turns, whatever their credit. There may be only a few among all the frames.
bool Evictor::free_any_clean() {
  if (frames_.close_holes(0) > 0) {
    return true;
  }
  const std::size_t count = frames_.used();
  for (std::size_t steps = 1; steps <= count; ++steps) {
    Frame& frame = frames_[hand_.fetch_add(1, std::memory_order_relaxed) % count];
    if (!frame.has_unstored_changes() && try_free(frame)) {
      return true;
    }
  }
  return false;
}

bool Evictor::can_spare_frame() {
  while (frames_.free_count() == 0) {
    if (!free_any_clean()) {
      return false;
    }
  }
  return true;
}

void Evictor::evict_or_wait() {
  WriteBatch batch(store_, log_, kForegroundBatchPages);
  constexpr auto kPatience = std::chrono::milliseconds(10);
  const std::size_t freed = evict(batch, kForegroundBatchPages);
  tally_.foreground_pages += batch.pages_written();
  if (freed == 0 && !spilled_.load() &&
      !log_.wait_saved(log_.appended(), after(kPatience), runtime::Interruptible::kNo) &&
      may_spill_.load()) {
    spilled_.store(true);
  }
}

// A reservation is made only while the page is absent, so the look at it comes after the insert.
bool Evictor::admit(Frame& frame, PageId page) {
  if (!frames_.insert(frame, page) || absent_space_.is_reserved(page)) {
    frames_.remove(frame);
    frames_.give_back(frame);
    return false;
  }
  doubt_summary(page);
  frame.set_lists_changes(frame.is_packed() || has_evicted() ||
                          frames_.used() > kFramesInLargePool);
  frame.note_queued(0);
  frame.usage().forget_form();
  frame.usage().welcome();
  newcomers_.note(page);
  if (has_evicted() && !is_version_page(page)) {
    busy_groups_.note_miss(page);
  }
  return true;
}

bool Evictor::try_free(Frame& frame) {
  if (!frame.try_claim()) {
    return false;
  }
  // A page is marked dirty under its latch, so one that is clean at this version stays so.
  const std::uint64_t version = frame.version();
  const bool unwanted = frame.page() == kNoPage || !frame.has_unstored_changes();
  const bool freed = unwanted && frame.try_latch(version);
  if (freed) {
    if (const PageFormat* format = frames_.format();
        format != nullptr && format->room != nullptr && !is_version_page(frame.page())) {
      absent_space_.set(frame.page(), format->room(frame.data()));
    }
    filters_.note_leaving(frame);
    frames_.remove(frame);
  }
  frame.unclaim();
  if (freed) {
    ++tally_.evictions;
    frames_.give_back(frame);
  }
  return freed;
}

bool Evictor::try_pack(Frame& frame) {
  if (forms_.packing() == Packing::kNever || !frame.try_latch()) {
    return false;
  }
  const bool was_whole = !frame.is_packed();
  const bool is_packed = frame.page() != kNoPage && forms_.try_pack(frame);
  frame.usage().forget_form();
  if (is_packed && was_whole) {
    frame.usage().grant_second_life();
  }
  is_packed ? frame.unlatch() : frame.unlatch_unchanged();
  return is_packed;
}

// Inner nodes are used in every turn, and so would never cool enough to be packed.
bool Evictor::counts_too_many_inner_nodes() {
  const std::size_t turn = hand_.load(std::memory_order_relaxed) / frames_.used();
  if (counted_turn_.exchange(turn, std::memory_order_relaxed) != turn) {
    whole_inner_nodes_.store(0, std::memory_order_relaxed);
  }
  return ++whole_inner_nodes_ > frames_.capacity() / kInnerShareDivisor;
}

// A page is offered once, and then stays for two more turns.
bool Evictor::offer_to_merger(Frame& frame) {
  const std::size_t queued = frame.queued_bytes();
  const PageId page = frame.page();
  if (queued == 0 || page == kNoPage || frame.is_dirty() ||
      !offers_.offer(page, queued + frame.listed_bytes())) {
    return false;
  }
  frame.note_queued(0);
  frame.usage().reprieve();
  return true;
}

void Evictor::note_shortage() {
  if (!has_evicted()) {
    has_evicted_.store(true);
    forms_.note_shortage();
  }
}

void Evictor::evict_every_leaf(WriteBatch& batch) {
  note_shortage();
  for (std::size_t index = 0; index < frames_.used() && !batch.is_full(); ++index) {
    if (Frame& frame = frames_[index]; !frame.is_latched() && frame.page() < kFirstVersionPage &&
                                       !holds_inner_node(frame) && !try_free(frame) &&
                                       batch.add(frame, limit()) == WriteBatch::Outcome::kClean) {
      try_free(frame);
    }
  }
  batch.write();
}

// Not once half of the reserve is gone, or workers would soon have to evict for themselves.
void Evictor::give_way() {
  if (frames_.spare_count(slack_in(reserve_)) > reserve_ / 2) {
    runtime::leave_core_to_pinned();
  }
}

// Returns about how many blocks it freed, and not zero if it freed anything. It gives up two turns
// after the last credit was spent, since those reach every page that is not in use.
std::size_t Evictor::evict(WriteBatch& batch, std::size_t wanted) {
  constexpr std::size_t kParts = kMostFramesInBlock;  // Of a block.
  note_shortage();
  std::size_t parts = 0;
  for (std::size_t blocks = 1; blocks > 0 && parts < wanted * kParts; parts += blocks * kParts) {
    give_way();
    blocks = frames_.close_holes(frames_.free_count() == 0 ? 0 : slack_in(reserve_));
  }
  const std::size_t count = frames_.used();
  const std::size_t stride_mask = count > kFramesInLargePool ? 7 : 0;  // Steps taken at once.
  const std::size_t most_steps = (FrameUsage::kMostCredit + 2) * count;
  for (std::size_t steps = 0, end = 2 * count, hand = 0;
       steps < end && !batch.is_full() &&
       ((steps & stride_mask) != 0 || parts / kParts + batch.frames().size() < wanted);
       ++steps, ++hand) {
    if ((steps & stride_mask) == 0) {
      give_way();
      hand = hand_.fetch_add(stride_mask + 1, std::memory_order_relaxed) % count;
    }
    Frame& frame = frames_[hand < count ? hand : hand % count];
    const Visit outcome = visit(frame, newcomers_);
    if ((outcome == Visit::kUsed && frame.usage().has_credit() &&
         Forms::has_large_overlay(frame)) ||
        (!frame.is_packed() && holds_inner_node(frame) && counts_too_many_inner_nodes())) {
      try_pack(frame);
    }
    if (outcome != Visit::kUnwanted) {
      end = outcome == Visit::kSpentCredit ? std::min(steps + 2 * count, most_steps) : end;
      continue;
    }
    if (frame.is_latched() || offer_to_merger(frame)) {
      continue;
    }
    const std::size_t its_parts = kParts / frame.usage().density();
    if (!frame.is_packed() && frame.usage().is_worth_packing() && try_pack(frame)) {
      parts += kParts / 2;
    } else if (try_free(frame) ||
               (batch.add_with_run(frames_, frame, limit()) == WriteBatch::Outcome::kClean &&
                try_free(frame))) {
      parts += its_parts;
    }
  }
  const std::size_t freed = (parts + kParts - 1) / kParts;
  const std::vector<Frame*> written(batch.frames().begin(), batch.frames().end());
  tree_pages_written_ += std::ranges::count_if(
      written, [](const Frame* frame) { return !is_version_page(frame->page()); });
  batch.write();
  return freed + std::ranges::count_if(written, [this](Frame* frame) { return try_free(*frame); });
}

}  // namespace baton::pages

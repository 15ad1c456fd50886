#include "pages/evictor.h"

#include <algorithm>
#include <vector>

#include "runtime/task.h"

namespace baton::pages {
namespace {

constexpr std::size_t kBackgroundBatchPages = 32;
constexpr std::size_t kForegroundBatchPages = 2;

// Compression limits a thread, so a larger pool, which means a larger machine, gets more.
constexpr std::size_t kFramesPerSweeper = 8192;
constexpr std::size_t kMostSweepers = 4;

constexpr int kCreditForChange = 8;
constexpr int kMostCreditForChanges = 16;
constexpr int kMostCreditForReads = 3;

enum class Visit { kUsed, kSpentCredit, kUnwanted };

Visit visit(Frame& frame) {
  constexpr auto kRelaxed = std::memory_order_relaxed;
  const int credit = frame.credit.load(kRelaxed);
  const auto set_credit = [&](int to) { frame.credit.store(std::max(to, 0), kRelaxed); };
  if (frame.page.load() == kNoPage) {
    return Visit::kUnwanted;
  }
  if (frame.changed.load(kRelaxed)) {
    set_credit(std::min(credit + kCreditForChange, kMostCreditForChanges));
  } else if (frame.referenced.load(kRelaxed)) {
    set_credit(credit < kMostCreditForReads ? credit + 1 : credit);
  } else if (credit > 0) {
    set_credit(credit - 1);
    return Visit::kSpentCredit;
  } else {
    return Visit::kUnwanted;
  }
  frame.changed.store(false, kRelaxed);
  frame.referenced.store(false, kRelaxed);
  return Visit::kUsed;
}

}  // namespace

Evictor::Evictor(Frames& frames, PageStore& store, log::Log& log)
    : frames_(frames),
      store_(store),
      log_(log),
      reserve_(std::clamp<std::size_t>(frames.capacity() / 16, 2, 1024)),
      sweepers_(std::min(1 + frames.capacity() / kFramesPerSweeper, kMostSweepers)) {
  for (Sweeper& sweeper : sweepers_) {
    sweeper.thread = log::start_thread("evictor", [this, &sweeper] { run(sweeper.doorbell); });
  }
}

Evictor::~Evictor() {
  stopping_.store(true);
  for (Sweeper& sweeper : sweepers_) {
    sweeper.doorbell.ring();
  }
}

void Evictor::run(log::Doorbell& doorbell) {
  const std::size_t wanted = std::min(reserve_, kBackgroundBatchPages);
  WriteBatch batch(store_, wanted);
  while (!stopping_.load()) {
    if (&doorbell == &sweepers_.front().doorbell) {
      frames_.warm();
    }
    if (frames_.free_count() >= reserve_ || evict(batch, wanted, log_.saved()) == 0) {
      doorbell.wait_until(kNever);
    }
  }
}

Frame* Evictor::take_if_free() {
  Frame* frame = frames_.try_take_free();
  if (frames_.free_count() < reserve_ * 3 / 4) {
    for (Sweeper& sweeper : sweepers_) {
      sweeper.doorbell.ring();
    }
  } else if (frames_.needs_warming()) {
    sweepers_.front().doorbell.ring();
  }
  return frame;
}

// Writes, not reads, limit a pool that is mostly dirty, so whoever loads pages helps with them.
Frame* Evictor::try_take_frame() {
  while (true) {
    if (Frame* frame = take_if_free()) {
      return frame;
    }
    WriteBatch batch(store_, kForegroundBatchPages);
    if (evict(batch, kForegroundBatchPages, log_.saved()) == 0) {
      return nullptr;
    }
  }
}

Frame& Evictor::take_frame() {
  for (runtime::Backoff backoff;; backoff.pause()) {
    if (Frame* frame = take_if_free()) {
      return *frame;
    }
    runtime::run_blocking([this] { evict_or_wait(); });
  }
}

void Evictor::evict_or_wait() {
  WriteBatch batch(store_, kForegroundBatchPages);
  if (evict(batch, kForegroundBatchPages, log_.saved()) > 0) {
    return;
  }
  constexpr auto kPatience = std::chrono::milliseconds(10);
  if (!spilled_.load() &&
      !log_.wait_saved(log_.appended(), after(kPatience), runtime::Interruptible::kNo) &&
      may_spill_.load()) {
    spilled_.store(true);
  }
  if (spilled_.load()) {
    evict(batch, kForegroundBatchPages, kAnyPosition);
  }
}

// The use that brought the page in earns nothing, and nor does the filling of a new page.
void Evictor::welcome(Frame& frame, Origin origin) {
  frame.touch();
  frame.changed.store(false, std::memory_order_relaxed);
  frame.credit.store(origin == Origin::kCreated ? -kCreditForChange : -1,
                     std::memory_order_relaxed);
}

bool Evictor::try_free(Frame& frame) {
  if (!frame.try_claim()) {
    return false;
  }
  // A page is marked dirty under its latch, so one that is clean at this version stays so.
  const std::uint64_t version = frame.version.load();
  const bool unwanted = frame.page.load() == kNoPage || !frame.dirty.load();
  const bool freed = unwanted && frame.try_latch(version);
  if (freed) {
    frames_.remove(frame);
  }
  frame.unclaim();
  if (freed) {
    frames_.give_back(frame);
  }
  return freed;
}

// Returns how many frames it freed. It gives up two turns after the last credit was spent, since
// those reach every page that is not in use.
std::size_t Evictor::evict(WriteBatch& batch, std::size_t wanted, Lsn limit) {
  const std::size_t count = frames_.used();
  std::size_t freed = 0;
  const std::size_t most_steps = (kMostCreditForChanges + 2) * count;
  for (std::size_t steps = 0, end = 2 * count;
       steps < end && freed + batch.frames().size() < wanted; ++steps) {
    Frame& frame = frames_[hand_.fetch_add(1, std::memory_order_relaxed) % count];
    if (const Visit outcome = visit(frame); outcome != Visit::kUnwanted) {
      end = outcome == Visit::kSpentCredit ? std::min(steps + 2 * count, most_steps) : end;
      continue;
    }
    if (try_free(frame)) {
      ++freed;
    } else {
      batch.add(frame, limit);
    }
  }
  const std::vector<Frame*> written(batch.frames().begin(), batch.frames().end());
  tree_pages_written_ += std::ranges::count_if(
      written, [](const Frame* frame) { return !is_version_page(frame->page.load()); });
  batch.write();
  return freed + std::ranges::count_if(written, [this](Frame* frame) { return try_free(*frame); });
}

}  // namespace baton::pages

#include "pages/merger.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <functional>
#include <utility>

#include "base/schedule_point.h"
#include "io/waiting_disk.h"

namespace baton::pages {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kBatchPages = MergeOffers::kBatchPages;
// A file keeps a page's old blocks until the next checkpoint. So that none grows by much, the hand
// takes one stripe from each slice in turn.
constexpr std::size_t kStripePages = 512;
constexpr std::size_t kStripesInSlice = pages_in_slice(PageId{}) / kStripePages;
// The hand takes this share of the queues. With less, a batch's pages would lie far apart.
constexpr std::size_t kMergedShareDivisor = 8;
constexpr std::size_t kSamples = 1024;
// A page that needs no read is worth merging a little sooner.
constexpr std::size_t kOfferedWhileSpillingBytes = ChangeQueues::kLongBytes * 3 / 4;
// So is one whose queue is never spilled, since that takes memory from those that are.
constexpr std::size_t kBusyQueueBytes = 768;
constexpr Duration kSurveyTime = 500ms;
// A node that has logged and queued so little in this time merges the rest, gently, to get its
// cache back.
constexpr std::uint64_t kQuietBytes = 32 << 10;
constexpr Duration kQuietTime = 5s;
constexpr Duration kQuietPause = 5ms;
// But it does not rewrite many pages for the sake of a little cache.
constexpr std::size_t kCheapToDrainBytes = 1 << 20;
constexpr std::size_t kShareWorthDrainingDivisor = 4;

constexpr std::size_t kSmallQueuesBytes = 64 << 20;

// Each helper joins in once the queues are so much fuller. Replay pauses at 0.97.
constexpr double kFullnessForAHelper = 0.005;
constexpr std::size_t kMostHelpers = 7;
// A thread has two batches in the pool, and they should take little of it.
constexpr std::size_t kFramesForAHelper = 8 * kBatchPages;

}  // namespace

Merger::Merger(Frames& frames, Evictor& evictor, BufferPool& pool, LocalStore& local,
               PageStore& store, ChunkPool& chunks, log::Log& log, Tally& tally,
               const StorageOptions& options)
    : frames_(frames),
      evictor_(evictor),
      offers_(evictor.offers()),
      pool_(pool),
      local_(local),
      store_(store),
      chunks_(chunks),
      log_(log),
      tally_(tally),
      bundler_(local, chunks, log, pool.room(), tally, options),
      period_end_(after(kQuietTime)),
      helpers_(std::min(frames.capacity() / kFramesForAHelper, kMostHelpers)) {}

Merger::~Merger() {
  stopping_.store(true);
  chunks_.doorbell.ring();
  thread_ = {};
  for (Helper& helper : helpers_) {
    helper.doorbell.ring();
  }
}

void Merger::start() {
  slices_ = local_.tree_slices();
  slice_ = slices_.size();
  measure();
  bundler_.start();
  thread_ = io::start_thread("merger", [this] { run(0); });
}

// The journals take room too, and writes would be refused for their sake.
bool Merger::is_short_of_disk() const {
  const std::size_t used = chunks_.used_bytes();
  return used > kSmallQueuesBytes && 4 * used > pool_.room().report().available;
}

bool Merger::is_due(std::size_t rank) const {
  return is_short_of_disk() ||
         chunks_.fullness() >
             ChunkPool::kMergingDue + kFullnessForAHelper * static_cast<double>(rank);
}

void Merger::call_helpers() {
  for (std::size_t rank = 1; rank <= helpers_.size() && is_due(rank); ++rank) {
    Helper& helper = helpers_[rank - 1];
    if (!helper.thread.joinable()) {
      helper.thread = io::start_thread("merger", [this, rank] { run(rank); });
    }
    helper.doorbell.ring();
  }
}

// One batch is read while the one before it is written.
void Merger::run(std::size_t rank) {
  const std::size_t most = std::min(kBatchPages, frames_.capacity() / 16);
  WriteBatch batch(store_, log_, most + kPagesInRun);
  Work work;
  std::vector<PageId> absent;  // Those of its pages that have to be loaded.
  io::Reads reads;
  while (!stopping_.load()) {
    pool_.wait(reads);
    if (pool_.room().pause_if_due()) {
      continue;
    }
    if (rank == 0 && pool_.room().is_recovering() && is_due(0)) {
      const std::scoped_lock lock(hand_mutex_);
      measure();  // The limit is higher then.
    }
    const Work arrived = std::exchange(work, choose(most, rank));
    const std::vector<PageId> loaded = std::exchange(absent, work.pages);
    std::erase_if(absent, [this](PageId page) { return pool_.is_cached(page); });
    reads = pool_.start_fetching(absent);
    bundler_.note_merging_reads(absent.size());
    const std::size_t written = write(arrived.pages, batch);
    for (const PageId page : loaded) {
      if (Frame* frame = frames_.is_nearly_full() ? frames_.find(page) : nullptr) {
        evictor_.try_free(*frame);
      }
    }
    bundler_.spill(arrived.groups);
    if (rank != 0) {
      if (work.empty()) {
        helpers_[rank - 1].doorbell.wait_until(kNever);
      }
      continue;
    }
    call_helpers();
    follow_growth();
    if (work.empty()) {
      chunks_.shrink();
      chunks_.doorbell.wait_until(has_queues() ? after(kQuietTime / 4) : kNever);
    } else if (is_quiet() && !is_due(0)) {
      // Pages that cannot be read keep their queues, and are tried again only now and then.
      const bool is_stuck = !arrived.empty() && written == 0;
      chunks_.doorbell.wait_until(after(is_stuck ? kQuietTime : kQuietPause));
    }
  }
}

bool Merger::is_quiet() {
  // Cached pages keep their changes until a checkpoint, so a busy node may queue none for long.
  const std::uint64_t queued = tally_.bytes_queued + raw(log_.appended());
  const bool is_busy = queued - queued_before_ > kQuietBytes;
  if (is_busy || Clock::now() >= period_end_) {
    const std::uint64_t bytes = chunks_.used_bytes() + bundler_.bytes_on_disk();
    is_quiet_ = !is_busy && (is_quiet_ || bytes < kCheapToDrainBytes ||
                             bytes > chunks_.limit_bytes() / kShareWorthDrainingDivisor);
    queued_before_ = queued;
    period_end_ = after(kQuietTime);
  }
  return is_quiet_;
}

QueuedRun Merger::run_with(PageId page) const {
  const std::shared_ptr<Slice> slice = local_.locate(page).slice;
  return slice ? slice->queued_run(raw(page) - raw(slice_start(page))) : QueuedRun();
}

// Several pages of a run may call for it before it is written, and it should be written once.
void Merger::add_new(std::span<const PageId> found, std::vector<PageId>& pages) {
  for (const PageId page : found) {
    if (under_way_.insert(page).second) {
      pages.push_back(page);
    }
  }
}

// Such a page cannot wait for its run, but takes it along if that is halfway there. It may itself
// have been taken along since it was listed.
void Merger::add_if_long(PageId page, const QueuedRun& run, std::vector<PageId>& pages) {
  if (run.is_even() && run.worth(page) >= ChangeQueues::kLongBytes / 2) {
    add_new(run.pages_worth(1), pages);
  } else if (run.bytes[raw(page) % kPagesInRun] >= ChangeQueues::kLongBytes) {
    add_new({&page, 1}, pages);
  }
}

void Merger::add_long_queues(std::size_t most, std::vector<PageId>& pages) {
  for (std::vector<PageId> next;
       pages.size() < most && !(next = local_.take_long_queues(1)).empty();) {
    add_if_long(next.front(), run_with(next.front()).with_bytes_on_disk(), pages);
  }
}

std::size_t Merger::worth_spilling(const QueuedRun& run, PageId page) const {
  return evictor_.busy_groups().has(page) ? 0 : run.worth_spilling(page);
}

void Merger::add_to_spill(const QueuedRun& run, Work& work) {
  const QueuedRun whole = run.with_bytes_on_disk();
  for (std::size_t each = 0; each < kPagesInRun; ++each) {
    const PageId page{raw(run.first) + each};
    if (whole.bytes[each] >= ChangeQueues::kLongBytes) {
      add_if_long(page, whole, work.pages);
    } else if (run.bytes[each] >= kBusyQueueBytes && evictor_.busy_groups().has(page)) {
      add_new({&page, 1}, work.pages);
    }
    if (each % ChangeQueues::kGroupPages == 0 && worth_spilling(run, page) >= least_to_spill_) {
      work.groups.push_back(page);
    }
  }
}

void Merger::add_offered(std::size_t most, std::vector<PageId>& pages) {
  if (offers_.are_wanted() && Clock::now() >= next_survey_) {
    next_survey_ = after(kSurveyTime);
    survey();
  }
  std::vector<PageId> offered = offers_.take(most - std::min(most, pages.size()));
  std::erase_if(offered,
                [this](PageId page) { return !pool_.is_cached(page) || run_with(page).is_even(); });
  add_new(offered, pages);
}

// The last run may take it past `most`.
Merger::Work Merger::choose(std::size_t most, std::size_t rank) {
  const bool is_full = is_due(rank);
  const bool goes_round = is_full || (rank == 0 && has_queues() && is_quiet());
  const bool spills = is_full && !is_short_of_disk() && bundler_.spills();
  Work work;
  std::vector<PageId>& pages = work.pages;
  const auto has_room = [&] {
    return pages.size() < most && work.groups.size() < std::min(2 * most, Slice::kGroupsAtOnce);
  };
  const std::scoped_lock lock(hand_mutex_);
  if (!pool_.room().is_recovering()) {  // Commits wait for that, and it needs all of the disk.
    add_long_queues(most, pages);
  }
  if (rank == 0) {
    add_offered(most, pages);
  }
  if (!goes_round) {
    return work;
  }
  for (std::size_t stripes = 0; has_room() && stripes <= kStripesInSlice;) {
    if (slice_ == slices_.size()) {
      begin_stripe();
      ++stripes;
      continue;
    }
    const std::size_t end = (stripe_ + 1) * kStripePages;
    for (; index_ < end && has_room(); index_ += kPagesInRun) {
      if (const QueuedRun run = slices_[slice_]->queued_run(index_); spills) {
        add_to_spill(run, work);
      } else {
        add_new(is_full ? run.pages_worth(least_bytes_) : run.with_bytes_on_disk().pages_worth(1),
                pages);
      }
    }
    if (index_ == end) {
      index_ -= kStripePages;
      ++slice_;
    }
  }
  return work;
}

void Merger::begin_stripe() {
  stripe_ = (stripe_ + 1) % kStripesInSlice;
  index_ = stripe_ * kStripePages;
  slice_ = 0;
  survey();
}

// Slices are only ever added, so the hand stays valid.
void Merger::survey() {
  slices_ = local_.tree_slices();
  const Slice::Queued total = measure();
  const bool spills = bundler_.spills();
  if (const std::uint64_t done = tally_.merges + tally_.bundle_bytes_written;
      stripe_ == 0 || done != done_at_sample_) {
    done_at_sample_ = done;
    least_bytes_ = total.pages == 0 ? 1
                                    : std::max(total.bytes / total.pages,
                                               sample(std::mem_fn(&QueuedRun::worth)));
    least_to_spill_ = std::max<std::size_t>(
        spills ? sample(std::bind_front(&Merger::worth_spilling, this)) : 0, 1);
  }
  offers_.want_at_least(spills ? kOfferedWhileSpillingBytes : least_bytes_);
}

// Gives the least that the best eighth are worth, or zero if few pages have a queue.
std::size_t Merger::sample(absl::FunctionRef<std::size_t(const QueuedRun&, PageId)> worth) {
  std::vector<std::size_t> lengths;
  for (std::size_t each = 0; each < kSamples; ++each) {
    const Slice& slice = *slices_[random_() % slices_.size()];
    const std::size_t index = random_() % pages_in_slice(PageId{});
    const QueuedRun run = slice.queued_run(index);
    if (const std::size_t bytes = worth(run, PageId{raw(run.first) + index % kPagesInRun})) {
      lengths.push_back(bytes);
    }
  }
  if (lengths.size() < kSamples / 16) {
    return 0;
  }
  const auto chosen = lengths.end() - lengths.size() / kMergedShareDivisor;
  std::ranges::nth_element(lengths, chosen);
  return *chosen;
}

// The queues' limit falls as the data outgrows the pool, and must have by the time they reach it.
void Merger::follow_growth() {
  if (Clock::now() >= next_measuring_) {
    next_measuring_ = after(kQuietTime / 4);
    const std::scoped_lock lock(hand_mutex_);
    const bool is_at_end = slice_ == slices_.size();
    slices_ = local_.tree_slices();
    slice_ = is_at_end ? slices_.size() : slice_;
    measure();
  }
}

Slice::Queued Merger::measure() {
  Slice::Queued total;
  for (const auto& slice : slices_) {
    const Slice::Queued queued = slice->queued();
    total = {total.bytes + queued.bytes, total.pages + queued.pages,
             total.stored_pages + queued.stored_pages, total.bytes_on_disk + queued.bytes_on_disk};
  }
  chunks_.fit_to(total.stored_pages, ChunkPool::Recovering{pool_.room().is_recovering()});
  bundler_.note(total);
  return total;
}

// Replay reads no page that it can queue for, so this may be the first to find one damaged. It is
// then repaired like any other, or on a standalone node keeps its queue.
//
// On a full disk a dirty page keeps its frame, so none of those that readers need is made dirty.
void Merger::mark_for_writing(PageId page) {
  try {
    io::try_without_waiting([&] {
      std::optional<WriteGuard> latched = pool_.write_if_kept(page, Form::kAny);
      if (latched && !evictor_.is_down_to_last_frames()) {
        latched->mark_for_writing();
      }
    });
  } catch (const SqlError& error) {
    spdlog::debug("changes cannot be merged: {}", error.message);
  }
}

// Every wait comes before the first claim. A page that is passed over comes round again. Returns
// how many it wrote.
std::size_t Merger::write(std::span<const PageId> pages, WriteBatch& batch) {
  for (const PageId page : pages) {
    schedule_point("merger.before_page");
    mark_for_writing(page);
  }
  for (const PageId page : pages) {
    if (Frame* frame = frames_.find(page)) {
      batch.add(*frame, log_.saved());
    }
  }
  const std::size_t count = batch.frames().size();
  tally_.merges += count;
  if (!pages.empty() && batch.frames().empty()) {
    runtime::sleep_for(1ms);
  }
  if (!batch.write()) {
    runtime::sleep_for(kPauseWithoutRoom);
  }
  const std::scoped_lock lock(hand_mutex_);
  for (const PageId page : pages) {
    under_way_.erase(page);
  }
  return count;
}

}  // namespace baton::pages

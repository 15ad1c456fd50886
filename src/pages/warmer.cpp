#include "pages/warmer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/forms.h"
#include "io/asker.h"
#include "io/disk_budget.h"
#include "io/repair_pace.h"

namespace baton::pages {
namespace {

using namespace std::chrono_literals;

// A cache of 64 MB has a little less than that in frames.
constexpr std::size_t kFewestFramesToWarm = (62 << 20) / Frames::kBytesEach;
constexpr std::size_t kPagesWarmedAtOnce = 256;
constexpr Duration kTimeToReplacePool = 10min;
constexpr double kLeastPagesWarmedInSecond = 500;
constexpr double kSecondsInBatch = 0.02;
constexpr Duration kLongestWarmingNap = 50ms;

// After this a balancer is better off with a cold replica than with none.
constexpr Duration kLongestReload = 1min;
constexpr Duration kBetweenReloads = 200ms;  // While the lenders cannot be reached.
constexpr Duration kBetweenLooksAtRecovery = 20ms;
constexpr Duration kBetweenLists = 15s;
constexpr Duration kBetweenStretches = 1s;

// Frames are also taken for the queued changes that a start finds.
bool holds_any_page(const Frames& frames) {
  for (std::size_t index = 0; index < frames.used(); ++index) {
    if (frames[index].page() != kNoPage) {
      return true;
    }
  }
  return false;
}

}  // namespace

class Warmer::Pass {
 public:
  Pass(Warmer& warmer, const Sweep& sweep)
      : frames_(warmer.frames_),
        pool_(warmer.pool_),
        tally_(warmer.tally_),
        sweep_(sweep),
        is_after_start_(warmer.is_reloading()),
        blocks_left_(sweep.share * static_cast<double>(frames_.capacity())) {}

  // Whether a page of that kind would be taken. After a start the pool gets back all that it had:
  // with an eighth missing, nearly every long scan would wait for the disk.
  bool has_room(bool is_hot) const {
    constexpr std::size_t kFreeShareDivisor = 32;
    return (is_hot && blocks_left_ > 0) || !frames_.is_nearly_full() ||
           (is_after_start_ && frames_.free_count() > frames_.capacity() / kFreeShareDivisor);
  }

  // Returns false if the sweep is to end.
  bool take(std::span<const PageId> pages, bool is_hot) {
    for (auto next = pages.begin(); next != pages.end() && has_room(is_hot);) {
      absent_.clear();
      const std::size_t batch =
          std::min(static_cast<std::size_t>(pace_.rate() * kSecondsInBatch), kPagesWarmedAtOnce);
      for (; next != pages.end() && absent_.size() < batch && has_room(is_hot); ++next) {
        if (pool_.is_cached(*next)) {
          keep(*next, is_hot);
        } else if (borrows_ || !pool_.holdings().lacks(*next)) {
          absent_.push_back(*next);
        }
      }
      if (!load_absent(is_hot)) {
        return false;
      }
    }
    return true;
  }

 private:
  // Replay uses only the pages that change, so the clock would take the others for unwanted.
  void keep(PageId page, bool is_hot) {
    if (Frame* frame = frames_.find_quickly(page); frame != nullptr && is_hot && blocks_left_ > 0) {
      frame->usage().note_read();
      blocks_left_ -= 1.0 / frame->usage().density();
    }
  }

  // As newcomers, the hot pages would leave first, since the clock starts at their frames. No use
  // brought the others in, so their first is to count.
  void restore_credit(PageId page, bool is_hot) {
    if (Frame* frame = frames_.find_quickly(page); frame != nullptr) {
      is_hot ? frame->usage().grant_second_life() : frame->usage().reprieve();
    }
  }

  bool load_absent(bool is_hot) {
    const Deadline began = Clock::now();
    io::Reads reads = pool_.start_fetching(absent_);
    pool_.wait(reads);
    std::size_t loaded = 0;
    for (const PageId page : absent_) {
      if (borrows_) {
        pool_.read(page, Form::kAny);  // It has only been asked for.
      }
      loaded += pool_.is_cached(page) ? 1 : 0;
      keep(page, is_hot);
      if (is_after_start_) {
        restore_credit(page, is_hot);
      }
    }
    loaded_ += loaded;
    tally_.pages_warmed += loaded;
    const Deadline now = Clock::now();
    const bool commits_suffer = io::DiskBudget::of_this_node().strains_commits(now);
    Duration least = pace_.next_turn(absent_.size(), commits_suffer, now) - began;
    if (!sweep_.is_hurried && !is_after_start_ && frames_.is_nearly_full()) {
      least = std::max(least, kTimeToReplacePool / static_cast<Duration::rep>(frames_.capacity()) *
                                  static_cast<Duration::rep>(absent_.size()));
    }
    while (sweep_.go_on(loaded_)) {
      const Duration left = began + least - Clock::now();
      if (left <= 0s) {
        return true;
      }
      std::this_thread::sleep_for(std::min(left, kLongestWarmingNap));
    }
    return false;
  }

  Frames& frames_;
  BufferPool& pool_;
  Tally& tally_;
  const Sweep& sweep_;
  const bool is_after_start_;
  const bool borrows_ = pool_.holdings().keeping() == Keeping::kNothing;
  double blocks_left_;
  io::RepairPace pace_{kLeastPagesWarmedInSecond, 16 * kLeastPagesWarmedInSecond, Clock::now()};
  std::uint64_t loaded_ = 0;
  std::vector<PageId> absent_;
};

Warmer::Warmer(Frames& frames, BufferPool& pool, const LocalStore& local, const log::Log& log,
               Tally& tally, const StorageOptions& options)
    : frames_(frames),
      pool_(pool),
      local_(local),
      log_(log),
      tally_(tally),
      keeps_list_(options.remembers_hot_pages),
      began_empty_(!holds_any_page(frames)),
      files_(*options.disk, options.dir) {}

bool Warmer::is_worthwhile() const { return frames_.capacity() >= kFewestFramesToWarm; }

HotPages Warmer::list(std::size_t stretch) const {
  return HotPages::list(frames_, stretch, pool_.has_evicted());
}

bool Warmer::sweep(const Sweep& sweep) {
  io::read_as(io::Asker::kBulkWork);
  Pass pass(*this, sweep);
  bool has_others = false;
  for (const bool is_hot : {true, false}) {
    for (std::size_t stretch = 0, stretches = 1;
         stretch < stretches && pass.has_room(is_hot) && (is_hot || has_others); ++stretch) {
      const std::optional<HotPages> listed = sweep.source(stretch);
      if (!listed || !pass.take(is_hot ? listed->hot : listed->others, is_hot)) {
        return false;
      }
      stretches = listed->stretches;
      has_others = has_others || !listed->others.empty();
    }
  }
  return true;
}

void Warmer::start() {
  if (is_worthwhile() && !stopping_ && !thread_.joinable()) {
    reloading_until_ = keeps_list_ && began_empty_ ? after(kLongestReload) : Deadline{};
    thread_ = io::start_thread("warmer", [this] { run(); });
  }
}

void Warmer::stop() {
  stopping_ = true;
  doorbell_.ring();
  thread_ = {};
}

bool Warmer::pause(Duration time) {
  for (const Deadline until = after(time); !stopping_ && Clock::now() < until;) {
    doorbell_.wait_until(until);
  }
  return !stopping_;
}

void Warmer::run() {
  reload();
  reloading_until_ = Deadline{};
  if (pool_.holdings().keeping() == Keeping::kShards) {
    read_stored_pages();
  }
  for (std::size_t stretch = 0;
       keeps_list_ && pause(stretch == 0 ? kBetweenLists : kBetweenStretches);) {
    if (admits(log_.version(), NewForm::kHotPages)) {
      const HotPages listed = list(stretch);
      files_.write(stretch, listed);
      stretch = (stretch + 1) % listed.stretches;
    }
  }
}

// Commits wait for recovery, which needs all of the disk.
void Warmer::reload() {
  while (is_reloading() && pool_.room().is_recovering()) {
    reloading_until_ = after(kLongestReload);
    if (!pause(kBetweenLooksAtRecovery)) {
      return;
    }
  }
  while (is_reloading()) {
    try {
      sweep({.source = [this](std::size_t stretch) { return files_.read(stretch); },
             .go_on = [this](std::uint64_t) { return !stopping_; }});
      return;
    } catch (const SqlError& error) {
      spdlog::debug("the cache cannot be filled yet: {}", error.message);
      if (!pause(kBetweenReloads)) {
        return;
      }
    }
  }
}

// One batch is read while the one before it enters the pool.
void Warmer::read_stored_pages() {
  const Holdings& holdings = pool_.holdings();
  std::optional<PageId> page = local_.first_stored_from({});
  const auto has_more = [&] { return page && !is_version_page(*page); };
  io::Reads reads;
  std::vector<PageId> pages;
  while (!stopping_ && has_more() && !frames_.is_nearly_full()) {
    for (pages.clear(); has_more() && pages.size() < kPagesWarmedAtOnce;
         page = local_.first_stored_from(successor(*page))) {
      if (!holdings.lacks(*page)) {
        pages.push_back(*page);
      }
    }
    io::Reads earlier = std::exchange(reads, pool_.start_fetching(pages));
    pool_.wait(earlier);
    tally_.pages_warmed += pages.size();
  }
  pool_.wait(reads);
}

}  // namespace baton::pages

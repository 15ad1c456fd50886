#include "pages/bundler.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <random>
#include <vector>

#include "base/forms.h"
#include "io/waiting_disk.h"

namespace baton::pages {
namespace {

using namespace std::chrono_literals;
using Bundling = Slice::Bundling;

// The journals may have twice as much as the maps, which a start reads too. With full queues, each
// change is then stored about eight times. Spilled queues are longer, and have the same bound.
constexpr std::uint64_t kJournalBytesForASlice = 1 << 20;
constexpr std::uint64_t kSpilledShareDivisor = 16;

// Short of where merging begins, so that it does not take turns with loading.
constexpr double kFullnessOfLoading = 0.9;
constexpr Duration kPauseInRecovery = 100ms;
constexpr Duration kPauseAfterVainSpill = 1s;
constexpr Duration kPauseOfTests = 20ms;

// A merge reads, packs and writes a page, and so costs at least as much as this many small reads.
// Spilling ends at the second figure, so that the two ways do not take turns.
constexpr double kReadsForAMerge = 2;
constexpr double kReadsForAMergeWhileSpilling = 3;
constexpr std::uint64_t kDecisionsInAFilling = 4;

}  // namespace

// A journal that the next checkpoint begins again counts as empty.
Slice* choose_journal_to_shorten(std::span<const std::shared_ptr<Slice>> slices,
                                 std::uint64_t least_bytes, std::uint64_t spilled_bytes) {
  std::uint64_t total = 0;
  std::uint64_t most = 0;
  Slice* longest = nullptr;
  for (const auto& slice : slices) {
    const std::uint64_t bytes = slice->wants_renewal() ? 0 : slice->journal_bytes();
    total += bytes;
    if (bytes > most) {
      most = bytes;
      longest = slice.get();
    }
  }
  const bool is_long = total > std::max(least_bytes, spilled_bytes / kSpilledShareDivisor) &&
                       total + kJournalBytesForASlice > slices.size() * kJournalBytesForASlice;
  return is_long ? longest : nullptr;
}

Bundler::Bundler(LocalStore& local, ChunkPool& chunks, const log::Log& log, const Room& room,
                 Tally& tally, const StorageOptions& options)
    : local_(local),
      chunks_(chunks),
      log_(log),
      room_(room),
      disk_(*options.disk),
      tally_(tally),
      spilling_(options.spilling),
      least_journal_bytes_(options.journal_bytes) {}

Bundler::~Bundler() {
  stopping_ = true;
  doorbell_.ring();
}

void Bundler::start() {
  is_spilling_worthwhile_ = on_disk_ > chunks_.limit_bytes();
  thread_ = io::start_thread("bundler", [this] { run(); });
}

bool Bundler::may_write() const {
  return spilling_ != Spilling::kNever && admits(log_.version(), NewForm::kBundles) &&
         disk_.allows(io::DiskUse::kSlack);
}

bool Bundler::spills() const {
  return (spilling_ == Spilling::kAtRandom ||
          (is_spilling_worthwhile_ && chunks_.is_short_of_memory())) &&
         may_write() && Clock::now() >= no_spilling_until_.load();
}

void Bundler::note(const Slice::Queued& total) {
  on_disk_ = total.bytes_on_disk;
  decide(total);
  doorbell_.ring();
}

// Merging would write a page for twice its share of the memory. Spilling costs each miss a read.
void Bundler::decide(const Slice::Queued& total) {
  const std::scoped_lock lock(mutex_);
  const std::uint64_t queued = tally_.bytes_queued;
  if (queued - queued_before_ < chunks_.limit_bytes() / kDecisionsInAFilling) {
    return;
  }
  const std::uint64_t others = merging_reads_ + tally_.pages_warmed;
  const std::uint64_t reads =
      std::max<std::uint64_t>(tally_.misses, others + reads_before_) - others;
  const auto pages =
      static_cast<double>(total.bytes_on_disk > 0 ? total.stored_pages : total.pages);
  const double merges = static_cast<double>(queued - std::exchange(queued_before_, queued)) *
                        pages / (2 * static_cast<double>(chunks_.limit_bytes()));
  is_spilling_worthwhile_ =
      merges * (is_spilling_worthwhile_ ? kReadsForAMergeWhileSpilling : kReadsForAMerge) >
      static_cast<double>(reads - std::exchange(reads_before_, reads));
}

std::size_t Bundler::bundle(Slice& slice, std::span<const std::size_t> groups, Bundling how) {
  Slice::Bundled done;
  io::try_without_waiting([&] { done = slice.bundle(groups, how); });
  if (tally_.bundle_bytes_written.fetch_add(done.bytes_written) == 0 && done.bytes_written > 0) {
    spdlog::info("queued changes are now stored in bundles, {}",
                 how == Bundling::kSpill ? "since memory has little room for them"
                                         : "so that a start need not read them");
  }
  return done.groups;
}

void Bundler::spill(std::span<const PageId> groups) {
  std::size_t spilled = 0;
  std::vector<std::size_t> indexes;
  for (auto next = groups.begin(); next != groups.end(); indexes.clear()) {
    const PageId first = slice_start(*next);
    for (; next != groups.end() && slice_start(*next) == first; ++next) {
      indexes.push_back(raw(*next) - raw(first));
    }
    spilled += bundle(*local_.locate(first).slice, indexes, Bundling::kSpill);
  }
  if (spilled == 0 && !groups.empty() && chunks_.fullness() > ChunkPool::kMergingDue) {
    no_spilling_until_ = after(kPauseAfterVainSpill);
  }
}

// Returns whether it reached the slice's end.
bool Bundler::go_through(Slice& slice, Bundling how) {
  for (std::size_t next = 0; next < pages_in_slice(PageId{});) {
    if (stopping_ ||
        (how == Bundling::kLoad ? chunks_.fullness() > kFullnessOfLoading : !may_write())) {
      return false;
    }
    bundle(slice, slice.list_groups(next, Slice::kGroupsAtOnce, how), how);
  }
  return true;
}

// Returns whether it did.
bool Bundler::shorten_a_journal() {
  Slice* slice = choose_journal_to_shorten(local_.tree_slices(), least_journal_bytes_, on_disk_);
  if (slice == nullptr || !go_through(*slice, Bundling::kStore)) {
    return false;
  }
  slice->renew_journal();
  return true;
}

void Bundler::run() {
  std::minstd_rand random(std::random_device{}());
  while (!stopping_) {
    if (spilling_ == Spilling::kAtRandom) {
      constexpr std::array kWays{Bundling::kSpill, Bundling::kStore, Bundling::kLoad,
                                 Bundling::kSpill, Bundling::kMove};
      for (const auto& slice : local_.tree_slices()) {
        go_through(*slice, kWays[random() % kWays.size()]);
      }
      std::this_thread::sleep_for(kPauseOfTests);
    } else if (room_.is_recovering()) {  // Commits wait for that, and it needs all of the disk.
      doorbell_.wait_until(after(kPauseInRecovery));
    } else if (!shorten_a_journal()) {
      if (chunks_.wants_extra_chunks_back()) {
        std::ranges::for_each(local_.tree_slices(), &Slice::renew_chunks);
        chunks_.shrink();
      }
      for (const auto& slice : local_.tree_slices()) {
        if (!is_spilling_worthwhile_ && slice->queued().bytes_on_disk > 0) {
          go_through(*slice, Bundling::kLoad);
        }
      }
      doorbell_.wait_until(kNever);
    }
  }
}

}  // namespace baton::pages

#include "txn/floor_keeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "txn/retention.h"

namespace baton::txn {
namespace {

using namespace std::chrono_literals;

constexpr int kLooksInStep = 4096;

// Every snapshot taken while a writer was open has that writer as its xmin, however new it is. So
// once the writer has been ended, they get time to finish before they too count as old.
constexpr Duration kGraceAfterEndingWriter = 5s;
// Room that cleanup has given up shows only once the peers have replayed that, and then files have
// shrunk. Until then it still counts as free, or the next snapshots would be ended for it as well.
constexpr Duration kUntilRoomShows = 10s;

// The limit may end a snapshot that keeps this share less than it, because versions go by the page.
constexpr std::uint64_t kSpansInRetention = 16;
constexpr std::uint64_t kLeastSpanBytes = 1 << 20;

// A page's span cannot be cut afterwards, so it goes by the least that the limit can become.
std::uint64_t longest_span(const Core& core) {
  return std::max(least_version_limit(core) / kSpansInRetention, kLeastSpanBytes);
}

}  // namespace

FloorKeeper::FloorKeeper(Core& core)
    : core_(core),
      limit_(
          version_limit(core, core.forest.versions.bytes_kept_from(core.forest.versions.begin()))) {
  core.forest.versions.open_lanes(longest_span(core), core.options.storage.memory_bytes);
}

TxnId FloorKeeper::raise() {
  const std::scoped_lock lock(floor_mutex_);
  if (const TxnId floor = core_.pins.raise_floor(); floor > core_.order.logged_floor()) {
    core_.order.append_floor({floor});
  }
  return core_.order.logged_floor();
}

Duration FloorKeeper::step() {
  constexpr int kRestForWork = 50;
  const std::scoped_lock lock(step_mutex_);
  const Deadline began = Clock::now();
  core_.kept.expire();
  const TxnId floor = raise();
  const tree::VersionPageNumber page = first_needed_page(floor);
  const SnapshotCosts costs(core_, Store::Count::kFromPages);
  warn_of_limits(costs);
  if (const TxnId needed = floor_that_fits(costs, floor, page); needed > floor) {
    end_snapshots_before(needed);
  }
  core_.forest.versions.set_longest_span(longest_span(core_));
  return std::clamp<Duration>(kRestForWork * (Clock::now() - began), 100ms, 1s);
}

tree::VersionPageSummary FloorKeeper::summary_of(tree::VersionPageNumber page) {
  const tree::VersionStore& versions = core_.forest.versions;
  {
    const std::scoped_lock lock(damage_mutex_);
    damaged_.erase(damaged_.begin(), damaged_.lower_bound(versions.begin()));
    if (const auto found = damaged_.find(page); found != damaged_.end()) {
      return {.newest_writer = found->second};
    }
  }
  try {
    return versions.summary(page);
  } catch (const SqlError& error) {
    if (error.state != sqlstate::kDataCorrupted) {
      throw;
    }
    const std::scoped_lock lock(damage_mutex_);
    if (damaged_.empty()) {
      spdlog::error("cleanup passes over a page: {}", error.message);
    }
    return {.newest_writer = damaged_.try_emplace(page, core_.order.last_id()).first->second};
  }
}

// Returns false if the step has looked at too many pages to get there.
bool FloorKeeper::skip_unneeded(tree::VersionPageNumber& page, tree::VersionPageNumber end,
                                TxnId floor) {
  for (; page < end && summary_of(page).newest_writer < floor; ++page) {
    if (--looks_left_ < 0) {
      return false;
    }
  }
  return true;
}

// Never an earlier one, which would put cleanup's backlog down to the snapshots.
tree::VersionPageNumber FloorKeeper::first_needed_page(TxnId floor) {
  tree::VersionStore& versions = core_.forest.versions;
  looks_left_ = kLooksInStep;
  needed_ = std::max(needed_, versions.begin());
  if (skip_unneeded(needed_, versions.close_pages(floor), floor)) {
    core_.oldest_need.note(floor, needed_);
    return needed_;
  }
  looks_left_ = kLooksInStep;
  return std::max(needed_, versions.first_page_since(floor, tree::VersionStore::Source::kAnywhere));
}

std::uint64_t FloorKeeper::recent_peak(std::uint64_t total) {
  while (!peaks_.empty() && peaks_.back().bytes <= total) {
    peaks_.pop_back();
  }
  if (!peaks_.empty() && peaks_.back().gone_at == Lsn{}) {
    peaks_.back().gone_at = core_.log.saved();
  }
  const Lsn replayed = replayed_by_peers(core_);
  for (Peak& peak : peaks_) {
    if (peak.gone_at <= replayed) {
      peak.until = std::min(peak.until, after(kUntilRoomShows));
    }
  }
  peaks_.push_back({total});
  while (peaks_.front().until < Clock::now()) {
    peaks_.pop_front();
  }
  return peaks_.front().bytes;
}

// Goes through version pages and drops together, from the oldest. It may stop short, for the next
// step to go on.
TxnId FloorKeeper::floor_that_fits(const SnapshotCosts& costs, TxnId floor,
                                   tree::VersionPageNumber page) {
  const tree::VersionPageNumber end = core_.forest.versions.end();
  const std::uint64_t held = recent_peak(costs.total());
  std::optional<std::uint64_t> left_out;
  while (skip_unneeded(page, end, floor)) {
    const SnapshotCosts::Cost cost = costs.of(floor, page);
    if (std::exchange(left_out, cost.largest_drop) != cost.largest_drop) {
      limit_ = version_limit(core_, held - std::min(held, cost.largest_drop));
    }
    TxnId oldest = costs.next_drop(floor);
    if (page < end) {
      const TxnId writer = summary_of(page).newest_writer;
      oldest = oldest == TxnId{} ? writer : std::min(oldest, writer);
    }
    if (cost.counted() <= limit_ || oldest < floor) {
      break;
    }
    floor = successor(oldest);
  }
  return floor;
}

void FloorKeeper::end_snapshots_before(TxnId needed) {
  const TxnId oldest_writer = core_.order.published()->horizon();
  if (oldest_writer < needed) {
    core_.participants.interrupt_writer(
        oldest_writer,
        SqlError(sqlstate::kSerializationFailure, "terminating connection: transaction too old")
            .with_detail("The old row versions that it kept reached the retention limit.")
            .with_hint("Commit sooner or in smaller parts, or raise the limit.")
            .fatal());
    grace_ends_ = after(kGraceAfterEndingWriter);
  } else if (Clock::now() < grace_ends_) {
    return;
  }
  const std::scoped_lock lock(floor_mutex_);
  const TxnId floor = std::min(needed, oldest_writer);
  if (floor > core_.order.logged_floor()) {
    spdlog::warn(
        "old row versions have reached the retention limit of {} MB, so snapshots from before "
        "transaction {} are ended",
        limit_ >> 20, raw(floor));
    core_.pins.force_floor(floor, Revocation::kRetentionLimit);
    core_.order.append_floor({floor, true});
  }
}

void FloorKeeper::warn_of_limits(const SnapshotCosts& costs) {
  if (Clock::now() < next_warning_) {
    return;
  }
  const std::vector<std::string> warnings = retention_warnings(core_, costs);
  for (const std::string& warning : warnings) {
    spdlog::warn("{}", warning);
  }
  next_warning_ = after(warnings.empty() ? 1s : 60s);
}

}  // namespace baton::txn

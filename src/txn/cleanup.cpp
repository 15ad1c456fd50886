#include "txn/cleanup.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/schedule_point.h"
#include "tree/latched_entry.h"
#include "tree/structure.h"
#include "txn/graveyard.h"
#include "txn/orphans.h"
#include "txn/retention.h"

namespace baton::txn {
namespace {

constexpr tree::VersionPageNumber kPagesPerStep = 1024;
constexpr std::size_t kBatchesInMemory = 64;
constexpr int kFetchesPerStep = 16;
constexpr tree::VersionPageNumber kReadAheadPages = 64;

// Every snapshot taken while a writer was open has that writer as its xmin, however new it is. So
// once the writer has been ended, they get time to finish before they too count as old.
constexpr Duration kGraceAfterEndingWriter = std::chrono::seconds(5);

// The limit may end a snapshot that keeps this share less than it, because versions go by the page.
constexpr std::uint64_t kSpansInRetention = 16;
constexpr std::uint64_t kLeastSpanBytes = 1 << 20;
constexpr std::uint64_t kMostSpanBytes = 2ULL << 30;

std::uint64_t longest_span(const Core& core) {
  return std::clamp(version_limit(core) / kSpansInRetention, kLeastSpanBytes, kMostSpanBytes);
}

}  // namespace

Cleanup::Cleanup(Core& core)
    : core_(core), cleaned_(core.forest.versions.begin()), gathered_(cleaned_) {
  core.forest.versions.open_lanes(longest_span(core), core.options.storage.memory_bytes);
}

bool Cleanup::step() {
  core_.kept.expire();
  raise_floor();
  const TxnId floor = core_.order.logged_floor();
  stranded_ = core_.order.published()->stranded;
  schedule_point("cleanup.floor_logged");

  const bool more_pages = is_purging_ || gather_tombstones(floor);
  is_purging_ = is_purging_ || !more_pages || has_gathered_enough();
  for (int fetch = 0; is_purging_ && fetch < kFetchesPerStep && !tombstones_.empty(); ++fetch) {
    tombstones_.visit_some(core_.forest, [&](TreeId tree, auto items) {
      std::size_t covered = 1;
      unless_damaged([&] { covered = purge_leaf(tree, items, floor); });
      return covered;
    });
  }
  if (tombstones_.empty()) {
    cleaned_ = gathered_;
    is_purging_ = false;
  }
  bool more_trees = false;
  unless_damaged(
      [&] { more_trees = free_dead_trees(core_.forest, floor, stranded_, kPagesFreedInStep); });
  drop_cleaned_pages();
  if (more_pages || !tombstones_.empty()) {
    return true;
  }
  core_.forest.versions.set_longest_span(longest_span(core_));
  warn_of_limits();
  enforce_retention_limit();
  return more_trees;
}

bool Cleanup::has_gathered_enough() const {
  return tombstones_.bytes() > core_.options.storage.memory_bytes / kBatchesInMemory;
}

// Returns whether it stopped short of the floor.
bool Cleanup::gather_tombstones(TxnId floor) {
  tree::VersionStore& versions = core_.forest.versions;
  const tree::VersionPageNumber limit = gathered_ + kPagesPerStep;
  const tree::VersionPageNumber end = std::min(versions.close_pages(floor), limit);
  for (tree::VersionPageNumber asked = gathered_; gathered_ < end; ++gathered_) {
    const tree::VersionPageSummary summary = summary_of(gathered_);
    if (summary.newest_writer >= floor) {
      break;
    }
    if (has_gathered_enough()) {
      return true;
    }
    if (asked == gathered_) {
      asked = std::min(gathered_ + kReadAheadPages, end);
      versions.fetch_for_cleanup(gathered_, asked);
    }
    if (summary.tombstones > 0) {
      unless_damaged([&] { gather_from(gathered_); });
    }
  }
  return gathered_ == limit;
}

// A page that is only out of reach is not passed over: the step fails, and is tried again.
void Cleanup::unless_damaged(const std::function<void()>& work) {
  try {
    work();
  } catch (const SqlError& error) {
    if (error.state != sqlstate::kDataCorrupted) {
      throw;
    }
    if (std::exchange(last_damage_, error.message) != error.message) {
      spdlog::error("cleanup passes over a page: {}", error.message);
    }
  }
}

// A damaged page must last as long as any snapshot could ask for it, to give that one its error.
tree::VersionPageSummary Cleanup::summary_of(tree::VersionPageNumber page) {
  damaged_.erase(damaged_.begin(), damaged_.lower_bound(cleaned_));
  std::optional<tree::VersionPageSummary> summary;
  if (!damaged_.contains(page)) {
    unless_damaged([&] { summary = core_.forest.versions.summary(page); });
  }
  if (summary) {
    return *summary;
  }
  return {.newest_writer = damaged_.try_emplace(page, core_.order.last_id()).first->second};
}

void Cleanup::gather_from(tree::VersionPageNumber page) {
  schedule_point("cleanup.before_page");
  const tree::VersionPage versions = core_.forest.versions.read_page(page);
  for (const tree::VersionPage::Item& item : versions.items) {
    if (const auto version = tree::Version::decode(item.bytes);
        version.may_leave_tombstone && sampler_.chooses(version)) {
      tombstones_.add(version.tree, version.key);
    }
  }
}

// Returns how many of the keys the leaf covers.
std::size_t Cleanup::purge_leaf(TreeId tree, std::span<const KeyBatch::Item> items, TxnId floor) {
  schedule_point("cleanup.before_leaf");
  core_.forest.pool.room().await();
  const std::string_view key = items.front().key;
  std::optional<tree::LatchedEntry> entry = tree::LatchedEntry::find(core_.forest, tree, key);
  if (!entry) {
    return items.size();
  }
  const std::size_t covered = entry->count_in_leaf(items, &KeyBatch::Item::key);
  if (std::move(*entry).purge_leaf(floor, stranded_)) {
    tree::merge_if_thin(core_.forest, tree, key);
  }
  return covered;
}

void Cleanup::raise_floor() {
  const TxnId floor = core_.pins.raise_floor();
  if (floor > core_.order.logged_floor()) {
    core_.order.append_floor({floor});
  }
}

// The least floor under which what is kept fits the limit, or zero if it fits already.
TxnId Cleanup::floor_for_limit() {
  const tree::VersionStore& versions = core_.forest.versions;
  const std::uint64_t limit = version_limit(core_);
  TxnId needed{};
  tree::VersionPageNumber page = cleaned_;
  for (; page < cleaned_ + kPagesPerStep && versions.bytes_kept_from(page) > limit; ++page) {
    needed = std::max(needed, successor(summary_of(page).newest_writer));
  }
  if (needed != TxnId{}) {
    return needed;
  }
  // A drop takes no new space, so the largest is not counted: no one drop ends a snapshot.
  const std::map<TxnId, std::uint64_t> dropped = list_dropped_bytes(core_.forest);
  std::uint64_t kept = versions.bytes_kept_from(page);
  std::uint64_t largest = 0;
  for (const auto& [writer, bytes] : dropped | std::views::reverse) {
    kept += std::min(bytes, largest);
    largest = std::max(bytes, largest);
    if (kept > limit) {
      return successor(writer);
    }
  }
  return {};
}

void Cleanup::warn_of_limits() {
  if (Clock::now() < next_warning_) {
    return;
  }
  const std::vector<std::string> warnings = retention_warnings(core_);
  for (const std::string& warning : warnings) {
    spdlog::warn("{}", warning);
  }
  next_warning_ = after(std::chrono::seconds(warnings.empty() ? 1 : 60));
}

// Ends just the snapshots that keep what is beyond the limit.
void Cleanup::enforce_retention_limit() {
  const TxnId needed = floor_for_limit();
  if (needed == TxnId{}) {
    return;
  }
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
  const TxnId floor = std::min(needed, oldest_writer);
  if (floor > core_.order.logged_floor()) {
    spdlog::warn(
        "old row versions have reached the retention limit of {} MB, so snapshots from before "
        "transaction {} are ended",
        version_limit(core_) >> 20, raw(floor));
    core_.pins.force_floor(floor, Revocation::kRetentionLimit);
    core_.order.append_floor({floor, true});
  }
}

void Cleanup::drop_cleaned_pages() {
  tree::VersionStore& versions = core_.forest.versions;
  if (pending_drop_ && core_.log.saved() >= pending_drop_->record) {
    versions.drop_before(pending_drop_->end);
    pending_drop_.reset();
  }
  const tree::VersionPageNumber wanted =
      std::max(core_.orphans->stranded().first_wanted_page(), versions.begin());
  const bool keeps = wanted < cleaned_ && versions.bytes_kept_from(wanted) <= version_limit(core_);
  if (const auto end = keeps ? wanted : cleaned_; !pending_drop_ && end > versions.begin()) {
    pending_drop_ = {
        end, core_.log.append(log::RecordType::kVersionsDropped, encode_versions_dropped(end))};
  }
}

}  // namespace baton::txn

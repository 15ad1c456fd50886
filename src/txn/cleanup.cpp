#include "txn/cleanup.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/schedule_point.h"
#include "tree/latched_entry.h"
#include "tree/structure.h"
#include "txn/graveyard.h"
#include "txn/orphans.h"

namespace baton::txn {
namespace {

constexpr tree::VersionPageNumber kPagesPerStep = 1024;
constexpr std::size_t kBatchesInMemory = 64;
constexpr int kFetchesPerStep = 16;
constexpr tree::VersionPageNumber kReadAheadPages = 64;

}  // namespace

Cleanup::Cleanup(Core& core, FloorKeeper& keeper)
    : core_(core), keeper_(keeper), cleaned_(core.forest.versions.begin()), gathered_(cleaned_) {}

bool Cleanup::step() {
  const TxnId floor = keeper_.raise();
  stranded_ = core_.order.published()->stranded;
  schedule_point("cleanup.floor_logged");

  const bool more_pages = is_purging_ || gather_tombstones(floor);
  if (!is_purging_) {
    core_.cleanup_brake.set_behind(more_pages);
  }
  is_purging_ = is_purging_ || !more_pages || has_gathered_enough();
  for (int fetch = 0; is_purging_ && fetch < kFetchesPerStep && !tombstones_.empty(); ++fetch) {
    tombstones_.visit_some(core_.forest, [&](TreeId tree, auto items) {
      std::size_t covered = 1;
      unless_damaged([&] { covered = purge_leaf(tree, items, floor); });
      note_removed(covered);
      return covered;
    });
  }
  if (tombstones_.empty()) {
    note_removed(keys_left_);
    cleaned_ = gathered_;
    is_purging_ = false;
  }
  bool more_trees = false;
  unless_damaged(
      [&] { more_trees = free_dead_trees(core_.forest, floor, stranded_, kPagesFreedInStep); });
  drop_cleaned_pages();
  return more_pages || !tombstones_.empty() || more_trees;
}

// Each key stands for an equal part of what was deleted, with the entries that were not chosen.
void Cleanup::note_removed(std::size_t keys) {
  const std::uint64_t bytes = keys < keys_left_ ? bytes_left_ / keys_left_ * keys : bytes_left_;
  keys_left_ -= keys;
  bytes_left_ -= bytes;
  core_.cleanup_brake.note_removed(bytes);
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
    const tree::VersionPageSummary summary = keeper_.summary_of(gathered_);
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

void Cleanup::gather_from(tree::VersionPageNumber page) {
  schedule_point("cleanup.before_page");
  const tree::VersionPage versions = core_.forest.versions.read_page(page);
  for (const tree::VersionPage::Item& item : versions.items) {
    const auto version = tree::Version::decode(item.bytes);
    bytes_left_ += version.deleted_bytes;
    if (version.may_leave_tombstone && sampler_.chooses(version)) {
      tombstones_.add(version.tree, version.key);
      ++keys_left_;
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

void Cleanup::drop_cleaned_pages() {
  tree::VersionStore& versions = core_.forest.versions;
  if (pending_drop_ && core_.log.saved() >= pending_drop_->record) {
    versions.drop_before(pending_drop_->end);
    pending_drop_.reset();
  }
  const tree::VersionPageNumber wanted =
      std::max(core_.orphans->stranded().first_wanted_page(), versions.begin());
  const bool keeps = wanted < cleaned_ && versions.bytes_kept_from(wanted) <= keeper_.limit();
  if (const auto end = keeps ? wanted : cleaned_; !pending_drop_ && end > versions.begin()) {
    pending_drop_ = {
        end, core_.log.append(log::RecordType::kVersionsDropped, encode_versions_dropped(end))};
  }
}

}  // namespace baton::txn

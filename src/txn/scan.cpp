#include "txn/scan.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/schedule_point.h"
#include "log/file_format.h"
#include "runtime/task.h"
#include "txn/core.h"
#include "txn/seen_stored_tree.h"

namespace baton::txn {
namespace {

// Among more dead runs than can be noted, a scan looks for one to jump over only this often.
constexpr std::size_t kLeavesPerJump = 32;
// A shorter run of leaves that show nothing is not worth remembering.
constexpr std::size_t kLeavesInGap = 16;
// For so many of those, the scan that comes the other way reads one.
constexpr std::size_t kLeavesPerOncomingLeaf = 4;
// The walks of so many leaves share their round trips to page servers.
constexpr std::size_t kLeavesWalkedTogether = 16;
constexpr std::size_t kFewEntries = 128;

using tree::Stamp;
using tree::Target;

Target end_of(const std::optional<std::string>& upper) {
  return upper ? Target{*upper, Target::Side::kJustBefore} : Target{.side = Target::Side::kPastAll};
}

}  // namespace

Scan::Scan(const TreeView& tree, const KeyRange& range, Direction direction)
    : tree_(tree),
      direction_(direction),
      stream_(tree.view().core_->forest, tree.id(), tree::LeafStream::Way{forward()}) {
  if (is_private(tree.id())) [[unlikely]] {
    private_scan_.emplace();
  }
  restart(range);
}

void Scan::restart(const KeyRange& range) {
  if (private_scan_) [[unlikely]] {
    return private_scan_->restart(tree_, range);
  }
  if (tree_.records_reads()) [[unlikely]] {
    record_ = ScanRecord(tree_, range, direction_);
  }
  lower_ = range.lower;
  upper_ = range.upper;
  more_leaves_ = true;
  is_cut_short_ = false;
  if (std::exchange(leaves_read_, 0) > 1) {
    stream_.reset();
  }
  notes_dead_leaves_ = true;
  slots_left_ = 0;
  empty_leaves_ = 0;
  oncoming_.reset();
}

void Scan::restart_in(const tree::PageBuffer& leaf, const KeyRange& range) {
  restart(range);
  SeenStoredTree(tree_).copy([&](tree::Forest&, TreeId) { return &(*leaf_ = leaf); });
  const tree::NodeView node(leaf_->bytes);
  slot_ = node.lower_bound(lower_);
  slots_left_ = (upper_ != node.fences().upper ? node.lower_bound(*upper_) : node.count()) - slot_;
  more_leaves_ = notes_dead_leaves_ = false;
}

std::span<const Entry> Scan::next(std::size_t limit) {
  entries_.clear();
  if (columns_ != nullptr) {
    columns_->clear();
  }
  if (private_scan_) [[unlikely]] {
    return private_scan_->next(tree_, direction_, limit, entries_);
  }
  // Columns come a leaf at a time, and all of that would count as read.
  const absl::Cleanup accepts_columns = [this, columns = columns_] { columns_ = columns; };
  if (record_ && limit <= kFewEntries) [[unlikely]] {
    columns_ = nullptr;
  }
  while (entries_.empty() && limit > 0) {
    const bool whole_leaf = slots_left_ == 0;
    if (whole_leaf && !load_next_leaf()) {
      break;
    }
    if (whole_leaf && columns_ != nullptr && columns_->size() != 0) {
      empty_leaves_ = 0;
      break;
    }
    empty_leaves_ += whole_leaf ? 1 : 0;
    collect_visible(limit);
    if (whole_leaf && entries_.empty() && notes_dead_leaves_ && stream_.original() != nullptr) {
      note_if_dead();
    }
    if (!entries_.empty()) {
      empty_leaves_ = 0;
    } else if (slots_left_ == 0 && empty_leaves_ > 0 && more_leaves_) {
      pass_empty_leaf();
    }
  }
  tally_.entries += entries_.size() + (columns_ != nullptr ? columns_->size() : 0);
  if (record_ && limit > 0) [[unlikely]] {
    record_progress();
  }
  return entries_;
}

void Scan::record_progress() {
  const bool has_columns = columns_ != nullptr && columns_->size() != 0;
  if (!entries_.empty()) {
    record_->pass_through(entries_.back().key);
  } else if (has_columns ? more_leaves_ : paused_at().has_value()) {
    record_->pass_below(lower_);
  } else {
    record_->pass_the_rest();
  }
}

tree::Need Scan::need() const {
  return {lower_, upper_, wanted_, view().pin().snapshot().xmin(), columns_};
}

// Every step seeks the last leaf's fence from the root. Whatever has split or merged meanwhile, the
// leaf that now covers the fence holds the next keys, and the part already read is skipped by key.
bool Scan::load_next_leaf() {
  if (!more_leaves_ || is_at_pause()) {
    return false;
  }
  runtime::yield_point();
  schedule_point("scan.before_leaf");
  tree::Forest& forest = view().core_->forest;
  const Lsn saved_position = view().pin().snapshot().position;
  const bool may_jump = notes_dead_leaves_ || leaves_read_ % kLeavesPerJump == 0;
  if (may_jump && forward()) {
    forest.dead_ranges.raise(tree_.id(), saved_position, lower_);
  } else if (may_jump && upper_) {
    forest.dead_ranges.lower(tree_.id(), saved_position, *upper_);
  }
  if ((upper_ && lower_ >= *upper_) || is_at_pause()) {
    return false;
  }
  if (leaves_read_ == 0 && upper_ && load_short_range()) {
    return true;
  }
  const Target end = end_of(upper_);
  const Target next = forward() ? Target{lower_} : end;
  const bool is_copied = SeenStoredTree(tree_).copy(
      [&](tree::Forest&, TreeId) { return stream_.copy_leaf(next, *leaf_, need(), reach()); });
  CHECK(is_copied, "tree {} was freed while a snapshot needs it", raw(tree_.id()));
  tally_.is_settled = tally_.is_settled && !stream_.may_be_outdated();

  const tree::NodeView leaf(leaf_->bytes);
  const tree::Fences fences = leaf.fences();
  const int lower_order = fences.lower.compare(lower_);
  const bool has_first_key = lower_order <= 0;
  const bool has_last_key = !fences.upper || (upper_ && *upper_ <= *fences.upper);
  if (leaves_read_ > 0 && (forward() ? lower_order != 0 : fences.upper != upper_)) {
    ++forest.moved_fences;
  }
  const int first_slot = lower_order < 0 ? leaf.lower_bound(lower_) : 0;
  const int end_slot = has_last_key ? end.slot_in(leaf) : leaf.count();
  slot_ = forward() ? first_slot : end_slot - 1;
  slots_left_ = end_slot - first_slot;

  more_leaves_ = !(forward() ? has_last_key : has_first_key);
  if (more_leaves_) {
    forward() ? void(lower_ = *fences.upper) : void(upper_ = fences.lower);
    ++leaves_read_;
  }
  return true;
}

// On a primary, whole rows are often read in order to be changed.
tree::LeafStream::Reach Scan::reach() const {
  using enum tree::LeafStream::Reach;
  if (leaves_read_ <= 1) {
    return kThisLeaf;
  }
  return only_reads_ || wanted_ != nullptr || !view().core_->order.leading() ? kAheadOnce : kAhead;
}

// Copying a whole leaf would take longer than all else that a scan of a few rows does.
bool Scan::load_short_range() {
  const auto slots = SeenStoredTree(tree_).copy([&](tree::Forest& forest, TreeId id) {
    return tree::copy_short_range(forest, id, need(), *leaf_);
  });
  if (slots) {
    slot_ = forward() ? slots->first : slots->end - 1;
    slots_left_ = slots->end - slots->first;
    more_leaves_ = notes_dead_leaves_ = false;
  }
  return slots.has_value();
}

bool Scan::sees(const Stamp& stamp) {
  tally_.is_settled = tally_.is_settled && view().pin().snapshot().finished(stamp.writer);
  return view().sees(stamp);
}

void Scan::collect(std::size_t limit) {
  const tree::NodeView leaf(leaf_->bytes);
  const TxnId xmin = view().pin().snapshot().xmin();
  const int step = forward() ? 1 : -1;
  const std::size_t earlier = entries_.size();
  entries_.resize(std::min(limit, earlier + slots_left_));
  Entry* out = entries_.data() + earlier;
  const Entry* const full = entries_.data() + entries_.size();
  int slot = slot_;
  for (const int stop = slot + step * slots_left_; slot != stop && out != full; slot += step) {
    const std::string_view payload = leaf.payload(slot);
    const Stamp stamp = Stamp::of(payload);
    *out = {leaf.key(slot), tree::value_of(payload)};
    if (stamp.writer < xmin || sees(stamp)) [[likely]] {
      out += stamp.deleted() ? 0 : 1;
    } else if (shows_unseen_) {
      out++->value = {&kUnseen, 1};
    } else if (stamp.previous != tree::VersionAddress{}) {
      walks_.push_back({static_cast<std::size_t>(out++ - entries_.data()), stamp});
    }
  }
  entries_.resize(out - entries_.data());
  slots_left_ -= (slot - slot_) * step;
  slot_ = slot;
}

void Scan::collect_visible(std::size_t limit) {
  walks_.clear();
  old_values_.reset();
  collect(limit);
  if (!walks_.empty()) {
    find_old_versions(limit);
  }
}

void Scan::collect_more_leaves(std::size_t limit) {
  const absl::Cleanup accepts_columns = [this, columns = std::exchange(columns_, nullptr)] {
    columns_ = columns;
  };
  for (std::size_t leaves = 1, kept = 0;
       leaves < kLeavesWalkedTogether && entries_.size() < limit && more_leaves_; ++leaves) {
    for (Entry& entry : std::span(entries_).subspan(std::exchange(kept, entries_.size()))) {
      entry = {old_values_.copy(entry.key), old_values_.copy(entry.value)};
    }
    if (!load_next_leaf()) {
      break;
    }
    collect(limit);
  }
}

void Scan::fetch_versions(std::span<const tree::VersionAddress> addresses) const {
  std::vector<tree::VersionPageNumber> numbers(addresses.size());
  std::ranges::transform(addresses, numbers.begin(), tree::page_number_of);
  view().core_->forest.versions.fetch(numbers);
}

bool Scan::step(Walk& walk, std::string_view copy) {
  Entry& entry = entries_[walk.entry];
  const std::string_view delta =
      view().step_stamp_back(walk.stamp, version_, true, version_loans_.get(), copy);
  if (delta.empty()) {
    return true;
  }
  // The value lies in `leaf_` or `old_values_`, and nothing else will read it there.
  if (!tree::try_apply_in_place(delta,
                                {const_cast<char*>(entry.value.data()), entry.value.size()})) {
    tree::apply_delta(delta, value_ = entry.value);
    entry.value = old_values_.copy(value_);
  }
  const bool seen = view().sees(walk.stamp);
  if (!seen && walk.stamp.previous != tree::VersionAddress{}) {
    return true;
  }
  if (!seen || walk.stamp.deleted()) {
    entry = {};
  }
  return false;
}

// Takes one step along every chain at a time, so that their cache misses and disk reads overlap.
void Scan::step_walks() {
  const tree::VersionStore& versions = view().core_->forest.versions;
  tally_.steps_back += walks_.size();
  addresses_.resize(walks_.size());
  std::ranges::transform(walks_, addresses_.begin(),
                         [this](const Walk& walk) { return view().first_read(walk.stamp); });
  bool may_fetch = !version_loans_;
  auto kept = walks_.begin();
  tree::VersionStore::Copies copies;
  for (std::size_t i = 0; i < walks_.size(); ++i) {
    const std::span rest = std::span(addresses_).subspan(i);
    if (i % copies.size() == 0) {
      versions.copy_cached(rest, copied_, copies);
    }
    const std::string_view copy = copies[i % copies.size()];
    if (copy.empty() && std::exchange(may_fetch, false)) {
      fetch_versions(rest);
    }
    if (step(walks_[i], copy)) {
      *kept++ = walks_[i];
    }
  }
  walks_.erase(kept, walks_.end());
}

void Scan::find_old_versions(std::size_t limit) {
  tree::Forest& forest = view().core_->forest;
  if (!version_loans_ && forest.pool.bypass().borrows()) {
    version_loans_ = std::make_unique<tree::VersionLoans>(forest, tree_.id());
  }
  if (version_loans_) {
    version_loans_->clear();
    if (!std::ranges::all_of(walks_, [this](const Walk& walk) {
          return version_loans_->is_at_hand(view().first_read(walk.stamp));
        })) {
      collect_more_leaves(limit);
    }
  }
  for (step_walks(); !walks_.empty(); step_walks()) {
    if (version_loans_) {
      version_loans_->fetch();
    }
  }
  std::erase_if(entries_, [](const Entry& entry) { return entry.key.data() == nullptr; });
}

// All that the view sees is in the tree already. Rows may be added after those faster than a scan
// with a small share of its core can pass them, and then it would never end.
void Scan::end_at_last_key() {
  is_cut_short_ = true;
  const auto last = std::make_unique_for_overwrite<tree::PageBuffer>();
  const Target end = forward() ? end_of(upper_) : Target{lower_};
  bool is_copied = false;
  // The scan may never get that far, so damage there is no error yet.
  log::is_undamaged([&] {
    is_copied = SeenStoredTree(tree_).copy([&](tree::Forest& forest, TreeId id) {
      return tree::copy_leaf(forest, id, end, *last).has_value();
    });
  });
  if (!is_copied) {
    return;
  }
  const tree::NodeView leaf(last->bytes);
  const int slot = end.slot_in(leaf);
  if (forward()) {
    upper_ = slot > 0 ? std::string(leaf.key(slot - 1)) + '\0' : std::string(leaf.fences().lower);
  } else if (const auto first = slot < leaf.count() ? leaf.key(slot) : leaf.fences().upper) {
    lower_ = *first;
  }
}

// Returns whether it has reached this scan.
bool Scan::step_from_far_end() {
  Scan& other = *oncoming_;
  other.entries_.clear();
  if (!other.load_next_leaf()) {
    return true;
  }
  other.collect_visible(SIZE_MAX);
  if (!other.entries_.empty()) {
    beyond_gap_ = other.entries_.back().key;
  }
  return !other.more_leaves_ || (forward() ? *other.upper_ <= lower_ : other.lower_ >= *upper_);
}

// The same can happen in the middle of the range. But a scan that comes the other way passes the
// place where rows are added at once. When the two meet, it has found where the gap ends.
void Scan::approach_from_far_end() {
  if (!oncoming_) {
    beyond_gap_ = pause_ && !(upper_ && *upper_ <= *pause_) ? pause_ : std::nullopt;
    oncoming_ = std::make_unique<Scan>(tree_.for_use(ReadUse::kEstimate),
                                       KeyRange{lower_, beyond_gap_ ? beyond_gap_ : upper_},
                                       forward() ? Direction::kBackward : Direction::kForward);
    oncoming_->only_read();
  }
  absl::Cleanup end = [&] { oncoming_.reset(); };
  bool has_met = false;
  if (!log::is_undamaged([&] { has_met = step_from_far_end(); })) {
    return;
  }
  if (!has_met) {
    return std::move(end).Cancel();
  }
  if (!beyond_gap_) {
    more_leaves_ = false;
  } else if (forward()) {
    lower_ = std::max(lower_, *beyond_gap_);
  } else {
    upper_ = std::min(*upper_, *beyond_gap_ + '\0');
  }
}

void Scan::pass_empty_leaf() {
  if (empty_leaves_ < kLeavesInGap) {
    oncoming_.reset();
  } else if (!tally_.is_settled && !is_cut_short_) {
    end_at_last_key();
  } else if (!tally_.is_settled && empty_leaves_ % kLeavesPerOncomingLeaf == 0 && !shows_unseen_ &&
             !is_at_pause()) {
    approach_from_far_end();
  }
  if (!view().is_lasting_snapshot()) {
    return;
  }
  std::string& reached = forward() ? lower_ : upper_.value();
  if (empty_leaves_ == 1) {
    gap_start_ = reached;
  } else if (empty_leaves_ % kLeavesInGap == 0) {
    const auto& [lower, upper] = std::minmax(gap_start_, reached);
    const tree::UnseenRanges::Range gap =
        view().core_->forest.unseen_ranges.add({tree_.id(), view().position(), lower, upper});
    reached = forward() ? gap.upper : gap.lower;
    tally_.is_settled = false;
    std::atomic_ref(view().met_newer_version_).store(true, std::memory_order_relaxed);
  }
}

void Scan::note_if_dead() {
  const tree::NodeView leaf(leaf_->bytes);
  const tree::Fences fences = leaf.fences();
  const Snapshot& saved = view().pin().snapshot();
  if (!fences.upper) {
    return;
  }
  for (int slot = leaf.count() - 1; slot >= 0; --slot) {
    const Stamp stamp = Stamp::of(leaf.payload(slot));
    if (!stamp.deleted() || !saved.finished(stamp.writer)) {
      return;
    }
  }
  tree::DeadRanges& dead = view().core_->forest.dead_ranges;
  if (!dead.is_worth_adding(tree_.id(), fences.lower, *fences.upper)) {
    return;
  }
  schedule_point("scan.before_noting_dead_leaf");
  if (const std::optional<pages::WriteGuard> unchanged = stream_.original()->try_upgrade()) {
    if (tree::NodeView(unchanged->data()).count() == leaf.count()) {  // The copy may lack some.
      notes_dead_leaves_ = dead.add(tree_.id(), fences.lower, *fences.upper, saved.position);
    }
  }
}

}  // namespace baton::txn

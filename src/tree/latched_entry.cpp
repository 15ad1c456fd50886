#include "tree/latched_entry.h"

#include "base/forms.h"
#include "runtime/task.h"
#include "tree/chain.h"
#include "tree/delta.h"
#include "tree/descent.h"
#include "tree/leaf_part.h"
#include "tree/structure.h"
#include "tree/write_record.h"

namespace baton::tree {

// As much as a split leaves behind rising keys.
constexpr std::size_t kRoomLeftByRun = pages::kPageBytes / 32;

namespace {

// Raising a leaf's mark lengthens the record by about four bytes, so only some updates do.
TxnId choose_mark_to_settle(const Forest& forest, const NodeView& leaf, int slot, TxnId writer,
                            TxnId below) {
  constexpr std::uint64_t kUpdatesForEach = 8;
  constexpr std::uint64_t kLongestLag = std::uint64_t{1} << 40;
  const bool is_due = (raw(writer) + slot) % kUpdatesForEach == 0 && below > leaf.settled_below() &&
                      raw(writer) - raw(below) < kLongestLag;
  return is_due && admits(forest.log.version(), NewForm::kTightLeaves) ? below : TxnId{};
}

}  // namespace

LatchedEntry::LatchedEntry(Forest& forest, pages::WriteGuard leaf, std::string_view key,
                           std::optional<std::size_t> value_bytes)
    : forest_(&forest), leaf_(std::move(leaf)), key_(key) {
  const FoundSlot found = find_slot(leaf_, key);
  slot_ = found.slot;
  exists_ = found.exists;
  if (exists_ || value_bytes) {
    payload_ = reach_entry(forest.pool, leaf_, found, exists_ ? 0 : bytes_needed(*value_bytes));
  }
}

std::optional<LatchedEntry> LatchedEntry::find(Forest& forest, TreeId tree, std::string_view key,
                                               std::optional<std::size_t> value_bytes,
                                               Scope scope) {
  if (NodeView::entry_bytes(key.size(), payload_bytes(value_bytes.value_or(0))) >
      kLargestEntryInPart) {
    scope = Scope::kLeaf;
  }
  while (const std::optional<Path> path = descend_to_leaf(forest, tree, {key}, scope)) {
    std::size_t needed = 0;
    if (std::optional<pages::WriteGuard> leaf = path->node.try_upgrade()) {
      LatchedEntry entry(forest, std::move(*leaf), key, value_bytes);
      needed = value_bytes ? entry.bytes_needed(*value_bytes) : 0;
      if (needed <= entry.free_bytes()) {
        return entry;
      }
    }
    if (needed > 0) {
      make_room(forest, tree, key, needed);
    }
  }
  return std::nullopt;
}

std::size_t LatchedEntry::bytes_needed(std::size_t value_bytes) const {
  if (exists_) {
    return payload_bytes(value_bytes) - payload_bytes(std::min(value_bytes, value().size()));
  }
  return NodeView::entry_bytes(key_.size(), payload_bytes(value_bytes));
}

void LatchedEntry::write(Stamp stamp, std::string_view value, WriteContext& context,
                         OnAddress on_address) && {
  const pages::WriteGuard leaf = log_write(stamp, value, {}, context, on_address);
}

// The version is logged first, so a crash between the two records leaves nothing that it misses.
std::size_t LatchedEntry::insert_run(Stamp stamp, std::span<const Entry> rising,
                                     WriteContext& context, OnAddress on_address) && {
  std::string& other_keys = context.delta;
  std::string& run = context.change;
  if (rising.size() > 1 && leaf_.is_packed()) {
    const std::optional<std::string_view> upper = fences_of(leaf_).upper;
    upper&& rising[1].key >= *upper ? void(rising = rising.first(1)) : forest_->pool.unpack(leaf_);
  }
  const std::size_t count = pack_run(rising, other_keys, run);
  const TreeId tree = NodeView(leaf_.data()).tree();
  const bool appends = slot_ == NodeView(leaf_.data()).count();
  bool is_full = false;
  if (auto leaf = log_write(stamp, rising.front().value, other_keys, context, on_address);
      count > 1) {
    PageChange change(*forest_);
    const PageChange::Page page = change.add(std::move(leaf));
    change.insert_run(page, stamp.writer, stamp.statement, run);
    const Entry& next = rising[std::min(count, rising.size() - 1)];
    const std::size_t needs =
        NodeView::entry_bytes(next.key.size(), payload_bytes(next.value.size()));
    is_full = change.node(page).free_bytes() < kRoomLeftByRun + std::max(kRoomLeftByRun, needs);
    change.commit();
  }
  if (count < rising.size()) {
    if (appends && is_full) {  // A split would move some entries, and log them again.
      start_leaf_between(*forest_, tree, rising[count - 1].key, rising[count].key);
    }
    runtime::yield_point();
  }
  return count;
}

std::size_t LatchedEntry::pack_run(std::span<const Entry> rising, std::string& keys,
                                   std::string& run) const {
  keys.clear();
  run.clear();
  if (rising.size() == 1) {
    return 1;
  }
  const NodeView leaf(leaf_.data());
  const std::optional<std::string_view> upper = leaf.fences().upper;
  std::size_t room = leaf.free_bytes() - bytes_needed(rising.front().value.size());
  if (slot_ == leaf.count() && (!upper || rising.back().key < *upper)) {
    room -= std::min(room, kRoomLeftByRun);
  }
  const ClusterVersion version = forest_->log.version();
  int count = 1;
  for (int slot = slot_; count < std::ssize(rising); ++count) {
    const auto& [key, value] = rising[count];
    const std::size_t bytes = NodeView::entry_bytes(key.size(), payload_bytes(value.size()));
    if (bytes > room || key.size() > kMaxKeyBytes || value.size() > kMaxValueBytes ||
        keys.size() + key.size() > kMaxKeyBytes || key <= rising[count - 1].key ||
        (upper && key >= *upper)) {
      break;
    }
    if (slot < leaf.count() && leaf.key(slot) <= key) {
      slot = leaf.lower_bound(key);
      if (leaf.holds(slot, key)) {
        break;
      }
    }
    room -= bytes;
    KeyList::add(rising[count - 1].key, key, version, keys);
    add_to_run(slot + count, rising[count], run);
  }
  return count;
}

pages::WriteGuard LatchedEntry::log_write(Stamp stamp, std::string_view new_value,
                                          std::string_view other_keys, WriteContext& context,
                                          OnAddress on_address) {
  pages::WriteGuard leaf = std::move(leaf_);
  WriteRecord record{.leaf = leaf.id(), .slot = slot_, .change = new_value};
  Version& version = record.version;
  version.writer = stamp.writer;
  version.tree = NodeView(leaf.data()).tree();
  version.key = key_;
  version.delta = other_keys;

  if (exists_) {
    const NodeView node(leaf.data());
    // A record must not count on more of the old stamp than some node may have kept.
    context.floor = std::max(context.floor, node.settled_below());
    record.settles_below =
        choose_mark_to_settle(*forest_, node, slot_, stamp.writer, context.may_settle_below);
    const std::string_view old_value = value_of(payload_);
    extend_chain(forest_->versions, {Stamp::of(payload_), old_value, new_value}, context, stamp,
                 version);
    context.change.clear();
    if (!is_reversible(version.delta)) {
      append_delta(old_value, new_value, context.change);
    }
    record.change = context.change;
  }
  record.stamp = stamp;
  const Lsn position = record.append(*forest_, context, on_address);
  record.apply_to_leaf(*forest_, position, leaf);
  return leaf;
}

void LatchedEntry::put(PageChange& change, const Stamp& stamp, std::string_view value) && {
  std::string payload;
  make_payload(stamp, value, payload);
  const PageChange::Page leaf = change.add(std::move(leaf_));
  exists_ ? change.replace(leaf, slot_, payload) : change.insert(leaf, slot_, key_, payload);
}

void LatchedEntry::remove(PageChange& change) && {
  change.remove(change.add(std::move(leaf_)), slot_, 1);
}

bool LatchedEntry::purge_leaf(TxnId floor, std::span<const TxnId> spared) && {
  PageChange change(*forest_);
  const PageChange::Page page = change.add(std::move(leaf_));
  const NodeView leaf = change.node(page);
  const auto is_dead = [&](int slot) {
    const Stamp stamp = Stamp::of(leaf.payload(slot));
    return stamp.deleted() && stamp.writer < floor && std::ranges::count(spared, stamp.writer) == 0;
  };
  const int count_before = leaf.count();
  for (int end = count_before; end > 0;) {
    int first = end;
    while (first > 0 && is_dead(first - 1)) {
      --first;
    }
    if (first < end) {
      change.remove(page, first, end - first);
    }
    end = first - 1;
  }
  if (leaf.count() == count_before) {
    return false;
  }
  change.commit();
  return true;
}

void remove_entry(Forest& forest, TreeId tree, std::string_view key) {
  PageChange change(forest);
  if (auto entry = LatchedEntry::find(forest, tree, key); entry->exists()) {
    std::move(*entry).remove(change);
    change.commit();
    merge_if_thin(forest, tree, key);
  }
}

}  // namespace baton::tree

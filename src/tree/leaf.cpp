#include "tree/leaf.h"

#include <algorithm>
#include <array>
#include <memory>

#include "base/check.h"
#include "tree/packed_leaf.h"

namespace baton::tree {
namespace {

// About what a change takes in its frame's list, beside the bytes that it adds.
constexpr std::size_t kUsualListedBytes = 56;
// And at most, beside its own encoding: a position and a length.
constexpr std::size_t kListedHeadBytes = 12;
// Decoding so many whole entries costs about as much as one lookup.
constexpr int kEntriesInUse = 16;

// What has been taken from a packed node, before the overlay is applied to it.
struct Unpacked {
  bool is_sound = false;
  int first = 0;
  KeyBounds bounds;
  int whole_entries = 0;
};

// The packed bytes may be changing.
Unpacked unpack_needed(const char* packed, ColumnRun::Lasting lasting, const char* overlay,
                       const Need& need, PageBuffer& copy) {
  Unpacked made;
  const PackedLeafView view(packed, overlay);
  const PackedNode& node = view.node();
  const Fences fences = node.fences();
  int end = node.count();
  if (need.lower > fences.lower) {
    made.first = node.find(made.bounds.lower = need.lower).slot;
  }
  if (need.upper && (!fences.upper || *need.upper < *fences.upper)) {
    end = std::max(made.first, node.find(*(made.bounds.upper = need.upper)).slot);
  }
  if (need.columns != nullptr && need.wanted != nullptr &&
      need.columns->try_take(packed, lasting, overlay, made.first, end, *need.wanted,
                             need.seen_below)) {
    made.is_sound = node.unpack(copy.bytes, made.first, made.first);
    return made;
  }
  const bool is_narrow =
      need.wanted != nullptr && view.can_be_narrowed(*need.wanted, need.seen_below);
  const Wanted* wanted = is_narrow ? need.wanted : nullptr;
  made.is_sound = node.unpack(copy.bytes, made.first, end, wanted);
  made.whole_entries = is_narrow ? 0 : end - made.first;
  return made;
}

bool copy_packed(const pages::ReadGuard& leaf, const Need& need, PageBuffer& copy) {
  thread_local const auto overlay =
      std::make_unique_for_overwrite<std::array<char, pages::kMostOverlayBytes>>();
  Unpacked made;
  {
    const pages::RacyReads racy;
    copy_bytes(leaf.overlay(), overlay->data());
    if (!leaf.valid()) {
      return false;
    }
    made = unpack_needed(leaf.packed(), ColumnRun::Lasting::kNo, overlay->data(), need, copy);
    pages::BufferPool::note_uses(leaf, made.whole_entries / kEntriesInUse);
  }
  if (!leaf.valid()) {
    return false;
  }
  if (!made.is_sound) {
    throw SqlError(sqlstate::kDataCorrupted, "page {} is malformed", raw(leaf.id()));
  }
  PackedLeafView::apply_overlay(overlay->data(), made.first, made.bounds, copy.bytes);
  return true;
}

Lookup copy_packed_entry(const pages::ReadGuard& leaf, std::string_view key, Stamp& stamp,
                         std::string& value) {
  std::size_t pending_bytes = 0;
  const bool found = PackedLeafView(leaf.packed(), leaf.data()).read(key, value, pending_bytes);
  if (!leaf.valid()) {
    return Lookup::kLeafChanged;
  }
  if (!found) {
    return Lookup::kAbsent;
  }
  PackedLeafView::finish_reading(key.size(), pending_bytes, value);
  const std::string_view payload = std::string_view(value).substr(key.size());
  stamp = Stamp::of(payload);
  value.erase(0, value.size() - value_of(payload).size());
  return Lookup::kFound;
}

// That takes a third of the memory of the changed entry, and decodes nothing.
bool try_leave_pending(pages::BufferPool& pool, const LeafChange& change, Lsn position,
                       pages::WriteGuard& leaf) {
  if (!PackedLeaf(leaf.packed(), leaf.data()).may_leave_pending(change)) {
    return false;
  }
  std::string encoded;
  encoded.reserve(kUsualListedBytes);
  change.encode(encoded);
  pool.make_room(leaf,
                 PackedLeaf::overlay_bytes(leaf.data()) + PackedLeaf::row_bytes(0, encoded.size()),
                 kListedHeadBytes + encoded.size());
  if (!leaf.is_packed() || !PackedLeaf(leaf.packed(), leaf.data()).add_pending(change, encoded)) {
    return false;
  }
  leaf.mark_changed(position, [&](std::string& out) { out += encoded; });
  return true;
}

}  // namespace

Lookup copy_entry(const pages::ReadGuard& leaf, std::string_view key, Stamp& stamp,
                  std::string& value) {
  const pages::RacyReads racy;
  if (leaf.is_packed()) [[unlikely]] {
    return copy_packed_entry(leaf, key, stamp, value);
  }
  const NodeView node(leaf.data());
  const int slot = node.lower_bound(key);
  const bool found = node.holds(slot, key);
  if (found) {
    const std::string_view payload = node.payload(slot);
    stamp = Stamp::of(payload);
    value.assign(value_of(payload));
  }
  if (!leaf.valid()) {
    return Lookup::kLeafChanged;
  }
  return found ? Lookup::kFound : Lookup::kAbsent;
}

bool copy_needed(const pages::ReadGuard& leaf, const Need& need, PageBuffer& copy) {
  if (need.columns != nullptr) {
    need.columns->clear();
  }
  return leaf.is_packed() ? copy_packed(leaf, need, copy) : leaf.copy_page(copy.bytes);
}

bool copy_needed(const char* packed, const char* overlay, const Need& need, PageBuffer& copy) {
  const Unpacked made = unpack_needed(packed, ColumnRun::Lasting::kYes, overlay, need, copy);
  if (made.is_sound) {
    PackedLeafView::apply_overlay(overlay, made.first, made.bounds, copy.bytes);
  }
  return made.is_sound;
}

void prefetch_packed(const pages::ReadGuard& leaf) {
  constexpr std::size_t kDescriptionBytes = 512;
  if (leaf.is_packed()) {
    prefetch_bytes(leaf.packed(), kDescriptionBytes);
  }
}

FoundSlot find_slot(const pages::WriteGuard& leaf, std::string_view key) {
  if (leaf.is_packed()) [[unlikely]] {
    const auto [slot, exists] = PackedLeafView(leaf.packed(), leaf.data()).find(key);
    return {slot, exists};
  }
  const NodeView node(leaf.data());
  const int slot = node.lower_bound(key);
  return {slot, node.holds(slot, key)};
}

Fences fences_of(const pages::WriteGuard& leaf) {
  return leaf.is_packed() ? PackedNode(leaf.packed()).fences() : NodeView(leaf.data()).fences();
}

std::string_view reach_entry(pages::BufferPool& pool, pages::WriteGuard& leaf, FoundSlot found,
                             std::size_t more_bytes) {
  if (leaf.is_packed()) [[unlikely]] {
    const std::size_t to_reach =
        found.exists ? PackedLeaf(leaf.packed(), leaf.data()).bytes_to_reach(found.slot) : 0;
    pool.make_room(leaf, PackedLeaf::overlay_bytes(leaf.data()) + to_reach + more_bytes,
                   kUsualListedBytes + more_bytes);
  }
  if (!found.exists) {
    return {};
  }
  return leaf.is_packed() ? PackedLeaf(leaf.packed(), leaf.data()).payload(found.slot)
                          : NodeView(leaf.data()).payload(found.slot);
}

void apply_change(pages::BufferPool& pool, const LeafChange& change, Lsn position,
                  pages::WriteGuard& leaf) {
  if (leaf.is_packed() && try_leave_pending(pool, change, position, leaf)) [[unlikely]] {
    return;
  }
  if (leaf.is_packed()) [[unlikely]] {
    constexpr std::size_t kUsualHeadBytes = 32;
    PackedLeaf packed(leaf.packed(), leaf.data());
    pool.make_room(leaf, PackedLeaf::overlay_bytes(leaf.data()) + change.most_growth_of(packed),
                   kUsualHeadBytes + change.key.size() + change.bytes.size());
  }
  if (leaf.is_packed()) [[unlikely]] {
    PackedLeaf packed(leaf.packed(), leaf.data());
    change.apply(packed);
  } else {
    change.apply(leaf.data());
  }
  leaf.mark_changed(position, [&](std::string& out) { change.encode(out); });
}

}  // namespace baton::tree

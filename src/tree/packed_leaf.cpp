#include "tree/packed_leaf.h"

#include <absl/container/inlined_vector.h>

#include <array>
#include <cstring>
#include <vector>

#include "base/check.h"
#include "pages/changes.h"
#include "pages/page_format.h"
#include "tree/misfit.h"

namespace baton::tree {

template <typename Order>
PackedLeafView::Place PackedLeafView::search(const Order& order, Place from) const {
  Place place{from.offset, from.new_before};
  for (const std::size_t end = overlay_bytes(page_); place.offset < end;) {
    const Row row = row_at(page_, place.offset);
    if (const int sign = order(row, place.offset, row.packed_slot + place.new_before); sign >= 0) {
      place.is_here = sign == 0;
      break;
    }
    place.offset += row.bytes();
    place.new_before += row.is_new;
  }
  return place;
}

template <typename Visit>
bool PackedLeafView::all_rows(const char* overlay, const Visit& visit) {
  for (std::size_t at = kSlotsOffset; at < overlay_bytes(overlay);) {
    const Row row = row_at(overlay, at);
    const std::string_view key(overlay + at + sizeof row, row.key_bytes);
    if (!visit(row, key, std::string_view(key.end(), row.payload_bytes))) {
      return false;
    }
    at += row.bytes();
  }
  return true;
}

PackedLeafView::Place PackedLeafView::search(std::string_view key,
                                             PackedNode::Found in_node) const {
  return search(
      [&](Row row, std::size_t offset, int) {
        if (row.packed_slot != in_node.slot) {
          return row.packed_slot - in_node.slot;
        }
        return row.is_new != 0
                   ? std::string_view(page_ + offset + sizeof row, row.key_bytes).compare(key)
               : in_node.exists ? 0
                                : 1;
      },
      first_place(page_));
}

PackedNode::Found PackedLeafView::find(std::string_view key) const {
  const PackedNode::Found in_node = node_.find(key);
  const Place place = search(key, in_node);
  return {in_node.slot + place.new_before, in_node.exists || place.is_here};
}

bool PackedLeafView::read(std::string_view key, std::string& entry,
                          std::size_t& pending_bytes) const {
  const PackedNode::Found in_node = node_.find(key);
  const Place place = search(key, in_node);
  const Row row = place.is_here ? row_at(page_, place.offset) : Row{};
  entry.clear();
  if (in_node.exists && (!place.is_here || row.is_pending != 0)) {
    const std::size_t key_bytes = node_.key_bytes(in_node.slot);
    entry.resize(key_bytes + node_.payload_bytes(in_node.slot));
    node_.read(in_node.slot, key_bytes, entry);
  }
  entry.append(page_ + place.offset + sizeof row, row.bytes() - sizeof row);
  pending_bytes = row.is_pending != 0 ? row.payload_bytes : 0;
  return in_node.exists || place.is_here;
}

void PackedLeafView::finish_reading(std::size_t key_bytes, std::size_t pending_bytes,
                                    std::string& entry) {
  if (pending_bytes > 0) {
    const std::string_view all(entry);
    const std::size_t end = all.size() - pending_bytes;
    LeafChange::decode(all.substr(end))
        .apply_in_place(all.substr(0, key_bytes), {&entry[key_bytes], end - key_bytes});
    entry.resize(end);
  }
}

void PackedLeafView::read_key(int slot, std::string& key) const {
  const Place place = search([slot](Row, std::size_t, int its_slot) { return its_slot - slot; },
                             first_place(page_));
  if (const Row row = row_at(page_, place.offset); place.is_here && row.is_new != 0) {
    key.assign(page_ + place.offset + sizeof row, row.key_bytes);
    return;
  }
  const int packed_slot = std::clamp(slot - place.new_before, 0, node_.count());
  const std::size_t key_bytes = node_.key_bytes(packed_slot);
  key.resize(key_bytes + node_.payload_bytes(packed_slot));
  node_.read(packed_slot, key_bytes, key);
  key.resize(key_bytes);
}

bool PackedLeafView::can_be_narrowed(const Wanted& wanted, TxnId seen_below) const {
  const std::size_t head = node_.layout().payload_head;
  return node_.newest_writer() < seen_below &&
         all_rows(
             page_,
             [&](Row row, std::string_view, std::string_view payload) {
               if (row.is_pending == 0) {
                 return true;
               }
               const LeafChange change = LeafChange::decode(payload);
               bool fits = change.stamp.writer < seen_below;
               for_each_run(change.bytes, [&](std::size_t at, std::string_view run) {
                 const std::size_t end = at + run.size();
                 const bool moves_end = wanted.end_at != 0 && end > wanted.end_at &&
                                        at < wanted.end_at + sizeof(Wanted::kEndMask);
                 fits = fits && at >= wanted.lead.size() && Stamp::kLongBytes + end <= head &&
                        !moves_end;
               });
               return fits;
             });
}

std::size_t PackedLeafView::repack(std::span<char> out) const {
  const std::size_t head = node_.layout().payload_head;
  if (count() != node_.count() || head < Stamp::kShortBytes) {
    return 0;
  }
  thread_local std::vector<NewHead> heads;
  thread_local std::string entry;
  heads.clear();
  const bool keeps_tails = all_rows(page_, [&](Row row, auto, std::string_view payload) {
    const std::size_t key_bytes = node_.key_bytes(row.packed_slot);
    const std::size_t whole = node_.payload_bytes(row.packed_slot);
    // A stamp has no base if its value is empty, so a value keeps at least a byte.
    const std::size_t needed =
        row.is_pending != 0 ? std::min(whole, std::max(head, Stamp::kLongBytes + 1)) : whole;
    entry.resize(key_bytes + needed);
    node_.read(row.packed_slot, key_bytes, entry);
    NewHead& its = heads.emplace_back();
    its.slot = row.packed_slot;
    entry.copy(its.before.data(), head, key_bytes);
    if (row.is_pending == 0) {
      payload.copy(its.after.data(), head);
      return payload.size() == whole && entry.ends_with(payload.substr(head));
    }
    const LeafChange change = LeafChange::decode(payload);
    std::size_t reach = std::min(whole, Stamp::kLongBytes);
    for_each_run(change.bytes, [&](std::size_t at, std::string_view run) {
      reach = Stamp::kLongBytes + at + run.size();
    });
    if (reach <= head) {
      its.after = its.before;
      change.apply_in_place({entry.data(), key_bytes}, {its.after.data(), needed});
    }
    return reach <= head;
  });
  return keeps_tails ? replace_heads(page_, node_, heads, out) : 0;
}

// Entries that shrink go first, since the page may have no room for the others until then.
void PackedLeafView::apply_overlay(const char* overlay, int first, const KeyBounds& bounds,
                                   char* page) {
  Node node(page);
  const int end = first + node.count();
  bool any_grows = false;
  int inserted = 0;
  const auto apply = [&](bool may_grow) {
    all_rows(overlay, [&](Row row, std::string_view key, std::string_view payload) {
      if (row.is_new != 0 ? key < bounds.lower || (bounds.upper && key >= *bounds.upper)
                          : row.packed_slot < first || row.packed_slot >= end) {
        return true;
      }
      const int slot = row.packed_slot - first + inserted;
      const bool grows =
          row.is_new != 0 || (row.is_pending == 0 && payload.size() > node.payload(slot).size());
      any_grows = any_grows || grows;
      if (grows == may_grow && row.is_pending != 0) {
        LeafChange::decode(payload).apply_in_place(
            node.key(slot), {node.payload_data(slot), node.payload(slot).size()});
      } else if (grows == may_grow) {
        row.is_new != 0 ? node.insert(slot, key, payload) : node.replace(slot, payload);
        inserted += row.is_new;
      }
      return true;
    });
  };
  apply(false);
  if (any_grows) {
    apply(true);
  }
  copy_progress(overlay, page);
}

void PackedLeafView::copy_progress(const char* overlay, char* page) {
  const auto newest = load<Header>(overlay + kTreeOffset);
  auto& made = *reinterpret_cast<Header*>(page + kTreeOffset);
  made.run_next = newest.run_next;
  made.run_length = newest.run_length;
  NodeView::raise_settled(made, settled_below(newest));
  std::memcpy(page, overlay, kTreeOffset);
}

void PackedLeaf::start_overlay(const char* packed, char* overlay) {
  std::memcpy(overlay, packed, kSlotsOffset);
  reinterpret_cast<Header*>(overlay + kTreeOffset)->heap = kSlotsOffset;
}

const PackedLeaf::Place& PackedLeaf::locate(int slot) {
  if (located_ != slot) {
    place_ = search([slot](Row, std::size_t, int its_slot) { return its_slot - slot; },
                    located_ < slot ? place_ : first_place(bytes_));
    located_ = slot;
  }
  return place_;
}

std::size_t PackedLeaf::bytes_to_reach(int slot) {
  CHECK_FITS(slot < count(), "slot {} is past the page's end", slot);
  const Place& place = locate(slot);
  const int packed_slot = slot - place.new_before;
  return place.is_here && row_at(bytes_, place.offset).is_pending == 0
             ? 0
             : row_bytes(node_.key_bytes(packed_slot), node_.payload_bytes(packed_slot));
}

bool PackedLeaf::may_leave_pending(const LeafChange& change) {
  return change.is_in_place() && change.slot < count() && !locate(change.slot).is_here;
}

bool PackedLeaf::add_pending(const LeafChange& change, std::string_view encoded) {
  if (encoded.size() > kLongestPending || !may_leave_pending(change)) {
    return false;
  }
  raise_settled(change.settles_below);
  const Row row{.packed_slot = static_cast<std::uint16_t>(change.slot - place_.new_before),
                .is_pending = 1,
                .payload_bytes = static_cast<std::uint16_t>(encoded.size())};
  resize(place_.offset, 0, row.bytes());
  store(bytes_ + place_.offset, row);
  copy_bytes(encoded, bytes_ + place_.offset + sizeof row);
  place_.is_here = true;
  return true;
}

bool PackedLeaf::apply_queued(const LeafChange& change, std::string_view encoded) {
  const auto has_room = [this](std::size_t more) {
    return overlay_bytes(bytes_) + more <= pages::kMostOverlayBytes;
  };
  if (has_room(row_bytes(0, encoded.size())) && add_pending(change, encoded)) {
    return true;
  }
  if (!has_room(change.most_growth_of(*this))) {
    return false;
  }
  change.apply(*this);
  return true;
}

// Gathers inserts, and updates that keep their length, and applies them in the order of the slots
// that their entries end up in. Each then goes at the overlay's end, with no search and no move.
class PackedLeaf::SlotOrder {
 public:
  explicit SlotOrder(PackedLeaf& leaf) : leaf_(leaf), runs_(leaf.header()) {}

  bool add(const LeafChange& change, std::string_view encoded) {
    const int shift = change.kind == ChangeKind::kInsert ? 1 : 0;
    if (shift != 0) {
      extend_run(runs_, change.slot);
    }
    std::size_t at = changes_.size();
    for (; at > 0 && turns_[at - 1].slot + shift > change.slot; --at) {
      turns_[at] = {turns_[at - 1].slot + shift, turns_[at - 1].index};
    }
    turns_[at] = {change.slot, static_cast<int>(changes_.size())};
    changes_.emplace_back(change, encoded);
    return changes_.size() < kMostChanges || apply();
  }

  bool apply() {
    for (const Turn turn : std::span(turns_).first(changes_.size())) {
      auto& [change, encoded] = changes_[turn.index];
      change.slot = turn.slot;
      if (!leaf_.apply_queued(change, encoded)) {
        return false;
      }
    }
    changes_.clear();
    leaf_.header().run_next = runs_.run_next;
    leaf_.header().run_length = runs_.run_length;
    return true;
  }

 private:
  static constexpr std::size_t kMostChanges = 48;
  struct Turn {
    int slot;
    int index;
  };

  PackedLeaf& leaf_;
  Header runs_;  // As the inserts leave them in their own order.
  absl::InlinedVector<std::pair<LeafChange, std::string_view>, kMostChanges> changes_;
  std::array<Turn, kMostChanges> turns_;
};

bool PackedLeaf::apply_queue(std::string_view list) {
  SlotOrder order(*this);
  const auto take = [&](std::string_view encoded) {
    if (ByteReader(encoded).fixed<ChangeKind>() == ChangeKind::kEdits) {
      return false;
    }
    const LeafChange change = LeafChange::decode(encoded);
    return (change.kind == ChangeKind::kInsert && change.slot != LeafChange::kSlotOfKey) ||
                   change.is_in_place()
               ? order.add(change, encoded)
               : order.apply() && apply_queued(change, encoded);
  };
  return pages::apply_changes_while(list, bytes_, take) && order.apply();
}

void PackedLeaf::resize(std::size_t offset, std::size_t before, std::size_t after) {
  CHECK(header().heap + after - before <= pages::kMostOverlayBytes,
        "an overlay has grown too large");
  std::memmove(bytes_ + offset + after, bytes_ + offset + before, header().heap - offset - before);
  header().heap += after - before;
}

std::size_t PackedLeaf::reach(int slot) {
  if (const std::size_t bytes = bytes_to_reach(slot); bytes > 0) {
    const int packed_slot = slot - place_.new_before;
    const std::size_t key_bytes = node_.key_bytes(packed_slot);
    const Row row{static_cast<std::uint16_t>(packed_slot), 0, 0,
                  static_cast<std::uint16_t>(key_bytes),
                  static_cast<std::uint16_t>(bytes - row_bytes(key_bytes, 0))};
    char* const entry = bytes_ + place_.offset + sizeof row;
    std::array<char, kLongestPending> pending;
    const std::size_t pending_bytes =
        place_.is_here ? row_at(bytes_, place_.offset).payload_bytes : 0;
    std::memcpy(pending.data(), entry, pending_bytes);
    resize(place_.offset, place_.is_here ? row_bytes(0, pending_bytes) : 0, bytes);
    store(bytes_ + place_.offset, row);
    node_.read(packed_slot, key_bytes, {entry, bytes - sizeof row});
    if (pending_bytes > 0) {
      LeafChange::decode({pending.data(), pending_bytes})
          .apply_in_place({entry, key_bytes}, {entry + key_bytes, row.payload_bytes});
    }
    place_.is_here = true;
  }
  return place_.offset;
}

std::string_view PackedLeaf::key(int slot) {
  const std::size_t offset = reach(slot);
  return {bytes_ + offset + sizeof(Row), row_at(bytes_, offset).key_bytes};
}

char* PackedLeaf::payload_data(int slot) { return bytes_ + (key(slot).end() - page_); }

std::string_view PackedLeaf::payload(int slot) {
  const char* start = payload_data(slot);
  return {start, row_at(bytes_, place_.offset).payload_bytes};
}

void PackedLeaf::insert(int slot, std::string_view key, std::string_view payload) {
  const std::size_t bytes = entry_bytes(key.size(), payload.size());
  CHECK_FITS(slot <= count() && bytes <= free_bytes(), "an entry does not fit its page");
  const Place place = locate(slot);
  const Row row{static_cast<std::uint16_t>(slot - place.new_before), 1, 0,
                static_cast<std::uint16_t>(key.size()), static_cast<std::uint16_t>(payload.size())};
  resize(place.offset, 0, row.bytes());
  store(bytes_ + place.offset, row);
  copy_bytes(payload, copy_bytes(key, bytes_ + place.offset + sizeof row));
  place_.is_here = true;
  header().live += bytes - sizeof(Slot);
  ++header().count;
  extend_run(header(), slot);
}

void PackedLeaf::replace(int slot, std::string_view payload) {
  const std::size_t offset = reach(slot);
  Row row = row_at(bytes_, offset);
  CHECK_FITS(payload.size() <= row.payload_bytes + free_bytes(), "an entry does not fit its page");
  const std::size_t start = offset + sizeof row + row.key_bytes;
  resize(start, row.payload_bytes, payload.size());
  copy_bytes(payload, bytes_ + start);
  header().live += payload.size() - row.payload_bytes;
  row.payload_bytes = payload.size();
  store(bytes_ + offset, row);
}

}  // namespace baton::tree

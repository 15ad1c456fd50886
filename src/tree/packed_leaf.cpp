#include "tree/packed_leaf.h"

#include <cstring>

#include "base/check.h"

namespace baton::tree {

template <typename Order>
PackedLeafView::Place PackedLeafView::search(const Order& order) const {
  Place place;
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

PackedLeafView::Place PackedLeafView::search(std::string_view key) const {
  return search([&](Row row, std::size_t offset, int) {
    return std::string_view(page_ + offset + sizeof row, row.key_bytes).compare(key);
  });
}

PackedNode::Found PackedLeafView::find(std::string_view key) const {
  const Place place = search(key);
  PackedNode::Found found = place.is_here
                                ? PackedNode::Found{row_at(page_, place.offset).packed_slot, true}
                                : node_.find(key);
  found.slot += place.new_before;
  return found;
}

bool PackedLeafView::read(std::string_view key, std::string& entry) const {
  if (const Place place = search(key); place.is_here) {
    const Row row = row_at(page_, place.offset);
    entry.assign(page_ + place.offset + sizeof row, row.bytes() - sizeof row);
    return true;
  }
  const auto [slot, exists] = node_.find(key);
  if (exists) {
    const std::size_t key_bytes = node_.key_bytes(slot);
    entry.resize(key_bytes + node_.payload_bytes(slot));
    node_.read(slot, key_bytes, entry);
  }
  return exists;
}

// Entries that shrink go first, since the page may have no room for the others until then.
void PackedLeafView::apply_overlay(const char* overlay, int first, const KeyBounds& bounds,
                                   char* page) {
  Node node(page);
  for (const bool may_grow : {false, true}) {
    bool any_grows = false;
    int inserted = 0;
    for (std::size_t at = kSlotsOffset; at < overlay_bytes(overlay);) {
      const Row row = row_at(overlay, at);
      const std::string_view key(overlay + at + sizeof row, row.key_bytes);
      const std::string_view payload(key.end(), row.payload_bytes);
      at += row.bytes();
      if ((!bounds.lower.empty() && key < bounds.lower) || (bounds.upper && key >= *bounds.upper)) {
        continue;
      }
      const int slot = row.packed_slot - first + inserted;
      const bool grows = row.is_new != 0 || payload.size() > node.payload(slot).size();
      any_grows = any_grows || grows;
      if (grows == may_grow) {
        row.is_new != 0 ? node.insert(slot, key, payload) : node.replace(slot, payload);
        inserted += row.is_new;
      }
    }
    if (!any_grows) {
      break;
    }
  }
  const auto newest = load<Header>(overlay + kTreeOffset);
  auto& made = *reinterpret_cast<Header*>(page + kTreeOffset);
  made.run_next = newest.run_next;
  made.run_length = newest.run_length;
  std::memcpy(page, overlay, kTreeOffset);
}

void PackedLeaf::start_overlay(const char* packed, char* overlay) {
  std::memcpy(overlay, packed, kSlotsOffset);
  reinterpret_cast<Header*>(overlay + kTreeOffset)->heap = kSlotsOffset;
}

const PackedLeaf::Place& PackedLeaf::locate(int slot) {
  if (located_ != slot) {
    located_ = slot;
    place_ = search([slot](Row, std::size_t, int its_slot) { return its_slot - slot; });
  }
  return place_;
}

std::size_t PackedLeaf::bytes_to_reach(int slot) {
  CHECK(slot < count(), "slot {} is past the page's end", slot);
  const Place& place = locate(slot);
  const int packed_slot = slot - place.new_before;
  return place.is_here ? 0
                       : row_bytes(node_.key_bytes(packed_slot), node_.payload_bytes(packed_slot));
}

void PackedLeaf::resize(std::size_t offset, std::size_t before, std::size_t after) {
  std::memmove(bytes_ + offset + after, bytes_ + offset + before, header().heap - offset - before);
  header().heap += after - before;
}

std::size_t PackedLeaf::reach(int slot) {
  if (const std::size_t bytes = bytes_to_reach(slot); bytes > 0) {
    const int packed_slot = slot - place_.new_before;
    const std::size_t key_bytes = node_.key_bytes(packed_slot);
    const Row row{static_cast<std::uint16_t>(packed_slot), 0, static_cast<std::uint16_t>(key_bytes),
                  static_cast<std::uint16_t>(bytes - row_bytes(key_bytes, 0))};
    resize(place_.offset, 0, bytes);
    store(bytes_ + place_.offset, row);
    node_.read(packed_slot, key_bytes, {bytes_ + place_.offset + sizeof row, bytes - sizeof row});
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
  CHECK(slot <= count() && bytes <= free_bytes(), "an entry does not fit its page");
  const Place place = locate(slot);
  const Row row{static_cast<std::uint16_t>(slot - place.new_before), 1,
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
  CHECK(payload.size() <= row.payload_bytes + free_bytes(), "an entry does not fit its page");
  const std::size_t start = offset + sizeof row + row.key_bytes;
  resize(start, row.payload_bytes, payload.size());
  copy_bytes(payload, bytes_ + start);
  header().live += payload.size() - row.payload_bytes;
  row.payload_bytes = payload.size();
  store(bytes_ + offset, row);
}

}  // namespace baton::tree

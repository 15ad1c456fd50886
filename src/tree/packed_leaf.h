// A leaf that is used while it is packed: its packed node, which never changes, and an overlay.
//
// The overlay starts with the leaf's header, which is kept as a whole page's would be. So NodeView
// gives the right tree, level, count and free bytes for it, and every node splits at the same
// moment and names the same slots, whichever form it holds. Then come the entries that have been
// changed or inserted since the leaf was packed, in key order. Entries are never removed in this
// form.
//
// Say that the packed node has the keys 10, 20 and 30, and that 15 is inserted and 30 changed. The
// overlay has (new, before packed slot 1, 15) and (in place of packed slot 2, 30). An entry's slot
// is its packed slot plus the new ones before it, so 30 is in slot 3.
//
// Most changes that are replayed, or loaded with a leaf, are to entries that nobody will ask for.
// So an entry's only change, if it keeps its length, stays pending: it is applied when the entry is
// read.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "tree/leaf_change.h"
#include "tree/packed_node.h"

namespace baton::tree {

// Keys from `lower` up to, but not including, `upper`.
using KeyBounds = Fences;

// May be used on bytes that are changing, as a PackedNode may.
class PackedLeafView : protected NodeView {
 public:
  PackedLeafView(const char* packed, const char* overlay) : NodeView(overlay), node_(packed) {}

  static std::size_t overlay_bytes(const char* overlay) {
    return load<Header>(overlay + kTreeOffset).heap & kOffsetMask;
  }

  const PackedNode& node() const { return node_; }
  PackedNode::Found find(std::string_view key) const;
  // Returns false if the key is absent. Otherwise `entry` becomes the key, the payload and so many
  // bytes of a pending change. Once those are known to be whole, finish_reading() applies it.
  bool read(std::string_view key, std::string& entry, std::size_t& pending_bytes) const;
  static void finish_reading(std::size_t key_bytes, std::size_t pending_bytes, std::string& entry);
  void read_key(int slot, std::string& key) const;

  // For the rest, the overlay must not be changing. Whether every writer is below `seen_below`, and
  // the pending changes can be applied to what the node would unpack of `wanted`.
  bool can_be_narrowed(const Wanted& wanted, TxnId seen_below) const;
  // Turns what PackedNode::unpack() made of the slots from `first` on into the leaf's entries
  // within the bounds.
  static void apply_overlay(const char* overlay, int first, const KeyBounds& bounds, char* page);
  // As pack_node() of the whole leaf, if only payloads' heads have changed. Otherwise returns zero.
  std::size_t repack(std::span<char> out) const;

 protected:
  // Followed by the key and the payload, or if it is pending, by no key and a LeafChange.
  struct Row {
    std::uint16_t packed_slot : 14;
    std::uint16_t is_new : 1;
    std::uint16_t is_pending : 1;
    std::uint16_t key_bytes;
    std::uint16_t payload_bytes;

    std::size_t bytes() const { return sizeof(Row) + key_bytes + payload_bytes; }
  };
  // Where an entry is in the overlay, or would go.
  struct Place {
    std::size_t offset = kSlotsOffset;
    int new_before = 0;
    bool is_here = false;
  };

  // A part (leaf_part.h) has its first slot and its range between its header and its rows.
  static constexpr std::uint8_t kPackingOfPart = 0xFF;
  static constexpr std::size_t kPartRangeOffset = kSlotsOffset + sizeof(std::uint16_t);

  static Place first_place(const char* overlay) {
    const auto head = load<Header>(overlay + kTreeOffset);
    return head.packing != kPackingOfPart
               ? Place()
               : Place{kPartRangeOffset + ((head.lower_bytes + head.upper_bytes) & kOffsetMask),
                       load<std::uint16_t>(overlay + kSlotsOffset)};
  }
  // Gives the page the overlay's log position and its run of inserts.
  static void copy_progress(const char* overlay, char* page);
  static Row row_at(const char* overlay, std::size_t offset) {
    auto row = load<Row>(overlay + offset);
    row.key_bytes &= kOffsetMask;
    row.payload_bytes &= kOffsetMask;
    return row;
  }
  // `order` compares a row, at its offset and with its slot, to the one that is looked for.
  template <typename Order>
  Place search(const Order& order, Place from) const;
  Place search(std::string_view key, PackedNode::Found in_node) const;
  // Stops, and returns false, once `visit` has for a row, its key and its payload.
  template <typename Visit>
  static bool all_rows(const char* overlay, const Visit& visit);

  const PackedNode node_;
};

// A packed leaf that the caller may change, as a Node. The overlay must have room.
class PackedLeaf : public PackedLeafView {
 public:
  PackedLeaf(const char* packed, char* overlay)
      : PackedLeafView(packed, overlay), bytes_(overlay) {}

  // Makes an overlay with no entries.
  static void start_overlay(const char* packed, char* overlay);
  static constexpr std::size_t row_bytes(std::size_t key_bytes, std::size_t payload_bytes) {
    return sizeof(Row) + key_bytes + payload_bytes;
  }

  using NodeView::count;
  using NodeView::tree;

  // Applies a list (pages/changes.h) to an overlay with the most room that one can have. Returns
  // false, and leaves it useless, if they need a whole page.
  bool apply_queue(std::string_view list);

  // By at most how much the overlay grows when the entry is first asked for.
  std::size_t bytes_to_reach(int slot);
  std::string_view key(int slot);
  std::string_view payload(int slot);
  char* payload_data(int slot);

  void insert(int slot, std::string_view key, std::string_view payload);
  void replace(int slot, std::string_view payload);
  void raise_settled(TxnId below) { NodeView::raise_settled(header(), below); }

  // Whether the change keeps its entry's length, and the overlay has nothing of that entry yet.
  bool may_leave_pending(const LeafChange& change);
  // Returns false, having done nothing, unless it may and the change is short.
  bool add_pending(const LeafChange& change, std::string_view encoded);

 private:
  class SlotOrder;
  static constexpr std::size_t kLongestPending = 96;

  bool apply_queued(const LeafChange& change, std::string_view encoded);
  Header& header() { return *reinterpret_cast<Header*>(bytes_ + kTreeOffset); }
  const Place& locate(int slot);
  // Brings the entry into the overlay, and returns its offset.
  std::size_t reach(int slot);
  void resize(std::size_t offset, std::size_t before, std::size_t after);

  char* bytes_;
  int located_ = -1;
  Place place_ = first_place(bytes_);
};

}  // namespace baton::tree

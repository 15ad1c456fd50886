// What one write does to its leaf, and nothing of the version that it keeps. The primary and replay
// both change leaves through this, and it is what waits beside a leaf that is not in memory.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "tree/stamp.h"

namespace baton::tree {

// The first byte of a change that waits beside a page.
enum class ChangeKind : std::uint8_t {
  kEdits,  // A PageChange's part for the page.
  kInsert,
  kUpdate,  // These three differ in the base that the entry has afterwards.
  kUpdateKeepingBase,
  kUpdateMakingBase,
  kVersion,  // For a page of old versions: an address, and the version that goes there.
};

class PackedLeaf;

struct LeafChange {
  // For an insert that did not read its leaf. It replaces any entry with its key.
  static constexpr int kSlotOfKey = 4095;
  static constexpr int kSlotBits = 12;

  ChangeKind kind;
  int slot;
  Stamp stamp;
  std::string_view key;    // For an update, any end of the key, as a check.
  std::string_view bytes;  // The new entry's value, or the delta to the new value.
  TxnId settles_below{};   // If set, it raises the leaf's NodeView::settled_below().

  void apply(char* leaf) const;
  // The overlay must have room for as many more bytes as the second says.
  void apply(PackedLeaf& leaf) const;
  std::size_t most_growth_of(PackedLeaf& leaf) const;

  // Whether it is an update that keeps the value's length. Such a one needs only the entry.
  bool is_in_place() const { return kind != ChangeKind::kInsert && is_reversible(bytes); }
  void apply_in_place(std::string_view its_key, std::span<char> payload) const;

  // One number for a slot and that mark, here and in the log. With no mark, it is the slot.
  static std::uint64_t join_slot(int slot, TxnId settles_below, TxnId writer) {
    return slot | (settles_below == TxnId{} ? 0 : raw(writer) - raw(settles_below) + 1)
                      << kSlotBits;
  }
  static std::pair<int, TxnId> split_slot(std::uint64_t joined, TxnId writer) {
    const std::uint64_t lag = joined >> kSlotBits;
    return {joined & kSlotOfKey, lag == 0 ? TxnId{} : TxnId{raw(writer) + 1 - lag}};
  }

  void encode(std::string& out) const;
  static LeafChange decode(std::string_view change);

 private:
  template <typename Leaf>
  void apply_to(Leaf& node) const;
  Stamp stamp_after(std::string_view its_key, std::string_view payload) const;
};

}  // namespace baton::tree

// Entries of a packed leaf, to be read a column at a time with no row ever rebuilt.
//
// Invariant: it holds only entries that the reader sees as they are, and whose wanted fixed bytes
// all lie in the packed columns. The overlay may update some of them. A leaf with an insert or a
// tombstone among them is read as rows.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "tree/packed_node.h"
#include "tree/wanted.h"

namespace baton::tree {

class ColumnRun {
 public:
  // Whether the packed bytes stay as they are, and where they are, until the run has been read.
  // Otherwise it copies them. They may then be changing, in which case clear() must follow.
  enum class Lasting : bool { kNo, kYes };

  // Takes the packed slots from `first` up to `end` if they can be read so, and every writer is
  // below `seen_below`. The overlay must not be changing. `wanted` must outlive the run.
  bool try_take(const char* packed, Lasting lasting, const char* overlay, int first, int end,
                const Wanted& wanted, TxnId seen_below);
  void clear() { first_ = end_ = 0; }

  std::size_t size() const { return end_ - first_; }
  void drop_front(std::size_t entries) {
    first_ += static_cast<int>(entries);
    rows_with_texts_ = 0;
  }

  // Up to eight wanted bytes of each of the first entries' values, or eight of their keys, as the
  // low bytes of numbers.
  void read_values(std::size_t offset, std::size_t bytes, std::span<std::uint64_t> out) const;
  void read_keys(std::size_t offset, std::span<std::uint64_t> out) const;
  // Whether any value may have one of those bits set in a wanted byte.
  bool may_have_bits(std::size_t offset, std::uint8_t bits) const;

  // For each of the first entries, where its value would start. Only the wanted variable bytes are
  // there, and only for those that are `picked`, if any are. They last until drop_front().
  const char* const* read_variable(std::size_t entries, std::span<const std::uint16_t> picked);

 private:
  class Overlay;
  struct Update {
    int slot;
    bool is_whole;       // Then `bytes` is the new value.
    std::size_t offset;  // Otherwise the value's bytes from here on are XORed with them.
    std::string_view bytes;
  };

  // For read_variable(), if each entry's wanted bytes are one word of its head.
  bool try_read_codes(std::size_t entries);

  const Wanted* wanted_ = nullptr;
  const char* node_ = nullptr;
  std::unique_ptr<char[]> memory_;  // Any copy of the packed node, and then the overlay.
  std::vector<Update> updates_;
  int first_ = 0;
  int end_ = 0;

  std::vector<std::uint64_t> words_;
  std::vector<std::uint64_t> codes_;
  std::vector<PackedNode::TailRead> tails_;
  std::vector<char> texts_;
  std::vector<const char*> values_;
  std::size_t rows_with_texts_ = 0;
};

}  // namespace baton::tree

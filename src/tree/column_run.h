// Entries of a packed leaf, to be read a column at a time with no row ever rebuilt.
//
// Invariant: it holds only entries that the reader sees as they are, and whose wanted bytes all lie
// at fixed offsets in the packed columns. Any other leaf is read as rows.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>

#include "base/ids.h"
#include "tree/wanted.h"

namespace baton::tree {

class PackedNode;

class ColumnRun {
 public:
  // Takes a copy of the slots from `first` up to `end` if they can be read so, and every writer is
  // below `seen_below`. The bytes may be changing, and then clear() must follow.
  bool try_copy(const char* packed, int first, int end, const Wanted& wanted, TxnId seen_below);
  void clear() { first_ = end_ = 0; }

  std::size_t size() const { return end_ - first_; }
  void drop_front(std::size_t entries) { first_ += static_cast<int>(entries); }

  // Up to eight wanted bytes of each of the first entries' values, or eight of their keys, as the
  // low bytes of numbers.
  void read_values(std::size_t offset, std::size_t bytes, std::span<std::uint64_t> out) const;
  void read_keys(std::size_t offset, std::span<std::uint64_t> out) const;
  // A wanted byte of the values, if all have the same.
  std::optional<std::uint8_t> shared_byte(std::size_t offset) const;

 private:
  std::unique_ptr<char[]> packed_;
  int first_ = 0;
  int end_ = 0;
};

}  // namespace baton::tree

// Which bytes of each value a reader will look at, so that a packed leaf need not decode the rest.
// The others may then be wrong, or be cut off. Keys are always whole.
#pragma once

#include <algorithm>
#include <bitset>
#include <cstddef>
#include <cstdint>
#include <string>

namespace baton::tree {

struct Wanted {
  static constexpr std::size_t kNamedBytes = 256;
  static constexpr std::uint16_t kEndMask = 0x7FFF;

  void add(std::size_t offset, std::size_t length) {
    for (std::size_t at = offset; at < offset + length && at < kNamedBytes; ++at) {
      bytes.set(at);
    }
    fixed_end = std::max(fixed_end, offset + length);
  }
  // Two bytes at `offset`, under kEndMask, say where something ends that starts at `first` or
  // later.
  void add_up_to(std::size_t offset, std::size_t first) {
    add(offset, sizeof(kEndMask));
    end_at = std::max(end_at, offset);
    variable_start = std::min(variable_start, first);
  }
  // Keeps a ColumnRun from taking entries whose two bytes there have the bit above kEndMask.
  void require_unflagged(std::size_t offset) {
    if (offset + 1 < kNamedBytes) {
      unflagged.set(offset + 1);
    } else {
      key_end = SIZE_MAX;
    }
  }

  bool has_stamps = false;  // Otherwise only their flags, and a writer that is no newer.
  std::string lead;         // A value that does not start so is wanted whole.
  std::bitset<kNamedBytes> bytes;
  std::size_t fixed_end = 0;
  std::size_t end_at = 0;  // Zero for none. A later offset never holds an earlier end.
  std::size_t variable_start = SIZE_MAX;
  // The least offset of the two bytes that say where a wanted variable part starts, or zero if one
  // starts at `variable_start`.
  std::size_t start_at = SIZE_MAX;
  std::size_t key_end = 0;             // How much of each key a ColumnRun must give.
  std::bitset<kNamedBytes> unflagged;  // Bytes whose highest bit it must not have.
};

}  // namespace baton::tree

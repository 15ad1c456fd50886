// A delta turns one value into another, and holds only the bytes that differ.
//
// Between values of one length it is a list of XOR runs, which works in both directions, so an
// update is logged once for redo and undo alike. Otherwise it replaces the middle of the value.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/bytes.h"

namespace baton::tree {

void append_delta(std::string_view from, std::string_view to, std::string& out);

// How much of their two ends some values have in common.
struct Margins {
  static constexpr std::size_t kUnitBytes = 8;
  static constexpr int kBits = 6;

  std::uint8_t front = 0;
  std::uint8_t back = 0;

  // A little less than the two values share, since the next change to a number may carry further.
  static Margins between(std::string_view a, std::string_view b);
  bool hold_between(std::string_view a, std::string_view b) const;
  Margins narrowed_to(Margins other) const {
    return {std::min(front, other.front), std::min(back, other.back)};
  }

  std::uint16_t packed() const { return front << kBits | back; }
  static Margins unpack(std::uint16_t packed) {
    constexpr unsigned kMask = (1 << kBits) - 1;
    return {static_cast<std::uint8_t>(packed >> kBits & kMask),
            static_cast<std::uint8_t>(packed & kMask)};
  }
  bool operator==(const Margins&) const = default;
};

// A delta that gives `value` when applied to any value that shares those margins with it.
void append_middle(std::string_view value, Margins margins, std::string& out);

bool is_reversible(std::string_view delta);

void apply_delta(std::string_view delta, std::string& value);

// Applies a delta that leaves the value's length as it is. Otherwise it changes nothing, and
// returns false.
bool try_apply_in_place(std::string_view delta, std::span<char> value);

// Changes the value in place. The delta must be reversible.
void apply_reversible_delta(std::string_view delta, char* value, std::size_t size);

// Calls `visit` with the offset and the bytes of each run of a reversible delta.
template <typename Visit>
void for_each_run(std::string_view delta, const Visit& visit) {
  ByteReader reader(delta.substr(1));
  for (std::size_t at = 0; !reader.done();) {
    at += reader.varint();
    const std::string_view run = reader.sized();
    visit(at, run);
    at += run.size();
  }
}

}  // namespace baton::tree

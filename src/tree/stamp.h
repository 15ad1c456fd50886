#pragma once

#include <cstdint>
#include <string_view>

#include "base/bytes.h"
#include "base/ids.h"

namespace baton::tree {

// A byte offset in the version store. Addresses are never reused, and zero is none.
enum class VersionAddress : std::uint64_t {};

// What a leaf's payload begins with: who made this version, and where the one before it is.
//
// A version's creator is its stamp's writer, and its deleter is the writer of the stamp that points
// to it. Deleting an entry makes it a tombstone, which keeps its value and has the deleter's
// ID. While a writer is unfinished, its stamp is also the row's lock.
struct Stamp {
  enum Flag : std::uint8_t {
    kDeleted = 1,
    kMoved = 2,       // A tombstone whose value is the row's new key.
    kOnSavedRow = 4,  // An update of a row whose insert was already saved.
    kReborn = 8,      // The chain may pass through a tombstone.
  };
  static constexpr std::size_t kBytes = 20;

  TxnId writer{};               // Zero if every snapshot sees this version.
  std::uint32_t statement = 0;  // Hides the version from its writer's same and earlier statements.
  std::uint8_t flags = 0;
  std::uint8_t depth = 0;  // Versions since the chain's last anchor, below 16.
  VersionAddress previous{};

  bool has(Flag flag) const { return (flags & flag) != 0; }
  bool deleted() const { return has(kDeleted); }

  std::uint8_t packed_flags() const { return flags | depth << 4; }
  void unpack_flags(std::uint8_t packed) {
    flags = packed & 0xF;
    depth = packed >> 4;
  }

  static Stamp read(const char* from) {
    const auto last = load<std::uint64_t>(from + 12);
    Stamp stamp{.writer = load<TxnId>(from),
                .statement = load<std::uint32_t>(from + 8),
                .previous = VersionAddress{last >> 8}};
    stamp.unpack_flags(static_cast<std::uint8_t>(last));
    return stamp;
  }
  void write(char* to) const {
    store(to, writer);
    store(to + 8, statement);
    store(to + 12, raw(previous) << 8 | packed_flags());
  }
};

inline std::string_view value_of(std::string_view payload) {
  return {payload.data() + Stamp::kBytes, payload.size() - Stamp::kBytes};
}

// Overwrites `payload`.
inline void make_payload(const Stamp& stamp, std::string_view value, std::string& payload) {
  payload.resize(Stamp::kBytes);
  stamp.write(payload.data());
  payload.append(value);
}

}  // namespace baton::tree

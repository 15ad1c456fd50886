#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/ids.h"
#include "tree/delta.h"

namespace baton::tree {

// A byte offset in the version store. Addresses are never reused, and zero is none.
enum class VersionAddress : std::uint64_t {};

// A shortcut down a chain. Every value since the version at `address` shares the margins with that
// version's, and it holds all that lies between them, so one read of it undoes all those changes.
struct Base {
  VersionAddress address{};
  Margins margins;
};

// What a leaf's payload begins with: who made this version, and where the one before it is.
//
// A version's creator is its stamp's writer, and its deleter is the writer of the stamp that points
// to it. Deleting an entry makes it a tombstone, which keeps its value and has the deleter's
// ID. While a writer is unfinished, its stamp is also the row's lock.
struct Stamp {
  enum Flag : std::uint8_t {
    kDeleted = 1,
    kMoved = 2,       // A tombstone whose value is the row's new key.
    kOnNewRow = 2,    // No tombstone: an update of another's row whose insert may be unsaved.
    kOnSavedRow = 4,  // An update of a row whose insert was already saved.
    kReborn = 8,      // The chain may pass through a tombstone.
  };
  // An empty value, as in most index entries, goes without a base.
  static constexpr std::size_t kShortBytes = 20;
  static constexpr std::size_t kLongBytes = 26;
  // The base's address is stored as its distance from `previous`.
  static constexpr std::int64_t kFarthestBase = std::int64_t{1} << 35;

  TxnId writer{};               // Zero if every snapshot sees this version.
  std::uint32_t statement = 0;  // Hides the version from its writer's same and earlier statements.
  std::uint8_t flags = 0;
  std::uint8_t depth = 0;  // Versions since the chain's last anchor, below 16.
  VersionAddress previous{};
  Base base;

  bool has(Flag flag) const { return (flags & flag) != 0; }
  bool deleted() const { return has(kDeleted); }
  // Whether it is an update that key-share locks need not mind. One whose writer held the row's
  // strongest lock has neither of the flags, or for a saved row both.
  bool keeps_keys() const { return !deleted() && has(kOnSavedRow) != has(kOnNewRow); }

  std::uint8_t packed_flags() const { return flags | depth << 4; }
  void unpack_flags(std::uint8_t packed) {
    flags = packed & 0xF;
    depth = packed >> 4;
  }

  // Nobody follows the chain of a live entry whose writer is below the floor. Settling its stamp
  // zeroes all but the writer, which tells one version of the row from the next.
  static constexpr std::size_t kFlagsOffset = 12;
  static bool may_settle(TxnId writer, std::uint8_t packed_flags, TxnId below) {
    return writer < below && (packed_flags & kDeleted) == 0;
  }
  // Settles the payload's stamp, if it may.
  static void settle(std::span<char> payload, TxnId below) {
    if (payload.size() >= kShortBytes &&
        may_settle(load<TxnId>(payload.data()), payload[kFlagsOffset], below)) {
      std::fill(&payload[sizeof(TxnId)], payload.data() + std::min(payload.size(), kLongBytes), 0);
    }
  }

  static Stamp of(std::string_view payload) {
    const char* from = payload.data();
    const auto link = load<std::uint64_t>(from + 12);
    Stamp stamp{.writer = load<TxnId>(from),
                .statement = load<std::uint32_t>(from + 8),
                .previous = VersionAddress{link >> 8}};
    stamp.unpack_flags(static_cast<std::uint8_t>(link));
    const std::uint64_t base =
        payload.size() > kShortBytes ? load<std::uint64_t>(from + 18) >> 16 : 0;
    if (base != 0) {
      stamp.base = {VersionAddress{raw(stamp.previous) + (base >> kMarginBits) - kFarthestBase},
                    Margins::unpack(base)};
    }
    return stamp;
  }
  void write(char* payload, std::size_t value_bytes) const {
    store(payload, writer);
    store(payload + 8, statement);
    if (value_bytes > 0) {
      const std::uint64_t distance =
          base.address == VersionAddress{} ? 0 : raw(base.address) + kFarthestBase - raw(previous);
      store(payload + 18, (distance << kMarginBits | base.margins.packed()) << 16);
    }
    store(payload + 12, raw(previous) << 8 | packed_flags());
  }

 private:
  static constexpr int kMarginBits = 2 * Margins::kBits;
};

constexpr std::size_t payload_bytes(std::size_t value_bytes) {
  return value_bytes == 0 ? Stamp::kShortBytes : Stamp::kLongBytes + value_bytes;
}

inline std::string_view value_of(std::string_view payload) {
  payload.remove_prefix(std::min(payload.size(), Stamp::kLongBytes));
  return payload;
}

// Overwrites `payload`.
inline void make_payload(const Stamp& stamp, std::string_view value, std::string& payload) {
  payload.resize(payload_bytes(value.size()) - value.size());
  stamp.write(payload.data(), value.size());
  payload.append(value);
}

}  // namespace baton::tree

// Compresses short strings so that each can be read by itself, and only as far as it is needed. A
// table has up to 254 symbols of one to eight bytes. A byte of the compressed string names one, or
// is 255 and is followed by a byte that stands for itself. A string that
// would grow is 254 and then itself. The method is FSST (Boncz, Neumann and
// Leis, 2020).
//
// A stored table is the number of symbols of each length, and then the symbols, shortest first.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/bytes.h"

namespace baton::tree {

inline constexpr std::size_t kLongestSymbol = 8;
inline constexpr std::uint8_t kVerbatimCode = 254;
inline constexpr std::uint8_t kEscapeCode = 255;

// Immutable. Strings given to it must be followed by eight bytes that may be read.
class SymbolTable {
 public:
  // The table will be stored `copies` times for each such sample, so rare symbols do not pay.
  SymbolTable(std::span<const std::string_view> sample, std::size_t copies);

  std::string_view stored() const { return stored_; }
  // Returns the end. `to` has room for twice the text.
  char* encode(std::string_view text, char* to) const;

 private:
  struct Symbol {
    std::uint64_t bytes = 0;
    std::uint8_t length = 0;
    std::uint8_t code = kEscapeCode;
  };
  static constexpr int kBucketBits = 10;

  static std::size_t bucket_of(std::uint64_t bytes);
  Symbol match(const char* text, std::size_t left) const;
  void improve(std::span<const std::string_view> sample, std::size_t copies, bool may_join);
  void set(std::span<Symbol> symbols);

  std::string stored_;
  std::array<Symbol, 1 << kBucketBits> longer_;  // By their first three bytes.
  std::array<std::uint8_t, 1 << 16> pairs_;
  std::array<std::uint8_t, 1 << 8> singles_;
};

// On bytes that are not a table it gives garbage, from within 2,100 bytes of their start.
class SymbolReader {
 public:
  static std::size_t stored_bytes(const char* table);

  // Call before decode().
  void open(const char* table);

  // Writes `bytes`, or fewer if the codes end first, and returns whether it wrote all. It may write
  // further, but not from `limit` on, and reads up to eight bytes past the table or the codes.
  bool decode(std::string_view codes, char* to, std::size_t bytes, const char* limit) const {
    if (!codes.empty() && static_cast<std::uint8_t>(codes[0]) == kVerbatimCode) [[unlikely]] {
      return codes.copy(to, bytes, 1) == bytes;
    }
    const char* const symbols = symbols_;
    const char* const end = to + bytes;
    for (const char* next = codes.data(); to < end && next < codes.end();) {
      const auto code = static_cast<std::uint8_t>(*next++);
      if (code == kEscapeCode) [[unlikely]] {
        *to++ = *next++;
        continue;
      }
      const std::size_t place = places_[code];
      if (to + kLongestSymbol <= limit) [[likely]] {
        std::memcpy(to, symbols + (place >> kLengthBits), kLongestSymbol);
      } else {
        std::memcpy(to, symbols + (place >> kLengthBits), limit - to);
      }
      to += place & ((1 << kLengthBits) - 1);
    }
    return to >= end;
  }

 private:
  static constexpr int kLengthBits = 4;

  const char* symbols_;
  std::array<std::uint16_t, 256> places_;  // Each code's offset and length.
};

}  // namespace baton::tree

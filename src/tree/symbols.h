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
  // `ends` says where each of the strings in `text` ends, and `code_ends` will say the same of the
  // codes that are appended to `out`.
  void encode(std::string_view text, std::span<const std::uint64_t> ends, std::string& out,
              std::span<std::uint64_t> code_ends) const;

 private:
  struct Symbol {
    std::uint64_t bytes = 0;
    std::uint8_t length = 0;
    std::uint8_t code = kEscapeCode;
    std::uint8_t unused_bits = 0;  // Of `bytes`.
  };
  struct Match {
    std::size_t length;
    std::uint8_t code;
  };
  static constexpr int kBucketBits = 10;

  static std::size_t bucket_of(std::uint64_t bytes);
  Match match(const char* text, std::size_t left) const;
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
    const char* const end = to + bytes;
    const auto put = [&to, this, symbols = symbols_](std::uint8_t code, std::size_t length) {
      const std::size_t place = places_[code];
      std::memcpy(to, symbols + (place >> kLengthBits), length);
      to += place & ((1 << kLengthBits) - 1);
    };
    for (const char* next = codes.data(); to < end && next < codes.end();) {
      constexpr std::uint64_t kOnes = 0x0101010101010101;
      const auto eight = load<std::uint64_t>(next);
      const bool has_escape = ((~eight - kOnes) & eight & kOnes << 7) != 0;
      if (!has_escape && limit - to >= 64) [[likely]] {
#pragma GCC unroll 8
        for (int shift = 0; shift < 64; shift += 8) {
          put(eight >> shift, kLongestSymbol);
        }
        next += sizeof eight;
      } else if (const auto code = static_cast<std::uint8_t>(*next++); code == kEscapeCode) {
        *to++ = *next++;
      } else {
        limit - to >= 8 ? put(code, kLongestSymbol) : put(code, limit - to);
      }
    }
    return to >= end;
  }

 private:
  static constexpr int kLengthBits = 4;

  const char* symbols_;
  std::array<std::uint16_t, 256> places_;  // Each code's offset and length.
};

}  // namespace baton::tree

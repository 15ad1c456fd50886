// Compresses short strings so that each can be read by itself, and only as far as it is needed. A
// table has up to 254 symbols of one to eight bytes. A byte of the compressed string names one, or
// is 255 and is followed by a byte that stands for itself. A string that
// would grow is 254 and then itself. The method is FSST (Boncz, Neumann and
// Leis, 2020).
//
// A stored table is the number of symbols of each length, and then the symbols, shortest first.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <utility>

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

  // Call one before decode(). The second takes longer, and decodes more quickly.
  void open(const char* table);
  void open_for_many(const char* table);

  // Writes `bytes`, or fewer if the codes end first, and returns whether it wrote all. It may write
  // further, but not from `limit` on, and reads up to eight bytes past the table or the codes.
  bool decode(std::string_view codes, char* to, std::size_t bytes, const char* limit) const {
    if (!codes.empty() && static_cast<std::uint8_t>(codes[0]) == kVerbatimCode) [[unlikely]] {
      return codes.copy(to, bytes, 1) == bytes;
    }
    if (is_wide_) {
      return decode(codes, to, to + bytes, limit, [this](std::uint8_t code) {
        return std::pair<std::uint64_t, std::size_t>(words_[code], lengths_[code]);
      });
    }
    return decode(codes, to, to + bytes, limit, [this, symbols = symbols_](std::uint8_t code) {
      const std::size_t place = places_[code];
      return std::pair(load<std::uint64_t>(symbols + (place >> kLengthBits)),
                       place & ((1 << kLengthBits) - 1));
    });
  }

 private:
  static constexpr int kLengthBits = 4;

  // `symbol_of` gives a code's bytes and their number.
  template <typename SymbolOf>
  static bool decode(std::string_view codes, char* to, const char* end, const char* limit,
                     const SymbolOf symbol_of) {
    const auto put = [&](char code) {
      const auto [word, length] = symbol_of(code);
      store(to, word);
      to += length;
    };
    const char* next = codes.data();
    constexpr std::ptrdiff_t kMostInOneStep = 8 * kLongestSymbol;
    while (to < end && next < codes.end() && limit - to >= kMostInOneStep) {
      constexpr std::uint64_t kOnes = 0x0101010101010101;
      const auto eight = load<std::uint64_t>(next);
      const std::uint64_t escapes = (~eight - kOnes) & eight & kOnes << 7;  // The lowest is exact.
      if (escapes == 0) [[likely]] {
#pragma GCC unroll 8
        for (int index = 0; index < 8; ++index) {
          put(*next++);
        }
      } else {
        for (int before = std::countr_zero(escapes) / 8; before > 0; --before) {
          put(*next++);
        }
        *to++ = next[1];
        next += 2;
      }
    }
    while (to < end && next < codes.end()) {
      if (const auto code = static_cast<std::uint8_t>(*next++); code == kEscapeCode) {
        *to++ = *next++;
      } else {
        const auto [word, length] = symbol_of(code);
        limit - to >= 8 ? store(to, word) : void(std::memcpy(to, &word, limit - to));
        to += length;
      }
    }
    return to >= end;
  }

  bool is_wide_;
  const char* symbols_;
  std::array<std::uint16_t, 256 + 8> places_;  // Each code's offset and length.
  std::array<std::uint64_t, 256> words_;       // These two take the place of those if it is wide.
  std::array<std::uint8_t, 256> lengths_;
};

}  // namespace baton::tree

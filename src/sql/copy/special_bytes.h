// Finds the next byte that may need attention in COPY data, sixteen bytes at a time.
#pragma once

#include <bit>
#include <cstdint>
#include <string_view>

#include "base/bytes.h"

namespace baton::sql::copy {

// The special bytes are two chosen ones, and the controls from backspace to carriage return.
class SpecialBytes {
 public:
  SpecialBytes(char first, char second) : first_(first), second_(second) {}

  // Returns `end` if there is none.
  const char* find(const char* at, const char* end) const {
    for (; end - at >= kBlockBytes; at += kBlockBytes) {
      const auto halves = std::bit_cast<Halves>(is_special(load<Block>(at)));
      if ((halves[0] | halves[1]) != 0) {
        return at + (halves[0] != 0 ? std::countr_zero(halves[0]) / 8
                                    : 8 + std::countr_zero(halves[1]) / 8);
      }
    }
    while (at != end && is_special(static_cast<std::uint8_t>(*at)) == 0) {
      ++at;
    }
    return at;
  }

  bool occur_in(std::string_view text) const {
    return occur_while(text, [](std::size_t /*at*/, auto /*bytes*/) {});
  }
  // The same, and it also copies the text.
  bool occur_in(std::string_view text, char* copy) const {
    return occur_while(text, [copy](std::size_t at, auto bytes) { store(copy + at, bytes); });
  }

 private:
  static constexpr int kBlockBytes = 16;
  using Block [[gnu::vector_size(kBlockBytes)]] = std::uint8_t;
  using Halves [[gnu::vector_size(kBlockBytes)]] = std::uint64_t;

  template <typename Bytes>
  Bytes is_special(Bytes bytes) const {
    return (bytes == first_) | (bytes == second_) | (static_cast<Bytes>(bytes - 8) <= 5);
  }

  // The last piece overlaps the one before, which spares a loop over single bytes.
  template <typename Visit>
  bool occur_while(std::string_view text, const Visit& visit) const {
    const auto piece = [&]<typename Piece>(std::size_t at, Piece /*type*/) {
      const auto bytes = load<Piece>(text.data() + at);
      visit(at, bytes);
      return bytes;
    };
    const std::size_t size = text.size();
    Block found{};
    if (size >= kBlockBytes) {
      for (std::size_t at = 0; at + kBlockBytes < size; at += kBlockBytes) {
        found |= is_special(piece(at, Block{}));
      }
      found |= is_special(piece(size - kBlockBytes, Block{}));
    } else if (constexpr std::uint64_t kWord = 0; size >= sizeof kWord) {
      found = is_special(
          std::bit_cast<Block>(Halves{piece(0, kWord), piece(size - sizeof kWord, kWord)}));
    } else {
      for (std::size_t at = 0; at < size; ++at) {
        if (is_special(piece(at, std::uint8_t{})) != 0) {
          found = ~Block{};
        }
      }
    }
    const auto halves = std::bit_cast<Halves>(found);
    return (halves[0] | halves[1]) != 0;
  }

  std::uint8_t first_;
  std::uint8_t second_;
};

// The letters that stand for those controls after a backslash, in the same order.
inline constexpr std::string_view kControlLetters = "btnvfr";

inline constexpr std::string_view kBinarySignature{"PGCOPY\n\377\r\n\0", 11};

}  // namespace baton::sql::copy

// Finds the next byte that may need attention in COPY data, sixteen bytes at a time.
#pragma once

#include <array>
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
      const auto halves = std::bit_cast<std::array<std::uint64_t, 2>>(is_special(load<Block>(at)));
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

  // The last block overlaps the one before, which spares a long text the loop over single bytes.
  bool occur_in(std::string_view text) const {
    const std::size_t tail = text.size() < kBlockBytes ? 0 : text.size() % kBlockBytes;
    const char* const end = text.end();
    return find(text.begin(), end - tail) != end - tail ||
           (tail != 0 && find(end - kBlockBytes, end) != end);
  }

 private:
  static constexpr int kBlockBytes = 16;
  using Block [[gnu::vector_size(kBlockBytes)]] = std::uint8_t;

  template <typename Bytes>
  Bytes is_special(Bytes bytes) const {
    return (bytes == first_) | (bytes == second_) | (static_cast<Bytes>(bytes - 8) <= 5);
  }

  std::uint8_t first_;
  std::uint8_t second_;
};

// The letters that stand for those controls after a backslash, in the same order.
inline constexpr std::string_view kControlLetters = "btnvfr";

inline constexpr std::string_view kBinarySignature{"PGCOPY\n\377\r\n\0", 11};

}  // namespace baton::sql::copy

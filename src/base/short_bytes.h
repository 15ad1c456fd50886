// For loops over many short keys or rows, where a library call costs more than the work.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <string_view>

#include "base/bytes.h"

namespace baton {

// Returns the end of the copy, which must not overlap its source.
inline char* copy_few(std::string_view bytes, char* to) {
  const char* from = bytes.data();
  std::size_t size = bytes.size();
  asm("" : "+r"(size));  // With a bound on it, g++ would use `rep movs`, which is slow to start.
  const auto copy_ends = [&](std::size_t each) {
    std::memcpy(to, from, each);
    std::memcpy(to + size - each, from + size - each, each);
  };
  if (size >= 8 && size <= 16) {
    copy_ends(8);
  } else if (size > 16 && size <= 32) {
    copy_ends(16);
  } else if (size > 32 && size <= 64) {
    copy_ends(32);
  } else if (size > 0) {
    std::memcpy(to, from, size);
  }
  return to + size;
}

inline bool comes_before(std::string_view left, std::string_view right) {
  const std::size_t common = std::min(left.size(), right.size());
  for (std::size_t at = 0; at + sizeof(std::uint64_t) <= common; at += sizeof(std::uint64_t)) {
    const auto one = load<std::uint64_t>(&left[at]);
    const auto other = load<std::uint64_t>(&right[at]);
    if (one != other) {
      return __builtin_bswap64(one) < __builtin_bswap64(other);
    }
  }
  return left < right;
}

// Copies a view that has just been stored. g++ would load its two words as one, and such a load
// waits until both stores have reached the cache.
inline std::string_view by_words(const std::string_view& view) {
  const char* data = view.data();
  std::size_t size = view.size();
  asm("" : "+r"(data), "+r"(size));
  return {data, size};
}

}  // namespace baton

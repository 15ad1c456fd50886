// One byte from each of many rows, in the shortest of four forms. Each starts with its form and a
// usual value:
//
//   constant   nothing more
//   sparse     a bit for each row that differs, then those rows' bytes
//   nibbles    four bits for each row, added to the value
//   bytes      a byte for each row
#pragma once

#include <bit>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/bytes.h"

namespace baton::tree {

struct ByteColumn {
  enum class Form : std::uint8_t { kConstant, kSparse, kNibbles, kBytes };

  Form form;
  char usual;
  std::string_view marks;  // Whole words of bits, if sparse.
  std::string_view bytes;

  // There is at least one value, and one will do for a constant column of any length.
  static void write(std::span<const std::uint8_t> values, std::string& out);
  static ByteColumn read(ByteReader& from, std::size_t rows);

  // Calls `put` with a row and its byte, for at least each row whose byte is not the usual one.
  template <typename Put>
  void spread(std::size_t rows, const Put& put) const {
    const char* next = bytes.data();
    if (form == Form::kBytes) {
      for (std::size_t row = 0; row < rows; ++row) {
        put(row, next[row]);
      }
    } else if (form == Form::kNibbles) {
      const char least = usual;
      for (std::size_t pair = 0; pair < rows / 2; ++pair) {
        const auto both = static_cast<std::uint8_t>(next[pair]);
        put(2 * pair, static_cast<char>(least + (both & 0xF)));
        put(2 * pair + 1, static_cast<char>(least + (both >> 4)));
      }
      if (rows % 2 != 0) {
        put(rows - 1, static_cast<char>(least + next[rows / 2]));
      }
    }
    for (std::size_t at = 0; at < marks.size(); at += sizeof(std::uint64_t)) {
      for (auto word = load<std::uint64_t>(&marks[at]); word != 0; word &= word - 1) {
        put(8 * at + std::countr_zero(word), *next++);
      }
    }
  }
};

}  // namespace baton::tree

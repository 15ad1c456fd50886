// A number for each row of a packed node, in as few bits as the greatest needs. Any one is read
// without the others. Some columns start with a head, which makes those bits fewer:
//
// | Form   | Suits                      | Head                         | Each row's bits        |
// |--------|----------------------------|------------------------------|------------------------|
// | dense  | anything                   | none                         | its number             |
// | sparse | mostly zeros               | the least other, and marks   | if marked, above that  |
// | sloped | keys, times, running sums  | a line                       | how far above the line |
// | coded  | up to sixteen values       | those                        | which of them          |
// | scaled | multiples, as of a second  | the unit                     | how many units         |
//
// So the keys 500, 501, 502 and so on take a line and no bits. The last three forms are *tight*.
//
// Reading takes up to sixteen bytes past the column's end. On bytes that are not a column it gives
// garbage, from within 96 KiB of the node's start.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>
#include <string>

#include "base/bytes.h"

namespace baton::tree {

struct BitColumn {
  enum class Form : std::uint8_t { kDense, kSparse, kSloped, kCoded, kScaled };
  enum class Tight : bool { kNo, kYes };

  // Appends the numbers to `node`, in the shortest form that it finds.
  static BitColumn write(std::span<const std::uint64_t> numbers, std::string& node,
                         Tight tight = Tight::kNo);
  // Appends a column whose numbers are so many units each.
  static BitColumn write_scaled(std::span<const std::uint64_t> units, std::uint64_t unit,
                                std::string& node);
  // What a sparse column takes if so many rows have numbers within that spread.
  static std::size_t sparse_bytes(std::size_t rows, std::size_t marked, std::uint64_t spread);

  // Whether all its numbers are, so that it takes no bytes.
  bool is_zero() const { return bits == 0 && form == Form::kDense; }
  // Its length.
  std::size_t bytes(const char* node, int rows) const;
  // Whether it is well formed, and ends within so many bytes of the node's start.
  bool lies_within(const char* node, int rows, std::size_t end) const;

  // One row's number.
  std::uint64_t at(const char* node, int rows, int row) const {
    const char* from = node + offset;
    if (form == Form::kDense) {
      return dense_at(from, row);
    }
    if (form != Form::kSparse) {
      return with_reader(from, [row](const auto& read) { return read(row); });
    }
    if ((marks(from, row / kMarksInWord) >> row % kMarksInWord & 1) == 0) {
      return 0;
    }
    return load<Word>(from) + dense_at(from + sparse_head_bytes(rows), rank(from, row));
  }

  // Calls `put` with a row and its number, for at least those in the range that are not zero.
  template <typename Put>
  void spread(const char* node, int rows, int first, int end, const Put& put) const {
    const BitColumn column = *this;  // Stays in registers, whatever `put` stores to.
    const char* from = node + offset;
    if (form != Form::kSparse) {
      return with_reader(from, [&](const auto read) {
        for (int row = first; row < end; ++row) {
          put(row, read(row));
        }
      });
    }
    const auto least = load<Word>(from);
    const char* dense = from + sparse_head_bytes(rows);
    int index = rank(from, first);
    for (int start = first; start < end; start = (start / kMarksInWord + 1) * kMarksInWord) {
      for (Word word = marks(from, start / kMarksInWord) >> start % kMarksInWord;
           word != 0 && start + std::countr_zero(word) < end; word &= word - 1) {
        put(start + std::countr_zero(word), least + column.dense_at(dense, index++));
      }
    }
  }

  // Adds the numbers from row `first` on, each moved up by `shift` bits, to those in `sums`.
  void add_to(std::span<std::uint64_t> sums, const char* node, int rows, int first,
              unsigned shift) const;

  std::uint16_t offset = 0;  // From the node's start.
  std::uint8_t bits = 0;     // Up to 57, which one load can reach, or else 64.
  Form form = Form::kDense;

 private:
  class Writer;
  using Word = std::uint64_t;
  static constexpr int kMarksInWord = 64;
  static constexpr int kMostCodeBits = 4;

  struct [[gnu::packed]] Line {
    Word at(Word row) const { return start + row * step + (row * fraction >> 16); }

    Word start;
    Word step;
    std::uint16_t fraction;  // Of a further step.
  };

  static std::size_t dense_bytes(std::size_t count, std::size_t width) {
    return (count * width + 7) / 8;
  }
  static std::size_t sparse_head_bytes(std::size_t rows) { return sizeof(Word) + (rows + 7) / 8; }
  static Word marks(const char* from, int word) {
    return load<Word>(from + sizeof(Word) * (word + 1));
  }
  // How many earlier rows are marked.
  static int rank(const char* from, int row) {
    int marked = std::popcount(marks(from, row / kMarksInWord) & ((Word{1} << row % 64) - 1));
    for (int word = 0; word < row / kMarksInWord; ++word) {
      marked += std::popcount(marks(from, word));
    }
    return marked;
  }
  // A coded column's head is the length of a value, less one, and then a value for every code.
  static std::size_t value_bytes(const char* from) { return (from[0] & 7) + 1; }
  BitColumn codes() const { return {.bits = std::min<std::uint8_t>(bits, kMostCodeBits)}; }
  std::size_t head_bytes(const char* from, int rows) const;

  Word dense_at(const char* from, std::size_t index) const {
    const std::size_t width = std::min<std::size_t>(bits, 64);
    const Word mask = width == 64 ? ~Word{0} : (Word{1} << width) - 1;
    return load<Word>(from + index * width / 8) >> index * width % 8 & mask;
  }
  // Passes `use` a function from a row to its number, for any form but sparse.
  template <typename Use>
  std::invoke_result_t<Use, Word (*)(int)> with_reader(const char* from, const Use& use) const {
    const BitColumn column = *this;
    switch (form) {
      case Form::kSloped:
        return use([=, line = load<Line>(from)](int row) {
          return line.at(row) + column.dense_at(from + sizeof line, row);
        });
      case Form::kCoded:
        return use([=, codes = codes(), width = value_bytes(from)](int row) {
          const Word code = codes.dense_at(from + 1 + (width << codes.bits), row);
          return load<Word>(from + 1 + code * width) & ~Word{0} >> (64 - 8 * width);
        });
      case Form::kScaled:
        return use([=, unit = load<Word>(from)](int row) {
          return unit * column.dense_at(from + sizeof unit, row);
        });
      default:
        return use([=](int row) { return column.dense_at(from, row); });
    }
  }
};

}  // namespace baton::tree

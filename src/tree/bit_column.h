// A number for each row of a packed node, in as few bits as the greatest needs. Any one is read
// without the others. If most are zero, the column is sparse: the least of the rest, a mark for
// each row that is not zero, and only those rows' numbers, less that least.
//
// Reading takes up to sixteen bytes past the column's end. On bytes that are not a column it gives
// garbage, from within 96 KiB of the node's start.
#pragma once

#include <bit>
#include <cstdint>
#include <span>
#include <string>

#include "base/bytes.h"

namespace baton::tree {

struct BitColumn {
  // Appends the numbers to `node`.
  static BitColumn write(std::span<const std::uint64_t> numbers, std::string& node);

  std::size_t bytes(const char* node, int rows) const;
  // Whether it ends within so many bytes of the node's start.
  bool lies_within(const char* node, int rows, std::size_t end) const {
    const std::size_t numbers_at = offset + (is_sparse != 0 ? sparse_head_bytes(rows) : 0);
    return bits <= 64 && (numbers_at + dense_bytes(rows, bits) <= end ||
                          (numbers_at <= end && offset + bytes(node, rows) <= end));
  }

  std::uint64_t at(const char* node, int rows, int row) const {
    const char* from = node + offset;
    if (is_sparse == 0) {
      return dense_at(from, row);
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
    if (is_sparse == 0) {
      for (int row = first; row < end; ++row) {
        put(row, column.dense_at(from, row));
      }
      return;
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
  std::uint8_t is_sparse = 0;

 private:
  using Word = std::uint64_t;
  static constexpr int kMarksInWord = 64;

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
  Word dense_at(const char* from, std::size_t index) const {
    const std::size_t width = std::min<std::size_t>(bits, 64);
    const Word mask = width == 64 ? ~Word{0} : (Word{1} << width) - 1;
    return load<Word>(from + index * width / 8) >> index * width % 8 & mask;
  }
};

}  // namespace baton::tree

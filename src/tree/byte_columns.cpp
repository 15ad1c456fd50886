#include "tree/byte_columns.h"

#include <algorithm>
#include <array>

namespace baton::tree {
namespace {

using Word = std::uint64_t;

std::size_t mark_bytes(std::size_t rows) { return (rows + 63) / 64 * sizeof(Word); }

// If most rows have one value, then two of these three probably do.
std::uint8_t guess_usual(std::span<const std::uint8_t> values) {
  const std::uint8_t middle = values[values.size() / 2];
  return values.front() == values.back() ? values.front() : middle;
}

}  // namespace

void ByteColumn::write(std::span<const std::uint8_t> values, std::string& out) {
  const std::size_t rows = values.size();
  const std::uint8_t usual = guess_usual(values);
  std::uint8_t least = usual;
  std::uint8_t greatest = usual;
  std::uint16_t unusual = 0;
  for (const std::uint8_t value : values) {
    least = std::min(least, value);
    greatest = std::max(greatest, value);
    unusual += value != usual ? 1 : 0;
  }
  const bool fits_nibbles = greatest - least < 16;
  const std::size_t dense_bytes = fits_nibbles ? (rows + 1) / 2 : rows;
  const auto start = [&](Form form, std::uint8_t value, std::size_t bytes) {
    ByteWriter(out).fixed(form).fixed(value);
    out.resize(out.size() + bytes);
    return reinterpret_cast<std::uint8_t*>(out.data() + out.size() - bytes);
  };
  if (unusual == 0) {
    start(Form::kConstant, usual, 0);
  } else if (mark_bytes(rows) + unusual < dense_bytes) {
    std::uint8_t* marks = start(Form::kSparse, usual, mark_bytes(rows) + unusual);
    std::uint8_t* next = marks + mark_bytes(rows);
    for (std::size_t row = 0; row < rows; ++row) {
      if (values[row] != usual) {
        marks[row / 8] |= 1U << row % 8;
        *next++ = values[row];
      }
    }
  } else if (fits_nibbles) {
    std::uint8_t* pairs = start(Form::kNibbles, least, dense_bytes);
    for (std::size_t pair = 0; pair < rows / 2; ++pair) {
      pairs[pair] = (values[2 * pair] - least) | (values[2 * pair + 1] - least) << 4;
    }
    if (rows % 2 != 0) {
      pairs[rows / 2] = values.back() - least;
    }
  } else {
    std::ranges::copy(values, start(Form::kBytes, 0, rows));
  }
}

ByteColumn ByteColumn::read(ByteReader& from, std::size_t rows) {
  ByteColumn column{from.fixed<Form>(), from.fixed<char>()};
  if (column.form == Form::kSparse) {
    column.marks = from.bytes(mark_bytes(rows));
    std::size_t unusual = 0;
    for (std::size_t at = 0; at < column.marks.size(); at += sizeof(Word)) {
      unusual += std::popcount(load<Word>(&column.marks[at]));
    }
    column.bytes = from.bytes(unusual);
  } else if (column.form != Form::kConstant) {
    column.bytes = from.bytes(column.form == Form::kBytes ? rows : (rows + 1) / 2);
  }
  return column;
}

}  // namespace baton::tree

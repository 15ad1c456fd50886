#include "tree/bit_column.h"

#include <algorithm>

namespace baton::tree {
namespace {

std::uint8_t bits_for(std::uint64_t greatest) {
  constexpr int kMostInOneLoad = 57;
  const int bits = std::bit_width(greatest);
  return bits > kMostInOneLoad ? 64 : bits;
}

std::size_t dense_bytes(std::size_t count, std::size_t bits) { return (count * bits + 7) / 8; }

// Writes up to eight bytes too far.
class BitWriter {
 public:
  BitWriter(char* to, int bits) : to_(to), bits_(bits) {}

  void add(std::uint64_t number) {
    pending_ |= number << used_;
    store(to_, pending_);
    used_ += bits_;
    to_ += used_ / 8;
    pending_ = used_ >= 64 ? 0 : pending_ >> (used_ & ~7);
    used_ %= 8;
  }

 private:
  char* to_;
  const int bits_;
  std::uint64_t pending_ = 0;
  int used_ = 0;
};

}  // namespace

BitColumn BitColumn::write(std::span<const std::uint64_t> numbers, std::string& node) {
  Word greatest = 0;
  Word least_less_one = ~Word{0};  // Zero wraps around, and so does not count.
  std::size_t marked = 0;
  for (const Word number : numbers) {
    greatest = std::max(greatest, number);
    least_less_one = std::min(least_less_one, number - 1);
    marked += number != 0 ? 1 : 0;
  }
  const Word least = least_less_one + 1;
  const std::size_t head = sparse_head_bytes(numbers.size());
  const std::size_t if_dense = dense_bytes(numbers.size(), bits_for(greatest));
  const std::size_t if_sparse = head + dense_bytes(marked, bits_for(greatest - least));
  const std::size_t start = node.size();
  const BitColumn column{.offset = static_cast<std::uint16_t>(start),
                         .bits = bits_for(if_sparse < if_dense ? greatest - least : greatest),
                         .is_sparse = if_sparse < if_dense};
  const std::size_t end = start + std::min(if_dense, if_sparse);
  node.resize(end + sizeof(Word));
  char* to = &node[start];
  if (column.is_sparse != 0) {
    store(to, least);
    BitWriter writer(to + head, column.bits);
    for (std::size_t row = 0; row < numbers.size(); ++row) {
      if (numbers[row] != 0) {
        to[sizeof(Word) + row / 8] |= static_cast<char>(1U << row % 8);
        writer.add(numbers[row] - least);
      }
    }
  } else if (greatest != 0) {
    BitWriter writer(to, column.bits);
    for (const Word number : numbers) {
      writer.add(number);
    }
  }
  node.resize(end);
  return column;
}

std::size_t BitColumn::bytes(const char* node, int rows) const {
  return is_sparse != 0 ? sparse_head_bytes(rows) + dense_bytes(rank(node + offset, rows), bits)
                        : dense_bytes(rows, bits);
}

bool BitColumn::lies_within(const char* node, int rows, std::size_t end) const {
  return bits <= 64 && offset + (is_sparse != 0 ? sparse_head_bytes(rows) : 0) <= end &&
         offset + bytes(node, rows) <= end;
}

}  // namespace baton::tree

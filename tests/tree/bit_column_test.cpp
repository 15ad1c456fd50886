#include "tree/bit_column.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace baton::tree {
namespace {

TEST(BitColumnTest, AddsAnyRangeOfRowsAtEveryWidth) {
  constexpr int kRows = 43;
  std::mt19937_64 random(1);
  for (int bits = 1; bits <= 64; ++bits) {
    std::vector<std::uint64_t> numbers(kRows);
    std::ranges::generate(numbers, [&] { return random() >> (64 - bits); });
    std::string node = "odd";
    const BitColumn column = BitColumn::write(numbers, node);
    node.append(16, '\xFF');
    for (int first = 0; first < kRows; ++first) {
      const unsigned shift = random() % 8;
      std::vector<std::uint64_t> sums(kRows - first - random() % (kRows - first), 5);
      column.add_to(sums, node.data(), kRows, first, shift);
      for (std::size_t row = 0; row < sums.size(); ++row) {
        ASSERT_EQ(sums[row], 5 + (numbers[first + row] << shift)) << bits << " bits";
      }
    }
  }
}

}  // namespace
}  // namespace baton::tree

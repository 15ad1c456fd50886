#include "tree/bit_column.h"

#include <gtest/gtest.h>

#include <map>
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

TEST(BitColumnTest, EachFormIsChosenWhereItSuitsAndGivesEveryNumberBack) {
  using Form = BitColumn::Form;
  std::map<Form, int> chosen;
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const auto up_to_bits = [&](int bits) { return bits == 0 ? 0 : random() >> (64 - bits); };
    const int rows = 1 + static_cast<int>(random() % 400);
    const int bits = 1 + static_cast<int>(random() % 64);
    const int noise = static_cast<int>(random() % bits);
    std::vector<std::uint64_t> few(1 + random() % 18);
    std::ranges::generate(few, [&] { return up_to_bits(bits); });
    std::vector<std::uint64_t> numbers(rows);
    for (int row = 0; row < rows; ++row) {
      const std::array<std::uint64_t, 4> choices{
          up_to_bits(bits), random() % 9 == 0 ? up_to_bits(bits) : 0, few[random() % few.size()],
          few[0] / rows * row + row / 3 + up_to_bits(noise)};
      numbers[row] = choices.at(seed % 5 % 4);
    }
    std::string node = "odd";
    const std::uint64_t unit = seed % 5 == 4 ? 1000 : 1;
    const BitColumn column = unit > 1 ? BitColumn::write_scaled(numbers, unit, node)
                                      : BitColumn::write(numbers, node, BitColumn::Tight::kYes);
    ++chosen[column.form];
    const std::size_t end = node.size();
    node.append(16, '\xFF');
    ASSERT_EQ(column.offset + column.bytes(node.data(), rows), end);
    ASSERT_TRUE(column.lies_within(node.data(), rows, end));
    ASSERT_FALSE(column.lies_within(node.data(), rows, end - 1));
    const int first = static_cast<int>(random() % rows);
    std::vector<std::uint64_t> sums(rows - first, 5);
    column.add_to(sums, node.data(), rows, first, 1);
    for (int row = 0; row < rows; ++row) {
      ASSERT_EQ(column.at(node.data(), rows, row), numbers[row] * unit);
      ASSERT_TRUE(row < first || sums[row - first] == 5 + (numbers[row] * unit << 1));
    }
    std::string loose;
    ASSERT_LE(BitColumn::write(numbers, loose).form, Form::kSparse);
    ASSERT_TRUE(unit > 1 || end - 3 <= loose.size());
  }
  for (const Form form :
       {Form::kDense, Form::kSparse, Form::kSloped, Form::kCoded, Form::kScaled}) {
    EXPECT_GT(chosen[form], 150);
  }
}

}  // namespace
}  // namespace baton::tree

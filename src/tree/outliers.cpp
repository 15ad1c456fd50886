#include "tree/outliers.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "tree/bit_column.h"

namespace baton::tree {
namespace {

constexpr std::size_t kSampledNumbers = 8;
constexpr int kFewestBitsToSplit = 12;

// A power of ten, less the twos that the shift has taken, of which many of the numbers are
// multiples. One if there is none.
std::uint64_t find_unit(std::span<const std::uint64_t> numbers, int shift) {
  const auto divides_many = [&](auto unit) {
    std::size_t multiples = 0;
    for (std::size_t index = 0; index < kSampledNumbers; ++index) {
      const std::uint64_t number = numbers[index * (numbers.size() / kSampledNumbers)];
      multiples += number != 0 && (number << shift) % unit == 0 ? 1 : 0;
    }
    return multiples >= kSampledNumbers / 4;
  };
  const std::uint64_t unit = !divides_many(100)         ? 1
                             : !divides_many(1000)      ? 100
                             : !divides_many(1'000'000) ? 1000
                                                        : 1'000'000;
  return unit >> std::min(shift, std::countr_zero(unit));
}

// The width that leaves the fewest bits in all, if wider numbers are outliers.
int find_usual_bits(std::span<const std::uint64_t> numbers, int bits) {
  // Numbers that are evenly spread, as most columns' are, have half with the top bit set.
  const std::uint64_t large = std::uint64_t{1} << (bits - 3);
  if (2 * std::ranges::count_if(numbers, [=](std::uint64_t each) { return each >= large; }) >
      std::ssize(numbers)) {
    return bits;
  }
  std::array<std::uint16_t, 65> by_width{};
  for (const std::uint64_t number : numbers) {
    ++by_width[std::bit_width(number)];
  }
  int best = bits;
  std::size_t least = numbers.size() * bits;
  std::size_t wider = 0;
  for (int width = bits - 1; width >= 0; --width) {
    wider += by_width[width + 1];
    if (const std::size_t cost = numbers.size() * width + wider * bits; cost < least) {
      best = width;
      least = cost;
    }
  }
  return best;
}

}  // namespace

std::optional<std::uint64_t> split_numbers(std::span<const std::uint64_t> numbers, int bits,
                                           int shift, std::size_t most_bytes,
                                           std::vector<std::uint64_t>& usual,
                                           std::vector<std::uint64_t>& outliers) {
  if (bits < kFewestBitsToSplit || numbers.size() < 2 * kSampledNumbers) {
    return std::nullopt;
  }
  const std::uint64_t unit = find_unit(numbers, shift);
  const int usual_bits = unit > 1 ? bits : find_usual_bits(numbers, bits);
  if (unit == 1 && usual_bits == bits) {
    return std::nullopt;
  }
  usual.resize(numbers.size());
  outliers.resize(numbers.size());
  std::uint64_t any_usual = 0;
  std::uint64_t greatest = 0;
  std::uint64_t least_less_one = UINT64_MAX;  // Zero wraps around, and so does not count.
  std::size_t marked = 0;
  for (std::size_t row = 0; row < numbers.size(); ++row) {
    const std::uint64_t number = numbers[row];
    const std::uint64_t units = unit > 1 ? number / unit : number;
    const bool is_usual =
        units * unit == number && std::cmp_less_equal(std::bit_width(number), usual_bits);
    any_usual |= usual[row] = is_usual ? units : 0;
    outliers[row] = is_usual ? 0 : number;
    greatest = std::max(greatest, outliers[row]);
    least_less_one = std::min(least_less_one, outliers[row] - 1);
    marked += is_usual ? 0 : 1;
  }
  const std::size_t bytes =
      sizeof unit + numbers.size() * std::bit_width(any_usual) / 8 +
      (marked > 0 ? BitColumn::sparse_bytes(numbers.size(), marked, greatest - least_less_one - 1)
                  : 0);
  return bytes < most_bytes ? std::optional(unit) : std::nullopt;
}

}  // namespace baton::tree

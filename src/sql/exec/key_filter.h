#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>
#include <vector>

namespace baton::sql::exec {

// With both ends.
struct IntegerRange {
  static IntegerRange none() { return {INT64_MAX, INT64_MIN}; }

  bool is_empty() const { return least > greatest; }
  std::uint64_t above_least(std::int64_t number) const {
    return static_cast<std::uint64_t>(number) - static_cast<std::uint64_t>(least);
  }
  std::uint64_t span() const { return above_least(greatest); }
  void widen(std::int64_t number) { *this = {std::min(least, number), std::max(greatest, number)}; }
  IntegerRange within(IntegerRange other) const {
    return {std::max(least, other.least), std::min(greatest, other.greatest)};
  }

  std::int64_t least = INT64_MIN;
  std::int64_t greatest = INT64_MAX;
};

// A set of integers that may seem to hold a few more. It has a bit for each number in their range
// if that takes little room, and otherwise for each of their hashes.
class KeyFilter {
 public:
  explicit KeyFilter(std::span<const std::int64_t> keys) {
    for (const std::int64_t key : keys) {
      range_.widen(key);
    }
    const std::size_t hashed_bits = std::bit_ceil(kBitsForKey * keys.size() + kFewestHashedBits);
    is_exact_ = keys.empty() || range_.span() < std::max(4 * hashed_bits, kBitsInCache);
    last_bit_ = keys.empty() ? 0 : is_exact_ ? range_.span() + 1 : hashed_bits - 1;
    words_.resize(last_bit_ / 64 + 1);
    for (const std::int64_t key : keys) {
      const std::uint64_t bit = is_exact_ ? range_.above_least(key) : hash(key) & last_bit_;
      words_[bit / 64] |= std::uint64_t{1} << bit % 64;
    }
  }

  IntegerRange range() const { return range_; }

  // Passes `use` a function that gives one for a key that it may hold, and otherwise zero.
  template <typename Use>
  auto with_test(const Use& use) const {
    const auto at = [words = words_.data()](std::uint64_t bit) {
      return words[bit / 64] >> bit % 64 & 1;
    };
    if (is_exact_) {
      return use([at, range = range_, last = last_bit_](std::int64_t key) {
        return at(std::min(range.above_least(key), last));
      });
    }
    return use([at, last = last_bit_](std::int64_t key) { return at(hash(key) & last); });
  }

 private:
  static constexpr std::size_t kBitsForKey = 16;
  static constexpr std::size_t kFewestHashedBits = 1 << 15;
  static constexpr std::size_t kBitsInCache = 1 << 20;

  static std::uint64_t hash(std::uint64_t key) {
    return (key ^ key >> 32) * 0x9E3779B97F4A7C15U >> 28;
  }

  IntegerRange range_ = IntegerRange::none();
  bool is_exact_;
  std::uint64_t last_bit_;  // If it is exact, that one is clear.
  std::vector<std::uint64_t> words_;
};

}  // namespace baton::sql::exec

// Parts a column's numbers into the usual ones and the outliers, so that a few rows do not widen
// all the others. Outliers are far larger than the rest, or are not round where the rest are: a
// time with microseconds among times in whole seconds.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace baton::tree {

// The numbers have up to so many `bits`, and have been moved down by `shift`. If two columns
// (bit_column.h) would take fewer than `most_bytes`, gives a unit such that each number is so many
// `usual` units, or else is in `outliers`. The other is zero.
std::optional<std::uint64_t> split_numbers(std::span<const std::uint64_t> numbers, int bits,
                                           int shift, std::size_t most_bytes,
                                           std::vector<std::uint64_t>& usual,
                                           std::vector<std::uint64_t>& outliers);

}  // namespace baton::tree

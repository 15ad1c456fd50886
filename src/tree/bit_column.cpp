#include "tree/bit_column.h"

#include <algorithm>
#include <array>

#include "base/wide_vectors.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace baton::tree {
namespace {

constexpr int kMostInOneLoad = 57;

std::uint8_t bits_for(std::uint64_t greatest) {
  const int bits = std::bit_width(greatest);
  return bits > kMostInOneLoad ? 64 : bits;
}

struct Survey {
  std::uint64_t greatest = 0;
  std::uint64_t least_less_one = UINT64_MAX;  // Zero wraps around, and so does not count.
  std::size_t marked = 0;
};

Survey survey(std::span<const std::uint64_t> numbers) {
  Survey found;
  for (const std::uint64_t number : numbers) {
    found.greatest = std::max(found.greatest, number);
    found.least_less_one = std::min(found.least_less_one, number - 1);
    found.marked += number != 0 ? 1 : 0;
  }
  return found;
}

// Writes up to eight bytes too far.
class BitWriter {
 public:
  BitWriter(char* to, int bits) : to_(to), bits_(bits) {}

  void add(std::uint64_t number) { put(number, bits_); }

  // Each put waits for the last, so narrow numbers go several at once.
  void add(std::span<const std::uint64_t> rest) {
    for (; bits_ <= kMostInOneLoad / 4 && rest.size() >= 4; rest = rest.subspan(4)) {
      put((rest[0] | rest[1] << bits_) | (rest[2] | rest[3] << bits_) << 2 * bits_, 4 * bits_);
    }
    for (; bits_ <= kMostInOneLoad / 2 && rest.size() >= 2; rest = rest.subspan(2)) {
      put(rest[0] | rest[1] << bits_, 2 * bits_);
    }
    for (const std::uint64_t number : rest) {
      add(number);
    }
  }

 private:
  void put(std::uint64_t number, unsigned bits) {
    pending_ |= number << used_;
    store(to_, pending_);
    used_ += bits;
    to_ += used_ / 8;
    pending_ = used_ >= 64 ? 0 : pending_ >> (used_ & ~7U);
    used_ %= 8;
  }

  char* to_;
  const int bits_;
  std::uint64_t pending_ = 0;
  unsigned used_ = 0;
};

#ifdef __x86_64__
// Eight numbers take a whole number of bytes, so each eight lie as the first do. One load of
// sixteen bytes holds two of them.
struct EightNumbers {
  std::array<std::uint64_t, 8> bytes_of;  // Which bytes of its load each starts in.
  std::array<std::uint64_t, 8> bits_before;
};

constexpr auto kEightNumbersByWidth = [] {
  std::array<EightNumbers, 65> all{};
  for (std::size_t width = 0; width < all.size(); ++width) {
    for (std::size_t row = 0; row < 8; ++row) {
      const std::size_t skipped = row * width / 8 - row / 2 * 2 * width / 8;
      all[width].bytes_of[row] = 0x0706050403020100 + skipped * 0x0101010101010101;
      all[width].bits_before[row] = row * width % 8;
    }
  }
  return all;
}();

BATON_WIDE_VECTORS void add_eights(std::span<std::uint64_t> sums, const char* from,
                                   const BitColumn column, unsigned shift) {
  const std::size_t width = std::min<std::size_t>(column.bits, 64);
  const EightNumbers eight = kEightNumbersByWidth[width];
  const __m256i mask = _mm256_set1_epi64x(width == 64 ? ~0ULL : (1ULL << width) - 1);
  const __m256i up = _mm256_set1_epi64x(shift);
  for (std::size_t done = 0; done < sums.size(); done += 8, from += width) {
#pragma GCC unroll 2
    for (std::size_t row = 0; row < 8; row += 4) {
      const auto four = [row](auto* numbers) {
        return reinterpret_cast<const __m256i_u*>(numbers + row);
      };
      __m256i numbers =
          _mm256_loadu2_m128i(reinterpret_cast<const __m128i_u*>(from + (row + 2) * width / 8),
                              reinterpret_cast<const __m128i_u*>(from + row * width / 8));
      numbers = _mm256_shuffle_epi8(numbers, _mm256_loadu_si256(four(eight.bytes_of.data())));
      numbers = _mm256_srlv_epi64(numbers, _mm256_loadu_si256(four(eight.bits_before.data())));
      numbers = _mm256_add_epi64(_mm256_sllv_epi64(numbers & mask, up),
                                 _mm256_loadu_si256(four(&sums[done])));
      _mm256_storeu_si256(reinterpret_cast<__m256i_u*>(&sums[done + row]), numbers);
    }
  }
}
#endif

}  // namespace

[[gnu::flatten]] void BitColumn::add_to(std::span<std::uint64_t> sums, const char* node, int rows,
                                        int first, unsigned shift) const {
  const auto add_singly = [&](int from, int end) {
    spread(node, rows, from, end,
           [=, to = sums.data()](int row, Word number) { to[row - first] += number << shift; });
  };
  const int end = first + static_cast<int>(sums.size());
#ifdef __x86_64__
  if (const int start = (first + 7) / 8 * 8, stop = end / 8 * 8;
      is_sparse == 0 && start < stop && has_wide_vectors()) {
    add_singly(first, start);
    add_eights(sums.subspan(start - first, stop - start),
               node + offset + std::min<std::size_t>(bits, 64) * start / 8, *this, shift);
    return add_singly(stop, end);
  }
#endif
  add_singly(first, end);
}

BitColumn BitColumn::write(std::span<const std::uint64_t> numbers, std::string& node) {
  if (std::ranges::all_of(numbers, [](Word number) { return number == 0; })) {
    return {.offset = static_cast<std::uint16_t>(node.size())};
  }
  const auto [greatest, least_less_one, marked] =
      with_wide_vectors([numbers] { return survey(numbers); });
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
    // A branch for each row would mostly be guessed wrong.
    for (std::size_t first = 0; first < numbers.size(); first += kMarksInWord) {
      const auto some =
          numbers.subspan(first, std::min<std::size_t>(kMarksInWord, numbers.size() - first));
      Word word = 0;
      for (std::size_t row = some.size(); row-- > 0;) {
        word = 2 * word + (some[row] != 0 ? 1 : 0);
      }
      std::memcpy(to + sizeof(Word) + first / 8, &word, (some.size() + 7) / 8);
      for (; word != 0; word &= word - 1) {
        writer.add(some[std::countr_zero(word)] - least);
      }
    }
  } else {
    with_wide_vectors([=] { BitWriter(to, column.bits).add(numbers); });
  }
  node.resize(end);
  return column;
}

std::size_t BitColumn::bytes(const char* node, int rows) const {
  return is_sparse != 0 ? sparse_head_bytes(rows) + dense_bytes(rank(node + offset, rows), bits)
                        : dense_bytes(rows, bits);
}

}  // namespace baton::tree

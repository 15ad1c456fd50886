// Each block of 64 bytes becomes a few masks with a bit for each byte. Those tell which quotes open
// a string and how deep it lies, with no branch that depends on the text.
#include "types/json/key_search.h"

#include <algorithm>
#include <bit>
#include <cstdint>

#if defined(__x86_64__)
#include <emmintrin.h>
#endif

namespace baton::types::json {
namespace {

constexpr std::size_t kMaskedBytes = 64;

// The bytes that are `wanted` once the `ignored` bits are set.
std::uint64_t mask_of(const char* block, char wanted, char ignored = 0) {
  std::uint64_t mask = 0;
#if defined(__x86_64__)
#pragma GCC unroll 4
  for (std::size_t at = 0; at < kMaskedBytes; at += sizeof(__m128i)) {
    const __m128i bytes = _mm_loadu_si128(reinterpret_cast<const __m128i*>(block + at));
    const __m128i equal =
        _mm_cmpeq_epi8(_mm_or_si128(bytes, _mm_set1_epi8(ignored)), _mm_set1_epi8(wanted));
    mask |= static_cast<std::uint64_t>(_mm_movemask_epi8(equal)) << at;
  }
#else
  for (std::size_t at = 0; at < kMaskedBytes; ++at) {
    mask |= static_cast<std::uint64_t>((block[at] | ignored) == wanted) << at;
  }
#endif
  return mask;
}

// Each bit becomes whether an odd number are set up to it.
std::uint64_t running_parity(std::uint64_t bits) {
#pragma GCC unroll 6
  for (int shift = 1; shift < 64; shift *= 2) {
    bits ^= bits << shift;
  }
  return bits;
}

// For a mask that has few.
int count_bits(std::uint64_t bits) {
  int count = 0;
  for (; bits != 0; bits &= bits - 1) {
    ++count;
  }
  return count;
}

}  // namespace

std::optional<std::size_t> search_for_key(std::string_view object, std::string_view key) {
  constexpr char kBracketToBrace = 0x20;
  constexpr std::string_view kAfterKey = "\": ";
  const char first = key.empty() ? '"' : key.front();
  bool starts_in_string = false;
  int depth = 0;
  for (std::size_t start = 0; start < object.size(); start += kMaskedBytes) {
    char padded[kMaskedBytes];
    const char* block = object.data() + start;
    if (object.size() - start < kMaskedBytes) {
      std::fill_n(padded, kMaskedBytes, ' ');
      object.copy(padded, kMaskedBytes, start);
      block = padded;
    }
    if (mask_of(block, '\\') != 0) {
      return std::nullopt;
    }
    const std::uint64_t quotes = mask_of(block, '"');
    const std::uint64_t in_string = running_parity(quotes) ^ (starts_in_string ? UINT64_MAX : 0);
    const std::uint64_t opens = mask_of(block, '{', kBracketToBrace) & ~in_string;
    const std::uint64_t closes = mask_of(block, '}', kBracketToBrace) & ~in_string;
    const std::uint64_t before_first = mask_of(block, first) >> 1 | std::uint64_t{1} << 63;
    for (std::uint64_t found = quotes & in_string & before_first; found != 0; found &= found - 1) {
      const std::uint64_t earlier = (found - 1) & ~found;
      const std::string_view rest = object.substr(start + std::countr_zero(found) + 1);
      if (rest.size() > key.size() && rest[key.size()] == '"' && rest.starts_with(key) &&
          rest.substr(key.size()).starts_with(kAfterKey) &&
          depth + count_bits(opens & earlier) - count_bits(closes & earlier) == 1) {
        return object.size() - rest.size() + key.size() + kAfterKey.size();
      }
    }
    depth += count_bits(opens) - count_bits(closes);
    starts_in_string = in_string >> 63 != 0;
  }
  return std::string_view::npos;
}

}  // namespace baton::types::json

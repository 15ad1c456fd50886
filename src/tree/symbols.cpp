#include "tree/symbols.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bitset>
#include <tuple>
#include <utility>
#include <vector>

#include "base/short_bytes.h"
#include "base/wide_vectors.h"

namespace baton::tree {
namespace {

std::uint64_t first_bytes(std::uint64_t word, std::size_t length) {
  return word & ~std::uint64_t{0} >> (64 - 8 * length);
}

}  // namespace

// Each round compresses the sample, and keeps the symbols and pairs of them that covered most.
SymbolTable::SymbolTable(std::span<const std::string_view> sample, std::size_t copies) {
  constexpr int kRounds = 10;
  set({});
  for (int round = 1; round <= kRounds; ++round) {
    improve(sample, copies, round < kRounds);
  }
}

std::size_t SymbolTable::bucket_of(std::uint64_t bytes) {
  return static_cast<std::uint32_t>(bytes << 8) * 0x9E3779B1U >> (32 - kBucketBits);
}

// The longest symbol that starts the text, or else the escape code. Which of them it is cannot be
// predicted, so masks choose.
inline SymbolTable::Match SymbolTable::match(const char* text, std::size_t left) const {
  const auto word = load<std::uint64_t>(text);
  const Symbol& longer = longer_[bucket_of(word)];
  const unsigned pair = pairs_[word & 0xFFFF];
  const unsigned if_pair = -static_cast<unsigned>((pair != kEscapeCode) & (left >= 2));
  const unsigned if_longer = -static_cast<unsigned>(
      ((word ^ longer.bytes) << longer.unused_bits == 0) & (longer.length - std::size_t{1} < left));
  const unsigned shorter =
      ((pair | 2 << 8) & if_pair) | ((singles_[word & 0xFF] | 1 << 8) & ~if_pair);
  const unsigned best = ((longer.code | longer.length << 8) & if_longer) | (shorter & ~if_longer);
  return {best >> 8, static_cast<std::uint8_t>(best)};
}

// Each match waits for the one before it, so several strings are encoded side by side.
void SymbolTable::encode(std::string_view text, std::span<const std::uint64_t> ends,
                         std::string& out, std::span<std::uint64_t> code_ends) const {
  constexpr std::size_t kLanes = 4;
  struct Lane {
    const char* next;
    const char* end;
    char* to;
  };
  const auto step = [this](Lane& lane) {
    const std::size_t left = lane.end - lane.next;
    const Match found = match(lane.next, left);
    const std::size_t if_any = -static_cast<std::size_t>(left > 0);
    lane.to[0] = static_cast<char>(found.code);
    lane.to[1] = *lane.next;
    lane.to += (1 + static_cast<std::size_t>(found.code == kEscapeCode)) & if_any;
    lane.next += found.length & if_any;
  };
  const std::size_t first = out.size();
  out.resize(first + text.size() + ends.size());
  char* const begin = out.data() + first;
  char* to = begin;
  thread_local std::string codes;
  codes.resize(std::max(codes.size(), 2 * (text.size() + kLanes)));
  for (std::size_t group = 0; group < ends.size(); group += kLanes) {
    std::array<Lane, kLanes> starts;
    for (std::size_t lane = 0; lane < kLanes; ++lane) {
      const std::size_t index = std::min(group + lane, ends.size());
      const std::size_t start = index == 0 ? 0 : ends[index - 1];
      starts[lane] = {text.data() + start, text.data() + ends[std::min(index, ends.size() - 1)],
                      &codes[2 * (start + lane)]};
    }
    const auto stops = with_wide_vectors([&] {
      auto [a, b, c, d] = starts;
      while ((a.next != a.end) | (b.next != b.end) | (c.next != c.end) | (d.next != d.end)) {
        step(a);
        step(b);
        step(c);
        step(d);
      }
      return std::array<const char*, kLanes>{a.to, b.to, c.to, d.to};
    });
    for (std::size_t lane = 0; lane < std::min(kLanes, ends.size() - group); ++lane) {
      const std::string_view plain(starts[lane].next, starts[lane].end);
      if (const std::string_view coded(starts[lane].to, stops[lane]);
          coded.size() <= plain.size() + 1) {
        to = copy_few(coded, to);
      } else {
        *to = static_cast<char>(kVerbatimCode);
        to = copy_few(plain, to + 1);
      }
      code_ends[group + lane] = to - begin;
    }
  }
  out.resize(to - out.data());
}

void SymbolTable::improve(std::span<const std::string_view> sample, std::size_t copies,
                          bool may_join) {
  absl::flat_hash_map<std::pair<std::uint64_t, std::uint8_t>, std::uint32_t> uses;
  for (const std::string_view text : sample) {
    const auto count = [&](std::size_t at, std::size_t length) {
      ++uses[{first_bytes(load<std::uint64_t>(&text[at]), length), length}];
    };
    for (std::size_t at = 0, before = 0; at < text.size();) {
      const std::size_t length = match(&text[at], text.size() - at).length;
      count(at, length);
      if (may_join && length > 1) {
        count(at, 1);
      }
      if (may_join && before > 0 && before < kLongestSymbol) {
        count(at - before, std::min(before + length, kLongestSymbol));
      }
      at += before = length;
    }
  }
  // A byte without a symbol takes two, so single bytes count for more.
  constexpr std::size_t kWorthOfSingle = 4;
  std::vector<std::tuple<std::size_t, std::uint64_t, std::uint8_t>> candidates;
  for (const auto& [symbol, count] : uses) {
    const auto [bytes, length] = symbol;
    if (count > (length == 1 ? copies / 2 : 2 * copies)) {
      candidates.emplace_back(count * (length == 1 ? kWorthOfSingle : length), bytes, length);
    }
  }
  std::ranges::sort(candidates, std::greater());
  std::vector<Symbol> chosen;
  std::bitset<1 << kBucketBits> is_taken;
  for (const auto& [gain, bytes, length] : candidates) {
    if (chosen.size() < kVerbatimCode && (length < 3 || !is_taken[bucket_of(bytes)])) {
      is_taken[bucket_of(bytes)] = is_taken[bucket_of(bytes)] || length >= 3;
      chosen.push_back({bytes, length});
    }
  }
  set(chosen);
}

void SymbolTable::set(std::span<Symbol> symbols) {
  longer_.fill({});
  pairs_.fill(kEscapeCode);
  singles_.fill(kEscapeCode);
  stored_.assign(kLongestSymbol, '\0');
  std::ranges::stable_sort(symbols, {}, &Symbol::length);
  for (std::uint8_t code = 0; Symbol & symbol : symbols) {
    symbol.code = code++;
    symbol.unused_bits = 64 - 8 * symbol.length;
    ++stored_[symbol.length - 1];
    stored_.append(reinterpret_cast<const char*>(&symbol.bytes), symbol.length);
    if (symbol.length >= 3) {
      longer_[bucket_of(symbol.bytes)] = symbol;
    } else {
      (symbol.length == 1 ? singles_[symbol.bytes] : pairs_[symbol.bytes]) = symbol.code;
    }
  }
}

std::size_t SymbolReader::stored_bytes(const char* table) {
  std::size_t bytes = kLongestSymbol;
  for (std::size_t length = 1; length <= kLongestSymbol; ++length) {
    bytes += length * static_cast<std::uint8_t>(table[length - 1]);
  }
  return bytes;
}

void SymbolReader::open_for_many(const char* table) {
  is_wide_ = true;
  const char* symbol = table + kLongestSymbol;
  std::size_t code = 0;
  for (std::size_t length = 1; length <= kLongestSymbol; ++length) {
    const std::size_t end =
        std::min<std::size_t>(code + static_cast<std::uint8_t>(table[length - 1]), kVerbatimCode);
    std::fill(lengths_.begin() + code, lengths_.begin() + end, length);
#pragma GCC unroll 4
    for (; code < end; ++code, symbol += length) {
      words_[code] = load<std::uint64_t>(symbol);
    }
  }
  std::fill(lengths_.begin() + code, lengths_.end(), 0);
  std::fill(words_.begin() + code, words_.end(), 0);
}

void SymbolReader::open(const char* table) {
  is_wide_ = false;
  symbols_ = table + kLongestSymbol;
  std::size_t code = 0;
  std::size_t offset = 0;
  for (std::size_t length = 1; length <= kLongestSymbol; ++length) {
    const std::size_t end =
        std::min<std::size_t>(code + static_cast<std::uint8_t>(table[length - 1]), kVerbatimCode);
    // Eight at a time, since a lookup pays for this whole table. The next length mends the excess.
    using Eight = std::uint16_t __attribute__((vector_size(16)));
    const auto step = static_cast<std::uint16_t>(length << kLengthBits);
    Eight places = Eight{0, 1, 2, 3, 4, 5, 6, 7} * step +
                   static_cast<std::uint16_t>(offset << kLengthBits | length);
    for (std::size_t at = code; at < end; at += 8, places += static_cast<std::uint16_t>(8 * step)) {
      std::memcpy(&places_[at], &places, sizeof places);
    }
    offset += (end - code) * length;
    code = end;
  }
  std::fill(places_.begin() + code, places_.end(), 0);
}

}  // namespace baton::tree

#include "sql/exec/radix_sort.h"

#include <algorithm>
#include <array>
#include <bit>
#include <vector>

#include "base/short_bytes.h"
#include "runtime/task.h"
#include "sql/exec/packing.h"

namespace baton::sql::exec {
namespace {

constexpr std::size_t kComparisonSortEntries = 48;
constexpr std::size_t kEntriesBetweenYields = 8192;
constexpr std::size_t kEntriesSlowToFree = 256 << 10;

// The first eight bytes, big-endian and padded with zeros.
std::uint64_t leading_word(std::string_view bytes) {
  return __builtin_bswap64(bytes.size() >= 8 ? load<std::uint64_t>(bytes.data())
                                             : short_word(bytes));
}

}  // namespace

SortEntry::SortEntry(std::string_view key, std::string_view value, Arena& arena) {
  char* record = arena.allocate(kHeaderBytes + key.size() + value.size());
  store<std::uint32_t>(record, key.size());
  store<std::uint32_t>(record + 4, value.size());
  copy_few(value, copy_few(key, record + kHeaderBytes));
  record_ = record;
  carry(key);
}

void SortEntry::carry(std::string_view rest) {
  words_[0] = leading_word(rest);
  words_[1] = (leading_word(rest.substr(std::min(rest.size(), sizeof words_[0]))) & ~0xFFUL) |
              std::min(rest.size(), kCarriedBytes + 1);
}

// Most significant digit first, in place. A digit is the eight bits that start at the first one in
// which a range's entries differ, or its word's last eight, so the bytes that keys share cost
// nothing.
class RadixSort {
 public:
  void run(std::span<SortEntry> entries) {
    if (!is_sorted(entries)) {
      pending_.push_back({entries, 0});
    }
    while (!pending_.empty()) {
      const Range range = pending_.back();
      pending_.pop_back();
      split(range);
    }
  }

 private:
  using Wide = __uint128_t;

  struct Range {
    std::span<SortEntry> entries;
    std::size_t offset;  // Of the carried bytes in the keys.
  };

  static Wide carried(const SortEntry& entry) {
    return Wide{entry.words_[0]} << 64 | entry.words_[1];
  }

  void pace(std::size_t entries = 1) {
    work_ += entries;
    if (work_ >= kEntriesBetweenYields) [[unlikely]] {
      work_ = 0;
      runtime::yield_point();
    }
  }

  template <typename Visit>
  void for_each(std::span<SortEntry> rest, const Visit& visit) {
    while (!rest.empty()) {
      const auto some = rest.first(std::min(rest.size(), kEntriesBetweenYields));
      for (SortEntry& entry : some) {
        visit(entry);
      }
      rest = rest.subspan(some.size());
      pace(some.size());
    }
  }

  bool is_sorted(std::span<const SortEntry> entries) {
    return std::ranges::adjacent_find(entries, [&](const SortEntry& one, const SortEntry& next) {
             pace();
             return next < one;
           }) == entries.end();
  }

  void split(const Range& range) {
    if (range.entries.size() <= kComparisonSortEntries) {
      std::sort(range.entries.begin(), range.entries.end());
      return;
    }
    Wide differing = 0;
    const Wide first = carried(range.entries.front());
    for_each(range.entries, [&](const SortEntry& entry) { differing |= carried(entry) ^ first; });
    if (differing == 0) {
      go_deeper(range);
      return;
    }
    const auto high = static_cast<std::uint64_t>(differing >> 64);
    const int width = std::bit_width(high != 0 ? high : static_cast<std::uint64_t>(differing));
    distribute(range, high != 0 ? 0 : 1, std::max(0, width - 8));
  }

  void go_deeper(const Range& range) {
    if (!range.entries.front().key_goes_on()) {
      return;
    }
    const std::size_t offset = range.offset + SortEntry::kCarriedBytes;
    for (std::size_t i = 0; i < range.entries.size(); ++i) {
      prefetch_ahead(range.entries, i);
      range.entries[i].carry(range.entries[i].key().substr(offset));
      pace();
    }
    pending_.push_back({range.entries, offset});
  }

  void distribute(const Range& range, int word, int shift) {
    const auto digit = [word, shift](const SortEntry& entry) {
      return static_cast<std::uint8_t>(entry.words_[word] >> shift);
    };
    std::array<std::size_t, 256> ends{};
    for_each(range.entries, [&](const SortEntry& entry) { ++ends[digit(entry)]; });
    std::array<std::size_t, 256> fills{};
    for (std::size_t bucket = 0, start = 0; bucket < ends.size(); ++bucket) {
      fills[bucket] = start;
      start = ends[bucket] += start;
    }
    // Each swap sends one entry home. Swaps in a sweep do not depend on each other, so their cache
    // misses overlap, unlike those of following one cycle to its end.
    for (bool unfinished = true; unfinished;) {
      unfinished = false;
      for (std::size_t bucket = 0; bucket < ends.size(); ++bucket) {
        for_each(range.entries.first(ends[bucket]).subspan(fills[bucket]),
                 [&, all = range.entries](SortEntry& entry) {
                   std::swap(entry, all[fills[digit(entry)]++]);
                 });
        unfinished |= fills[bucket] < ends[bucket];
      }
    }
    for (std::size_t bucket = 0, start = 0; bucket < ends.size(); start = ends[bucket++]) {
      const std::span<SortEntry> part = range.entries.subspan(start, ends[bucket] - start);
      if (part.size() > kComparisonSortEntries) {
        pending_.push_back({part, range.offset});
      } else if (part.size() > 1) {
        std::sort(part.begin(), part.end());
        pace(part.size());
      }
    }
  }

  std::vector<Range> pending_;
  std::size_t work_ = 0;
};

void grow_in_steps(std::vector<SortEntry>& entries) {
  std::vector<SortEntry> larger;
  larger.reserve(std::max<std::size_t>(2 * entries.size(), 1));
  for (const SortEntry& entry : entries) {
    larger.push_back(entry);
    if (larger.size() % kEntriesBetweenYields == 0) {
      runtime::yield_point();
    }
  }
  entries.swap(larger);
  if (larger.size() >= kEntriesSlowToFree) {
    runtime::run_blocking([&] { larger = std::vector<SortEntry>(); });
  }
}

void radix_sort(std::span<SortEntry> entries) { RadixSort().run(entries); }

}  // namespace baton::sql::exec

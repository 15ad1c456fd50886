#include "tree/row_cache.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <bit>

#include "base/check.h"
#include "base/schedule_point.h"
#include "tree/node.h"

namespace baton::tree {
namespace {

constexpr std::size_t kRowCacheShareDivisor = 8;
constexpr std::size_t kBinsInPage = 4;
constexpr std::size_t kBinBytes = pages::kPageBytes / kBinsInPage;
constexpr std::size_t kLongestCachedRow = kBinBytes / 6;

// Followed by the key and the payload.
struct CachedRow {
  TreeId tree;
  PageId leaf;
  std::uint32_t changes;
  std::uint16_t key_bytes;
  std::uint16_t payload_bytes;
};

// A key's hash picks one of these. Rows are written round and round it, over the oldest.
struct RowBin {
  static constexpr std::size_t kRows = 40;

  // A bit for each row that has the tag.
  std::uint64_t rows_with(std::uint8_t tag) const {
    constexpr std::uint64_t kOnes = 0x0101010101010101;
    constexpr std::uint64_t kLowBits = 0x7F * kOnes;
    constexpr std::uint64_t kGathers = 0x0102040810204080;  // Each byte's low bit, in the top byte.
    std::uint64_t rows = 0;
#pragma GCC unroll 5
    for (std::size_t first = 0; first < kRows; first += sizeof rows) {
      const std::uint64_t differs = load<std::uint64_t>(&tags[first]) ^ tag * kOnes;
      const std::uint64_t same = ~(((differs & kLowBits) + kLowBits) | differs) >> 7 & kOnes;
      rows |= same * kGathers >> 56 << first;
    }
    return rows;
  }

  const char* row_at(std::size_t index) const { return bytes.data() + starts[index]; }

  // Calls `visit` with the index and the place of each row with that key.
  template <typename Visit>
  void for_each_match(std::uint8_t tag, TreeId tree, std::string_view key,
                      const Visit& visit) const {
    for (std::uint64_t rows = rows_with(tag); rows != 0; rows &= rows - 1) {
      const char* start = row_at(std::countr_zero(rows));
      const auto row = load<CachedRow>(start);
      if (row.tree == tree && std::string_view(start + sizeof row, row.key_bytes) == key) {
        visit(std::countr_zero(rows), start);
      }
    }
  }

  char* add(std::uint8_t tag, std::size_t length) {
    const std::size_t start = next_start + length <= bytes.size() ? next_start : 0;
    next_start = start + length;
    for (std::size_t index = 0; index < kRows; ++index) {
      tags[index] = starts[index] >= start && starts[index] < next_start ? '\0' : tags[index];
    }
    next_index = (next_index + 1) % kRows;
    tags[next_index] = static_cast<char>(tag);
    starts[next_index] = start;
    return &bytes[start];
  }

  std::array<char, kRows> tags;  // Zero for none.
  std::array<std::uint16_t, kRows> starts;
  std::uint16_t next_index;
  std::uint16_t next_start;
  std::array<char, kBinBytes - 2 * kCacheLineBytes + 4> bytes;
};
static_assert(sizeof(RowBin) == kBinBytes);

}  // namespace

RowCache::RowCache(pages::BufferPool& pool)
    : pool_(pool),
      bins_(pool.capacity() / kRowCacheShareDivisor * kBinsInPage),
      change_memory_(std::bit_ceil(4 * pool.capacity()) * sizeof(std::uint32_t)),
      changes_(reinterpret_cast<std::atomic<std::uint32_t>*>(change_memory_.data()),
               std::bit_ceil(4 * pool.capacity())) {}

RowCache::Place RowCache::place_of(TreeId tree, std::string_view key) const {
  const std::uint64_t hash = XXH3_64bits_withSeed(key.data(), key.size(), raw(tree));
  const std::size_t bin = (hash >> 32) * bins_ >> 32;
  return {PageId{raw(pages::kFirstScratchPage) + bin / kBinsInPage}, bin % kBinsInPage * kBinBytes,
          std::max<std::uint8_t>(hash, 1)};
}

void RowCache::prefetch(TreeId tree, std::string_view key) const {
  const Place place = place_of(tree, key);
  if (const char* page = pool_.address_if_cached(place.page)) {
    prefetch_bytes(page + place.offset, offsetof(RowBin, bytes));
  }
}

// Each step needs what the last one loaded, so all keys take it before any takes the next.
std::uint64_t RowCache::sift(TreeId tree, std::span<const std::string_view> keys) const {
  CHECK(keys.size() <= kMostSifted, "too many keys to sift");
  std::array<Place, kMostSifted> places;
  for (std::size_t i = 0; i < keys.size(); ++i) {
    places[i] = place_of(tree, keys[i]);
    pool_.prefetch_bucket(places[i].page);
  }
  for (const Place& place : std::span(places).first(keys.size())) {
    pool_.prefetch_frame(place.page);
  }
  const pages::RacyReads racy;
  std::array<const char*, kMostSifted> reached;
  std::uint64_t left = 0;
  for (std::size_t i = 0; i < keys.size(); ++i) {
    if (const char* page = pool_.address_if_cached(places[i].page)) {
      prefetch_bytes(reached[i] = page + places[i].offset, offsetof(RowBin, bytes));
      left |= std::uint64_t{1} << i;
    }
  }
  for (std::uint64_t rest = left; rest != 0; rest &= rest - 1) {
    const int i = std::countr_zero(rest);
    const auto& bin = *reinterpret_cast<const RowBin*>(reached[i]);
    if (const std::uint64_t rows = bin.rows_with(places[i].tag); rows != 0) {
      prefetch_bytes(reached[i] = bin.row_at(std::countr_zero(rows)), 3 * kCacheLineBytes);
    } else {
      left ^= std::uint64_t{1} << i;
    }
  }
  for (std::uint64_t rest = left; rest != 0; rest &= rest - 1) {
    __builtin_prefetch(&changes_to(raw(load<CachedRow>(reached[std::countr_zero(rest)]).leaf)));
  }
  return left;
}

bool RowCache::find(TreeId tree, std::string_view key, Stamp& stamp, std::string& value) const {
  const Place place = place_of(tree, key);
  const std::optional<pages::ReadGuard> page = pool_.read_if_cached(place.page);
  if (!page) {
    return false;
  }
  bool found = false;
  const pages::RacyReads racy;
  reinterpret_cast<const RowBin*>(page->data() + place.offset)
      ->for_each_match(place.tag, tree, key, [&](std::size_t, const char* start) {
        if (const auto row = load<CachedRow>(start);
            row.changes == changes_around(tree, row.leaf)) {
          const std::string_view payload(
              start + sizeof row + key.size(),
              std::min<std::size_t>(row.payload_bytes, kLongestCachedRow));
          stamp = Stamp::of(payload);
          value.assign(value_of(payload));
          found = true;
        }
      });
  return found && page->valid();
}

// A change that found the cache out of use had latched its leaf by then, and so fails the check.
void RowCache::offer(PageId leaf, absl::FunctionRef<bool()> is_unchanged, TreeId tree,
                     std::string_view key, const Stamp& stamp, std::string_view value) {
  const std::size_t payload = payload_bytes(value.size());
  const std::size_t length = sizeof(CachedRow) + key.size() + payload;
  if (!is_in_use()) {
    return is_in_use_.store(true);
  }
  schedule_point("row_cache.before_adding");
  const Place place = place_of(tree, key);
  const std::optional<pages::WriteGuard> page =
      length <= kLongestCachedRow ? pool_.try_write_scratch(place.page) : std::nullopt;
  const CachedRow row{tree, leaf, changes_around(tree, leaf),
                      static_cast<std::uint16_t>(key.size()), static_cast<std::uint16_t>(payload)};
  if (page && is_unchanged()) {
    char* to = reinterpret_cast<RowBin*>(page->data() + place.offset)->add(place.tag, length);
    store(to, row);
    to = copy_bytes(key, to + sizeof row);
    stamp.write(to, value.size());
    copy_bytes(value, to + payload - value.size());
  }
}

void RowCache::remove(TreeId tree, std::string_view key) {
  const Place place = place_of(tree, key);
  if (const std::optional<pages::WriteGuard> page = pool_.write_if_cached(place.page)) {
    auto& bin = *reinterpret_cast<RowBin*>(page->data() + place.offset);
    bin.for_each_match(place.tag, tree, key, [&](std::size_t index, auto) { bin.tags[index] = 0; });
  }
}

}  // namespace baton::tree

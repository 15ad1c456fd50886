// Shards are the slices of the page space that page servers divide among themselves. Pages are
// dealt out to them in short runs, so every table, and every burst of new pages, is spread evenly.
#pragma once

#include <bit>
#include <cstdint>

#include "base/ids.h"

namespace baton::pages {

inline constexpr unsigned kShards = 64;
inline constexpr std::uint64_t kPagesInRun = 16;

constexpr unsigned shard_of(PageId page) { return raw(page) / kPagesInRun % kShards; }

// One bit for each shard.
enum class ShardSet : std::uint64_t { kNone = 0, kAll = ~std::uint64_t{0} };

constexpr ShardSet only(unsigned shard) { return ShardSet{std::uint64_t{1} << shard}; }
constexpr ShardSet operator|(ShardSet a, ShardSet b) { return ShardSet{raw(a) | raw(b)}; }
constexpr ShardSet operator&(ShardSet a, ShardSet b) { return ShardSet{raw(a) & raw(b)}; }
constexpr ShardSet operator-(ShardSet a, ShardSet b) { return ShardSet{raw(a) & ~raw(b)}; }

constexpr bool has_shard(ShardSet set, unsigned shard) { return (raw(set) >> shard & 1) != 0; }
constexpr bool covers(ShardSet set, PageId page) { return has_shard(set, shard_of(page)); }
constexpr unsigned count(ShardSet set) { return std::popcount(raw(set)); }
// The set must not be empty.
constexpr unsigned first_shard(ShardSet set) { return std::countr_zero(raw(set)); }

// Which pages a node stores on its disk.
enum class Keeping : std::uint8_t {
  kEverything,  // A full copy.
  kNothing,     // A primary or query replica in a cluster with page servers.
  kShards,      // A page server.
};

}  // namespace baton::pages

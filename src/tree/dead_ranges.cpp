#include "tree/dead_ranges.h"

#include <algorithm>
#include <mutex>
#include <optional>
#include <ranges>
#include <tuple>

namespace baton::tree {
namespace {

constexpr std::size_t kRangesPerShard = 16;

}  // namespace

// A joined range takes the later position, and so is useless to snapshots between the two. The
// oldest neighbours are joined first, which leaves the newest leaves their own positions.
bool DeadRanges::insert(Shard& shard, Range range) {
  std::vector<Range>& ranges = shard.ranges;
  const auto order = [](const Range& of) { return std::tie(of.tree, of.lower); };
  const auto place = std::ranges::upper_bound(ranges, order(range), {}, order);
  ranges.insert(place, std::move(range));
  shard.in_use = true;
  if (ranges.size() <= kRangesPerShard) {
    return true;
  }
  const auto joined_position = [&](std::size_t i) {
    return std::max(ranges[i].position, ranges[i + 1].position);
  };
  std::optional<std::size_t> oldest;
  for (std::size_t i = 0; i + 1 < ranges.size(); ++i) {
    const bool touch =
        ranges[i].tree == ranges[i + 1].tree && ranges[i].upper >= ranges[i + 1].lower;
    if (touch && (!oldest || joined_position(i) < joined_position(*oldest))) {
      oldest = i;
    }
  }
  if (!oldest) {
    ranges.erase(std::ranges::min_element(
        ranges, {}, [](const Range& of) { return std::tie(of.leaves, of.position); }));
    return false;
  }
  Range& kept = ranges[*oldest];
  const Range& next = ranges[*oldest + 1];
  kept.position = joined_position(*oldest);
  kept.upper = std::max(kept.upper, next.upper);
  kept.leaves += next.leaves;
  ranges.erase(ranges.begin() + *oldest + 1);
  return true;
}

bool DeadRanges::add(TreeId tree, std::string_view lower, std::string_view upper, Lsn position) {
  Shard& shard = shard_of(tree);
  const std::scoped_lock lock(shard.mutex);
  return insert(shard, {tree, std::string(lower), std::string(upper), position, 1});
}

void DeadRanges::cut(TreeId tree, std::string_view inserted_key) {
  Shard& shard = shard_of(tree);
  if (!shard.in_use) {
    return;
  }
  const std::scoped_lock lock(shard.mutex);
  const auto holds_key = [&](const Range& range) {
    return range.tree == tree && inserted_key < range.upper && range.lower <= inserted_key;
  };
  std::vector<Range> remainders;
  for (Range& range : shard.ranges | std::views::filter(holds_key)) {
    range.leaves /= 2;
    remainders.emplace_back(range).upper = inserted_key;
    remainders.emplace_back(range).lower = std::string(inserted_key) + '\0';
  }
  std::erase_if(shard.ranges, holds_key);
  for (Range& range : remainders) {
    if (range.leaves > 0) {
      insert(shard, std::move(range));
    }
  }
  shard.in_use = !shard.ranges.empty();
}

void DeadRanges::forget(TreeId tree) {
  Shard& shard = shard_of(tree);
  const std::scoped_lock lock(shard.mutex);
  std::erase_if(shard.ranges, [&](const Range& range) { return range.tree == tree; });
  shard.in_use = !shard.ranges.empty();
}

bool DeadRanges::is_worth_adding(TreeId tree, std::string_view lower, std::string_view upper) {
  Shard& shard = shard_of(tree);
  const std::unique_lock lock(shard.mutex, std::try_to_lock);
  if (!lock) {
    return false;
  }
  return std::ranges::none_of(shard.ranges, [&](const Range& range) {
    return range.tree == tree && range.lower <= lower && upper <= range.upper;
  });
}

void DeadRanges::raise(TreeId tree, Lsn position, std::string& lower) {
  Shard& shard = shard_of(tree);
  if (!shard.in_use) {
    return;
  }
  const std::unique_lock lock(shard.mutex, std::try_to_lock);
  if (!lock) {
    return;
  }
  for (const Range& range : shard.ranges) {
    if (range.tree == tree && range.position <= position && range.lower <= lower &&
        lower < range.upper) {
      lower = range.upper;
    }
  }
}

void DeadRanges::lower(TreeId tree, Lsn position, std::string& upper) {
  Shard& shard = shard_of(tree);
  if (!shard.in_use) {
    return;
  }
  const std::unique_lock lock(shard.mutex, std::try_to_lock);
  if (!lock) {
    return;
  }
  for (const Range& range : shard.ranges | std::views::reverse) {
    if (range.tree == tree && range.position <= position && range.lower < upper &&
        upper <= range.upper) {
      upper = range.lower;
    }
  }
}

}  // namespace baton::tree

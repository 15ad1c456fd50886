#include "tree/rising_keys.h"

#include <algorithm>
#include <vector>

#include "runtime/task.h"
#include "tree/descent.h"

namespace baton::tree {
namespace {

constexpr std::size_t kMostLeavesPrepared = 128;
// Each change to a packed leaf costs more than the one before, and with so many the leaf will be
// unpacked to be written in any case.
constexpr std::size_t kChangesWorthUnpacking = 8;

// How many of the keys go to the first one's leaf, by steps that double and then halve.
std::size_t count_in_leaf(Forest& forest, TreeId tree, std::span<const std::string_view> rising,
                          PageId leaf) {
  const auto is_in = [&](std::string_view key) { return guess_leaf(forest, tree, key) == leaf; };
  std::size_t beyond = 1;
  while (beyond < rising.size() && is_in(rising[beyond])) {
    beyond *= 2;
  }
  return std::partition_point(rising.begin() + beyond / 2 + 1,
                              rising.begin() + std::min(beyond, rising.size()), is_in) -
         rising.begin();
}

}  // namespace

std::size_t prepare_leaves(Forest& forest, TreeId tree, std::span<const std::string_view> rising) {
  const std::size_t most = std::min(kMostLeavesPrepared, forest.pool.capacity() / 16);
  std::vector<pages::Sought> leaves;
  std::vector<PageId> crowded;
  std::size_t done = 0;
  while (done < rising.size() && leaves.size() < most) {
    const std::optional<PageId> leaf = guess_leaf(forest, tree, rising[done]);
    if (!leaf) {  // The root is the only leaf, or has just changed.
      done = rising.size();
      break;
    }
    const std::size_t count = count_in_leaf(forest, tree, rising.subspan(done), *leaf);
    leaves.push_back({*leaf, count == 1 ? pages::OnlyKey(rising[done]) : std::nullopt});
    if (count >= kChangesWorthUnpacking) {
      crowded.push_back(*leaf);
    }
    done += count;
  }
  forest.pool.fetch_for_keys(leaves);
  for (const PageId leaf : crowded) {
    forest.pool.read(leaf, pages::Form::kWhole);
    runtime::yield_point();
  }
  return done;
}

}  // namespace baton::tree

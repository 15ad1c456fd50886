#include "txn/read_set.h"

#include <iterator>
#include <utility>

namespace baton::txn {
namespace {

constexpr std::size_t kMostReadKeyBytes = 2 << 20;

std::size_t range_bytes(const std::string& lower, const std::optional<std::string>& upper) {
  return sizeof(std::pair<std::string, std::optional<std::string>>) + lower.size() +
         (upper ? upper->size() : 0);
}

// The range that has just that key.
auto find_single(auto& ranges, std::string_view key) {
  const auto range = ranges.find(key);
  const bool is_single = range != ranges.end() && range->second &&
                         range->second->size() == key.size() + 1 &&
                         range->second->starts_with(key) && range->second->back() == '\0';
  return is_single ? range : ranges.end();
}

}  // namespace

ReadSet::ReadSet(LockBudget& budget) : allowance_(budget, kMostReadKeyBytes) {}

void ReadSet::add(const KeySpan& span, Erases erases) {
  // No key is as long as these bounds, so each lies on the same side of them as of the whole ones.
  const KeySpan cut{span.tree, span.first.substr(0, kMaxKeyBytes + 1),
                    span.last.substr(0, kMaxKeyBytes + 1), span.end};
  if (!cut.reaches(cut.first)) {
    return;
  }
  if (cut.end == KeySpan::End::kOneKey) {
    keys_.set(cut.hash() % keys_.size());
  } else {
    with_ranges_.set(bit_of(cut.tree));
  }
  with_any_.set(bit_of(cut.tree));
  insert(trees_[erases == Erases::kConflict ? cut.tree : lenient(cut.tree)], cut);
  keep_within_allowance();
}

void ReadSet::cut_out(TreeId tree, std::string_view key) {
  const auto found = trees_.find(lenient(tree));
  if (found == trees_.end() || !overlaps(lenient(tree), KeySpan::of_key(tree, key))) {
    return;
  }
  const auto range = std::prev(found->second.ranges.upper_bound(key));
  const auto [lower, upper] = *range;
  erase(found->second.ranges, range);
  add(KeySpan::of_range(tree, {lower, key}), Erases::kAreHarmless);
  add(KeySpan::of_range(tree, {std::string(key) + '\0', upper}), Erases::kAreHarmless);
}

ReadSet::Ranges::iterator ReadSet::erase(Ranges& ranges, Ranges::iterator range) {
  --ranges_;
  bytes_ -= range_bytes(range->first, range->second);
  return ranges.erase(range);
}

void ReadSet::insert(Tree& tree, const KeySpan& span) {
  Ranges& ranges = tree.ranges;
  auto next = ranges.upper_bound(span.first);
  if (next != ranges.begin()) {
    const Upper& reached = std::prev(next)->second;
    if (!reached || !span.reaches(*reached)) {
      tree.has_repeats = true;
      return;
    }
    next = *reached >= span.first ? std::prev(next) : next;
  }
  std::string lower(span.first);
  Upper upper = span.upper();
  for (; next != ranges.end() && (!upper || next->first <= *upper); next = erase(ranges, next)) {
    tree.has_repeats = true;
    lower = std::min(lower, next->first);
    upper = upper && next->second ? std::max(upper, next->second) : std::nullopt;
  }
  ++ranges_;
  bytes_ += range_bytes(lower, upper);
  ranges.emplace_hint(next, std::move(lower), std::move(upper));
}

// Joins the ranges in pairs, in each tree that has at least half of an even share.
void ReadSet::keep_within_allowance() {
  while (!allowance_.covers(bytes_) && ranges_ >= 2 * trees_.size()) [[unlikely]] {
    const std::size_t least = std::max<std::size_t>(2, ranges_ / trees_.size() / 2);
    for (auto& [id, tree] : trees_) {
      if (tree.ranges.size() < least) {
        continue;
      }
      with_ranges_.set(bit_of(id));
      tree.has_repeats = true;
      for (auto left = tree.ranges.begin();
           left != tree.ranges.end() && std::next(left) != tree.ranges.end();) {
        std::swap(left->second, std::next(left)->second);
        left = erase(tree.ranges, std::next(left));
      }
    }
  }
}

void ReadSet::take(ReadSet& other) {
  if (!other.empty()) {
    keys_ |= other.keys_;
    with_ranges_ |= other.with_ranges_;
    with_any_ |= other.with_any_;
    for (const auto& [id, tree] : other.trees_) {
      for (const auto& [lower, upper] : tree.ranges) {
        insert(trees_[id], KeySpan::of_range(id, {lower, upper}));
      }
    }
    keep_within_allowance();
  }
  other.clear();
}

bool ReadSet::has_only_once(TreeId tree, std::string_view key) const {
  const auto found = trees_.find(tree);
  return found != trees_.end() && !found->second.has_repeats &&
         find_single(found->second.ranges, key) != found->second.ranges.end();
}

void ReadSet::forget(TreeId tree, std::string_view key) {
  if (const auto found = trees_.find(tree); found != trees_.end()) {
    Ranges& ranges = found->second.ranges;
    if (const auto range = find_single(ranges, key); range != ranges.end()) {
      erase(ranges, range);
    }
  }
}

void ReadSet::clear() {
  if (!trees_.empty()) {
    trees_.clear();
    ranges_ = bytes_ = 0;
    keys_.reset();
    with_ranges_.reset();
    with_any_.reset();
    allowance_.reset();
  }
}

bool ReadSet::overlaps(TreeId name, const KeySpan& span) const {
  const auto tree = trees_.find(name);
  if (tree == trees_.end()) {
    return false;
  }
  const Ranges& ranges = tree->second.ranges;
  const auto next = ranges.upper_bound(span.first);
  if (next != ranges.end() && span.reaches(next->first)) {
    return true;
  }
  return next != ranges.begin() &&
         (!std::prev(next)->second || *std::prev(next)->second > span.first);
}

}  // namespace baton::txn

#include "tree/descent.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <memory>
#include <ranges>

#include "base/schedule_point.h"
#include "log/file_format.h"
#include "tree/absent_leaf.h"
#include "tree/packed_node.h"
#include "tree/row_loans.h"

namespace baton::tree {
namespace {

// What one look at a node says about a target.
struct Step {
  TreeId tree;
  int level = 0;
  int slot = 0;
  PageId child{};
};

void choose_child(const PackedNode& node, const Target& target, Step& step) {
  const auto [slot, exists] = target.side == Target::Side::kPastAll
                                  ? PackedNode::Found{node.count(), false}
                                  : node.find(target.key);
  step.slot = exists && target.side == Target::Side::kAt ? slot : std::max(slot - 1, 0);
  std::array<char, kMaxKeyBytes + kLongestHead> entry;
  const std::size_t key_bytes = std::min(node.key_bytes(step.slot), kMaxKeyBytes);
  const std::size_t child_bytes = std::max<std::size_t>(node.layout().payload_head, sizeof(PageId));
  node.read(step.slot, key_bytes, {entry.data(), key_bytes + child_bytes});
  step.child = load<PageId>(&entry[key_bytes]);
}

// The caller validates the guard before it trusts the result.
Step look(const pages::ReadGuard& page, const Target& target, int wanted_level) {
  const pages::RacyReads racy;
  const NodeView node(page.data());
  Step step{node.tree(), node.level()};
  if (step.level > wanted_level && page.is_packed()) [[unlikely]] {
    if (!page.is_part()) {
      choose_child(PackedNode(page.packed()), target, step);
    }
  } else if (step.level > wanted_level) {
    step.slot = target.slot_in(node);
    step.child = node.child(step.slot);
  }
  return step;
}

// For estimates, which must not make a statement depend on a page that it does not need.
std::optional<pages::ReadGuard> read_unless_damaged(Forest& forest, PageId id) {
  std::optional<pages::ReadGuard> page;
  log::is_undamaged([&] { page = forest.pool.read(id); });
  return page;
}

// The slot and the number of slots in each node on the way to a target, leaf first.
constexpr int kMostSampledPaths = 8;

struct Place {
  int slot;
  int count;
};
using Places = absl::InlinedVector<Place, 8>;

template <typename ChooseSlot>
Places trace(Forest& forest, TreeId tree, const ChooseSlot& choose_slot) {
  Places places;
  int levels_left = 0;
  for (PageId id = root_of(tree);;) {
    const std::optional<pages::ReadGuard> page = read_unless_damaged(forest, id);
    if (!page) {  // It and those under it are taken to be like its parent.
      places.insert(places.begin(), levels_left, {0, places.empty() ? 0 : places.front().count});
      return places;
    }
    const pages::RacyReads racy;
    const NodeView node(page->data());
    const int level = node.level();
    const Place place{choose_slot(node), node.count()};
    const bool in_tree = node.tree() == tree;
    const PageId child = node.is_leaf() ? PageId{} : node.child(place.slot);
    if (!page->valid()) {
      continue;
    }
    if (!in_tree) {
      return {};
    }
    places.insert(places.begin(), place);
    if (child == PageId{}) {
      return places;
    }
    id = child;
    levels_left = level;
  }
}

pages::OnlyKey only_key(bool is_leaf, Scope scope, std::string_view key) {
  return is_leaf && scope == Scope::kEntry ? pages::OnlyKey(key) : std::nullopt;
}

constexpr auto kNeverAnswered = [](PageId, const pages::ReadGuard&) { return false; };

// The form is for leaves and their parents. `is_answered` is shown the leaf that is about to be
// read, and its parent. If it says yes, this gives none.
template <typename IsAnswered = decltype(kNeverAnswered)>
std::optional<Path> descend_in_form(Forest& forest, TreeId tree, const Target& target, int level,
                                    pages::Form low_form, Scope scope = Scope::kLeaf,
                                    const IsAnswered& is_answered = kNeverAnswered) {
  Path path{forest.pool.read(root_of(tree))};
  while (true) {
    const Step step = look(path.node, target, level);
    if (path.node.valid()) {
      if (step.tree != tree || step.level < level) {
        return std::nullopt;
      }
      if (step.level == level) {
        return path;
      }
      schedule_point("descent.before_child");
      if (step.level == 1 && is_answered(step.child, path.node)) {
        return std::nullopt;
      }
      const pages::Form form = step.level <= 2 ? low_form : pages::Form::kWhole;
      path = {forest.pool.read(step.child, form, only_key(step.level == 1, scope, target.key)),
              path.node, step.slot};
      if (step.level == 1) {
        NodeView(path.node.data()).prefetch_slots();
      }
      if (path.node.is_packed()) {
        prefetch_packed(path.node);
      }
      if (path.parent->valid()) {
        continue;
      }
    }
    forest.descent_restarts += step.level > level ? 1 : 0;
    path = {forest.pool.read(root_of(tree))};
  }
}

std::optional<Path> copy_node(Forest& forest, TreeId tree, const Target& target, int level,
                              PageBuffer& copy, const Need& need = {}) {
  while (std::optional<Path> path = descend_in_form(
             forest, tree, target, level, level == 0 ? pages::Form::kBest : pages::Form::kWhole)) {
    schedule_point("descent.before_leaf_copy");
    if (copy_needed(path->node, need, copy)) {
      return path;
    }
  }
  return std::nullopt;
}

// None for a leaf, or for a page that is damaged or has left the tree.
std::vector<PageId> children_of(Forest& forest, TreeId tree, PageId id, int& level) {
  std::vector<PageId> children;
  while (const std::optional<pages::ReadGuard> page = read_unless_damaged(forest, id)) {
    const pages::RacyReads racy;
    const NodeView node(page->data());
    level = node.tree() == tree ? node.level() : 0;
    children.resize(level > 0 ? node.count() : 0);
    std::ranges::generate(children, [&, slot = 0]() mutable { return node.child(slot++); });
    if (page->valid()) {
      return children;
    }
  }
  return {};
}

}  // namespace

int Target::slot_in(const NodeView& node) const {
  const int slot = side == Side::kPastAll ? node.count() : node.lower_bound(key);
  if (node.is_leaf() || (side == Side::kAt && node.holds(slot, key))) {
    return slot;
  }
  return std::max(slot - 1, 0);
}

std::optional<Path> descend(Forest& forest, TreeId tree, const Target& target, int level) {
  return descend_in_form(forest, tree, target, level, pages::Form::kWhole);
}

std::optional<Path> descend_to_leaf(Forest& forest, TreeId tree, const Target& target,
                                    Scope scope) {
  return descend_in_form(forest, tree, target, 0, pages::Form::kBest, scope);
}

std::optional<LeafInParent> find_in_parent(Forest& forest, TreeId tree, std::string_view key) {
  const std::optional<Path> path = descend_in_form(forest, tree, {key}, 1, pages::Form::kBest);
  if (!path) {
    return std::nullopt;
  }
  const PageId leaf = look(path->node, {key}, 0).child;
  return path->node.valid() ? std::optional(LeafInParent{leaf, path->node}) : std::nullopt;
}

std::optional<PageId> guess_leaf(Forest& forest, TreeId tree, std::string_view key) {
  const std::optional<LeafInParent> found = find_in_parent(forest, tree, key);
  return found ? std::optional(found->leaf) : std::nullopt;
}

void find_leaves(Forest& forest, TreeId tree, std::span<const std::string_view> keys,
                 std::span<std::optional<pages::ReadGuard>> leaves, Scope scope, RowLoans* loans) {
  std::ranges::fill(leaves, forest.pool.read(root_of(tree)));
  absl::InlinedVector<PageId, kLookupsInFlight> children(keys.size());
  const auto for_each_search = [&](const auto& visit) {
    for (std::size_t i = 0; i < keys.size(); ++i) {
      if (leaves[i]) {
        visit(i);
      }
    }
  };
  const auto for_each_node = [&](const auto& visit) {
    const pages::RacyReads racy;
    for_each_search([&](std::size_t i) {
      if (!leaves[i]->is_packed()) {
        visit(NodeView(leaves[i]->data()), keys[i]);
      }
    });
  };
  // Every search starts from one version of the root, so all are always on the same level.
  for (int level = 1; level > 0;) {
    level = 0;
    for_each_search([&](std::size_t i) {
      const Step step = look(*leaves[i], {keys[i]}, 0);
      children[i] = step.child;
      if (leaves[i]->valid() && step.tree == tree && step.level > 0) {
        level = step.level - 1;
        level == 0 && loans != nullptr ? forest.pool.bypass().prefetch(step.child)
                                       : forest.pool.prefetch_bucket(step.child);
      } else {
        leaves[i].reset();
      }
    });
    absl::InlinedVector<pages::Sought, kLookupsInFlight> absent;
    absl::InlinedVector<bool, kLookupsInFlight> was_absent(keys.size());
    for_each_search([&](std::size_t i) {
      if (const char* child = forest.pool.address_if_cached(children[i])) {
        NodeView(child).prefetch_slot(0);
      } else if (level == 0 &&
                 ((loans != nullptr && loans->add(i, children[i], keys[i])) ||
                  (scope == Scope::kEntry && can_answer(forest, children[i], keys[i])))) {
        leaves[i].reset();
      } else {
        was_absent[i] = level == 0 && scope == Scope::kEntry &&
                        (absent.empty() || absent.back().page != children[i]);
        absent.push_back({children[i], only_key(level == 0, scope, keys[i])});
      }
    });
    if (level == 0 && loans != nullptr) {
      loans->ask();
    }
    forest.pool.fetch_for_keys(absent);
    for_each_search([&](std::size_t i) {
      const pages::ReadGuard child =
          forest.pool.read(children[i], level <= 1 ? pages::Form::kBest : pages::Form::kWhole,
                           only_key(level == 0, scope, keys[i]));
      prefetch_packed(child);
      if (was_absent[i]) {
        note_read_for_key(forest, tree, child, keys[i]);
      }
      leaves[i] = leaves[i]->valid() ? std::optional(child) : std::nullopt;
    });
    for_each_node([](NodeView node, auto) { node.prefetch_slot(std::max(node.count() - 1, 0)); });
    for_each_node([](NodeView node, auto key) { node.prefetch_slot(node.estimate_slot(key)); });
    for_each_node([level](NodeView node, auto key) {
      const int slot = node.guess_slot(key);
      level == 0 ? node.prefetch_entry(slot) : node.prefetch_child(std::max(slot - 1, 0));
    });
  }
}

bool read_entry(Forest& forest, TreeId tree, std::string_view key, Stamp& stamp,
                std::string& value) {
  std::optional<bool> answer;
  bool was_absent = false;
  const auto is_answered = [&](PageId leaf, const pages::ReadGuard& parent) {
    was_absent = may_have_filters(forest) && !forest.pool.is_cached(leaf);
    answer =
        was_absent ? read_without_leaf(forest, {leaf, parent}, key, stamp, value) : std::nullopt;
    return answer.has_value();
  };
  while (const std::optional<Path> path = descend_in_form(
             forest, tree, {key}, 0, pages::Form::kBest, Scope::kEntry, is_answered)) {
    const Lookup result = copy_entry(path->node, key, stamp, value);
    if (result == Lookup::kAbsent && was_absent) {
      forest.pool.filters().credit(tree);
    }
    if (result != Lookup::kLeafChanged) {
      return result == Lookup::kFound;
    }
  }
  return answer.value_or(false);
}

std::optional<Path> copy_leaf(Forest& forest, TreeId tree, const Target& target, PageBuffer& copy,
                              const Need& need) {
  return copy_node(forest, tree, target, 0, copy, need);
}

std::optional<std::string> key_past_damage(Forest& forest, TreeId tree, std::string_view key) {
  const auto copy = std::make_unique_for_overwrite<PageBuffer>();
  std::optional<Path> above;
  for (int level = 1;
       !log::is_undamaged([&] { above = copy_node(forest, tree, {key}, level, *copy); }); ++level) {
    forest.pool.read(root_of(tree));
  }
  if (!above) {
    return std::nullopt;
  }
  const NodeView node(copy->bytes);
  const int next = Target{key}.slot_in(node) + 1;
  return std::optional<std::string>(next < node.count() ? node.key(next) : node.fences().upper);
}

std::optional<SlotRange> copy_short_range(Forest& forest, TreeId tree, const Need& need,
                                          PageBuffer& copy) {
  constexpr int kMostEntries = 16;
  const std::string_view lower = need.lower;
  const std::string_view upper = need.upper.value();
  const std::optional<Path> path = descend_to_leaf(forest, tree, {lower});
  if (!path || path->node.is_packed()) {
    return std::nullopt;
  }
  const pages::RacyReads racy;
  const NodeView leaf(path->node.data());
  const int first = leaf.lower_bound(lower);
  const int last = std::min(first + kMostEntries, leaf.count() - 1);
  if (last < first || leaf.key(last) < upper) {
    return std::nullopt;
  }
  int end = first;
  while (end < last && leaf.key(end) < upper && leaf.copy_entry_to(end, copy.bytes)) {
    ++end;
  }
  return path->node.valid() ? std::optional(SlotRange{first, end}) : std::nullopt;
}

// Goes down a level at a time, until the nodes in the range have enough keys between them.
std::vector<std::string> cut_range(Forest& forest, TreeId tree, std::string_view lower,
                                   std::optional<std::string_view> upper, std::size_t pieces) {
  constexpr std::size_t kKeysForEachPiece = 4;
  std::vector<std::string> starts{std::string(lower)};
  const auto copy = std::make_unique_for_overwrite<PageBuffer>();
  const NodeView node(copy->bytes);
  for (int level = static_cast<int>(trace(forest, tree, [](const NodeView&) { return 0; }).size());
       level-- > 0 && starts.size() < pieces;) {
    const std::size_t nodes = starts.size();
    const std::size_t share = 1 + kKeysForEachPiece * pieces / nodes;
    for (std::size_t i = 0; i < nodes && copy_node(forest, tree, {starts[i]}, level, *copy); ++i) {
      const int first = node.lower_bound(starts[i]);
      const bool ends_here = upper && (!node.fences().upper || *upper < *node.fences().upper);
      const int end = ends_here && *upper > starts[i] ? node.lower_bound(*upper)
                      : ends_here                     ? first
                                                      : node.count();
      const int stride = std::max(1, (end - first) / static_cast<int>(share));
      for (int slot = first; slot < end; slot += stride) {
        starts.emplace_back(node.key(slot));
      }
    }
    std::ranges::sort(starts);
    starts.erase(std::ranges::unique(starts).begin(), starts.end());
  }
  std::vector<std::string> cuts;
  pieces = std::min(pieces, starts.size());
  for (std::size_t piece = 1; piece < pieces; ++piece) {
    cuts.push_back(std::move(starts[piece * starts.size() / pieces]));
  }
  return cuts;
}

// Each level's width comes from the mean of a sample of the level above. If one path stood for a
// whole subtree, a single wide node on it would be multiplied by all the levels above it.
std::uint64_t estimate_pages(Forest& forest, TreeId tree) {
  constexpr std::size_t kSampledNodes = 64;
  double width = 1;
  double pages = 1;
  for (std::vector<PageId> sample{root_of(tree)}; !sample.empty();) {
    forest.pool.fetch(sample);
    std::vector<PageId> below;
    int highest = 0;
    for (const PageId id : sample) {
      int level = 0;
      std::ranges::copy(children_of(forest, tree, id, level), std::back_inserter(below));
      highest = std::max(highest, level);
    }
    width *= static_cast<double>(below.size()) / static_cast<double>(sample.size());
    pages += width;
    sample.resize(highest > 1 ? std::min(below.size(), kSampledNodes) : 0);
    for (std::size_t each = 0; each < sample.size(); ++each) {
      sample[each] = below[(2 * each + 1) * below.size() / (2 * sample.size())];
    }
  }
  return static_cast<std::uint64_t>(pages);
}

void fetch_near(Forest& forest, TreeId tree, std::span<const double> fractions) {
  std::vector<std::pair<PageId, double>> level;
  level.reserve(fractions.size());
  for (const double fraction : fractions) {
    level.emplace_back(root_of(tree), fraction);
  }
  while (!level.empty()) {
    for (const auto& [id, fraction] : std::exchange(level, {})) {
      const std::optional<pages::ReadGuard> page = read_unless_damaged(forest, id);
      if (!page) {
        continue;
      }
      const pages::RacyReads racy;
      const NodeView node(page->data());
      const int count = node.count();
      const int slot = std::clamp(static_cast<int>(fraction * count), 0, std::max(count - 1, 0));
      const PageId child = node.tree() != tree || node.is_leaf() ? PageId{} : node.child(slot);
      if (child != PageId{} && page->valid()) {
        level.emplace_back(child, std::clamp(fraction * count - slot, 0.0, 1.0));
      }
    }
    std::vector<PageId> children(level.size());
    std::ranges::copy(std::views::keys(level), children.begin());
    forest.pool.fetch(children);
  }
}

std::string key_near(Forest& forest, TreeId tree, double fraction) {
  std::string key;
  trace(forest, tree, [&](const NodeView& node) {
    const int count = node.count();
    const int slot = std::clamp(static_cast<int>(fraction * count), 0, std::max(count - 1, 0));
    fraction = std::clamp(fraction * count - slot, 0.0, 1.0);
    if (count > 0) {
      key = node.key(slot);
    }
    return slot;
  });
  return key;
}

// The paths to the two targets bound the range. Beside them at each level lie whole subtrees, for
// which a few of those stand: most at the top, where they are largest.
double estimate_between(Forest& forest, TreeId tree, const Target& lower, const Target& upper) {
  const auto trace_to = [&](const Target& target) {
    return trace(forest, tree, [&](const NodeView& node) { return target.slot_in(node); });
  };
  const Places low = trace_to(lower);
  const Places high = trace_to(upper);
  // Each run of a statement may measure its range. If that has two ends, and the cache is full,
  // their leaves stand for the rest, since any others would be read one after another.
  const bool ends_will_do = !lower.key.empty() && upper.side != Target::Side::kPastAll &&
                            forest.pool.bypass().is_in_use();
  int paths_left = kMostSampledPaths;
  const auto estimate_slots = [&](const Target& target, int level, int first, int end) {
    if (level == 0 || first >= end) {
      return static_cast<double>(std::max(end - first, 0));
    }
    if (level == 1 && ends_will_do) {
      return (low[0].count + high[0].count + 1) / 2.0 * (end - first);
    }
    const int paths = std::clamp(paths_left / 2, 1, end - first);
    paths_left -= paths;
    double total = 0;
    for (int path = 0; path < paths; ++path) {
      const auto among = [&](int count) { return count * (2 * path + 1) / (2 * paths); };
      const Places places = trace(forest, tree, [&](const NodeView& node) {
        const int slot = node.level() > level    ? target.slot_in(node)
                         : node.level() == level ? first + among(end - first)
                                                 : among(node.count());
        return std::min(slot, std::max(node.count() - 1, 0));
      });
      double entries = 1;
      for (int below = 0; below < std::min<int>(level, places.size()); ++below) {
        entries *= std::max(places[below].count, 1);
      }
      total += entries;
    }
    return total / paths * (end - first);
  };

  double entries = 0;
  bool have_parted = false;
  for (int level = std::min<int>(low.size(), high.size()) - 1; level >= 0; --level) {
    const int after_low = low[level].slot + (level == 0 ? 0 : 1);
    if (have_parted) {
      entries += estimate_slots(lower, level, after_low, low[level].count);
      entries += estimate_slots(upper, level, 0, high[level].slot);
    } else if (low[level].slot > high[level].slot) {
      break;
    } else if (low[level].slot < high[level].slot) {
      have_parted = true;
      entries = estimate_slots(lower, level, after_low, high[level].slot);
    }
  }
  return entries;
}

}  // namespace baton::tree

#include "tree/structure.h"

#include <algorithm>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/check.h"
#include "tree/descent.h"
#include "tree/page_map.h"

namespace baton::tree {
namespace {

using pages::kPageBytes;
using Page = PageChange::Page;

constexpr std::size_t kThinBytes = kPageBytes / 4;
// Leaves room, so that a merge is not undone by the next few inserts.
constexpr std::size_t kMostMergedBytes = kPageBytes * 3 / 4;
// Each takes a frame until its record is written, and the smallest pool has 64.
constexpr int kMostFreedAtOnce = 16;
// A loan takes longer than freeing all the leaves under one node does.
constexpr int kInnerNodesAhead = 4;
// These are not given a run of page numbers.
constexpr int kLeavesInSmallTree = 4;

std::string_view as_payload(const PageId& child) {
  return {reinterpret_cast<const char*>(&child), sizeof child};
}

std::optional<Page> upgrade(PageChange& change, const pages::ReadGuard& page) {
  std::optional<pages::WriteGuard> latched = page.try_upgrade();
  return latched ? std::optional(change.add(std::move(*latched))) : std::nullopt;
}

void free_node(Forest& forest, PageChange& change, Page page) {
  change.clear(page);
  free_page(forest, change, change.id(page));
}

void grow_root(Forest& forest, PageChange& change, Page root) {
  const Page child = allocate_page(forest, change);
  change.set_node(child, change.node(root));
  const auto buffer = std::make_unique_for_overwrite<PageBuffer>();
  Node top(buffer->bytes);
  top.reset(change.node(root).tree(), change.node(root).level() + 1, {});
  top.insert(0, {}, as_payload(change.id(child)));
  change.set_node(root, top);
}

// The first slot to move right. Rising keys leave the left page nearly full, with a little room for
// stragglers from other sessions. Otherwise the bytes are halved.
int choose_cut(const NodeView& node, std::string_view key) {
  const int count = node.count();
  const int slot = node.lower_bound(key);
  int cut = 0;
  if (node.continues_run(slot) || (!node.fences().upper && slot >= count - count / 8)) {
    cut = std::min(slot, count - count / 32);
  } else {
    for (std::size_t left = 0; cut < count && left < node.used_bytes() / 2; ++cut) {
      left += node.entry_bytes(cut);
    }
  }
  cut = std::clamp(cut, 1, count - 1);

  // The right page's new lower fence may be longer than all that it leaves behind.
  std::size_t moved = 0;
  for (int i = cut; i < count; ++i) {
    moved += node.entry_bytes(i);
  }
  while (NodeView::empty_bytes({node.key(cut), node.fences().upper}) + moved > kPageBytes) {
    moved -= node.entry_bytes(cut++);
  }
  return cut;
}

void copy_right_half(const NodeView& node, std::string_view key, Node& right) {
  // A lone entry is parted from the key that has no room beside it.
  const int cut = node.count() == 1 ? node.lower_bound(key) : choose_cut(node, key);
  const std::string_view separator =
      node.is_leaf() ? separator_between(cut > 0 ? node.key(cut - 1) : key,
                                         cut < node.count() ? node.key(cut) : key)
                     : node.key(cut);
  right.reset(node.tree(), node.level(), {separator, node.fences().upper});
  for (int slot = cut; slot < node.count(); ++slot) {
    right.insert(slot - cut, node.key(slot), node.payload(slot));
  }
}

// Gives the node that covers `key` a new right neighbour, growing the tree above it as needed.
// `fill` is shown the latched node, and returns the neighbour or none if that is no longer wanted.
template <typename Fill>
void try_add_neighbour(Forest& forest, TreeId tree, std::string_view key, int level,
                       const Fill& fill) {
  while (const std::optional<Path> path = descend(forest, tree, {key}, level)) {
    std::size_t parent_needs = 0;
    {
      PageChange change(forest);
      const std::optional<Page> node = upgrade(change, path->node);
      if (!node) {
        continue;
      }
      const std::optional<NodeView> right = fill(change.node(*node));
      if (!right) {
        return;
      }
      if (!path->parent) {
        grow_root(forest, change, *node);
        change.commit();
        continue;
      }
      const std::optional<Page> parent = upgrade(change, *path->parent);
      if (!parent) {
        continue;
      }
      const std::string_view separator = right->fences().lower;
      parent_needs = NodeView::entry_bytes(separator.size(), sizeof(PageId));
      if (parent_needs <= change.node(*parent).free_bytes()) {
        const bool is_rising = level == 0 && path->slot_in_parent >= kLeavesInSmallTree &&
                               4 * right->count() <= change.node(*node).count();
        const PageChange::Draft new_node = change.draft_node(*right);
        const PageChange::Draft rest =
            change.draft_fences(*node, {change.node(*node).fences().lower, separator});
        const Page added = is_rising ? allocate_after(forest, change, change.id(*node))
                                     : allocate_page(forest, change);
        change.make(added, new_node);
        change.make(*node, rest);
        change.insert(*parent, path->slot_in_parent + 1, separator, as_payload(change.id(added)));
        change.commit();
        return;
      }
    }
    make_room(forest, tree, key, parent_needs, level + 1);
  }
}

template <typename Fill>
void add_neighbour(Forest& forest, TreeId tree, std::string_view key, int level, const Fill& fill) {
  with_maps(forest, [&] { try_add_neighbour(forest, tree, key, level, fill); });
}

struct Size {
  std::size_t entry_bytes;
  int count;
};

Size size_of(const pages::ReadGuard& page) {
  const pages::RacyReads racy;
  const NodeView node(page.data());
  return {node.bytes_of_entries(), node.count()};
}

PageId child_of(const pages::ReadGuard& parent, int slot) {
  const pages::RacyReads racy;
  const NodeView node(parent.data());
  return slot >= 0 && slot < node.count() ? node.child(slot) : PageId{};
}

// Moves the smaller node's entries into the larger. Returns false if they do not fit.
bool merge_pair(Forest& forest, PageChange& change, Page parent, int left_slot, Page left,
                Page right) {
  const Fences fences{change.node(left).fences().lower, change.node(right).fences().upper};
  const auto entry_bytes = [&](Page page) { return change.node(page).bytes_of_entries(); };
  if (NodeView::empty_bytes(fences) + entry_bytes(left) + entry_bytes(right) > kPageBytes) {
    return false;
  }
  const bool keep_left = entry_bytes(left) >= entry_bytes(right);
  const Page kept = keep_left ? left : right;
  const Page emptied = keep_left ? right : left;
  const NodeView source = change.node(emptied);
  const int first = keep_left ? change.node(left).count() : 0;
  prepare_to_free(forest, change, change.id(emptied));
  change.refence(kept, fences);
  for (int slot = 0; slot < source.count(); ++slot) {
    change.insert(kept, first + slot, source.key(slot), source.payload(slot));
  }
  change.replace(parent, left_slot, as_payload(change.id(kept)));
  change.remove(parent, left_slot + 1, 1);
  free_node(forest, change, emptied);
  return true;
}

enum class Merge { kDone, kNotNeeded, kRetry };

Merge merge_with_neighbour(Forest& forest, const Path& path, int step, Thin thin) {
  const bool is_eager = thin == Thin::kIfBothFit;
  const Size mine = size_of(path.node);
  const PageId neighbour_id = child_of(*path.parent, path.slot_in_parent + step);
  if (!path.node.valid() || !path.parent->valid()) {
    return Merge::kRetry;
  }
  if ((mine.entry_bytes >= kThinBytes && !is_eager) || neighbour_id == PageId{}) {
    return Merge::kNotNeeded;
  }
  const pages::ReadGuard neighbour = forest.pool.read(neighbour_id);
  if (mine.count > 0 && mine.entry_bytes + size_of(neighbour).entry_bytes >
                            (is_eager ? kPageBytes - kPageBytes / 32 : kMostMergedBytes)) {
    return Merge::kNotNeeded;
  }
  PageChange change(forest);
  const std::optional<Page> parent = upgrade(change, *path.parent);
  const std::optional<Page> left = upgrade(change, step > 0 ? path.node : neighbour);
  const std::optional<Page> right = upgrade(change, step > 0 ? neighbour : path.node);
  if (!parent || !left || !right) {
    return Merge::kRetry;
  }
  const int left_slot = path.slot_in_parent + std::min(step, 0);
  if (!merge_pair(forest, change, *parent, left_slot, *left, *right)) {
    return Merge::kNotNeeded;
  }
  change.commit();
  return Merge::kDone;
}

// Moves an only child into the root.
Merge shrink_root(Forest& forest, const Path& path) {
  PageChange change(forest);
  const std::optional<Page> root = upgrade(change, *path.parent);
  const std::optional<Page> child = upgrade(change, path.node);
  if (!root || !child) {
    return Merge::kRetry;
  }
  prepare_to_free(forest, change, change.id(*child));
  change.set_node(*root, change.node(*child));
  free_node(forest, change, *child);
  change.commit();
  return Merge::kDone;
}

// Each side has a descent of its own, because latching a page, even in vain, spoils its guards.
Merge merge_to_side(Forest& forest, TreeId tree, std::string_view key, int level, int step,
                    Thin thin) {
  const std::optional<Path> path = descend(forest, tree, {key}, level);
  if (!path || !path->parent) {
    return Merge::kNotNeeded;
  }
  if (path->parent->id() == root_of(tree) && size_of(*path->parent).count == 1) {
    // A root has one child just before that child splits, too.
    return size_of(path->node).entry_bytes <= kMostMergedBytes ? shrink_root(forest, *path)
                                                               : Merge::kNotNeeded;
  }
  return merge_with_neighbour(forest, *path, step, level == 0 ? thin : Thin::kIfMostlyEmpty);
}

Merge merge_once(Forest& forest, TreeId tree, std::string_view key, int level, Thin thin) {
  const Merge result = merge_to_side(forest, tree, key, level, -1, thin);
  return result == Merge::kNotNeeded ? merge_to_side(forest, tree, key, level, 1, thin) : result;
}

bool is_damaged(Forest& forest, PageId id) {
  try {
    forest.pool.read(id);
    return false;
  } catch (const SqlError& error) {
    if (error.state != sqlstate::kDataCorrupted) {
      throw;
    }
    return true;
  }
}

// Frees the node's children, last first, and returns whether it came to their end. Leaves are not
// read. A damaged node's stay allocated.
bool free_children(Forest& forest, PageId id, std::int64_t& allowance) {
  if (is_damaged(forest, id)) {
    return true;
  }
  while (allowance > 0) {
    forest.pool.room().await();
    std::vector<PageId> last_inner;
    {
      const pages::WriteGuard page = forest.pool.write(id);
      const NodeView node(page.data());
      if (node.is_leaf() || node.count() == 0) {
        return true;
      }
      for (int slot = std::max(node.count() - kInnerNodesAhead, 0);
           node.level() > 1 && slot < node.count(); ++slot) {
        last_inner.push_back(node.child(slot));
      }
    }
    forest.pool.fetch(last_inner);
    if (!last_inner.empty() && !free_children(forest, last_inner.back(), allowance)) {
      return false;
    }
    PageChange change(forest);
    const Page page = change.latch(id);
    const NodeView node = change.node(page);
    int first = node.count() - 1;
    while (node.level() == 1 && first > 0 && node.count() - first < kMostFreedAtOnce &&
           in_same_group(node.child(first - 1), node.child(first))) {
      --first;
    }
    for (int slot = first; slot < node.count(); ++slot) {
      free_page(forest, change, node.child(slot));
      change.clear(change.add_fresh(node.child(slot)));
    }
    allowance -= node.count() - first;
    change.remove(page, first, node.count() - first);
    change.commit();
  }
  return false;
}

}  // namespace

void make_room(Forest& forest, TreeId tree, std::string_view key, std::size_t bytes, int level) {
  const auto buffer = std::make_unique_for_overwrite<PageBuffer>();
  add_neighbour(forest, tree, key, level, [&](const NodeView& node) -> std::optional<NodeView> {
    if (node.free_bytes() >= bytes) {
      return std::nullopt;
    }
    Node right(buffer->bytes);
    copy_right_half(node, key, right);
    return right;
  });
}

void append_leaf(Forest& forest, TreeId tree, const NodeView& leaf) {
  add_neighbour(forest, tree, leaf.fences().lower, 0,
                [&](const NodeView&) { return std::optional(leaf); });
}

void start_leaf_between(Forest& forest, TreeId tree, std::string_view last, std::string_view next) {
  const auto buffer = std::make_unique_for_overwrite<PageBuffer>();
  const std::string_view separator = separator_between(last, next);
  add_neighbour(forest, tree, next, 0, [&](const NodeView& leaf) -> std::optional<NodeView> {
    if (next <= last || next.size() > kMaxKeyBytes || leaf.count() == 0 ||
        leaf.key(leaf.count() - 1) != last || leaf.free_bytes() < separator.size()) {
      return std::nullopt;
    }
    Node right(buffer->bytes);
    right.reset(tree, 0, {separator, leaf.fences().upper});
    return right;
  });
}

void merge_if_thin(Forest& forest, TreeId tree, std::string_view key, Thin thin) {
  // Merging inner nodes gives their children new neighbours, so each success starts at the bottom.
  int highest_touched = 0;
  for (int level = 0; level <= highest_touched;) {
    switch (with_maps(forest, [&] { return merge_once(forest, tree, key, level, thin); })) {
      case Merge::kDone:
        highest_touched = std::max(highest_touched, level + 1);
        level = 0;
        break;
      case Merge::kNotNeeded:
        ++level;
        break;
      case Merge::kRetry:
        break;
    }
  }
}

TreeId plant(PageChange& change, Page root) {
  const TreeId tree{raw(change.id(root))};
  const auto buffer = std::make_unique_for_overwrite<PageBuffer>();
  Node empty(buffer->bytes);
  empty.reset(tree, 0, {});
  change.set_node(root, empty);
  return tree;
}

bool free_below_root(Forest& forest, TreeId tree, std::int64_t& allowance) {
  PageChange change(forest);
  if (is_damaged(forest, root_of(tree))) {
    change.clear(change.add_fresh(root_of(tree)));
    change.commit();
    return true;
  }
  change.set_bytes(change.latch(root_of(tree)), NodeView::kTreeOffset,
                   std::string(sizeof(TreeId), '\0'));
  change.commit();
  return free_children(forest, root_of(tree), allowance);
}

}  // namespace baton::tree

#include "txn/private_tree.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <iterator>
#include <ranges>

#include "base/check.h"

namespace baton::txn {
namespace {

// A statement copies one such node on each level.
constexpr std::size_t kMostPrivateChildren = 32;

}  // namespace

struct PrivateTree::Node {
  Node(PrivatePages& pages, std::shared_ptr<PrivateBuffer> buffer)
      : entries(PrivateLeaf(*buffer).count()), page(std::in_place, pages, std::move(buffer)) {}
  explicit Node(std::span<Child> taken)
      : children(std::make_move_iterator(taken.begin()), std::make_move_iterator(taken.end())) {
    for (const Child& child : children) {
      entries += child.node->entries;
    }
  }
  Node(std::size_t count, std::vector<Child> shared)
      : entries(count), children(std::move(shared)) {}

  static Child above(std::span<Child> taken) {
    return {taken.front().fence, std::make_shared<Node>(taken)};
  }

  std::size_t child_for(std::string_view key) const {
    return std::ranges::upper_bound(
               children | std::views::drop(1), key,
               [](std::string_view a, std::string_view b) { return precedes(a, b); },
               &Child::fence) -
           children.begin() - 1;
  }

  std::size_t entries = 0;
  std::vector<Child> children;
  std::optional<PrivatePage> page;  // Only a leaf has one.
};

// Nothing on it is shared.
struct PrivateTree::Path {
  void recount() const {
    const std::size_t before = std::exchange(leaf->entries, PrivateLeaf(*buffer).count());
    for (const auto& [node, child] : steps) {
      node->entries = node->entries + leaf->entries - before;
    }
  }

  absl::InlinedVector<std::pair<Node*, std::size_t>, 8> steps;
  Node* leaf = nullptr;
  std::shared_ptr<PrivateBuffer> buffer;
  const std::string* upper = nullptr;
};

void PrivateTree::Run::add(const Entry& entry) {
  if (!last_ || !PrivateLeafWriter(*last_).insert(leaves_.back().node->entries, entry, 0)) {
    pages_->make_room();
    last_ = PrivateLeafWriter::empty_buffer();
    leaves_.push_back({std::string(entry.key), std::make_shared<Node>(*pages_, last_)});
    PrivateLeafWriter(*last_).insert(0, entry, 0);
  }
  ++leaves_.back().node->entries;
}

PrivateTree::PrivateTree(std::vector<Run> rising) {
  std::vector<Child> level;
  for (Run& run : rising) {
    std::ranges::move(run.leaves_, std::back_inserter(level));
  }
  while (level.size() > 1) {
    std::vector<Child> above;
    for (std::span<Child> rest = level; !rest.empty();) {
      const std::size_t taken = std::min(rest.size(), kMostPrivateChildren);
      above.push_back(Node::above(rest.first(taken)));
      rest = rest.subspan(taken);
    }
    level = std::move(above);
  }
  root_ = level.empty() ? nullptr : level.front().node;
}

std::size_t PrivateTree::size() const { return root_ ? root_->entries : 0; }

PrivateTree::Place PrivateTree::place_for(std::string_view key) const {
  std::size_t first = 0;
  Node* node = root_.get();
  while (!node->page) {
    const std::size_t child = node->child_for(key);
    for (std::size_t before = 0; before < child; ++before) {
      first += node->children[before].node->entries;
    }
    node = node->children[child].node.get();
  }
  return {node->page->read(), first};
}

PrivateTree::Place PrivateTree::place_of(std::size_t number) const {
  std::size_t first = 0;
  Node* node = root_.get();
  while (!node->page) {
    auto child = node->children.begin();
    for (; first + child->node->entries <= number; ++child) {
      first += child->node->entries;
    }
    node = child->node.get();
  }
  return {node->page->read(), first};
}

std::size_t PrivateTree::rank(std::string_view key) const {
  if (!root_ || key.empty()) {
    return 0;
  }
  const Place place = place_for(key);
  return place.first + PrivateLeaf(*place.buffer).lower_bound(key);
}

std::pair<std::size_t, std::size_t> PrivateTree::ranks(const KeyRange& range) const {
  const std::size_t first = rank(range.lower);
  return {first, std::max(first, range.upper ? rank(*range.upper) : size())};
}

std::string PrivateTree::key_at(std::size_t number) const {
  const Place place = place_of(number);
  return std::string(PrivateLeaf(*place.buffer).entry(number - place.first).key);
}

std::vector<std::string> PrivateTree::cut_range(const KeyRange& range, std::size_t pieces) const {
  constexpr std::size_t kFewestInPiece = 64;
  const auto [first, end] = ranks(range);
  pieces = std::min(pieces, (end - first) / kFewestInPiece);
  std::vector<std::string> cuts;
  for (std::size_t piece = 1; piece < pieces; ++piece) {
    cuts.push_back(key_at(first + (end - first) * piece / pieces));
  }
  return cuts;
}

std::optional<PrivateStamp> PrivateTree::find(std::string_view key, std::string* value) const {
  if (!root_) {
    return std::nullopt;
  }
  Node* node = root_.get();
  while (!node->page) {
    node = node->children[node->child_for(key)].node.get();
  }
  const std::shared_ptr<const PrivateBuffer> buffer = node->page->read();
  const PrivateLeaf leaf(*buffer);
  const std::size_t slot = leaf.lower_bound(key);
  if (!leaf.has(slot, key)) {
    return std::nullopt;
  }
  if (value != nullptr) {
    *value = leaf.entry(slot).value;
  }
  return leaf.stamp(slot);
}

PrivateTree::Path PrivateTree::own_path_to(PrivatePages& pages, std::string_view key) {
  pages.make_room();
  if (!root_) {
    root_ = std::make_shared<Node>(pages, PrivateLeafWriter::empty_buffer());
  }
  Path path;
  std::shared_ptr<Node>* link = &root_;
  while (!(*link)->page) {
    if (link->use_count() > 1) {
      *link = std::make_shared<Node>((*link)->entries, (*link)->children);
    }
    Node& node = **link;
    const std::size_t child = node.child_for(key);
    path.steps.emplace_back(&node, child);
    path.upper = child + 1 < node.children.size() ? &node.children[child + 1].fence : path.upper;
    link = &node.children[child].node;
  }
  if (link->use_count() > 1) {
    *link = std::make_shared<Node>(pages, std::make_shared<PrivateBuffer>(*(*link)->page->read()));
  }
  path.leaf = link->get();
  path.buffer = path.leaf->page->write();
  return path;
}

std::size_t PrivateTree::insert_run(PrivatePages& pages, std::span<const Entry> rising,
                                    PrivateStamp stamp) {
  const Path path = own_path_to(pages, rising.front().key);
  PrivateLeafWriter leaf(*path.buffer);
  std::size_t done = 0;
  for (std::size_t least = 0; done < rising.size(); ++done) {
    const Entry& entry = rising[done];
    const bool appends =
        done > 0 && least == leaf.count() && precedes(rising[done - 1].key, entry.key);
    const std::size_t slot = appends ? least : leaf.lower_bound(entry.key);
    if (slot < least || leaf.has(slot, entry.key) ||
        (path.upper != nullptr && entry.key >= *path.upper)) {
      break;
    }
    if (!leaf.insert(slot, entry, stamp)) {
      if (done == 0) {
        put_in_full_leaf(pages, path, entry, stamp);
        return 1;
      }
      break;
    }
    least = slot + 1;
  }
  path.recount();
  return done;
}

void PrivateTree::replace(PrivatePages& pages, const Entry& entry, PrivateStamp stamp) {
  const Path path = own_path_to(pages, entry.key);
  PrivateLeafWriter leaf(*path.buffer);
  if (!leaf.replace(leaf.lower_bound(entry.key), entry, stamp)) {
    put_in_full_leaf(pages, path, entry, stamp);
  }
}

// The leaf is written anew, as two if that would leave it little room. When keys rise, the first
// stays full.
void PrivateTree::put_in_full_leaf(PrivatePages& pages, const Path& path, const Entry& entry,
                                   PrivateStamp stamp) {
  const PrivateLeaf old(*path.buffer);
  const std::size_t place = old.lower_bound(entry.key);
  const std::size_t added = old.has(place, entry.key) ? 0 : 1;
  const std::size_t count = old.count() + added;
  const auto item = [&](std::size_t slot) {
    const std::size_t from = slot < place ? slot : slot - added;
    return slot == place ? std::pair(entry, stamp) : std::pair(old.entry(from), old.stamp(from));
  };
  const auto leaf_of = [&](std::size_t first, std::size_t end) {
    std::shared_ptr<PrivateBuffer> buffer = PrivateLeafWriter::empty_buffer();
    for (std::size_t slot = first; slot < end; ++slot) {
      const auto [moved, its_stamp] = item(slot);
      const bool fits = PrivateLeafWriter(*buffer).insert(slot - first, moved, its_stamp);
      CHECK(fits, "half of a private leaf does not fit a page");
    }
    return buffer;
  };
  const auto bytes_at = [&](std::size_t slot) { return PrivateLeaf::bytes_for(item(slot).first); };
  std::size_t bytes = 0;
  for (std::size_t slot = 0; slot < count; ++slot) {
    bytes += bytes_at(slot);
  }
  std::size_t kept = count;
  const bool splits = bytes > PrivateBuffer::kBytes / 8 * 7;
  const bool appends = splits && place == old.count();
  if (appends) {
    kept = place;
  } else if (splits) {
    kept = 0;
    for (std::size_t left = 0; 2 * left + bytes_at(kept) < bytes; ++kept) {
      left += bytes_at(kept);
    }
  }
  Child sibling;
  if (splits) {
    sibling = {std::string(item(kept).first.key),
               std::make_shared<Node>(pages, leaf_of(kept, count))};
  }
  if (!appends) {
    *path.buffer = *leaf_of(0, kept);
    path.recount();
  }
  if (splits) {
    add_sibling(path, std::move(sibling));
  }
}

void PrivateTree::add_sibling(const Path& path, Child sibling) {
  for (const auto& [node, child] : path.steps) {
    node->entries += sibling.node->entries;
  }
  for (const auto& [node, child] : path.steps | std::views::reverse) {
    std::vector<Child>& children = node->children;
    children.insert(children.begin() + child + 1, std::move(sibling));
    if (children.size() <= kMostPrivateChildren) {
      return;
    }
    sibling = Node::above(std::span(children).subspan(kMostPrivateChildren / 2));
    children.resize(kMostPrivateChildren / 2);
    node->entries -= sibling.node->entries;
  }
  std::array<Child, 2> both{Child{{}, root_}, std::move(sibling)};
  root_ = std::make_shared<Node>(both);
}

// A node goes when it is empty. Thin ones are not merged.
void PrivateTree::erase(PrivatePages& pages, std::string_view key) {
  const Path path = own_path_to(pages, key);
  PrivateLeafWriter leaf(*path.buffer);
  leaf.erase(leaf.lower_bound(key));
  path.recount();
  if (root_->entries == 0) {
    root_.reset();
    return;
  }
  for (const auto& [node, child] : path.steps) {
    if (node->children[child].node->entries == 0) {
      node->children.erase(node->children.begin() + child);
      return;
    }
  }
}

}  // namespace baton::txn

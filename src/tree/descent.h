// Finding a node from the root, without writing to shared memory.
//
// A parent is validated after its child's guard is taken, so the child was the right page at that
// moment, and it still is for as long as its own guard is valid. There are no sibling links: the
// only way to a neighbour is another descent, to one of the fences.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "tree/forest.h"
#include "tree/leaf.h"
#include "tree/node.h"
#include "tree/stamp.h"

namespace baton::tree {

class RowLoans;

struct Target {
  enum class Side { kAt, kJustBefore, kPastAll };

  std::string_view key;
  Side side = Side::kAt;

  // In an inner node, the child that covers the target. In a leaf, the first slot at or after it.
  int slot_in(const NodeView& node) const;
};

struct Path {
  pages::ReadGuard node;
  std::optional<pages::ReadGuard> parent;
  int slot_in_parent = 0;
};

// The node at `level` that covers the target. None if the tree has been freed or is not that high.
std::optional<Path> descend(Forest& forest, TreeId tree, const Target& target, int level = 0);
// The same for a leaf. It may be packed (leaf.h), and so may its parent.
// With Scope::kEntry it may be only a part (leaf_part.h), which is good for that key alone.
enum class Scope : bool { kLeaf, kEntry };
std::optional<Path> descend_to_leaf(Forest& forest, TreeId tree, const Target& target,
                                    Scope scope = Scope::kLeaf);

// The leaf that covered the key a moment ago, without reading it. None if the root is a leaf.
std::optional<PageId> guess_leaf(Forest& forest, TreeId tree, std::string_view key);
// The same with its parent, which may be packed. It is right while that guard is valid.
struct LeafInParent {
  PageId leaf;
  pages::ReadGuard parent;
};
std::optional<LeafInParent> find_in_parent(Forest& forest, TreeId tree, std::string_view key);

inline constexpr std::size_t kLookupsInFlight = 64;

// Finds each key's leaf and brings the entry towards the CPU, a step for all keys at a time so that
// their cache misses and disk reads overlap. A leaf that it would have had to try again for is left
// as none, and so is one whose entry `loans` has asked for, or with Scope::kEntry one that its
// filter can answer for. The others may be packed.
void find_leaves(Forest& forest, TreeId tree, std::span<const std::string_view> keys,
                 std::span<std::optional<pages::ReadGuard>> leaves, Scope scope = Scope::kLeaf,
                 RowLoans* loans = nullptr);

// Copies the key's newest version. A freed tree has no entries. A leaf that is not in the pool is
// read only if its filter cannot answer (absent_leaf.h).
bool read_entry(Forest& forest, TreeId tree, std::string_view key, Stamp& stamp,
                std::string& value);

// Copies the leaf that covers the target. The path's guard tells whether it has changed since.
std::optional<Path> copy_leaf(Forest& forest, TreeId tree, const Target& target, PageBuffer& copy,
                              const Need& need = {});

// Where the keys resume after the damaged node that covers `key`. None if it covers all the rest.
// Throws SqlError if that is the root.
std::optional<std::string> key_past_damage(Forest& forest, TreeId tree, std::string_view key);

struct SlotRange {
  int first;
  int end;
};

// If the range has only a few entries, all in one leaf, copies just those, as copy_entry_to() does.
// It passes over a packed leaf, of which copy_leaf() decodes no more than is needed.
std::optional<SlotRange> copy_short_range(Forest& forest, TreeId tree, const Need& need,
                                          PageBuffer& copy);

// A damaged page makes the next four less exact, and never makes them fail.

// About how many entries lie between two targets, tombstones included.
double estimate_between(Forest& forest, TreeId tree, const Target& lower, const Target& upper);

// About how many pages the tree has, from a bounded number of its inner nodes.
std::uint64_t estimate_pages(Forest& forest, TreeId tree);

// A key about that far through the tree, from 0 to 1. It need not be a live entry's.
std::string key_near(Forest& forest, TreeId tree, double fraction);
// Brings the paths to many such places into memory, a whole level at a time.
void fetch_near(Forest& forest, TreeId tree, std::span<const double> fractions);

// Rising keys, strictly inside the range, that cut it into at most `pieces` of about equal size.
std::vector<std::string> cut_range(Forest& forest, TreeId tree, std::string_view lower,
                                   std::optional<std::string_view> upper, std::size_t pieces);

}  // namespace baton::tree

// Checks a tree's structure while it is in use, without latches.
//
// A child is judged against its parent only if the parent has not changed since before the child
// was copied. So a split or merge meanwhile causes another look, and never a false report.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "tree/forest.h"
#include "tree/node.h"

namespace baton::tree {

using ReportDamage = absl::FunctionRef<void(std::string)>;

// Reports each node that is unreadable, malformed, marked free or not what its parent means, and
// skips what lies under it. The caller keeps the tree from being freed. Includes yield points.
void check_tree(Forest& forest, TreeId tree, ReportDamage report);

// The same for a range. `visit` gets a copy of each sound leaf, and those of its keys that are in
// the range and have not been visited. Leaves are read ahead, and do not stay in the cache.
using VisitLeaf = absl::FunctionRef<void(const PageBuffer&, const Fences&)>;
// Is told of each leaf that had to be read from this node's disk.
using OnLeafRead = absl::FunctionRef<void(PageId, bool is_sound)>;
void check_leaves(Forest& forest, TreeId tree, const Fences& range, ReportDamage report,
                  OnLeafRead on_read, VisitLeaf visit);

// From the inner nodes that are sound. It reads no leaf, unless the root is one.
struct Outline {
  std::uint64_t leaves = 0;
  std::vector<std::string> cuts;  // Rising, and at most a few thousand.
};
Outline outline_tree(Forest& forest, TreeId tree);

}  // namespace baton::tree

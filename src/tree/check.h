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

// The same for a range. `after` follows each few leaves, while they are still cached, with their
// keys and their number. The next few are read meanwhile.
using AfterLeaves = absl::FunctionRef<void(const Fences&, std::size_t)>;
// Is told of each leaf that had to be read from this node's disk.
using OnLeafRead = absl::FunctionRef<void(PageId, bool is_sound)>;
void check_leaves(Forest& forest, TreeId tree, const Fences& range, ReportDamage report,
                  OnLeafRead on_read, AfterLeaves after);

// From the inner nodes that are sound. It reads no leaf, unless the root is one.
struct Outline {
  std::uint64_t leaves = 0;
  std::vector<std::string> cuts;  // Rising, and at most a few thousand.
};
Outline outline_tree(Forest& forest, TreeId tree);

}  // namespace baton::tree

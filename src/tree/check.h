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

// The same for the first few leaves of a range, so that they are still cached afterwards.
struct CheckedLeaves {
  std::size_t count = 0;
  std::optional<std::string> end;  // Of their keys, unless that is the range's.
};
CheckedLeaves check_some_leaves(Forest& forest, TreeId tree, const Fences& range,
                                ReportDamage report);

// From the inner nodes that are sound. It reads no leaf, unless the root is one.
struct Outline {
  std::uint64_t leaves = 0;
  std::vector<std::string> cuts;  // Rising, and at most a few thousand.
};
Outline outline_tree(Forest& forest, TreeId tree);

}  // namespace baton::tree

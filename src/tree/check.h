// Checks a tree's structure while it is in use, without latches.
//
// A child is judged against its parent only if the parent has not changed since before the child
// was copied. So a split or merge meanwhile causes another look, and never a false report.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>

#include "tree/forest.h"

namespace baton::tree {

using ReportDamage = absl::FunctionRef<void(std::string)>;

// Reports each node that is unreadable, malformed, marked free or not what its parent means, and
// skips what lies under it. The caller keeps the tree from being freed. Includes yield points.
void check_tree(Forest& forest, TreeId tree, ReportDamage report);

}  // namespace baton::tree

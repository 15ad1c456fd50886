// Gets rid of damaged pages that no tree has, which would otherwise fail every backup. A drop
// cannot find the pages under a damaged inner node, and a page can go bad after it was freed.
//
// Invariant: a page goes only if it was damaged before all trees were listed, every inner node of
// those could be read, and none of them names it. A damaged page cannot move to another tree or to
// other keys, so a walk in key order cannot miss it.
#pragma once

#include <absl/functional/function_ref.h>

#include "txn/store.h"

namespace baton::catalog {

// Returns whether there were any, which only a primary can say. It blocks, reads all inner nodes
// twice, and calls `is_at_work` often.
bool discard_stray_damage(txn::Store& store, absl::FunctionRef<void()> is_at_work);

}  // namespace baton::catalog

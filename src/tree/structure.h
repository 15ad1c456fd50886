// Splits, merges and root changes. Each is one PageChange.
//
// None waits for a tree page's latch while it holds another: it upgrades its guards, and starts
// again if that fails. A root never moves, so it grows by handing its contents to a new child.
#pragma once

#include <cstddef>
#include <string_view>

#include "tree/forest.h"
#include "tree/node.h"
#include "tree/page_change.h"

namespace baton::tree {

// Splits the node that covers `key` if it has less than `bytes` free. The caller holds no latch,
// and checks again afterwards.
void make_room(Forest& forest, TreeId tree, std::string_view key, std::size_t bytes, int level = 0);

// Merges the leaf that covers `key` with a neighbour if it is thin, and so on up the tree. A leaf
// whose entries have shrunk for good is thin whenever it and a neighbour fit in one.
enum class Thin : bool { kIfMostlyEmpty, kIfBothFit };
void merge_if_thin(Forest& forest, TreeId tree, std::string_view key,
                   Thin thin = Thin::kIfMostlyEmpty);

// Adds a leaf after the one that covers its lower fence, which must lie above every key in that
// one.
void append_leaf(Forest& forest, TreeId tree, const NodeView& leaf);
// Gives `next` an empty leaf, if its own still ends with `last` and has room for the fence.
void start_leaf_between(Forest& forest, TreeId tree, std::string_view last, std::string_view next);

// Makes the page the root of an empty tree.
TreeId plant(PageChange& change, PageChange::Page root);

// Frees the pages of a tree that nothing can reach any more, except its root, and takes them from
// `allowance`. Returns false if it stopped because that ran out. Then, or after a crash, it can be
// run again, and meanwhile descents find no such tree.
bool free_below_root(Forest& forest, TreeId tree, std::int64_t& allowance);

}  // namespace baton::tree

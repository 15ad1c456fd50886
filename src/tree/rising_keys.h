// Gets leaves ready for many changes that will be made one by one, in the order of their keys.
#pragma once

#include <span>
#include <string_view>

#include "tree/forest.h"

namespace baton::tree {

// Reads together the leaves of the first of the keys, and unpacks those that have many. Returns
// for how many keys, which is at least one if there are any. It only fills the cache.
std::size_t prepare_leaves(Forest& forest, TreeId tree, std::span<const std::string_view> rising);

}  // namespace baton::tree

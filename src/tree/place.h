// Roughly where in its tree a key lies, for keeping the old versions of neighbouring keys together.
#pragma once

#include <string_view>

#include "tree/forest.h"

namespace baton::tree {

// Which of `places` equal stretches of the tree has the key. It reads only inner nodes that are in
// memory and never waits, so the caller may hold the key's leaf. The answer is only a hint.
unsigned place_of(Forest& forest, TreeId tree, std::string_view key, unsigned places);

}  // namespace baton::tree

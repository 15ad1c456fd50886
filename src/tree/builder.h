#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "tree/forest.h"
#include "tree/node.h"

namespace baton::tree {

// Fills an empty tree that nobody else can reach yet, a whole leaf at a time. The entries have no
// writer and no versions, so every snapshot sees them. The tree is valid after each step.
class Builder {
 public:
  Builder(Forest& forest, TreeId tree);

  // Keys must rise strictly.
  void add(std::string_view key, std::string_view value);
  void finish();

 private:
  Forest& forest_;
  TreeId tree_;
  // What the tree's last leaf, which is empty, is yet to be given.
  std::string run_;
  int count_ = 0;
  std::size_t free_bytes_;
  std::string last_key_;
};

}  // namespace baton::tree

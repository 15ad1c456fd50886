#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "tree/forest.h"
#include "tree/node.h"

namespace baton::tree {

// Cuts an empty leaf in two. The new one's upper fence is the old one's.
void add_empty_leaf(Forest& forest, TreeId tree, const Fences& fences);

// Fills a range of a tree that no reader can reach yet, a whole leaf at a time. The entries have no
// writer and no versions, so every snapshot sees them. The tree is valid after each step.
class Builder {
 public:
  // `range` is the fences of an empty leaf, and must outlive it.
  Builder(Forest& forest, TreeId tree, Fences range, bool keeps_packed = false);
  Builder(const Builder&) = delete;
  Builder& operator=(const Builder&) = delete;

  // Whether nothing has been added yet, or the last entry began a leaf.
  bool is_between_leaves() const { return count_ <= 1; }
  // Keys must rise strictly.
  void add(std::string_view key, std::string_view value);
  void finish();

 private:
  Forest& forest_;
  TreeId tree_;
  bool keeps_packed_;
  std::optional<std::string_view> upper_;
  // What the range's last leaf, which is empty, is yet to be given.
  PageBuffer run_;  // As add_to_run() would make it. An entry is shorter here than in a leaf.
  char* run_end_ = run_.bytes;
  int count_ = 0;
  std::size_t free_bytes_;
  std::string_view last_key_;  // In the run, or else the lower fence.
};

}  // namespace baton::tree

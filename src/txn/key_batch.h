// Keys that versions name, gathered so that cleanup or a rollback can go through each tree in leaf
// order. A leaf is then read and changed once for all of its keys, and many leaves are on their way
// from the disk together. Not thread-safe.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <span>
#include <string_view>
#include <vector>

#include "base/arena.h"
#include "tree/forest.h"

namespace baton::txn {

class KeyBatch {
 public:
  struct Item {
    std::string_view key;
    std::uint32_t number;  // How many were added before it. Equal keys stay in that order.
  };

  // Only while nothing has been visited. Copies the key.
  void add(TreeId tree, std::string_view key);
  bool empty() const { return trees_.empty(); }
  std::size_t bytes() const { return bytes_; }

  // Gets all of one tree's items that are left. It deals with the first, and with any others in the
  // same leaf, and returns how many.
  using Visit = absl::FunctionRef<std::size_t(TreeId, std::span<const Item>)>;
  // Fetches the next several leaves and visits their items. The batch ends up empty. If this
  // throws, the next call goes on from the visit that failed.
  void visit_some(tree::Forest& forest, Visit visit);

 private:
  std::size_t fetch_leaves(tree::Forest& forest, TreeId tree, std::span<const Item> items) const;

  Arena keys_;
  absl::btree_map<TreeId, std::vector<Item>> trees_;
  std::uint32_t added_ = 0;
  std::size_t bytes_ = 0;
  // Of the first tree.
  std::size_t visited_ = 0;
  std::size_t items_in_leaf_ = 1;  // Lately.
};

}  // namespace baton::txn

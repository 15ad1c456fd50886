// Undoes changes a leaf at a time, with one log record for each leaf. Not thread-safe.
//
// A change is undone only if it is its entry's newest, so undoing it twice does nothing.
#pragma once

#include <functional>
#include <vector>

#include "txn/key_batch.h"

namespace baton::txn {

class UndoBatch {
 public:
  // Asked under the leaf's latch, about a stamp whose change is about to be undone.
  using MayUndo = std::function<bool(const tree::Stamp&)>;

  // Without `may_undo`, the writer must make no change meanwhile.
  UndoBatch(tree::Forest& forest, TxnId writer, MayUndo may_undo = {})
      : forest_(forest), writer_(writer), may_undo_(std::move(may_undo)) {}

  // Takes one of the writer's versions, as it is stored. An entry's must come newest first.
  void add(std::string_view version, tree::VersionAddress address);
  // The same for an insert, which needs no version to be undone.
  void add_insert(TreeId tree, std::string_view key) { add_change(tree, key, {}); }
  std::size_t bytes() const { return keys_.bytes() + bytes_; }

  // Undoes all that was added. If any of those entries is left with an update or delete of the
  // writer's, returns the versions that would undo those.
  std::vector<tree::VersionAddress> undo();

 private:
  struct Change {
    std::string_view version;      // Empty for an insert.
    tree::VersionAddress address;  // Where the stamp that it made points.
  };

  class LeafEditor;

  void add_change(TreeId tree, std::string_view key, const Change& change);
  std::size_t undo_in_leaf(TreeId tree, std::span<const KeyBatch::Item> items);
  std::optional<tree::Stamp> undo_change(LeafEditor& editor, const KeyBatch::Item& item);

  tree::Forest& forest_;
  const TxnId writer_;
  const MayUndo may_undo_;
  KeyBatch keys_;
  Arena versions_;
  std::vector<Change> changes_;  // By the numbers of their keys.
  std::size_t bytes_ = 0;
  std::optional<std::size_t> room_;  // That the next entry's old value was found to need.
  std::vector<tree::VersionAddress> left_;
  std::string value_;
  std::string payload_;
};

}  // namespace baton::txn

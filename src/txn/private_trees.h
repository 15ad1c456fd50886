// A session's private trees, which hold its temporary tables. They follow its transactions and
// savepoints, write no log, and so work on a replica too. SeenPrivateTree reads them, and
// PrivateRowAccess changes them. Not thread-safe, except for reading.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string>

#include "txn/private_tree.h"
#include "txn/view.h"

namespace baton::txn {

// All of them at one moment. Views and savepoints hold one, and a change copies it first if so.
struct PrivateState {
  struct Tree {
    PrivateTree entries;
    // An erased entry leaves no stamp, and is put down to `last_erase`. Where that could mislead a
    // running statement, its key and stamp are in `erased` until the transaction ends.
    PrivateStamp last_erase = 0;
    std::weak_ptr<const void> last_eraser;
    PrivateTree erased;
  };

  absl::flat_hash_map<TreeId, Tree> trees;
  std::shared_ptr<const void> shapes;  // What the catalog says of them.
};

class PrivateTrees {
 public:
  explicit PrivateTrees(std::unique_ptr<PrivateSpace> space) : pages_(std::move(space)) {}

  PrivatePages& pages() { return pages_; }

  PrivateStatePtr mark() const { return newest_; }
  // No mark stands for the transaction's start.
  void rollback_to(const PrivateStatePtr& mark);
  bool has_changes() const { return newest_ != committed_; }
  void commit();

  const std::shared_ptr<const void>& shapes() const { return newest_->shapes; }
  void set_shapes(std::shared_ptr<const void> shapes) { own_state().shapes = std::move(shapes); }

  TreeId create();
  void replace(TreeId tree, PrivateTree entries) { own_tree(tree).entries = std::move(entries); }
  void drop(TreeId tree) { own_state().trees.erase(tree); }

  // For a view that will read none of them. Its statement's changes then need no copies.
  static void let_go(View& view) { view.private_state_.reset(); }

  // These are as TreeView's and Transaction's.
  const PrivateTree& seen_by(const View& view, TreeId tree) const;
  bool has_changed(const View& view, TreeId tree, std::string_view key) const;
  bool has_later_change(const View& view, TreeId tree, std::string_view key) const;
  bool has_written(TreeId tree, std::string_view key) const;
  std::size_t insert_run(const View& view, TreeId tree, std::span<const Entry> rising);
  Outcome lock(const View& view, TreeId tree, std::string_view key, Basis basis,
               std::string* value) const;
  Outcome update(const View& view, TreeId tree, const Entry& entry, Basis basis);
  Outcome erase(const View& view, TreeId tree, std::string_view key, Basis basis);

 private:
  PrivateStamp stamp_of(const View& view) const { return transaction_ | view.statement_; }
  const PrivateState::Tree& newest(TreeId tree) const;
  PrivateState& own_state();
  PrivateState::Tree& own_tree(TreeId tree);

  PrivatePages pages_;
  PrivateStatePtr newest_ = std::make_shared<PrivateState>();
  PrivateStatePtr committed_ = newest_;
  PrivateStamp transaction_ = 0;
  bool keeps_erased_keys_ = false;
};

}  // namespace baton::txn

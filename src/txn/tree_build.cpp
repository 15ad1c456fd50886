#include "txn/tree_build.h"

#include "tree/builder.h"
#include "txn/core.h"
#include "txn/private_trees.h"
#include "txn/row_access.h"
#include "txn/store.h"
#include "txn/write_room.h"

namespace baton::txn {

TreeBuild::TreeBuild(Transaction& transaction, std::vector<std::string> cuts, TreeKind kind)
    : transaction_(transaction),
      core_(transaction.store().core()),
      tree_(transaction.create_tree(kind)),
      writer_(transaction.id()) {
  if (is_private(tree_)) {
    private_runs_.emplace_back(transaction.private_trees().pages());
  }
  for (std::string& cut : cuts) {
    add_cut(std::move(cut));
  }
}

void TreeBuild::add_cut(std::string cut) {
  if (is_private(tree_)) {
    private_runs_.emplace_back(transaction_.private_trees().pages());
  } else {
    tree::add_empty_leaf(core_.forest, tree_, {cut});
  }
  cuts_.push_back(std::move(cut));
}

void TreeBuild::fill(std::size_t range, absl::FunctionRef<std::optional<Entry>()> next) {
  if (is_private(tree_)) {
    while (const std::optional<Entry> entry = next()) {
      check_private_sizes(*entry);
      private_runs_[range].add(*entry);
    }
    return;
  }
  tree::Builder builder(
      core_.forest, tree_,
      {range > 0 ? cuts_[range - 1] : std::string_view(),
       range < cuts_.size() ? std::optional<std::string_view>(cuts_[range]) : std::nullopt},
      keeps_packed_);
  while (const std::optional<Entry> entry = next()) {
    RowAccess::check_sizes(entry->key, entry->value.size());
    if (builder.is_between_leaves()) {
      require_room(core_, tree_, writer_);
    }
    builder.add(entry->key, entry->value);
  }
  builder.finish();
}

TreeId TreeBuild::finish() {
  if (is_private(tree_)) {
    transaction_.private_trees().replace(tree_, PrivateTree(std::move(private_runs_)));
  }
  return tree_;
}

}  // namespace baton::txn

#include "txn/tree_build.h"

#include "tree/builder.h"
#include "txn/core.h"
#include "txn/row_access.h"
#include "txn/store.h"
#include "txn/write_room.h"

namespace baton::txn {

TreeBuild::TreeBuild(Transaction& transaction, std::vector<std::string> cuts)
    : core_(transaction.store().core()),
      tree_(transaction.create_tree()),
      writer_(transaction.id()),
      cuts_(std::move(cuts)) {
  for (const std::string& cut : cuts_) {
    tree::add_empty_leaf(core_.forest, tree_, {cut});
  }
}

void TreeBuild::fill(std::size_t range, absl::FunctionRef<std::optional<Entry>()> next) const {
  tree::Builder builder(
      core_.forest, tree_,
      {range > 0 ? cuts_[range - 1] : std::string_view(),
       range < cuts_.size() ? std::optional<std::string_view>(cuts_[range]) : std::nullopt});
  while (const std::optional<Entry> entry = next()) {
    RowAccess::check_sizes(entry->key, entry->value.size());
    if (builder.is_between_leaves()) {
      require_room(core_, tree_, writer_);
    }
    builder.add(entry->key, entry->value);
  }
  builder.finish();
}

}  // namespace baton::txn

#include "tree/builder.h"

#include "base/check.h"
#include "runtime/task.h"
#include "tree/page_change.h"
#include "tree/structure.h"

namespace baton::tree {

Builder::Builder(Forest& forest, TreeId tree) : forest_(forest), tree_(tree) {
  leaf_.reset(tree, 0, {});
}

void Builder::add(std::string_view key, std::string_view value) {
  make_payload({}, value, payload_);
  if (leaf_.count() > 0) {
    const std::string_view last = leaf_.key(leaf_.count() - 1);
    CHECK(last < key, "a tree is built from keys out of order");
    // What is left holds the upper fence, and later inserts.
    if (leaf_.free_bytes() < NodeView::entry_bytes(key.size(), payload_.size()) + kMaxKeyBytes) {
      finish();
      leaf_.reset(tree_, 0, {separator_between(last, key)});
      runtime::yield_point();
    }
  }
  leaf_.insert(leaf_.count(), key, payload_);
}

void Builder::finish() {
  if (!leaf_.fences().lower.empty()) {
    append_leaf(forest_, tree_, leaf_);
    return;
  }
  PageChange change(forest_);
  change.set_node(change.latch(root_of(tree_)), leaf_);
  change.commit();
}

}  // namespace baton::tree

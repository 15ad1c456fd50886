#include "tree/inner_warmer.h"

#include "tree/descent.h"

namespace baton::tree {

void InnerWarmer::follow(TreeId tree, std::string_view key) {
  if (pool_.holdings().keeping() != pages::Keeping::kEverything) {
    return;
  }
  for (PageId id = root_of(tree);;) {
    const std::optional<pages::ReadGuard> page = pool_.read_if_cached(id, pages::Form::kAny);
    if (!page) {
      wanted_.push_back(id);
      break;
    }
    const pages::RacyReads racy;
    const NodeView node(page->data());
    if (page->is_packed() || node.tree() != tree || node.level() <= 1) {
      break;
    }
    id = node.child(Target{key}.slot_in(node));
    if (!page->valid()) {
      break;
    }
  }
  if (writes_ % kWritesInBatch == 0) {
    pool_.wait(reads_, runtime::Interruptible::kNo);
    reads_ = pool_.start_fetching(wanted_);
    wanted_.clear();
  }
}

}  // namespace baton::tree

#include "tree/absent_leaf.h"

#include "base/schedule_point.h"

namespace baton::tree {

using pages::KeyFilters;

std::optional<LeafInParent> find_absent_leaf(Forest& forest, TreeId tree, std::string_view key) {
  const std::optional<LeafInParent> found =
      may_have_filters(forest) ? find_in_parent(forest, tree, key) : std::nullopt;
  return found && !forest.pool.is_cached(found->leaf) ? found : std::nullopt;
}

std::optional<bool> read_without_leaf(Forest& forest, const LeafInParent& found,
                                      std::string_view key, Stamp& stamp, std::string& value) {
  thread_local std::string change;
  schedule_point("absent_leaf.before_filter");
  const KeyFilters::Answer answer = forest.pool.filters().ask(found.leaf, key, change);
  if (answer == KeyFilters::Answer::kPerhaps) {
    return std::nullopt;
  }
  const pages::RacyReads racy;
  const TreeId tree = NodeView(found.parent.data()).tree();
  if (!found.parent.valid()) {
    return std::nullopt;
  }
  if (answer == KeyFilters::Answer::kAbsent) {
    note_spared_read(forest, tree);
    return false;
  }
  const LeafChange insert = LeafChange::decode(change);
  stamp = insert.stamp;
  value = insert.bytes;
  return true;
}

bool can_answer(const Forest& forest, PageId leaf, std::string_view key) {
  thread_local std::string unused;
  return forest.pool.filters().ask(leaf, key, unused) != KeyFilters::Answer::kPerhaps;
}

void note_spared_read(Forest& forest, TreeId tree) {
  forest.pool.note_spared_read();
  forest.pool.filters().credit(tree);
}

void note_read_for_key(Forest& forest, TreeId tree, const pages::ReadGuard& leaf,
                       std::string_view key) {
  if (!forest.pool.filters().is_in_use()) {
    return;
  }
  thread_local std::string unused;
  const pages::RacyReads racy;
  const NodeView node(leaf.data());
  if (Stamp stamp; node.tree() == tree && node.is_leaf() && leaf.valid() &&
                   copy_entry(leaf, key, stamp, unused) == Lookup::kAbsent) {
    forest.pool.filters().credit(tree);
  }
}

}  // namespace baton::tree

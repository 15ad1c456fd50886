#include "tree/unread_leaf.h"

#include "base/schedule_point.h"
#include "tree/absent_leaf.h"
#include "tree/descent.h"
#include "tree/write_record.h"

namespace baton::tree {
namespace {

std::size_t room_for(const Entry& entry) {
  return NodeView::entry_bytes(entry.key.size(), payload_bytes(entry.value.size()));
}

}  // namespace

std::optional<UnreadLeaf> UnreadLeaf::reserve(Forest& forest, const LeafInParent& found,
                                              const Entry& entry) {
  if (forest.pool.room_if_absent(found.leaf) < room_for(entry)) {
    return std::nullopt;
  }
  std::optional<pages::WriteGuard> parent = found.parent.try_upgrade();
  auto reservation =
      parent ? forest.pool.reserve_unread(found.leaf, room_for(entry), forest.log.saved())
             : nullptr;
  if (!reservation) {
    return std::nullopt;
  }
  return UnreadLeaf(forest, std::move(*parent), found.leaf, std::move(reservation), entry);
}

std::optional<UnreadLeaf> UnreadLeaf::find(Forest& forest, TreeId tree, const Entry& entry) {
  const std::optional<LeafInParent> found =
      forest.pool.has_evicted() ? find_in_parent(forest, tree, entry.key) : std::nullopt;
  return found ? reserve(forest, *found, entry) : std::nullopt;
}

// Only the second question counts. Before the reservation, another writer could load the leaf,
// insert the key and see the leaf evicted, all without touching the parent.
std::optional<UnreadLeaf> UnreadLeaf::find_if_lacking(Forest& forest, TreeId tree,
                                                      const Entry& entry, bool& needs_read) {
  const std::optional<LeafInParent> found = find_absent_leaf(forest, tree, entry.key);
  needs_read = found.has_value();
  const pages::KeyFilters& filters = forest.pool.filters();
  if (!found || !filters.lacks(found->leaf, entry.key)) {
    return std::nullopt;
  }
  schedule_point("unread_leaf.filtered");
  std::optional<UnreadLeaf> leaf = reserve(forest, *found, entry);
  if (!leaf || !filters.lacks(found->leaf, entry.key)) {
    return std::nullopt;
  }
  note_spared_read(forest, tree);
  return leaf;
}

void UnreadLeaf::insert(const Stamp& stamp, WriteContext& context,
                        LatchedEntry::OnAddress on_address) && {
  const pages::WriteGuard parent = std::move(parent_);
  WriteRecord record{
      .leaf = leaf_, .slot = LeafChange::kSlotOfKey, .stamp = stamp, .change = entry_.value};
  record.version.writer = stamp.writer;
  record.version.tree = NodeView(parent.data()).tree();
  record.version.key = entry_.key;
  const Lsn position = record.append(*forest_, context, on_address);
  schedule_point("unread_leaf.logged");
  context.change.clear();
  record.leaf_change().encode(context.change);
  forest_->pool.change_unread(leaf_, std::move(reservation_), position, context.change);
  schedule_point("unread_leaf.held");
  record.forget_outdated(*forest_);
}

}  // namespace baton::tree

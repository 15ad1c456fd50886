// What can be known of one key while its leaf is not in the pool, from the leaf's filter
// (pages/key_filters.h): that it has no entry, or that it has only just been inserted.
//
// The filter speaks for a page. The parent's guard, validated afterwards, shows that the page was
// the key's leaf at that moment, and that no unread insert was under way.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "tree/descent.h"

namespace baton::tree {

inline bool may_have_filters(const Forest& forest) {
  return forest.pool.has_evicted() && forest.pool.filters().is_in_use();
}

// The key's leaf, if that is not in the pool and this node makes filters.
std::optional<LeafInParent> find_absent_leaf(Forest& forest, TreeId tree, std::string_view key);

// As read_entry(), or none if the leaf has to be read. Never waits.
std::optional<bool> read_without_leaf(Forest& forest, const LeafInParent& found,
                                      std::string_view key, Stamp& stamp, std::string& value);
// Whether that would have answered a moment ago.
bool can_answer(const Forest& forest, PageId leaf, std::string_view key);

// These two earn the tree its filters. Call this one if a filter has answered.
void note_spared_read(Forest& forest, TreeId tree);
// Call this one if the leaf had to be read for that key alone. The guard may be stale.
void note_read_for_key(Forest& forest, TreeId tree, const pages::ReadGuard& leaf,
                       std::string_view key);

}  // namespace baton::tree

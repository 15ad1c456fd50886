// Inserts a key into a leaf that is not in the pool, and does not read it.
//
// Every writer reaches a leaf through its parent, so the parent's latch stands in for the leaf's.
// The record names no slot, and replaces any entry that has the key.
#pragma once

#include <optional>

#include "tree/latched_entry.h"

namespace baton::tree {

class UnreadLeaf {
 public:
  // For a key that the caller knows to be unused. None if the leaf is cached or may lack room, or
  // its parent is busy.
  static std::optional<UnreadLeaf> find(Forest& forest, TreeId tree, const Entry& entry);
  // For any key. As that, and none unless the leaf's filter proves that the key has no entry, which
  // stays so while the result lives. `needs_read` is set if the leaf is not cached.
  static std::optional<UnreadLeaf> find_if_lacking(Forest& forest, TreeId tree, const Entry& entry,
                                                   bool& needs_read);

  void insert(const Stamp& stamp, WriteContext& context, LatchedEntry::OnAddress on_address) &&;

 private:
  static std::optional<UnreadLeaf> reserve(Forest& forest, const LeafInParent& found,
                                           const Entry& entry);

  UnreadLeaf(Forest& forest, pages::WriteGuard parent, PageId leaf,
             pages::AbsentSpace::Reservation reservation, const Entry& entry)
      : forest_(&forest),
        parent_(std::move(parent)),
        leaf_(leaf),
        reservation_(std::move(reservation)),
        entry_(entry) {}

  Forest* forest_;
  pages::WriteGuard parent_;
  PageId leaf_;
  pages::AbsentSpace::Reservation reservation_;
  Entry entry_;
};

}  // namespace baton::tree

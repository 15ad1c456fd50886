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
  // None if the leaf is cached or may lack room, or its parent is busy.
  static std::optional<UnreadLeaf> find(Forest& forest, TreeId tree, const Entry& entry);

  void insert(const Stamp& stamp, WriteContext& context, LatchedEntry::OnAddress on_address) &&;

 private:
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

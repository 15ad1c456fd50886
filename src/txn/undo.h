// Rollback restores entries from the version store by ordinary logged changes. Undoing a change
// twice does nothing the second time, so a rollback that a crash cut short is simply run again.
#pragma once

#include <array>
#include <vector>

#include "tree/forest.h"

namespace baton::txn {

// Where one transaction's versions are.
class UndoList {
 public:
  using Shelf = tree::VersionStore::Shelf;
  // The last version on each shelf.
  using Mark = std::array<tree::VersionAddress, tree::VersionStore::kShelves>;

  void add(Shelf shelf, tree::VersionAddress address);
  const Mark& mark() const { return last_; }
  void undo_after(tree::Forest& forest, TxnId writer, const Mark& kept);
  void clear();

 private:
  std::array<std::vector<tree::VersionPageNumber>, tree::VersionStore::kShelves> pages_;
  Mark last_{};
};

// For a transaction that has no list, and is undone whole: call with each page that may hold its
// versions, newest first.
void undo_page(tree::Forest& forest, TxnId writer, tree::VersionPageNumber page);

}  // namespace baton::txn

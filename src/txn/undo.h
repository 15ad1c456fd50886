// Rollback restores entries from the version store by ordinary logged changes. Undoing a change
// twice does nothing the second time, so a rollback that a crash cut short is simply run again.
#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <vector>

#include "tree/forest.h"

namespace baton::txn {

// The addresses past `kept`, up to `last`, at which a transaction's versions have been undone.
struct UndoneRange {
  tree::VersionAddress kept;
  tree::VersionAddress last;
};

// Where one transaction's versions are.
class UndoList {
 public:
  using Shelf = tree::VersionStore::Shelf;
  // The last version on each shelf.
  using Mark = std::array<tree::VersionAddress, tree::VersionStore::kShelves>;

  void add(Shelf shelf, tree::VersionAddress address);
  const Mark& mark() const { return last_; }
  // Throws SqlError if a page is not to be had, or if there is much to undo and `paused` is set.
  void undo_after(tree::Forest& forest, TxnId writer, const Mark& kept,
                  const std::atomic<bool>& paused);
  void clear();

 private:
  // On the recent and the lasting shelf, a transaction's addresses rise.
  std::array<std::vector<tree::VersionPageNumber>, raw(Shelf::kPlaced)> pages_;
  // Those that reach the page that the last rollback stopped in, in rising order.
  std::array<std::vector<UndoneRange>, raw(Shelf::kPlaced)> undone_;
  std::vector<tree::VersionAddress> placed_;
  Mark last_{};
};

// For a transaction that has no list, and is undone whole: call with each page that may hold its
// versions, newest first.
void undo_page(tree::Forest& forest, TxnId writer, tree::VersionPageNumber page);
// The same for one of its versions in such a page.
void undo_version(tree::Forest& forest, TxnId writer, const tree::VersionPage::Item& item);

// For whoever has met `stamp` on that entry and will not wait for its writer's rollback. Undoes
// that one change, if it is still there and `may_undo` says so under the latch. Returns false if
// its version is gone or damaged. Hold no latch.
bool undo_ahead(tree::Forest& forest, TreeId tree, std::string_view key, const tree::Stamp& stamp,
                const std::function<bool(const tree::Stamp&)>& may_undo);

}  // namespace baton::txn

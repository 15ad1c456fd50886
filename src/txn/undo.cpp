#include "txn/undo.h"

#include <ranges>

#include "base/error.h"
#include "base/schedule_point.h"
#include "runtime/task.h"
#include "tree/delta.h"
#include "tree/descent.h"
#include "tree/latched_entry.h"
#include "tree/structure.h"

namespace baton::txn {
namespace {

using tree::LatchedEntry;

void undo_one_key(tree::Forest& forest, const tree::Version& version,
                  tree::VersionAddress address) {
  const tree::VersionAddress made = version.replaced ? address : tree::VersionAddress{};
  tree::PageChange change(forest);
  // The first look finds how much room the old value needs.
  for (std::optional<std::size_t> room;;) {
    std::optional<LatchedEntry> entry = LatchedEntry::find(forest, version.tree, version.key, room);
    if (!entry || !entry->exists() || entry->stamp().writer != version.writer ||
        entry->stamp().previous != made) {
      return;
    }
    if (!version.replaced) {
      std::move(*entry).remove(change);
      change.commit();
      tree::merge_if_thin(forest, version.tree, version.key);
      return;
    }
    std::string value(entry->value());
    tree::apply_delta(version.delta, value);
    if (room || value.size() <= entry->value().size()) {
      tree::Stamp restored = *version.replaced;
      restored.base = version.is_base ? restored.base : entry->stamp().base;
      std::move(*entry).put(change, restored, value);
      change.commit();
      return;
    }
    room = value.size();
  }
}

void undo_change(tree::Forest& forest, const tree::Version& version, tree::VersionAddress address) {
  version.for_each_other_key([&](std::string_view key) {
    undo_one_key(forest, {.writer = version.writer, .tree = version.tree, .key = key}, address);
    runtime::yield_if_due();
  });
  undo_one_key(forest, version, address);
}

// Undoes every change that the version's writer made to its entry, back to any insert.
void undo_entry(tree::Forest& forest, const tree::Version& version) {
  tree::Stamp stamp;
  std::string buffer;
  while (tree::read_entry(forest, version.tree, version.key, stamp, buffer) &&
         stamp.writer == version.writer && stamp.previous != tree::VersionAddress{}) {
    undo_change(forest, forest.versions.read(stamp.previous, buffer).value(), stamp.previous);
  }
}

// Visits, newest first, the writer's versions that lie in the page after `kept`.
template <typename Undo>
void undo_each(tree::Forest& forest, TxnId writer, tree::VersionPageNumber page,
               tree::VersionAddress kept, const Undo& undo) {
  const tree::VersionPage versions = forest.versions.read_page(page);
  for (const tree::VersionPage::Item& item : versions.items | std::views::reverse) {
    if (item.address <= kept) {
      return;
    }
    const tree::Version version = tree::Version::decode(item.bytes);
    if (version.writer == writer) {
      undo(forest, version, item.address);
      schedule_point("undo.after_change");
      runtime::yield_if_due();
    }
  }
}

}  // namespace

void UndoList::add(Shelf shelf, tree::VersionAddress address) {
  last_[raw(shelf)] = address;
  if (shelf == Shelf::kPlaced) {
    placed_.push_back(address);
    return;
  }
  std::vector<tree::VersionPageNumber>& pages = pages_[raw(shelf)];
  if (const tree::VersionPageNumber page = tree::page_number_of(address);
      pages.empty() || pages.back() != page) {
    pages.push_back(page);
  }
}

void UndoList::undo_after(tree::Forest& forest, TxnId writer, const Mark& kept,
                          const std::atomic<bool>& paused) {
  constexpr int kPagesDespitePause = 2;
  int undone = 0;
  for (const Shelf shelf : {Shelf::kRecent, Shelf::kLasting}) {
    std::vector<tree::VersionPageNumber>& pages = pages_[raw(shelf)];
    const tree::VersionAddress last_kept = kept[raw(shelf)];
    for (; last_[raw(shelf)] > last_kept && !pages.empty(); pages.pop_back()) {
      if (++undone > kPagesDespitePause && paused) {
        throw SqlError(sqlstate::kAdminShutdown, "this node has stopped serving");
      }
      undo_each(forest, writer, pages.back(), last_kept, undo_change);
      if (last_kept != tree::VersionAddress{} && pages.back() == tree::page_number_of(last_kept)) {
        break;
      }
    }
  }
  for (std::string buffer; !placed_.empty() && placed_.back() != kept[raw(Shelf::kPlaced)];
       placed_.pop_back()) {
    undo_change(forest, forest.versions.read(placed_.back(), buffer).value(), placed_.back());
    schedule_point("undo.after_change");
    runtime::yield_if_due();
  }
  last_ = kept;
}

void UndoList::clear() {
  for (std::vector<tree::VersionPageNumber>& pages : pages_) {
    pages.clear();
  }
  placed_.clear();
  last_ = {};
}

// Page order does not say which of two versions on different shelves came first.
void undo_page(tree::Forest& forest, TxnId writer, tree::VersionPageNumber page) {
  undo_each(forest, writer, page, {},
            [](tree::Forest& trees, const tree::Version& version, tree::VersionAddress address) {
              version.replaced ? undo_entry(trees, version) : undo_change(trees, version, address);
            });
}

}  // namespace baton::txn

#include "txn/undo.h"

#include <algorithm>
#include <ranges>

#include "base/check.h"
#include "base/error.h"
#include "base/schedule_point.h"
#include "log/file_format.h"
#include "runtime/task.h"
#include "txn/undo_batch.h"

namespace baton::txn {
namespace {

// Going back over the work meets no more cold leaves than it did, so a batch need not be large.
constexpr std::size_t kBatchBytes = 256 << 10;

// Adds, newest first, the writer's versions that lie in the page after `kept`, but for the undone.
void add_page(tree::Forest& forest, TxnId writer, tree::VersionPageNumber page,
              tree::VersionAddress kept, std::span<const UndoneRange> undone, UndoBatch& batch) {
  const tree::VersionPage versions = forest.versions.read_page(page);
  for (const tree::VersionPage::Item& item : versions.items | std::views::reverse) {
    const auto range = std::ranges::lower_bound(undone, item.address, {}, &UndoneRange::last);
    const bool is_undone = range != undone.end() && range->kept < item.address;
    if (item.address > kept && !is_undone && tree::Version::decode(item.bytes).writer == writer) {
      batch.add(item.bytes, item.address);
    }
  }
  runtime::yield_if_due();
}

void add_version(tree::Forest& forest, tree::VersionAddress address, UndoBatch& batch) {
  std::string bytes;
  CHECK(forest.versions.read(address, bytes), "version {} is gone before its writer", raw(address));
  batch.add(bytes, address);
}

// Page order does not say which of two versions on different shelves came first, so each
// entry's chain is followed back to any insert.
void undo_chains(tree::Forest& forest, UndoBatch& batch) {
  for (auto left = batch.undo(); !left.empty(); left = batch.undo()) {
    for (const tree::VersionAddress address : left) {
      add_version(forest, address, batch);
    }
  }
}

void note_undone(std::vector<UndoneRange>& undone, UndoneRange range) {
  if (!undone.empty()) {
    range.last = std::max(range.last, undone.back().last);
  }
  std::erase_if(undone, [&](const UndoneRange& older) {
    return older.kept >= range.kept ||
           tree::page_number_of(older.last) < tree::page_number_of(range.kept);
  });
  undone.push_back(range);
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
  constexpr std::size_t kReadAheadPages = 16;
  if (last_ == kept) {
    return;
  }
  UndoBatch batch(forest, writer);
  const auto undo_if_due = [&] {
    if (batch.bytes() < kBatchBytes) {
      return;
    }
    if (paused) {
      throw SqlError(sqlstate::kAdminShutdown, "this node has stopped serving");
    }
    batch.undo();
  };
  for (const Shelf shelf : {Shelf::kRecent, Shelf::kLasting}) {
    std::vector<tree::VersionPageNumber>& pages = pages_[raw(shelf)];
    const tree::VersionAddress last_kept = kept[raw(shelf)];
    for (; last_[raw(shelf)] > last_kept && !pages.empty(); pages.pop_back()) {
      if (pages.size() % kReadAheadPages == 0) {
        forest.versions.fetch(std::span(pages).last(kReadAheadPages));
      }
      add_page(forest, writer, pages.back(), last_kept, undone_[raw(shelf)], batch);
      undo_if_due();
      if (last_kept != tree::VersionAddress{} && pages.back() == tree::page_number_of(last_kept)) {
        break;
      }
    }
  }
  for (; !placed_.empty() && placed_.back() != kept[raw(Shelf::kPlaced)]; placed_.pop_back()) {
    add_version(forest, placed_.back(), batch);
    undo_if_due();
  }
  batch.undo();
  for (std::size_t shelf = 0; shelf < undone_.size(); ++shelf) {
    if (last_[shelf] > kept[shelf]) {
      note_undone(undone_[shelf], {kept[shelf], last_[shelf]});
    }
  }
  last_ = kept;
}

void UndoList::clear() {
  for (std::vector<tree::VersionPageNumber>& pages : pages_) {
    pages.clear();
  }
  std::ranges::for_each(undone_, [](auto& ranges) { ranges.clear(); });
  placed_.clear();
  last_ = {};
}

void undo_page(tree::Forest& forest, TxnId writer, tree::VersionPageNumber page) {
  UndoBatch batch(forest, writer);
  add_page(forest, writer, page, {}, {}, batch);
  undo_chains(forest, batch);
}

void undo_version(tree::Forest& forest, TxnId writer, const tree::VersionPage::Item& item) {
  UndoBatch batch(forest, writer);
  batch.add(item.bytes, item.address);
  undo_chains(forest, batch);
}

bool undo_ahead(tree::Forest& forest, TreeId tree, std::string_view key, const tree::Stamp& stamp,
                const std::function<bool(const tree::Stamp&)>& may_undo) {
  UndoBatch batch(forest, stamp.writer, may_undo);
  if (stamp.previous == tree::VersionAddress{}) {
    batch.add_insert(tree, key);
  } else {
    std::string bytes;
    bool is_read = false;
    if (!log::is_undamaged(
            [&] { is_read = forest.versions.read(stamp.previous, bytes).has_value(); }) ||
        !is_read) {
      return false;
    }
    batch.add(bytes, stamp.previous);
  }
  schedule_point("undo.ahead");
  batch.undo();
  return true;
}

}  // namespace baton::txn

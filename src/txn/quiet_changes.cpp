#include "txn/quiet_changes.h"

#include <algorithm>
#include <memory>

#include "base/check.h"
#include "runtime/task.h"
#include "tree/structure.h"
#include "txn/core.h"
#include "txn/retention.h"
#include "txn/row_access.h"
#include "txn/seen_stored_tree.h"
#include "txn/write_room.h"

namespace baton::txn {

std::uint64_t room_for_chores(Store& store) { return room_for_chores(store.core()); }

Chore::~Chore() {
  if (has_begun_) {
    store_.core().participants.end_chore(table_);
  }
}

bool Chore::try_lock(Transaction& transaction) {
  has_begun_ = store_.core().participants.begin_chore(table_);
  return has_begun_ && transaction.lock_table(table_, TableLock::kWrite, WaitPolicy::kNoWait);
}

QuietChanges::QuietChanges(Transaction& transaction)
    : transaction_(transaction),
      core_(transaction.store().core()),
      floor_(core_.order.logged_floor()),
      stranded_(core_.order.published()->stranded) {}

TxnId QuietChanges::last_id() const { return core_.order.last_id(); }

bool QuietChanges::is_settled(const tree::Stamp& stamp) const {
  return !stamp.deleted() && stamp.writer < floor_ &&
         std::ranges::count(stranded_, stamp.writer) == 0;
}

tree::LatchedEntry QuietChanges::latch(const TreeView& tree, std::string_view key) const {
  runtime::yield_point();
  core_.forest.pool.room().await();
  auto entry = SeenStoredTree(tree).copy(
      [&](tree::Forest& forest, TreeId id) { return tree::LatchedEntry::find(forest, id, key); });
  CHECK(entry, "tree {} was freed while a snapshot needs it", raw(tree.id()));
  return *std::move(entry);
}

void QuietChanges::insert_absent(const TreeView& tree, std::span<const Entry> entries) {
  while (!entries.empty()) {
    require_room(core_, tree.id(), transaction_.id());
    RowAccess first(transaction_, tree.view(), tree.id(), entries.front().key);
    entries = entries.subspan(std::max<std::size_t>(first.insert_absent(entries), 1));
  }
}

// The leaf is logged whole, which packed is far shorter than its changes.
std::size_t QuietChanges::shrink_settled(const TreeView& tree,
                                         std::span<const Entry> entries) const {
  const auto buffer = std::make_unique_for_overwrite<tree::PageBuffer>();
  std::string payload;
  std::size_t changed = 0;
  while (!entries.empty()) {
    const std::string_view first_key = entries.front().key;
    const std::size_t changed_before = changed;
    {
      tree::LatchedEntry first = latch(tree, first_key);
      const std::size_t count = first.count_in_leaf(entries, &Entry::key);
      tree::PageChange change(core_.forest);
      const tree::PageChange::Page page = std::move(first).add_leaf_to(change);
      const tree::NodeView old = change.node(page);
      tree::Node leaf(buffer->bytes);
      leaf.reset(tree.id(), 0, old.fences());
      std::span<const Entry> left = std::exchange(entries, entries.subspan(count)).first(count);
      for (int slot = 0; slot < old.count(); ++slot) {
        left = {std::ranges::lower_bound(left, old.key(slot), {}, &Entry::key), left.end()};
        payload = old.payload(slot);
        if (const tree::Stamp stamp = tree::Stamp::of(payload);
            !left.empty() && left.front().key == old.key(slot) && is_settled(stamp)) {
          tree::make_payload(stamp, left.front().value, payload);
          CHECK(payload.size() <= old.payload(slot).size(), "a settled entry would grow");
          ++changed;
        }
        leaf.insert(slot, old.key(slot), payload);
      }
      if (changed != changed_before) {
        change.set_node(page, leaf);
        change.commit();
      }
    }
    if (changed != changed_before) {
      tree::merge_if_thin(core_.forest, tree.id(), first_key, tree::Thin::kIfBothFit);
    }
  }
  return changed;
}

bool QuietChanges::remove_settled(const TreeView& tree, std::string_view key) const {
  {
    tree::LatchedEntry entry = latch(tree, key);
    if (!entry.exists() || !is_settled(entry.stamp())) {
      return false;
    }
    tree::PageChange change(core_.forest);
    std::move(entry).remove(change);
    change.commit();
  }
  tree::merge_if_thin(core_.forest, tree.id(), key);
  return true;
}

}  // namespace baton::txn

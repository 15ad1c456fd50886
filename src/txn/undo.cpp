#include "txn/undo.h"

#include <ranges>

#include "base/schedule_point.h"
#include "runtime/task.h"
#include "tree/delta.h"
#include "tree/latched_entry.h"
#include "tree/structure.h"

namespace baton::txn {
namespace {

using tree::LatchedEntry;

void undo_change(tree::Forest& forest, const tree::Version& version, tree::VersionAddress address) {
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
      std::move(*entry).put(change, *version.replaced, value);
      change.commit();
      return;
    }
    room = value.size();
  }
}

}  // namespace

void undo_page(tree::Forest& forest, TxnId writer, tree::VersionPageNumber page,
               tree::VersionAddress kept) {
  const tree::VersionPage versions = forest.versions.read_page(page);
  for (const tree::VersionPage::Item& item : versions.items | std::views::reverse) {
    if (item.address <= kept) {
      return;
    }
    const tree::Version version = tree::Version::decode(item.bytes);
    if (version.writer == writer) {
      undo_change(forest, version, item.address);
      schedule_point("undo.after_change");
      runtime::yield_if_due();
    }
  }
}

}  // namespace baton::txn

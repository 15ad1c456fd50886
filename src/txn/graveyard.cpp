#include "txn/graveyard.h"

#include "base/schedule_point.h"
#include "log/file_format.h"
#include "tree/descent.h"
#include "tree/latched_entry.h"
#include "tree/page_map.h"
#include "tree/structure.h"
#include "txn/types.h"
#include "txn/undo_debts.h"

namespace baton::txn {
namespace {

using tree::LatchedEntry;

// It points into a copy of its leaf, which lasts for the visit.
struct Grave {
  std::string_view key;
  TreeId tree;
  std::uint64_t bytes;
  // If the tree is kCounterTree, only this key of it goes, or if it is empty the writer's debts.
  std::string_view counter;
};

TxnId writer_of(const Grave& grave) {
  return TxnId{__builtin_bswap64(load<std::uint64_t>(grave.key.data()))};
}

enum class Graves : bool { kLive, kAll };

// `visit` may remove its grave, and returns whether to go on. Returns whether it always did.
bool visit_graves_below(tree::Forest& forest, TxnId floor, Graves which,
                        absl::FunctionRef<bool(const Grave&)> visit) {
  const std::string end = grave_key(floor, 0);
  const auto copy = std::make_unique<tree::PageBuffer>();
  const tree::NodeView leaf(copy->bytes);
  for (std::string from; from < end && tree::copy_leaf(forest, kGraveyardTree, {from}, *copy);
       from = leaf.fences().upper.value_or(end)) {
    for (int slot = leaf.lower_bound(from); slot < leaf.count() && leaf.key(slot) < end; ++slot) {
      const std::string_view payload = leaf.payload(slot);
      if (which == Graves::kAll || !tree::Stamp::of(payload).deleted()) {
        ByteReader value(tree::value_of(payload));
        if (!visit({leaf.key(slot), value.fixed<TreeId>(), value.fixed<std::uint64_t>(),
                    value.rest()})) {
          return false;
        }
      }
    }
  }
  return true;
}

}  // namespace

std::string grave_key(TxnId writer, std::uint64_t serial) {
  std::string key;
  ByteWriter(key).fixed(__builtin_bswap64(raw(writer))).fixed(__builtin_bswap64(serial));
  return key;
}

std::string grave_value(TreeId tree, std::uint64_t bytes) {
  std::string value;
  ByteWriter(value).fixed(tree).fixed(bytes);
  return value;
}

TreeId plant_with_grave(tree::Forest& forest, TxnId writer, std::string_view key) {
  return tree::with_maps(forest, [&] {
    LatchedEntry grave =
        *LatchedEntry::find(forest, kGraveyardTree, key, grave_value({}, 0).size());
    tree::PageChange change(forest);
    const TreeId planted = tree::plant(change, tree::allocate_page(forest, change));
    std::move(grave).put(change, {.writer = writer}, grave_value(planted, 0));
    change.commit();
    return planted;
  });
}

std::string counter_grave_value(std::string_view counter) {
  return grave_value(kCounterTree, 0).append(counter);
}

void dig_counter_grave(tree::Forest& forest, TxnId writer, std::string_view key,
                       std::string_view counter) {
  const std::string value = counter_grave_value(counter);
  tree::PageChange change(forest);
  LatchedEntry::find(forest, kGraveyardTree, key, value.size())
      .value()
      .put(change, {.writer = writer}, value);
  change.commit();
}

void copy_version(tree::Forest& forest, TxnId writer, tree::VersionAddress address,
                  std::string_view bytes) {
  UndoDebts debts(forest, writer);
  if (!debts.any()) {
    dig_counter_grave(forest, writer, grave_key(writer, 0), "");
  }
  debts.add_version(address, bytes);
}

void for_each_drop(tree::Forest& forest, absl::FunctionRef<void(TxnId, std::uint64_t)> visit) {
  schedule_point("graveyard.before_listing");
  log::is_undamaged([&] {
    visit_graves_below(forest, TxnId{UINT64_MAX}, Graves::kLive, [&](const Grave& grave) {
      if (grave.bytes != 0) {
        visit(writer_of(grave), grave.bytes);
      }
      return true;
    });
  });
}

std::set<TreeId> trees_with_graves(tree::Forest& forest) {
  std::set<TreeId> trees;
  visit_graves_below(forest, TxnId{UINT64_MAX}, Graves::kAll, [&](const Grave& grave) {
    trees.insert(grave.tree);
    return true;
  });
  return trees;
}

bool free_dead_trees(tree::Forest& forest, TxnId floor, std::span<const TxnId> stranded,
                     std::int64_t most_pages) {
  return !visit_graves_below(forest, floor, Graves::kLive, [&](const Grave& grave) {
    if (std::ranges::count(stranded, writer_of(grave)) != 0) {
      return true;
    }
    if (grave.tree == kCounterTree) {
      const auto bury = [&] {
        grave.counter.empty() ? UndoDebts(forest, writer_of(grave)).clear()
                              : remove_entry(forest, kCounterTree, grave.counter);
      };
      if (log::is_undamaged(bury)) {
        remove_entry(forest, kGraveyardTree, grave.key);
      }
      return true;
    }
    if (!tree::free_below_root(forest, grave.tree, most_pages)) {
      return false;
    }
    tree::with_maps(forest, [&] {
      tree::PageChange change(forest);
      LatchedEntry entry = LatchedEntry::find(forest, kGraveyardTree, grave.key).value();
      tree::prepare_to_free(forest, change, tree::root_of(grave.tree));
      std::move(entry).remove(change);
      tree::free_page(forest, change, tree::root_of(grave.tree));
      change.commit();
    });
    tree::merge_if_thin(forest, kGraveyardTree, grave.key);
    return true;
  });
}

}  // namespace baton::txn

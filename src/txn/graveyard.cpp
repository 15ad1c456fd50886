#include "txn/graveyard.h"

#include <vector>

#include "tree/descent.h"
#include "tree/latched_entry.h"
#include "tree/page_map.h"
#include "tree/structure.h"

namespace baton::txn {
namespace {

using tree::LatchedEntry;

struct Grave {
  std::string key;
  TreeId tree;
};

std::vector<Grave> graves_below(tree::Forest& forest, TxnId floor) {
  const std::string end = grave_key(floor, 0);
  const auto copy = std::make_unique<tree::PageBuffer>();
  const tree::NodeView leaf(copy->bytes);
  std::vector<Grave> graves;
  for (std::string from; from < end && tree::copy_leaf(forest, kGraveyardTree, {from}, *copy);
       from = leaf.fences().upper.value_or(end)) {
    for (int slot = leaf.lower_bound(from); slot < leaf.count() && leaf.key(slot) < end; ++slot) {
      const std::string_view payload = leaf.payload(slot);
      if (!tree::Stamp::of(payload).deleted()) {
        graves.push_back(
            {std::string(leaf.key(slot)), load<TreeId>(tree::value_of(payload).data())});
      }
    }
  }
  return graves;
}

}  // namespace

std::string grave_key(TxnId writer, std::uint64_t serial) {
  std::string key;
  ByteWriter(key).fixed(__builtin_bswap64(raw(writer))).fixed(__builtin_bswap64(serial));
  return key;
}

std::string grave_value(TreeId tree) {
  std::string value;
  ByteWriter(value).fixed(tree);
  return value;
}

TreeId plant_with_grave(tree::Forest& forest, TxnId writer, std::string_view key) {
  LatchedEntry grave = *LatchedEntry::find(forest, kGraveyardTree, key, sizeof(TreeId));
  tree::PageChange change(forest);
  const TreeId planted = tree::plant(change, tree::allocate_page(forest, change));
  std::move(grave).put(change, {.writer = writer}, grave_value(planted));
  change.commit();
  return planted;
}

void free_dead_trees(tree::Forest& forest, TxnId floor) {
  for (const Grave& grave : graves_below(forest, floor)) {
    tree::free_below_root(forest, grave.tree);
    tree::PageChange change(forest);
    LatchedEntry entry = LatchedEntry::find(forest, kGraveyardTree, grave.key).value();
    tree::prepare_to_free(change, tree::root_of(grave.tree));
    std::move(entry).remove(change);
    tree::free_page(forest, change, tree::root_of(grave.tree));
    change.commit();
    tree::merge_if_thin(forest, kGraveyardTree, grave.key);
  }
}

}  // namespace baton::txn

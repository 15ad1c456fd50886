#include "catalog/stray_damage.h"

#include <spdlog/spdlog.h>

#include <map>
#include <set>

#include "catalog/shape_rows.h"
#include "log/file_format.h"
#include "tree/check.h"
#include "tree/forest.h"
#include "tree/page_map.h"
#include "txn/graveyard.h"
#include "txn/store.h"
#include "txn/transaction.h"

namespace baton::catalog {
namespace {

// A tree has a grave from its creation until the catalog has it, and again before it leaves that.
// Only cleanup removes graves.
std::set<TreeId> all_trees(txn::Store& store) {
  tree::Forest& forest = store.forest();
  std::set<TreeId> trees = txn::trees_with_graves(forest);
  txn::Transaction transaction(store);
  for (const ShapeRow& row :
       read_changed_rows(transaction.newest_view(), Catalog({}, "", nullptr))) {
    if (const auto* table = std::get_if<TablePtr>(&row.shape)) {
      trees.insert({(*table)->tree, (*table)->large_value_tree});
      for (const Index& index : (*table)->indexes) {
        trees.insert(index.tree);
      }
    } else if (const auto* each = std::get_if<std::shared_ptr<const Subscription>>(&row.shape)) {
      trees.insert((*each)->progress);
    }
  }
  trees.merge(txn::trees_with_graves(forest));
  for (std::uint64_t fixed = 1; fixed <= tree::kFixedTrees; ++fixed) {
    if (forest.pool.write(tree::root_of(TreeId{fixed})).lsn() != Lsn{}) {  // Or it is a spare.
      trees.insert(TreeId{fixed});
    }
  }
  std::erase_if(trees, [&](TreeId tree) {
    return tree == TreeId{} || !tree::is_allocated(forest, tree::root_of(tree));
  });
  return trees;
}

bool list_pages_in_trees(txn::Store& store, absl::FunctionRef<void(PageId)> take) {
  return std::ranges::all_of(
      all_trees(store), [&](TreeId tree) { return tree::list_pages(store.forest(), tree, take); });
}

// Each with whether it is allocated. The first walk only spares reading the pages that are in use.
std::map<PageId, bool> find_stray_damage(txn::Store& store, absl::FunctionRef<void()> is_at_work) {
  tree::Forest& forest = store.forest();
  const pages::LocalStore& stored = store.storage().local();
  std::vector<bool> in_use;
  if (!list_pages_in_trees(store, [&](PageId page) {
        is_at_work();
        in_use.resize(std::max<std::size_t>(in_use.size(), raw(page) + 1));
        in_use[raw(page)] = true;
      })) {
    return {};
  }
  std::map<PageId, bool> damaged;
  for (std::optional<PageId> page = stored.first_stored_from({});
       page && !pages::is_version_page(*page);
       page = stored.first_stored_from(PageId{raw(*page) + 1})) {
    is_at_work();
    if (tree::is_reserved(*page) || (raw(*page) < in_use.size() && in_use[raw(*page)])) {
      continue;
    }
    const bool is_allocated = tree::is_allocated(forest, *page);
    if (!log::is_undamaged([&] { forest.pool.read(*page); })) {
      damaged.emplace(*page, is_allocated);
    }
  }
  if (!damaged.empty() && !list_pages_in_trees(store, [&](PageId page) {
        is_at_work();
        damaged.erase(page);
      })) {
    return {};
  }
  return damaged;
}

}  // namespace

bool discard_stray_damage(txn::Store& store, absl::FunctionRef<void()> is_at_work) {
  bool has_any = false;
  if (store.is_primary() && !store.are_chores_paused()) {
    store.without_cleanup([&] {
      for (const auto& [page, is_allocated] : find_stray_damage(store, is_at_work)) {
        spdlog::warn("page {} is damaged but belongs to no table, so it is discarded", raw(page));
        tree::discard_page(store.forest(), page, is_allocated);
        has_any = true;
      }
    });
  }
  return has_any;
}

}  // namespace baton::catalog

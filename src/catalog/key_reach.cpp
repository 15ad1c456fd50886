#include "catalog/key_reach.h"

#include <algorithm>
#include <utility>

#include "catalog/parent_check.h"
#include "catalog/partitions.h"
#include "catalog/triggers.h"

namespace baton::catalog {
namespace {

template <typename Item>
bool add_once(std::vector<Item>& items, const Item& item) {
  const bool is_new = std::ranges::count(items, item) == 0;
  if (is_new) {
    items.push_back(item);
  }
  return is_new;
}

class Search {
 public:
  explicit Search(const Catalog& catalog) : catalog_(catalog) {}

  KeyReach run(RowChanges first) && {
    for (due_.push_back(std::move(first)); !due_.empty();) {
      const RowChanges changes = std::move(due_.back());
      due_.pop_back();
      follow_through_tree(changes);
    }
    return std::move(reach_);
  }

 private:
  // The changes are also those of the table's partitions, and of the tables that it is one of.
  void follow_through_tree(const RowChanges& changes) {
    const Table& table = *changes.table;
    const bool moves = can_move_rows(catalog_, table, changes.assigned);
    std::vector<const Table*> tree = family_of(catalog_, table);
    const std::vector<const Table*> lineage = lineage_of(catalog_, table);
    tree.insert(tree.end(), lineage.begin() + 1, lineage.end());
    for (const Table* each : tree) {
      follow({each, changes.inserts || moves, changes.erases || moves,
              positions_in(*each, table, changes.assigned)});
    }
  }

  void follow(const RowChanges& changes) {
    const Table& table = *changes.table;
    const std::vector<ColumnPosition> assigned = changeable_columns(table, changes.assigned);
    for (const ForeignKey& key : table.foreign_keys) {
      if (changes.inserts || overlap(key.columns, assigned)) {
        add_once(reach_.tables, key.parent);
      }
    }
    // Any key will do, since a child's newest shape may name one that this catalog's does not.
    if (!changes.erases && !overlap(key_columns(table), assigned)) {
      return;
    }
    for (const Oid oid : table.referenced_by) {
      add_once(reach_.tables, oid);
      const Table& child = catalog_.table(oid);
      for (const ForeignKey& key : child.foreign_keys) {
        if (key.parent == table.oid && changes.erases) {
          act(child, key, true);
        }
        if (key.parent == table.oid && overlap(key.parent_columns, assigned)) {
          act(child, key, false);
        }
      }
    }
  }

  void act(const Table& child, const ForeignKey& key, bool on_delete) {
    const KeyAction action = on_delete ? key.on_delete : key.on_update;
    if (refuses(action) || !add_once(followed_, {key.oid, on_delete})) {
      return;
    }
    add_once(reach_.acting_keys, key.oid);
    due_.push_back(on_delete && action == KeyAction::kCascade
                       ? RowChanges{.table = &child, .erases = true}
                       : RowChanges{.table = &child, .assigned = key.columns});
  }

  const Catalog& catalog_;
  std::vector<RowChanges> due_;
  std::vector<std::pair<Oid, bool>> followed_;
  KeyReach reach_;
};

}  // namespace

KeyReach reach_of(const Catalog& catalog, RowChanges first) {
  return Search(catalog).run(std::move(first));
}

}  // namespace baton::catalog

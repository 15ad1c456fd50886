#include "catalog/statement_writes.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "catalog/named_objects.h"
#include "catalog/partitions.h"

namespace baton::catalog {
namespace {

Oid root_oid_of(const Catalog& catalog, const Table& table) {
  return lineage_of(catalog, table).back()->oid;
}

// All that the shape names counts, except the functions that wait for the statement's end.
bool writing_calls_routines(const Catalog& catalog, const Table& table) {
  std::vector<Oid> objects = objects_used_by(table);
  std::erase_if(objects, [&](Oid oid) {
    return std::ranges::count(table.triggers, oid, &Trigger::routine) != 0;
  });
  return std::ranges::any_of(table.triggers, &Trigger::before) ||
         leads_to_routine(catalog, std::move(objects));
}

}  // namespace

bool leads_to_routine(const Catalog& catalog, std::vector<Oid> objects) {
  for (absl::flat_hash_set<Oid> seen; !objects.empty();) {
    const Oid oid = objects.back();
    objects.pop_back();
    if (catalog.find_routine(oid) != nullptr) {
      return true;
    }
    if (const Table* type = catalog.find_table(oid); type != nullptr && seen.insert(oid).second) {
      std::ranges::copy(objects_used_by(*type), std::back_inserter(objects));
    }
  }
  return false;
}

const StatementWrites& StatementWrites::unknown() {
  static const StatementWrites nothing;
  return nothing;
}

StatementWrites::StatementWrites(const Catalog& catalog, std::span<const RowChanges> writers,
                                 bool calls_routines)
    : is_known_(true), runs_user_code_(calls_routines), actions_run_user_code_(false) {
  const auto has_code = [&](const Table* table) { return writing_calls_routines(catalog, *table); };
  const auto shows_order = [&](const Table* table) {
    return !table->triggers.empty() || has_code(table);
  };
  absl::flat_hash_map<Oid, int> writers_of_root;
  bool has_triggers = false;
  for (const RowChanges& writer : writers) {
    const Table& target = *writer.table;
    if (const Oid root = root_oid_of(catalog, target); ++writers_of_root[root] == 2) {
      shared_roots_.push_back(root);
    }
    const std::vector<const Table*> family = family_of(catalog, target);
    runs_user_code_ = runs_user_code_ || std::ranges::any_of(family, has_code) ||
                      std::ranges::any_of(lineage_of(catalog, target), has_code);
    for (const Table* member : family) {
      has_triggers = has_triggers || !member->triggers.empty();
      for (const ForeignKey& key : member->foreign_keys) {
        if (member == &target || key.inherits == kNoOid) {
          shared_roots_.push_back(root_oid_of(catalog, catalog.table(key.parent)));
        }
      }
    }
    const KeyReach reach = reach_of(catalog, writer);
    acting_keys_.insert(acting_keys_.end(), reach.acting_keys.begin(), reach.acting_keys.end());
    std::ranges::sort(acting_keys_);
    const auto acts = [&](const ForeignKey& key) {
      return std::ranges::binary_search(acting_keys_, key.oid);
    };
    for (const Oid oid : reach.tables) {
      const Table& child = catalog.table(oid);
      actions_run_user_code_ =
          actions_run_user_code_ || (std::ranges::any_of(child.foreign_keys, acts) &&
                                     std::ranges::any_of(lineage_of(catalog, child), shows_order));
    }
  }
  const auto is_written = [&](Oid root) { return writers_of_root.contains(root); };
  writers_interact_ = runs_user_code_ || has_triggers || !acting_keys_.empty() ||
                      std::ranges::any_of(shared_roots_, is_written);
}

bool StatementWrites::is_shared(const Catalog& catalog, const Table& table) const {
  return !is_known_ || (!shared_roots_.empty() &&
                        std::ranges::count(shared_roots_, root_oid_of(catalog, table)) != 0);
}

bool StatementWrites::is_contested(const ForeignKey& key) const {
  return runs_user_code_ || std::ranges::binary_search(acting_keys_, key.oid);
}

}  // namespace baton::catalog

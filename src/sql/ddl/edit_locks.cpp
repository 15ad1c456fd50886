// How an Edit locks relations, to change them or to rely on them.
#include <algorithm>

#include "base/forms.h"
#include "base/schedule_point.h"
#include "catalog/partitions.h"
#include "sql/ddl/edit.h"
#include "txn/kept_snapshots.h"

namespace baton::sql::ddl {

std::optional<Locked> Edit::try_lock(const ast::QualifiedName& name, Demand demand) {
  for (Oid locked = catalog::kNoOid;;) {
    const CatalogPtr newest = catalog();
    const catalog::Relation relation =
        newest->find_relation(name.schema, name.name, context_.facts.search_path());
    if (!relation) {
      return std::nullopt;
    }
    if (relation.table->kind == TableKind::kSystem) {
      throw SqlError(sqlstate::kInsufficientPrivilege,
                     "permission denied: \"{}\" is a system catalog", name.name);
    }
    require(demand, relation, *newest);
    if (relation.table->oid == locked) {
      require_same_in_snapshot(*relation.table);
      return Locked{*relation.table, relation.index != nullptr ? relation.oid() : catalog::kNoOid};
    }
    locked = relation.table->oid;
    schedule_point("ddl.before_lock");
    lock_lineage(locked);
  }
}

std::optional<Locked> Edit::lock(const ast::QualifiedName& name, bool if_exists, Demand demand) {
  std::optional<Locked> locked = try_lock(name, demand);
  if (!locked) {
    skip_or_throw(if_exists, {sqlstate::kUndefinedTable, "relation \"{}\" does not exist",
                              display_name(name)});
  }
  return locked;
}

Table Edit::lock_table(const ast::QualifiedName& name, Demand demand) {
  Locked locked = lock(name, false, demand).value();
  require_kind(locked, ast::ObjectKind::kTable);
  return std::move(locked.table);
}

void Edit::lock_to_alter(Oid table) {
  locker_->lock(table);
  if (context_.altered != nullptr && std::ranges::count(*context_.altered, table) == 0) {
    context_.altered->push_back(table);
  }
}

// During a wait it may be attached to another table.
void Edit::lock_lineage(Oid table) {
  if (locker_ == nullptr || !locker_->can_repeat()) {
    return run_step([&] { lock_lineage(table); });
  }
  for (std::vector<Oid> locked;;) {
    const CatalogPtr newest = catalog();
    std::vector<Oid> lineage{table};
    for (const Table* each = newest->find_table(table);
         each != nullptr && each->partition_of != catalog::kNoOid;
         each = newest->find_table(each->partition_of)) {
      lineage.insert(lineage.begin(), each->partition_of);
    }
    if (lineage == locked) {
      return;
    }
    locked = lineage;
    for (const Oid each : lineage) {
      lock_to_alter(each);
    }
  }
}

void Edit::lock_family(Oid table) {
  for (const Oid partition : catalog::partitions_of(lock(table).value_or(Table()))) {
    lock_family(partition);
  }
}

std::optional<Table> Edit::lock(Oid table) {
  lock_lineage(table);
  const CatalogPtr newest = catalog();
  const Table* found = newest->find_table(table);
  if (found == nullptr) {
    return std::nullopt;
  }
  require_same_in_snapshot(*found);
  return *found;
}

std::vector<Oid> Edit::lock_listed(Listing list) {
  absl::flat_hash_set<Oid> locked;
  for (;;) {
    std::vector<Oid> listed = list(*catalog());
    const std::size_t before = locked.size();
    for (const Oid relation : listed) {
      if (locked.insert(relation).second) {
        lock(relation);
      }
    }
    if (locked.size() == before) {
      return listed;
    }
  }
}

void Edit::lock_together(std::vector<Oid>& tables) {
  std::ranges::sort(tables);
  tables.erase(std::unique(tables.begin(), tables.end()), tables.end());
  run_step([&] { std::ranges::for_each(tables, [this](Oid each) { lock_to_alter(each); }); },
           IfNoOrderWorks::kPersist);
}

void Edit::hold(std::uint64_t object) {
  if (!is_temporary()) {
    transaction().lock_table(object, txn::TableLock::kWrite);
  }
}

void Edit::require_in_every_release(const Table* table) {
  if (table != nullptr && table->kind == TableKind::kSystem && table->name == "baton_snapshots" &&
      !admits(transaction().store().log().version(), NewForm::kKeptSnapshots)) {
    throw unsupported("a definition that uses baton_snapshots before cluster version 6");
  }
}

void Edit::rely_on(Oid relation, const catalog::Catalog& seen) {
  const Table* table = seen.find_relation(relation).table;
  if (table == nullptr || table->kind == TableKind::kSystem) {
    return require_in_every_release(table);
  }
  authority(*catalog()).require(*seen.find_schema(table->schema), catalog::kUsage);
  hold(table->oid);
  const CatalogPtr newest = catalog();
  const Table* now = newest->find_table(table->oid);
  if (now == nullptr || now->revision != table->revision) {
    throw Outdated(table->name);
  }
  require_same_in_snapshot(*table);
}

}  // namespace baton::sql::ddl

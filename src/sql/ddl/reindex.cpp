#include "sql/ddl/reindex.h"

#include <algorithm>
#include <set>

#include "catalog/named_objects.h"
#include "catalog/partitions.h"
#include "catalog/routine_reach.h"
#include "sql/ddl/partitions.h"
#include "sql/ddl/routines.h"
#include "sql/ddl/table_data.h"

namespace baton::sql::ddl {
namespace {

// A primary key's entries are the rows themselves.
void rebuild(Edit& edit, Table table, absl::FunctionRef<bool(const Index&)> is_wanted) {
  bool has_changed = false;
  for (Index& index : table.indexes) {
    if (!index.is_primary() && is_wanted(index)) {
      if (!index.readable && index.fault == catalog::IndexFault::kNone) {
        throw unsupported("rebuilding an index whose concurrent build has not ended")
            .with_hint(fmt::format("Wait for \"{}\", or drop it.", index.name));
      }
      edit.require_no_deferred_checks(table, "REINDEX");
      edit.transaction().drop_tree(index.tree);
      index.readable = true;
      index.fault = catalog::IndexFault::kNone;
      build_index(edit, table, index);
      has_changed = true;
    }
  }
  if (has_changed) {
    edit.save(table);
  }
}

}  // namespace

// A routine that it waits for may come to call others.
void hold_routines_of(Edit& edit, const Index& index) {
  std::set<Oid> held;
  for (bool has_all = !catalog::calls_routines(index); !std::exchange(has_all, true);) {
    const CatalogPtr newest = edit.catalog();
    for (const catalog::Routine* routine :
         catalog::routines_reached(*newest, catalog::objects_used_by(index))) {
      require_in_snapshot(edit, *routine);
      if (held.insert(routine->oid).second) {
        edit.hold(routine->oid);
        has_all = false;
      }
    }
  }
}

void reindex(Edit& edit, const ast::Reindex& statement) {
  const Locked target = edit.lock(statement.name, false).value();
  require_kind(target, statement.kind);
  edit.lock_family(target.table.oid);
  const CatalogPtr newest = edit.catalog();
  for (const Table* member : catalog::family_of(*newest, target.table)) {
    const Index* part = catalog::part_of_index(*newest, *member, target.index);
    rebuild(edit, *member, [&](const Index& index) {
      // One that was made ON ONLY its table becomes valid as its parts are attached.
      const bool awaits_parts =
          member->partitioning && !index.readable && index.fault == catalog::IndexFault::kNone;
      return !awaits_parts &&
             (target.index == catalog::kNoOid || (part != nullptr && index.oid == part->oid));
    });
  }
}

// Locking a caller waits for any index on it that is being made.
void rebuild_indexes_reaching(Edit& edit, const catalog::Routine& changed) {
  const CatalogPtr before = edit.catalog();
  std::vector<Oid> reached;
  for (const catalog::Routine* caller : catalog::callers_of(*before, changed.oid)) {
    if (caller->volatility == 'i' || !before->users_of(caller->oid).empty()) {
      lock_routine(edit, reached.emplace_back(caller->oid));
    }
  }
  const auto is_reached = [&](const Index& index) {
    const std::vector<Oid> uses = catalog::objects_used_by(index);
    return std::ranges::find_first_of(uses, reached) != uses.end();
  };
  const auto has_reached_key = [&](const Table& table) {
    return table.partitioning && is_reached(table.partitioning->key);
  };
  std::set<Oid> tables;
  const CatalogPtr newest = edit.catalog();
  for (const Oid routine : reached) {
    std::ranges::copy_if(
        newest->users_of(routine), std::inserter(tables, tables.end()), [&](Oid user) {
          const Table* table = newest->find_table(user);
          return table != nullptr &&
                 (has_reached_key(*table) || std::ranges::any_of(table->indexes, is_reached));
        });
  }
  for (const Oid oid : tables) {
    if (std::optional<Table> table = edit.lock(oid)) {
      rebuild(edit, *table, is_reached);
      if (has_reached_key(*table)) {
        validate_partitions(edit, *table);
      }
    }
  }
}

void rebuild_indexes_after_loss_of(Edit& edit, const catalog::Routine& gone) {
  const CatalogPtr newest = edit.catalog();
  for (const catalog::Routine& other : newest->routines()) {
    if (other.name == gone.name && other.schema == gone.schema) {
      return rebuild_indexes_reaching(edit, other);
    }
  }
}

}  // namespace baton::sql::ddl

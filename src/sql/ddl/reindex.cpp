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

// What to do if a body names something that is gone. A migration may be about to make it again,
// and that rebuilds the index.
enum class IfBroken { kFail, kKeep };

void attempt_rebuild(Edit& edit, IfBroken if_broken, absl::FunctionRef<void()> step) {
  const txn::Savepoint before = edit.transaction().savepoint();
  try {
    return step();
  } catch (const SqlError& error) {
    const bool is_broken = error.state == sqlstate::kUndefinedFunction ||
                           error.state == sqlstate::kUndefinedTable ||
                           error.state == sqlstate::kInvalidSchemaName;
    if (if_broken == IfBroken::kFail || !is_broken || error.is_raised) {
      throw;
    }
  }
  edit.transaction().rollback_to(before);
  edit.context().session.rolled_back_to_savepoint();
}

// Locking a caller waits for any index on it that is being made.
void rebuild_indexes_calling(Edit& edit, const std::vector<const catalog::Routine*>& callers,
                             IfBroken if_broken) {
  const CatalogPtr before = edit.catalog();
  std::vector<Oid> reached;
  for (const catalog::Routine* caller : callers) {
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
      for (const Index& index : table->indexes) {
        if (is_reached(index)) {
          attempt_rebuild(edit, if_broken, [&] {
            rebuild(edit, edit.lock(oid).value(),
                    [&](const Index& each) { return each.oid == index.oid; });
          });
        }
      }
      if (has_reached_key(*table)) {
        attempt_rebuild(edit, if_broken, [&] { validate_partitions(edit, *table); });
      }
    }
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
  const bool is_view = statement.kind == ast::ObjectKind::kTable && target.table.is_materialized();
  require_kind(target, is_view ? ast::ObjectKind::kMaterializedView : statement.kind);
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

void rebuild_indexes_reaching(Edit& edit, const catalog::Routine& changed) {
  const CatalogPtr newest = edit.catalog();
  std::vector<const catalog::Routine*> callers = catalog::callers_of(*newest, {changed.oid});
  callers.insert(callers.begin(), &changed);
  rebuild_indexes_calling(edit, callers, IfBroken::kFail);
}

void rebuild_indexes_naming(Edit& edit, const std::set<std::string>& names) {
  const CatalogPtr newest = edit.catalog();
  std::vector<Oid> named;
  for (const std::string& name : names) {
    std::ranges::transform(newest->routines_named(name), std::back_inserter(named),
                           &catalog::Routine::oid);
    for (const catalog::Schema& schema : newest->schemas()) {
      const Table* view = newest->find_relation(schema.oid, name).table;
      if (view != nullptr && view->kind == TableKind::kView) {
        named.push_back(view->oid);
      }
    }
  }
  rebuild_indexes_calling(edit, catalog::callers_of(*newest, std::move(named)), IfBroken::kKeep);
}

}  // namespace baton::sql::ddl

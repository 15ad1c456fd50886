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
      require_build_ended(index);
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
    for (const catalog::Routine* routine : catalog::routines_reached(
             *newest, catalog::objects_used_by(index), catalog::Reach::kPossible)) {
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
    rebuild(edit, edit.catalog()->table(member->oid), [&](const Index& index) {
      // One that was made ON ONLY its table becomes valid as its parts are attached.
      const bool awaits_parts =
          member->partitioning && !index.readable && index.fault == catalog::IndexFault::kNone;
      return !awaits_parts &&
             (target.index == catalog::kNoOid || (part != nullptr && index.oid == part->oid));
    });
    if (target.index == catalog::kNoOid && catalog::has_stray_rows(*member)) {
      validate_partitions(edit, *member);
    }
  }
}

void rebuild_index(Edit& edit, Oid table, Oid index) {
  rebuild(edit, edit.lock(table).value(), [&](const Index& each) { return each.oid == index; });
}

void require_build_ended(const Index& index) {
  if (!index.readable && index.fault == catalog::IndexFault::kNone) {
    throw unsupported("rebuilding an index whose concurrent build has not ended")
        .with_hint(fmt::format("Wait for \"{}\", or drop it.", index.name));
  }
}

}  // namespace baton::sql::ddl

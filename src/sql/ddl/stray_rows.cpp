#include "sql/ddl/stray_rows.h"

#include "base/forms.h"
#include "catalog/misfit_index.h"
#include "catalog/named_objects.h"
#include "catalog/partitions.h"
#include "sql/ddl/row_cursor.h"
#include "sql/exec/row_expression.h"
#include "txn/store.h"

namespace baton::sql::ddl {
namespace {

// Whether the key of `above` is known to name `member` for every row under `top`. A user's function
// is not asked, since a restore goes unchecked just where that has failed.
bool key_names(Edit& edit, const Table& above, Oid member, Oid top) try {
  if (catalog::calls_routines(above.partitioning->key)) {
    return false;
  }
  const CatalogPtr newest = edit.catalog();
  const txn::View view = edit.transaction().newest_view();
  exec::ShapeCompiler compiler(*newest, edit.context().functions);
  for (const Table* holder : catalog::family_of(*newest, newest->table(top))) {
    catalog::PartitionFinder finder(above, *holder, &compiler);
    for (RowCursor rows(view, *holder, finder.columns()); rows.next();) {
      if (finder.find(rows.decode(), rows.arena()) != member) {
        return false;
      }
    }
  }
  return true;
} catch (const SqlError& error) {
  if (!catalog::is_about_data(error)) {
    throw;
  }
  return false;
}

}  // namespace

void note_stray_rows(Edit& edit, Oid partition) {
  const CatalogPtr newest = edit.catalog();
  for (const Table* below = &newest->table(partition); below->partition_of != catalog::kNoOid;) {
    const Table& above = newest->table(below->partition_of);
    const Oid fallback = above.partitioning->default_partition;
    const bool was_narrowed =
        below->oid == partition && fallback != partition && fallback != catalog::kNoOid;
    if (!catalog::has_stray_rows(above) &&
        (!key_names(edit, above, below->oid, partition) ||
         (was_narrowed && !key_names(edit, above, fallback, fallback)))) {
      set_stray_rows(edit, above.oid, true);
    }
    below = &above;
  }
}

void set_stray_rows(Edit& edit, Oid table, bool has_any) {
  if (catalog::has_stray_rows(edit.catalog()->table(table)) == has_any) {
    return;
  }
  if (has_any && !admits(edit.transaction().store().log().version(), NewForm::kStrayRows)) {
    throw unsupported("keeping rows outside their partitions' bounds at this cluster version")
        .with_hint("Raise the cluster's version first.");
  }
  edit.lock_family(table);
  Table marked = edit.lock(table).value();
  marked.partitioning->key.readable = !has_any;
  edit.save(marked);
  revise_family(edit, table);
}

void revise_family(Edit& edit, Oid top) {
  const CatalogPtr newest = edit.catalog();
  for (const Table* each : catalog::family_of(*newest, newest->table(top))) {
    Table shape = *each;
    edit.save(shape);
  }
}

}  // namespace baton::sql::ddl

// What SQL can do with snapshots that last.
#pragma once

#include "catalog/virtual_table.h"
#include "types/registry.h"

namespace baton::sql {

// baton_keep_snapshot, baton_drop_snapshot and baton_snapshot_at.
void add_snapshot_functions(types::Registry& registry);
// Of baton_snapshots.
void kept_snapshot_rows(const catalog::VirtualContext& context, catalog::RowSink& sink);

}  // namespace baton::sql

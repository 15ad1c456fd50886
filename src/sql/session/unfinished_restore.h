// A restore gives its grants together with its triggers and rules, but pg_write_all_data needs no
// grant. So the server keeps that role's members from writing until the restore has ended.
//
// The restore's first transaction makes the schema baton_restore, then its relations, and last the
// table baton_restore.done. The OIDs of those two therefore enclose what is closed.
#pragma once

#include "catalog/catalog.h"
#include "catalog/rights.h"

namespace baton::sql {

// Throws 42501.
void refuse_writes_to_half_restored(std::span<const catalog::Need> needs,
                                    const catalog::Catalog& catalog,
                                    const catalog::Authority& role);

}  // namespace baton::sql

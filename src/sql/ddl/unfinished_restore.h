// A restore gives its grants together with its triggers and rules, but owners and members of
// pg_write_all_data need no grant. So the server lets only the restorer write until it has ended.
//
// The comment of the schema baton_restore has the OIDs of its relations, each between spaces. That
// counts only for those that the schema's owner could close in any case.
#pragma once

#include "catalog/catalog.h"
#include "catalog/rights.h"

namespace baton::sql::ddl {

// Throws 42501.
void refuse_writes_to_half_restored(std::span<const catalog::Need> needs,
                                    const catalog::Catalog& catalog,
                                    const catalog::Authority& role);

}  // namespace baton::sql::ddl

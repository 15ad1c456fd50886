// The immutable functions and the orders of keys that a release has corrected.
//
// What an earlier release worked out with them and stored is no longer what this one would.
#pragma once

#include <string_view>

#include "catalog/catalog.h"

namespace baton::sql {

// Each counts the corrections after the table's own format, up to and including `up_to`.
bool is_outdated(const catalog::Table& table, std::string_view sql, types::Type type,
                 const catalog::Catalog& catalog, std::uint32_t up_to = catalog::kShapeFormat);
bool is_outdated(const catalog::Table& table, const catalog::Index& index,
                 const catalog::Catalog& catalog, std::uint32_t up_to = catalog::kShapeFormat);
// is_outdated() leaves this guess out for an index, whose entries can tell.
bool may_call_a_corrected_body(const catalog::Table& table, const catalog::Index& index,
                               const catalog::Catalog& catalog);
// Whether the previous release may give other keys, whatever the table's format.
bool differs_in_previous_release(const catalog::Table& table, const catalog::Index& index,
                                 const catalog::Catalog& catalog);
// Whether a query may read it. One that still has that release's keys waits for the upgrade.
bool answers_queries(const catalog::Table& table, const catalog::Index& index,
                     const catalog::Catalog& catalog);
// Whether a writer would rely on keys or generated values that may be that release's.
bool needs_mend_before_writes(const catalog::Table& table, const catalog::Catalog& catalog);
// Whether a partitioned table's rows are known to lie where this release's key would put them.
bool has_rows_in_place(const catalog::Table& table, const catalog::Catalog& catalog);
// Users' functions once computed keys under each writer's settings.
bool may_have_keys_of_a_session(const catalog::Table& table, const catalog::Index& index,
                                std::uint32_t up_to = catalog::kShapeFormat);

}  // namespace baton::sql

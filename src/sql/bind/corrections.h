// Which stored keys and values an earlier release may have worked out differently.
//
// A built-in function or an order of keys is outdated if a later release has corrected it. A user's
// function is only text, so whatever can reach one is taken for outdated, and its rows decide.
#pragma once

#include "catalog/catalog.h"

namespace baton::sql {

// Each counts the corrections after the table's own format.

// Whether the expression itself has something that was corrected, the bodies of functions aside.
bool has_a_correction(const catalog::Table& table, const catalog::Column& column,
                      const catalog::Catalog& catalog);
bool has_a_correction(const catalog::Table& table, const catalog::Index& index,
                      const catalog::Catalog& catalog);
bool has_a_correction(const catalog::Table& table, const catalog::Check& check,
                      const catalog::Catalog& catalog);

// Whether its keys may differ from this release's. It may be a partition key.
bool is_outdated(const catalog::Table& table, const catalog::Index& index,
                 const catalog::Catalog& catalog);
// Whether it is generated, and its values may differ from this release's.
bool is_outdated(const catalog::Table& table, const catalog::Column& column,
                 const catalog::Catalog& catalog);
// Whether it is validated, and a row may fail it now.
bool is_outdated(const catalog::Table& table, const catalog::Check& check,
                 const catalog::Catalog& catalog);
// Whether any of those is, or a partition key leaves in doubt where the rows lie.
bool is_outdated(const catalog::Table& table, const catalog::Catalog& catalog);
// Whether it has such parts that release 0.5.0 would upgrade too.
bool is_outdated_for_previous_release(const catalog::Table& table, const catalog::Catalog& catalog);
// False if the key of a partitioned table has yet to be tried on its rows.
bool has_rows_in_place(const catalog::Table& table, const catalog::Catalog& catalog);

}  // namespace baton::sql

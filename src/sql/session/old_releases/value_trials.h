// Compares stored values and keys with those that this release computes.
//
// What a user's function gave is never overwritten. It may have been replaced, or have read a
// table, a setting or the time, and no text shows that for certain. Only indexes and the validity
// of checks, which can be had again, are worked out anew on such evidence.
#pragma once

#include <optional>

#include "sql/ddl/key_settings.h"

namespace baton::sql::ddl {

// False if the stored values are right, under some settings that their writers may have. True if
// they are not, and follow from their rows alone. Throws 55000 if the right values are in doubt.
// The caller holds the table's exclusive lock.
bool must_regenerate(Edit& edit, const Table& table, ColumnPosition column);

// Whether its rows may fail it now because of a correction, and for no other reason that is known.
bool may_fail_by_a_correction(const Table& table, const catalog::Check& check,
                              const catalog::Catalog& catalog);

// Whether some time zone and order of dates, with the trial's path, give just the index's entries.
bool is_right_in_some_zone(Edit& edit, const Table& table, const Index& index,
                           const KeyTrial& closest);

// Whether the functions that it can reach give the same under any settings but the time zone.
bool depends_only_on_its_rows(const Table& table, const Index& index,
                              const catalog::Catalog& catalog);
// Whether that holds, and a correction can have changed its keys.
bool may_differ_by_a_correction(const Table& table, const Index& index,
                                const catalog::Catalog& catalog);

}  // namespace baton::sql::ddl

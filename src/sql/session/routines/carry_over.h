// Takes a value from one catalog's row types to another's. A statement meets only rows that have
// the fields of its own catalog, but a function's variables and results outlive their statements.
#pragma once

#include "catalog/catalog.h"
#include "types/record.h"

namespace baton::sql::routines {

bool may_hold_rows(types::TypeId type);

// Each field follows its column, through a change of name or type. Throws 42804 if its type has no
// cast to the new one, and 40001 if `to` still has a column that `from` has dropped.
types::Value carry_over(types::Value value, types::TypeId type, const catalog::Catalog& from,
                        const catalog::Catalog& to, types::Context& context);

// Whether each row in the value has the same columns in both catalogs.
bool has_same_columns(types::Value value, types::TypeId type, const catalog::Catalog& from,
                      const catalog::Catalog& to);

}  // namespace baton::sql::routines

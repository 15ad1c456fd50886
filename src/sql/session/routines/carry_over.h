// Takes a value from one catalog's row types to another's. A statement meets only rows that have
// the fields of its own catalog, but a function's variables and results outlive their statements.
#pragma once

#include "catalog/catalog.h"
#include "types/record.h"

namespace baton::sql::routines {

bool may_hold_rows(types::TypeId type);

// Whether the running function has altered it. Another session would wait in PostgreSQL.
bool is_own_change(const catalog::Table& table, const types::Context& context);

// Whether no value of the type can need carrying over.
bool is_unchanged(types::TypeId type, const catalog::Catalog& from, const catalog::Catalog& to);

// Each field follows its column, through a change of name or type, or goes to a column that has
// taken its name in its place. Throws 42804 if its type has no cast to the new one, and 40001 if
// `to` still has a column that `from` has dropped.
types::Value carry_over(types::Value value, types::TypeId type, const catalog::Catalog& from,
                        const catalog::Catalog& to, types::Context& context);

// The same for one row, with a field for each live column of `from`.
std::vector<types::Field> follow_columns(std::span<const types::Field> fields,
                                         const catalog::Table& from, const catalog::Table& to,
                                         types::Context& context);

}  // namespace baton::sql::routines
